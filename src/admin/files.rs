//! Reading and writing roster files, without ever writing over anything else.

use anyhow::{Context, Result, bail, ensure};
use splitmesh_node::folder::Folder;
use splitmesh_roster::{Applied, Roster, Signer, Update, file};
use std::path::Path;

/// The roster in a folder, or in a file from elsewhere, which has all its signatures checked.
pub fn read(source: &Path) -> Result<Roster> {
    if source.is_dir() { held_by(&Folder::at(source)) } else { Ok(file::import(source)?) }
}

pub fn held_by(folder: &Folder) -> Result<Roster> {
    let dir = folder.path().display();
    ensure!(folder.roster_path().exists(), "{dir} has no roster yet: run `splitmesh roster update --dir {dir} FILE`");
    folder.roster()
}

/// Adds what `other` has to `roster`, and returns the number of updates that were new.
pub fn merge(roster: &mut Roster, other: &Roster) -> Result<usize> {
    Ok(roster.apply_all(&offer(roster, other)?)?)
}

/// The same for a node's roster, less any closing that would drop a statement. The node takes that once its relays show it.
pub fn merge_for_node(roster: &mut Roster, other: &Roster) -> Result<usize> {
    let (mut updates, mut new) = (&offer(roster, other)?[..], 0);
    while let Some(at) = updates.iter().position(Update::is_closing) {
        new += roster.apply_all(&updates[..at])?;
        if !roster.would_lose_by(&updates[at]) {
            new += roster.apply_all(&updates[at..=at])?;
        }
        updates = &updates[at + 1..];
    }
    Ok(new + roster.apply_all(updates)?)
}

fn offer(roster: &Roster, other: &Roster) -> Result<Vec<Update>> {
    let (ours, theirs) = (roster.network(), other.network());
    ensure!(ours == theirs, "these are rosters of two different networks, {ours} and {theirs}");
    // Everything, not only what the versions call for, which may take two rounds.
    Ok(other.updates_since(&Default::default()))
}

/// Adds what `other` has to `roster`, and returns it. Only a refused update of these `signers` is an error, so that
/// trouble in another's list holds nobody up.
pub fn take_in(roster: &mut Roster, other: &Roster, signers: &[Signer]) -> Result<Vec<Update>> {
    let mut taken = Vec::new();
    for update in other.updates_since(&Default::default()) {
        if take_one(roster, &update, signers)? {
            taken.push(update);
        }
    }
    Ok(taken)
}

/// The same for one update. Returns whether it was new.
pub fn take_one(roster: &mut Roster, update: &Update, signers: &[Signer]) -> Result<bool> {
    match roster.apply(update) {
        Err(error) if signers.contains(&update.signer()) && !error.is_outdated() => Err(error.into()),
        applied => Ok(matches!(applied, Ok(Applied::New))),
    }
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
