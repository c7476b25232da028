//! Reading and writing roster files, without ever writing over anything else.

use anyhow::{Context, Result, ensure};
use splitmesh_node::folder::Folder;
use splitmesh_roster::{Roster, file};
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
    let (ours, theirs) = (roster.network(), other.network());
    ensure!(ours == theirs, "these are rosters of two different networks, {ours} and {theirs}");
    // Everything, not only what the versions call for, so that two lists with one version come to light.
    Ok(roster.apply_all(&other.updates_since(&Default::default()))?)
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
