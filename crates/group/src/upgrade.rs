//! Members that an earlier version left agree that its log can be given up, before any of them changes its folder.
//!
//! Only that version could apply those entries. Without them the furthest replica leads, and the others copy it.

use crate::config::Config;
use crate::entry::LogId;
use crate::error::Result;
use crate::group::{Group, run_aside};
use crate::host::Disk;
use crate::net::wire::Answer;
use crate::status::Phase;
use crate::storage::{LOG, segment::Segments, unapplied};
use crate::system::{Folder, ThisMachine};
use crate::unopened::Unopened;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, ready};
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
    pub is_safe: OnceLock<bool>,
}

/// How [`agree_to_upgrade`] has ended.
pub enum Agreement {
    Reached,
    Refused(String),
    CalledOff,
}

/// Runs the member, with a replica that has this checkpoint, until every other has answered. It writes nothing.
/// `wait` passes a moment, and says whether to go on.
pub fn agree_to_upgrade(
    config: Config,
    checkpoint: Option<Vec<u8>>,
    mut wait: impl FnMut() -> io::Result<bool>,
) -> Result<Agreement> {
    let disk = Arc::new(ReadOnly(Folder::open(&config.dir)?));
    let segments = Segments::new(disk.clone(), Arc::new(ThisMachine), &config.disk_key, LOG);
    let unapplied = run_aside(unapplied::last_that_matters(&segments, checkpoint.as_deref()))?;
    let upgrade = Arc::new(Upgrade { unapplied, is_safe: OnceLock::new() });
    let group = Group::start_on(disk, config, Arc::new(Unopened { checkpoint, install: None }), Some(upgrade.clone()))?;
    let (status, mut decided_at) = (group.status(), None);
    while wait()? {
        match (status.borrow().phase.clone(), upgrade.is_safe.get()) {
            (Phase::Refused(reason), _) => return Ok(Agreement::Refused(reason)),
            // It is about to erase its folder.
            (Phase::Removed, _) => return Ok(Agreement::Reached),
            (_, Some(&is_safe)) if decided_at.get_or_insert_with(Instant::now).elapsed() > LINGER => {
                return Ok(if is_safe { Agreement::Reached } else { Agreement::Refused(UNAPPLIED.into()) });
            }
            _ => {}
        }
    }
    Ok(Agreement::CalledOff)
}

/// Whether most voters' replicas have all that their logs may have committed, and no learner's is beyond `floor`, the
/// furthest of theirs. Once a member has upgraded, that was so, and there is no way back.
pub fn is_safe(answers: &[Answer], floor: Option<LogId>) -> bool {
    let has_data = |answer: &&Answer| answer.applied_membership.id.is_some();
    let answer_of = |voter| answers.iter().filter(has_data).find(|answer| answer.member == voter);
    let latest = answers.iter().map(|answer| &answer.applied_membership).max_by_key(|membership| membership.id);
    let of_most = |test: &dyn Fn(Option<&Answer>) -> bool| {
        latest.is_some_and(|membership| membership.is_quorum(|voter| test(answer_of(voter))))
    };
    let is_at_risk = |entry| {
        of_most(&|answer| answer.is_none_or(|it| it.last.max(it.unapplied) >= entry))
            && !of_most(&|answer| answer.is_some_and(|it| it.last >= entry))
    };
    let last_logged = answers.iter().filter_map(|answer| answer.unapplied).max();
    let mut ends = answers.iter().flat_map(|answer| [answer.unapplied, answer.last.min(last_logged)]).flatten();
    answers.iter().filter(has_data).any(|answer| !answer.awaits_upgrade)
        || !ends.any(|entry| is_at_risk(Some(entry))) && answers.iter().all(|answer| answer.last <= floor)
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

    #[test]
    fn a_log_is_given_up_only_if_most_voters_have_applied_it() {
        assert!(is_safe(&answers(&[(9, 0), (9, 0), (5, 7)]), at(9)));
        assert!(is_safe(&answers(&[(9, 0), (0, 0), (5, 0)]), at(9)), "no log has a copy to lose");
        assert!(is_safe(&answers(&[(9, 12), (9, 0), (5, 0)]), at(9)), "no majority has logged it");
        assert!(!is_safe(&answers(&[(9, 12), (0, 0), (9, 0)]), at(9)), "the lost disk may have");
        assert!(!is_safe(&answers(&[(9, 0), (0, 0), (5, 7)]), at(9)), "it would have one copy");
        assert!(!is_safe(&answers(&[(9, 10), (9, 10), (9, 0)]), at(9)), "a power cut may have undone it");
        assert!(!is_safe(&answers(&[(9, 0), (9, 0), (9, 0), (10, 0)]), at(9)), "the learner would have forked");
    }

    #[test]
    fn nobody_refuses_once_one_has_upgraded() {
        let mut answers = answers(&[(9, 0), (0, 0), (5, 7)]);
        answers[0].awaits_upgrade = false;
        assert!(is_safe(&answers, at(9)));
    }
}
