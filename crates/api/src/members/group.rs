//! What a member says of its group, as JSON and for Prometheus.

use serde::{Deserialize, Serialize};
use splitmesh_group::{self as group, MemberId};
use splitmesh_node::metrics::Metrics;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The member that answers.
    pub member: MemberId,
    pub version: String,
    pub phase: Phase,
    /// While it is `waiting`, the members that it has yet to hear from.
    pub waiting_for: Vec<MemberId>,
    /// Why it has `refused` to run.
    pub refusal: Option<String>,
    /// How many more members can fail before the office stops.
    pub failures_to_spare: u16,
    /// How many members may be lost at once, when all serve.
    pub tolerates: u8,
    /// Any one zone can now be lost with its disks, and no mail with it.
    pub mail_outlives_zone: bool,
    /// The office would go on, too.
    pub zone_can_be_lost: bool,
    /// How often since its start this member's database was damaged, or differed from the majority's.
    pub times_outvoted: u32,
    /// While it is `disputed`, whether its database passes its own check. `None` until that is known.
    pub intact: Option<bool>,
    pub members: Vec<MemberStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Waiting,
    CatchingUp,
    Serving,
    CutOff,
    Damaged,
    Outvoted,
    Disputed,
    Removed,
    Refused,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberStatus {
    pub id: MemberId,
    pub address: String,
    pub zone: Option<String>,
    pub role: Role,
    pub serving: bool,
    /// It is removed once what it holds has been copied away.
    pub leaving: bool,
    /// It is short of disk, so the others hold new mail and carry its conversations.
    pub disk_full: bool,
    /// Its disk syncs much more slowly than the others', so they do its work.
    pub slow: bool,
    /// Entries of the log that it has yet to apply.
    pub lag: Option<u64>,
    pub silent_s: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Voter,
    Learner,
}

impl From<group::Status> for GroupStatus {
    fn from(status: group::Status) -> Self {
        let (phase, waiting_for, refusal) = match status.phase {
            group::Phase::Polling { waiting_for } => (Phase::Waiting, waiting_for, None),
            group::Phase::CatchingUp => (Phase::CatchingUp, Vec::new(), None),
            group::Phase::Serving => (Phase::Serving, Vec::new(), None),
            group::Phase::CutOff => (Phase::CutOff, Vec::new(), None),
            group::Phase::Damaged => (Phase::Damaged, Vec::new(), None),
            group::Phase::Outvoted => (Phase::Outvoted, Vec::new(), None),
            group::Phase::Disputed => (Phase::Disputed, Vec::new(), None),
            group::Phase::Removed => (Phase::Removed, Vec::new(), None),
            group::Phase::Refused(why) => (Phase::Refused, Vec::new(), Some(why)),
        };
        let member = |member: group::Member| MemberStatus {
            id: member.id,
            address: member.address,
            zone: member.zone,
            role: match member.role {
                group::Role::Leader => Role::Leader,
                group::Role::Voter => Role::Voter,
                group::Role::Learner => Role::Learner,
            },
            serving: member.is_serving,
            leaving: member.is_leaving,
            disk_full: member.is_disk_full,
            slow: member.is_slow,
            lag: member.lag,
            silent_s: member.silence.map(|silence| silence.as_secs()),
        };
        Self {
            member: status.member,
            version: status.version,
            phase,
            waiting_for,
            refusal,
            failures_to_spare: status.failures_to_spare,
            tolerates: status.tolerates,
            mail_outlives_zone: status.mail_outlives_zone,
            zone_can_be_lost: status.zone_can_be_lost,
            intact: status.is_intact,
            times_outvoted: status.times_outvoted,
            members: status.members.into_iter().map(member).collect(),
        }
    }
}

impl GroupStatus {
    /// Why this member takes no requests, if it takes none.
    pub fn why_not(&self) -> Option<String> {
        let awaited: Vec<_> = self.waiting_for.iter().map(|id| format!("member {id}")).collect();
        let why = match self.phase {
            Phase::Serving => return None,
            Phase::Waiting if awaited.is_empty() => "has started, and has not found the other members".into(),
            Phase::Waiting => format!("has restarted, and waits to hear from {}", awaited.join(" and ")),
            Phase::CatchingUp => "is catching up with the others".into(),
            Phase::CutOff => "does not reach a majority of the members".into(),
            Phase::Damaged => "has a damaged database, and copies it afresh once another member can give one".into(),
            Phase::Outvoted => "has a database that differs from the majority's, and is copying it afresh".into(),
            Phase::Disputed => {
                let check = match self.intact {
                    Some(true) => "passes its own check",
                    Some(false) => "is damaged",
                    None => "is being checked",
                };
                format!("has a database that differs from another member's, and no majority agrees; it {check}")
            }
            Phase::Removed => "has been removed".into(),
            Phase::Refused => format!("refuses to run: {}", self.refusal.as_deref().unwrap_or_default()),
        };
        Some(format!("member {} {why}", self.member))
    }

    pub(crate) fn add_metrics(&self, metrics: &mut Metrics) {
        let each = |value: fn(&MemberStatus) -> Option<u64>| {
            self.members.iter().filter_map(move |member| Some((member.id, value(member)?)))
        };
        let spare = u32::from(self.failures_to_spare);
        metrics
            .gauge("splitmesh_serving", "1 while this member takes requests.", u32::from(self.phase == Phase::Serving))
            .gauge("splitmesh_failures_to_spare", "Members that can fail before the office stops.", spare)
            .counter(
                "splitmesh_outvoted_total",
                "Times that its database was damaged, or differed from the majority's.",
                self.times_outvoted,
            )
            .counter(
                "splitmesh_disk_failures_total",
                "Restarts after a failed sync or another disk error.",
                splitmesh_node::restart::disk_failures(),
            )
            .gauges("splitmesh_member_serving", "1 if it serves.", "member", each(|it| Some(it.serving.into())))
            .gauges(
                "splitmesh_member_disk_full",
                "1 if it is short of disk.",
                "member",
                each(|it| Some(it.disk_full.into())),
            )
            .gauges("splitmesh_member_slow", "1 if its disk is slow.", "member", each(|it| Some(it.slow.into())))
            .gauges(
                "splitmesh_member_leader",
                "1 if it leads.",
                "member",
                each(|it| Some((it.role == Role::Leader).into())),
            )
            .gauges(
                "splitmesh_member_lag_entries",
                "Log entries that it has yet to apply.",
                "member",
                each(|it| it.lag),
            );
    }
}
