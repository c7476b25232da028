//! An entry of the log, after its manifest. It has no content, but only says which of the manifest's blobs is what.

use super::later_version;
use crate::runtime::{Operation, Precondition};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitmesh_placement::{Manifest, Report};
use splitmesh_protocol::store::{Command, Limits};
use splitmesh_protocol::{Readiness, Time};
use splitmesh_store::{Item, Slot};
use std::time::SystemTime;

#[derive(Clone, Serialize, Deserialize)]
pub struct Proposal {
    pub wall_clock: Time,
    pub limits: Limits,
    pub action: Action,
    pub slots: Vec<Slot>,
    pub is_of_earlier_version: bool,
    /// As its member last heard it. The log's own time can have lost an outage.
    #[serde(deserialize_with = "splitmesh_protocol::store::added::or_default")]
    pub network_time: Option<Time>,
}

/// It is stored by position. A new variant goes at the end, and needs a new [edition](splitmesh_group::LATEST_EDITION).
#[derive(Clone, Serialize, Deserialize)]
pub enum Action {
    /// Without room its content has not been written, and only a repeat is answered.
    Client {
        operation: Operation,
        provided: Vec<Precondition>,
        has_room: bool,
    },
    Readiness(Readiness),
    Report(Report),
    Adopt(Vec<Item>),
    /// As `Commands`, but the store is to refuse those that it can for lack of room. Their content has not been written.
    CommandsWithoutRoom {
        map_version: u32,
        commands: Vec<Command>,
    },
    /// The office's own, issued under this version of the shard map.
    Commands {
        map_version: u32,
        commands: Vec<Command>,
    },
    /// A majority has matched so many refusals. A replica that has made fewer is wrong.
    Refusals(u64),
}

#[derive(Debug, thiserror::Error)]
#[error("the log has an entry that this version cannot read: upgrade this member")]
pub struct Unreadable;

impl Proposal {
    pub fn new(limits: Limits, action: Action, slots: Vec<Slot>) -> Self {
        Self {
            wall_clock: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            limits,
            action,
            slots,
            is_of_earlier_version: false,
            network_time: None,
        }
    }

    pub fn at(self, network_time: Option<Time>) -> Self {
        Self { network_time, ..self }
    }

    pub fn without_room(mut self) -> Self {
        if let Action::Client { has_room, .. } = &mut self.action {
            (*has_room, self.slots) = (false, Vec::new());
        }
        self
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a command's envelope was checked when it came").into()
    }

    /// An entry may have only a manifest.
    pub fn decode(entry: &[u8]) -> Result<(Manifest, Option<Self>), Unreadable> {
        let (manifest, rest) = postcard::take_from_bytes(entry).map_err(|_| Unreadable)?;
        let proposal = (!rest.is_empty() && !later_version::is_its_kind(rest)).then(|| postcard::from_bytes(rest));
        Ok((manifest, proposal.transpose().map_err(|_| Unreadable)?))
    }
}
