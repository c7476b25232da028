//! Reading and writing roster files, without ever writing over anything else.

use anyhow::{Context, Result, bail, ensure};
use splitmesh_node::folder::Folder;
use splitmesh_roster::{Applied, PublicKey, Roster, Signer, Update, file};
use std::path::Path;

/// The roster in a folder, or in a file from elsewhere, which has all its signatures checked.
pub fn read(source: &Path) -> Result<Roster> {
    if source.is_dir() { Folder::at(source).roster() } else { Ok(file::import(source)?) }
}

/// Adds what `other` has to `roster`, and returns the number of updates that were new.
pub fn merge(roster: &mut Roster, other: &Roster) -> Result<usize> {
    Ok(roster.apply_all(&offer(roster, other)?)?)
}

/// The same for a node's roster, less what would undo a statement that it has.
pub fn merge_for_node(roster: &mut Roster, other: &Roster) -> Result<usize> {
    Ok(roster.apply_all_but(&offer(roster, other)?, Roster::would_lose_by)?)
}

/// The same for the folder of a signing key.
pub fn merge_for_signer(roster: &mut Roster, other: &Roster, key: PublicKey) -> Result<usize> {
    reopen_own_handover(roster, key);
    Ok(roster.apply_all_but(&offer(roster, other)?, |roster, update| closes_for(roster, update, key))?)
}

/// A new key decides for itself on what the old one has signed, so its folder holds no office's closing of its handover.
fn closes_for(roster: &Roster, update: &Update, key: PublicKey) -> bool {
    update
        .closing_for()
        .is_some_and(|signer| roster.signer_with(key) == Some(signer) && roster.awaits_take_over(signer))
}

fn reopen_own_handover(roster: &mut Roster, key: PublicKey) {
    roster.signer_with(key).into_iter().for_each(|signer| roster.reopen(signer));
}

fn offer(roster: &Roster, other: &Roster) -> Result<Vec<Update>> {
    let (ours, theirs) = (roster.network(), other.network());
    ensure!(ours == theirs, "these are rosters of two different networks, {ours} and {theirs}");
    Ok(everything(other))
}

/// Not only what the versions call for, which may take two rounds. The delegate's come again at the end, since its
/// attestation reopens a handover to those that were refused.
fn everything(roster: &Roster) -> Vec<Update> {
    let all = roster.updates_since(&Default::default());
    all.iter().chain(all.iter().filter(|update| update.signer() == Signer::Delegate)).cloned().collect()
}

/// Adds what `other` has to `roster`, and returns it. Only a refused update of these `signers` is an error, so that
/// trouble in another's list holds nobody up.
pub fn take_in(roster: &mut Roster, other: &Roster, signers: &[Signer]) -> Result<Vec<Update>> {
    take_in_all_but(roster, other, signers, |_, _| false)
}

/// The same for the folder of a signing key.
pub fn take_in_for_signer(roster: &mut Roster, other: &Roster, signers: &[Signer], key: PublicKey) -> Result<()> {
    // A retired key's word that `other` refuses would hide from a take-over what that has taken away.
    let mut held = roster.updates_since(&Default::default());
    let is_refused = |it: &mut Update| it.closing_for().is_none() && other.would_lose_by(it);
    if held.extract_if(.., is_refused).count() > 0 {
        *roster = Roster::verified(&held)?;
    }
    reopen_own_handover(roster, key);
    take_in_all_but(roster, other, signers, |roster, update| closes_for(roster, update, key)).map(drop)
}

fn take_in_all_but(
    roster: &mut Roster,
    other: &Roster,
    signers: &[Signer],
    is_left_out: impl Fn(&Roster, &Update) -> bool,
) -> Result<Vec<Update>> {
    let mut taken = Vec::new();
    for update in everything(other) {
        if is_left_out(roster, &update) {
            continue;
        }
        match roster.apply(&update) {
            Ok(Applied::New) => taken.push(update),
            Err(error) if signers.contains(&update.signer()) && !error.is_outdated() => return Err(error.into()),
            _ => {}
        }
    }
    Ok(taken)
}

/// A copy of a signer's folder may give an id or a slot away again, which would take it from both holders.
pub fn refuse_new_disputes(before: &Roster, after: &Roster) -> Result<()> {
    let Some(new) = after.disputes().find(|new| !before.disputes().any(|old| old == *new)) else { return Ok(()) };
    bail!(
        "nothing was taken, since then {}. If a signer's folder was put back from a backup, and no later roster has left \
         it, instead delete its file `roster` and `roster update` it from a running node",
        super::differences::dispute(after, new)
    )
}

/// Nodes and signers trust their own roster unchecked, so only checked updates may reach it.
pub fn refuse_own_roster(path: &Path) -> Result<()> {
    let folder = Folder::at(path.parent().unwrap_or(path));
    ensure!(
        folder.roster_path() != path || !folder.identity_path().exists(),
        "{} is that folder's own roster: work on a copy from `splitmesh roster export`",
        path.display()
    );
    Ok(())
}

/// Fails unless the path is free, or holds a roster of the same network with nothing that `roster` lacks.
pub fn check_replaceable(path: &Path, roster: &Roster) -> Result<()> {
    refuse_own_roster(path)?;
    let folder = std::path::absolute(path)?.with_file_name("");
    ensure!(folder.is_dir(), "cannot write {}: there is no folder {}", path.display(), folder.display());
    if path.exists() {
        let is_covered = || -> Result<()> {
            // Reading a pipe or a terminal would wait for ever.
            ensure!(path.is_file(), "it is not a plain file");
            let lacking = merge(&mut roster.clone(), &file::import(path)?)?;
            ensure!(
                lacking == 0,
                "it holds updates that this folder lacks: take them in with `splitmesh roster update`"
            );
            Ok(())
        };
        is_covered().with_context(|| format!("will not overwrite {}", path.display()))?;
    }
    Ok(())
}
