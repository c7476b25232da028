//! What a member concludes about an earlier version's log, from the answers of the others.

use crate::agreed::entry::{LogId, MemberId};
use crate::net::wire::Answer;
use std::cmp::Reverse;
use std::sync::OnceLock;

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
    /// It keeps its log, and applies it only if the member that is further ahead is lost before it has been copied.
    StandBy,
    /// Version 0.3's entries cannot be translated, nor can a send that may have met a limit.
    Refuse,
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
    let needs_log = ends.any(|entry| is_at_risk(Some(entry))) || furthest > floor;
    // If every majority has a sound voter, those have logged all that was committed, and the others can copy them.
    // So they have if no majority has gone further.
    let sound = with_data().filter(|it| membership.is_voter(it.member) && it.flaw.is_none());
    let sound_reach = sound.filter_map(|it| it.last.max(it.tail)).max();
    let needs_flawed = of_most(&|answer| answer.is_none_or(|it| it.flaw.is_some()))
        && (furthest > sound_reach || of_most(&|answer| answer.is_none_or(|it| it.unapplied > sound_reach)));
    let voters = || with_data().filter(|it| membership.is_voter(it.member) && (needs_flawed || it.flaw.is_none()));
    let reached = voters().filter_map(|answer| answer.last).max().min(floor);
    if !needs_log && reached == floor {
        return Plan::DropLog;
    }
    let longest = voters().map(|answer| (answer.tail, Reverse(answer.member))).max();
    let longest = longest.filter(|(tail, _)| *tail > reached && *tail >= floor);
    let is_beyond_reach = answers.iter().any(|answer| answer.unapplied > answer.tail.max(answer.last))
        || furthest > longest.map_or(floor, |(tail, _)| tail);
    match longest {
        _ if needs_log && is_beyond_reach && with_data().all(|answer| answer.awaits_upgrade) => Plan::Refuse,
        Some((_, Reverse(member))) if member == me => Plan::ApplyTail,
        _ if needs_log && voters().any(|it| it.member == me && it.unapplied.is_some() && it.tail >= it.unapplied) => {
            Plan::StandBy
        }
        _ => Plan::DropLog,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::agreed::entry::Membership;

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
    fn a_sound_voter_applies_its_log_as_far_as_a_damaged_one_has_come() {
        use Plan::{ApplyTail, DropLog};
        let with_damaged = |members: &[(u64, u64)], damaged: &[usize]| {
            let mut answers = answers(members);
            damaged.iter().for_each(|&member| answers[member].flaw = Some(crate::Flaw::Damaged));
            plans(answers)
        };
        assert_eq!(with_damaged(&[(7, 9), (5, 0), (9, 0)], &[2]), [ApplyTail, DropLog, DropLog]);
        assert_eq!(with_damaged(&[(7, 10), (5, 0), (9, 12)], &[2]), [ApplyTail, DropLog, DropLog]);
        assert_eq!(with_damaged(&[(9, 0), (5, 0), (7, 12)], &[2]), [DropLog; 3]);
        assert_eq!(with_damaged(&[(5, 0), (7, 12), (9, 10)], &[1, 2]), [DropLog, ApplyTail, Plan::StandBy]);
        assert_eq!(with_damaged(&[(7, 12), (9, 12), (7, 12)], &[0, 1]), [DropLog, DropLog, ApplyTail]);
        assert_eq!(with_damaged(&[(7, 13), (9, 12), (7, 12)], &[0, 1]), [DropLog, DropLog, ApplyTail]);
    }

    #[test]
    fn nobody_refuses_once_one_has_upgraded() {
        let mut answers = answers(&[(9, 0), (0, 0), (5, 7)]);
        answers[0].awaits_upgrade = false;
        assert_eq!(plan(2, &answers, at(9)), Plan::DropLog);
    }

    #[test]
    fn one_voter_alone_applies_what_may_have_been_committed() {
        use Plan::{ApplyTail, DropLog, StandBy};
        assert_eq!(plans(answers(&[(9, 10), (5, 12), (7, 12)])), [StandBy, ApplyTail, StandBy]);
        assert_eq!(plans(answers(&[(9, 12), (9, 0), (5, 0)])), [DropLog; 3], "no majority has logged it");
        assert_eq!(plans(answers(&[(12, 0), (0, 0), (5, 12)])), [DropLog, DropLog, StandBy], "one has applied it all");
        assert_eq!(plans(answers(&[(9, 10), (9, 0), (9, 0), (10, 0)])), [ApplyTail, DropLog, DropLog]);

        let mut after_the_others = answers(&[(9, 0), (5, 12), (7, 0)]);
        [0, 2].into_iter().for_each(|member| after_the_others[member].awaits_upgrade = false);
        assert_eq!(plans(after_the_others)[1], ApplyTail);
    }
}
