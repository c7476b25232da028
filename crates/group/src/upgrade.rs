//! Members that an earlier version left agree on what becomes of its log, before any of them changes its folder.
//!
//! An entry may come to another outcome now than it did then, so no two members may both apply it. The furthest replica
//! leads, and the others copy it. If the logs may have committed more than the replicas hold, as after a power cut, the
//! voter with the longest first applies the rest, alone.

use crate::checkpoint::Checkpoint;
use crate::codec::decode;
use crate::config::{Config, MemberId};
use crate::entry::LogId;
use crate::error::Result;
use crate::group::{Group, run_aside};
use crate::host::Disk;
use crate::net::wire::Answer;
use crate::status::Phase;
use crate::storage::{LOG, earlier, segment::Segments, unapplied};
use crate::system::{Folder, ThisMachine};
use crate::unopened::Unopened;
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, ready};
use std::cmp::Reverse;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// A member that has decided goes on answering for this long, since the others may be a poll behind.
const LINGER: Duration = Duration::from_secs(1);

const UNAPPLIED: &str = "the earlier version was stopped with entries of its log that too few members had applied. They \
                         may hold accepted mail, and only that version can apply them. Nothing has been changed: start \
                         every member with that version until all serve, stop them with SIGTERM, and upgrade again";

/// What a process has that only polls, on an earlier version's folder.
pub struct Upgrade {
    /// The last entry of its log that matters, if its replica lacks that.
    pub unapplied: Option<LogId>,
    /// How far beyond its replica it could apply its log.
    pub tail: Option<LogId>,
    pub plan: OnceLock<Plan>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Plan {
    DropLog,
    ApplyTail,
    /// Version 0.3's entries cannot be translated, nor can a send that may have met a limit.
    Refuse,
}

/// How [`agree_to_upgrade`] has ended.
pub enum Agreement {
    Reached,
    Refused(String),
    CalledOff,
}

/// Runs the member, with a replica that has this checkpoint, until every other has answered. It writes nothing before
/// then. `translate` puts a proposal into this version's form. `wait` passes a moment, and says whether to go on.
pub fn agree_to_upgrade(
    config: Config,
    checkpoint: Option<Vec<u8>>,
    translate: impl FnMut(&[u8]) -> Option<Bytes> + Send,
    mut wait: impl FnMut() -> io::Result<bool>,
) -> Result<Agreement> {
    let (disk, dir, disk_key) = (Arc::new(ReadOnly(Folder::open(&config.dir)?)), config.dir.clone(), config.disk_key);
    let log_on = |disk: Arc<dyn Disk>| Segments::new(disk, Arc::new(ThisMachine), &disk_key, LOG);
    let unapplied = run_aside(unapplied::last_that_matters(&log_on(disk.clone()), checkpoint.as_deref()))?;
    let applied = checkpoint.as_deref().and_then(decode::<Checkpoint>).and_then(|checkpoint| checkpoint.applied);
    let tail = run_aside(earlier::tail(&log_on(disk.clone()), applied, translate))?;
    let upgrade = Arc::new(Upgrade { unapplied, tail: tail.last().map(|entry| entry.id), plan: OnceLock::new() });
    let group = Group::start_on(disk, config, Arc::new(Unopened { checkpoint, install: None }), Some(upgrade.clone()))?;
    let (status, mut decided_at) = (group.status(), None);
    while wait()? {
        let phase = status.borrow().phase.clone();
        match (phase, upgrade.plan.get()) {
            (Phase::Refused(reason), _) => return Ok(Agreement::Refused(reason)),
            // It is about to erase its folder.
            (Phase::Removed, _) => return Ok(Agreement::Reached),
            (_, Some(plan)) if decided_at.get_or_insert_with(Instant::now).elapsed() > LINGER => {
                drop(group);
                match plan {
                    Plan::Refuse => return Ok(Agreement::Refused(UNAPPLIED.into())),
                    Plan::ApplyTail => run_aside(earlier::keep(log_on(Arc::new(Folder::open(&dir)?)), applied, tail))?,
                    Plan::DropLog => {}
                }
                return Ok(Agreement::Reached);
            }
            _ => {}
        }
    }
    Ok(Agreement::CalledOff)
}

/// `floor` is as far as any voter has applied. Those that have upgraded since they decided no longer tell of their logs.
pub fn plan(me: MemberId, answers: &[Answer], floor: Option<LogId>) -> Plan {
    let with_data = || answers.iter().filter(|answer| answer.applied_membership.id.is_some());
    let Some(membership) = with_data().map(|answer| &answer.applied_membership).max_by_key(|it| it.id) else {
        return Plan::DropLog;
    };
    let of_most = |test: &dyn Fn(Option<&Answer>) -> bool| {
        membership.is_quorum(|voter| test(with_data().find(|answer| answer.member == voter)))
    };
    let is_at_risk = |entry| {
        of_most(&|answer| answer.is_none_or(|it| !it.awaits_upgrade || it.last.max(it.unapplied) >= entry))
            && !of_most(&|answer| answer.is_some_and(|it| it.last >= entry))
    };
    let last_logged = answers.iter().filter_map(|answer| answer.unapplied).max();
    let mut ends = answers.iter().flat_map(|answer| [answer.unapplied, answer.last.min(last_logged)]).flatten();
    // A learner that is beyond every voter would find that it has forked.
    let furthest = answers.iter().filter_map(|answer| answer.last).max();
    if !ends.any(|entry| is_at_risk(Some(entry))) && furthest <= floor {
        return Plan::DropLog;
    }
    let voters = with_data().filter(|answer| membership.is_voter(answer.member));
    let longest = voters.map(|answer| (answer.tail, Reverse(answer.member))).max().filter(|(tail, _)| *tail > floor);
    let is_beyond_reach = answers.iter().any(|answer| answer.unapplied > answer.tail.max(answer.last))
        || furthest > longest.map_or(floor, |(tail, _)| tail);
    match longest {
        _ if is_beyond_reach && with_data().all(|answer| answer.awaits_upgrade) => Plan::Refuse,
        Some((_, Reverse(member))) if member == me => Plan::ApplyTail,
        _ => Plan::DropLog,
    }
}

/// Takes every change for made.
struct ReadOnly(Folder);

impl Disk for ReadOnly {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn free_bytes(&self) -> u64 {
        self.0.free_bytes()
    }

    fn read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        self.0.read(name, range)
    }

    fn write(&self, _name: &str, _offset: u64, bytes: Vec<u8>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        ready(Ok(bytes)).boxed()
    }

    fn settle(&self, _name: &str) -> BoxFuture<'static, io::Result<()>> {
        ready(Ok(())).boxed()
    }

    fn remove(&self, _name: &str) -> BoxFuture<'static, io::Result<()>> {
        ready(Ok(())).boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::MemberId;
    use crate::entry::Membership;

    fn at(index: u64) -> Option<LogId> {
        (index > 0).then(|| LogId { leader: Default::default(), index })
    }

    /// Each member has how far it has applied, and how far its log goes beyond that. The first three vote.
    fn answers(members: &[(u64, u64)]) -> Vec<Answer> {
        let answer = |(member, &(applied, unapplied)): (MemberId, &(u64, u64))| {
            let applied_membership =
                Membership { id: at(applied.min(1)), voters: vec![[0, 1, 2].into()], ..Membership::default() };
            let (last, unapplied, awaits_upgrade) = (at(applied), at(unapplied), applied > 0);
            Answer { member, last, unapplied, awaits_upgrade, applied_membership, ..Answer::default() }
        };
        (0..).zip(members).map(answer).collect()
    }

    /// What the first three decide, where every log can be translated.
    fn plans(mut answers: Vec<Answer>) -> [Plan; 3] {
        answers.iter_mut().for_each(|answer| answer.tail = answer.unapplied);
        [0, 1, 2].map(|me| plan(me, &answers, answers[..3].iter().filter_map(|answer| answer.last).max()))
    }

    #[test]
    fn a_log_that_cannot_be_translated_is_given_up_only_if_most_voters_have_applied_it() {
        let is_safe = |members: &[(u64, u64)]| plan(0, &answers(members), at(9)) != Plan::Refuse;
        assert!(is_safe(&[(9, 0), (9, 0), (5, 7)]));
        assert!(is_safe(&[(9, 0), (0, 0), (5, 0)]), "no log has a copy to lose");
        assert!(is_safe(&[(9, 12), (9, 0), (5, 0)]), "no majority has logged it");
        assert!(!is_safe(&[(9, 12), (0, 0), (9, 0)]), "the lost disk may have");
        assert!(!is_safe(&[(9, 0), (0, 0), (5, 7)]), "it would have one copy");
        assert!(!is_safe(&[(9, 10), (9, 10), (9, 0)]), "a power cut may have undone it");
        assert!(!is_safe(&[(9, 0), (9, 0), (9, 0), (10, 0)]), "the learner would have forked");
    }

    #[test]
    fn nobody_refuses_once_one_has_upgraded() {
        let mut answers = answers(&[(9, 0), (0, 0), (5, 7)]);
        answers[0].awaits_upgrade = false;
        assert_eq!(plan(2, &answers, at(9)), Plan::DropLog);
    }

    #[test]
    fn one_voter_alone_applies_what_may_have_been_committed() {
        use Plan::{ApplyTail, DropLog};
        assert_eq!(plans(answers(&[(9, 10), (5, 12), (7, 12)])), [DropLog, ApplyTail, DropLog]);
        assert_eq!(plans(answers(&[(9, 12), (9, 0), (5, 0)])), [DropLog; 3], "no majority has logged it");
        assert_eq!(plans(answers(&[(12, 0), (0, 0), (5, 12)])), [DropLog; 3], "one has applied it all");
        assert_eq!(plans(answers(&[(9, 10), (9, 0), (9, 0), (10, 0)])), [ApplyTail, DropLog, DropLog]);

        let mut after_the_others = answers(&[(9, 0), (5, 12), (7, 0)]);
        [0, 2].into_iter().for_each(|member| after_the_others[member].awaits_upgrade = false);
        assert_eq!(plans(after_the_others)[1], ApplyTail);
    }
}
