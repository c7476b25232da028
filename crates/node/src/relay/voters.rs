//! Keeps the last settled voters and the noted anchors on the relay's disk, so that a restart does not forget whose word it needs.

use super::kept::{self, Kept};
use super::starts;
use crate::folder::Folder;
use anyhow::{Context, Result};
use splitmesh_protocol::Relay;
use splitmesh_roster::AnchorTerm;
use splitmesh_roster::electorate::Voters;
use std::io;

pub struct VotersFiles {
    voters: Kept<Voters>,
    anchors: Kept<Vec<AnchorTerm>>,
}

impl VotersFiles {
    /// Gives the relay what the files have. Call before the roster's is written.
    pub fn open(folder: &Folder, relay: &mut Relay) -> Result<Self> {
        let voters = Kept::start(folder, folder.voters_path())?;
        let settled = match inherited(folder)? {
            Some(settled) => {
                voters.save(kept::write(folder, &folder.voters_path(), &settled).is_err().then(|| settled.clone()));
                Ok(settled)
            }
            None => kept::read(&folder.voters_path()),
        };
        match settled {
            Ok(settled) => relay.restore_voters(settled),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "cannot read the settled voters, so other relays must tell of them"),
        }
        match kept::read(&folder.anchors_path()) {
            Ok(terms) => relay.restore_anchors(terms),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "cannot read the noted anchors, so other relays must tell of them"),
        }
        Ok(Self { voters, anchors: Kept::start(folder, folder.anchors_path())? })
    }

    pub fn save(&self, relay: &mut Relay) {
        self.voters.save(relay.poll_voters());
        self.anchors.save(relay.poll_anchors());
    }
}

/// Up to 0.5 a relay's voters were its roster's. But an old command can write any fleet into a folder, on one side of a
/// split, so that holds only for a relay which has served under 0.5, and only once.
fn inherited(folder: &Folder) -> Result<Option<Voters>> {
    let file = folder.roster_file()?;
    if folder.voters_path().exists() || !file.is_of_earlier_format()? {
        return Ok(None);
    }
    let roster = file.load()?;
    let has_served = starts::has_entry_of_earlier_version(folder, &roster);
    Ok(if has_served { Some(Voters::of(&roster)) } else { Voters::presumed(&roster) })
}

/// Call before changing the roster of a stopped relay, which may not have run since its upgrade.
pub fn keep_inherited_voters(folder: &Folder) -> Result<()> {
    let Some(voters) = inherited(folder)? else { return Ok(()) };
    kept::write(folder, &folder.voters_path(), &voters)
        .with_context(|| format!("cannot write {}", folder.voters_path().display()))
}
