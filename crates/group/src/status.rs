//! What a member knows of its group.

use crate::agreed::checkpoint::Removed;
use crate::agreed::edition::Edition;
use crate::agreed::entry::MemberId;
use crate::agreed::view::View;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    pub member: MemberId,
    /// Of the program that the member runs.
    pub version: String,
    /// The latest edition that this program can apply. The log's is in the view.
    pub knows: Edition,
    pub phase: Phase,
    pub leader: Option<MemberId>,
    pub view: View,
    pub members: Vec<Member>,
    /// As far as this member knows, none has ever had this id or a higher one.
    pub next_member: MemberId,
    /// The last few.
    pub removed: Vec<Removed>,
    /// It keeps dropping out, so it should leave work that takes long to the others for now.
    pub is_on_probation: bool,
    /// How many more members can fail before the group stops, or some body has no copy left.
    pub failures_to_spare: u16,
    /// How many members may be lost at once, when all serve.
    pub tolerates: u8,
    /// Any one zone can now be lost with its disks, and no mail with it.
    pub mail_outlives_zone: bool,
    /// The office would go on, too.
    pub zone_can_be_lost: bool,
    /// How often this process has found that its replica was damaged, or differed from the majority's.
    pub times_outvoted: u32,
    /// While it is `Disputed`: whether its replica passes its own check, once that is known.
    pub is_intact: Option<bool>,
    /// Its replica is salvaged, and no member has a better one.
    pub is_last_resort: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It has started, and must hear from these. With none listed, it has not found the group or its voters yet.
    Polling {
        waiting_for: Vec<MemberId>,
    },
    #[default]
    CatchingUp,
    Serving,
    /// It hears from no leader that has a majority.
    CutOff,
    /// Its replica is damaged, and is copied afresh once another member can give one.
    Damaged,
    /// Its replica differs from the majority's, and is being copied afresh.
    Outvoted,
    /// Replicas differ, and no majority agrees.
    Disputed,
    Removed,
    /// It has stopped for good, for this reason.
    Refused(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: MemberId,
    pub address: String,
    pub zone: Option<String>,
    pub role: Role,
    pub is_serving: bool,
    pub is_leaving: bool,
    /// It is behind the log for longer than a member may be silent, or is overloaded.
    pub is_strained: bool,
    pub is_disk_full: bool,
    /// Its disk syncs much more slowly than the others', so they do its work.
    pub is_slow: bool,
    /// The members that it calls in vain.
    pub unheard: Vec<MemberId>,
    /// It cannot carry mail to other offices.
    pub lacks_relays: bool,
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

/// Why a member is [refused](Phase::Refused) that has served alone, and is then called by one that it never added.
pub const OUTDATED: &str = "this member has run alone on a folder that is older than another member";

/// Why one is refused whose program does not know the log's edition.
pub const TOO_OLD: &str = "all members have run a later version than this one, so their log has moved on: install that \
                           version here, and start this member again. Erase nothing";
