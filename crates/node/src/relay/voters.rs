//! Keeps the last settled voters and the noted anchors on the relay's disk, so that a restart does not forget whose word it needs.

use super::kept::{self, Kept};
use crate::folder::Folder;
use anyhow::Result;
use splitmesh_protocol::Relay;
use splitmesh_roster::AnchorTerm;
use splitmesh_roster::electorate::Voters;
use std::io;

pub struct VotersFiles {
    voters: Kept<Voters>,
    anchors: Kept<Vec<AnchorTerm>>,
}

impl VotersFiles {
    /// Gives the relay what the files have.
    pub fn open(folder: &Folder, relay: &mut Relay) -> Result<Self> {
        match kept::read(&folder.voters_path()) {
            Ok(settled) => relay.restore_voters(settled),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "cannot read the settled voters, so other relays must tell of them"),
        }
        match kept::read(&folder.anchors_path()) {
            Ok(terms) => relay.restore_anchors(terms),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "cannot read the noted anchors, so other relays must tell of them"),
        }
        Ok(Self {
            voters: Kept::start(folder, folder.voters_path())?,
            anchors: Kept::start(folder, folder.anchors_path())?,
        })
    }

    pub fn save(&self, relay: &mut Relay) {
        self.voters.save(relay.poll_voters());
        self.anchors.save(relay.poll_anchors());
    }
}
