//! What a member knows of its group.

use crate::config::MemberId;
use crate::replica::View;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    pub member: MemberId,
    /// Of the program that the member runs.
    pub version: String,
    pub phase: Phase,
    pub leader: Option<MemberId>,
    pub view: View,
    pub members: Vec<Member>,
    /// How many more voters can fail before the group stops.
    pub failures_to_spare: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It has started, and must hear from every other voter. With none listed, it has not found the group yet.
    Polling {
        waiting_for: Vec<MemberId>,
    },
    #[default]
    CatchingUp,
    Serving,
    /// It hears from no leader that has a majority.
    CutOff,
    Removed,
    /// It has stopped for good, for this reason.
    Refused(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: MemberId,
    pub address: String,
    pub role: Role,
    pub is_serving: bool,
    /// Log entries that it has yet to apply, as of the last contact.
    pub lag: Option<u64>,
    /// Time since the last contact, in whole seconds. `None` if there has been none.
    pub silence: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Leader,
    Voter,
    Learner,
}
