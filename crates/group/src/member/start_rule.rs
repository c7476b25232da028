//! What a member that cannot trust its own disk concludes from the answers of the others.

use crate::config::MemberId;
use crate::entry::{Ballot, LogId, Membership, is_majority};
use crate::net::wire::Answer;
use std::collections::BTreeSet;

#[derive(Debug, PartialEq)]
pub struct Verdict {
    /// The highest that anyone has voted for.
    pub ballot: Ballot,
    /// No confirmed entry lies above it, unless `is_in_doubt`.
    pub floor: Option<LogId>,
    /// A majority may have forgotten something that it confirmed in the era of `ballot`.
    pub is_in_doubt: bool,
    /// Processes known to have started before that era.
    pub witnesses: Vec<u64>,
}

/// The latest that anyone has applied, and all that may yet follow it.
pub fn memberships(answers: &[Answer]) -> Vec<&Membership> {
    let applied = answers.iter().filter_map(|answer| answer.applied_membership.id).max();
    answers
        .iter()
        .flat_map(memberships_of)
        .filter(|membership| membership.id.is_some() && membership.id >= applied)
        .collect()
}

fn memberships_of(answer: &Answer) -> impl Iterator<Item = &Membership> {
    answer.logged_memberships.iter().chain([&answer.applied_membership])
}

/// `answers` includes the member's own. Fails with the voters that have yet to answer, or with none if no voter is known.
pub fn judge(answers: &[Answer], declared_dead: &BTreeSet<MemberId>) -> Result<Verdict, Vec<MemberId>> {
    let sets: Vec<&BTreeSet<MemberId>> = memberships(answers).into_iter().flat_map(|known| &known.voters).collect();
    let voters: BTreeSet<MemberId> = sets.iter().copied().flatten().copied().collect();
    let answer_of = |member| answers.iter().find(|answer| answer.member == member);
    let absent: Vec<_> = voters.difference(declared_dead).copied().filter(|&id| answer_of(id).is_none()).collect();
    if voters.is_empty() || !absent.is_empty() {
        return Err(absent);
    }

    let ballots = answers.iter().flat_map(|answer| [Some(answer.ballot), answer.last.map(|last| last.leader)]);
    let ballot = ballots.flatten().max().unwrap_or_default();
    // A floor that only a learner reached could never be met, since a learner does not campaign.
    let can_campaign = |answer: &&Answer| {
        voters.contains(&answer.member) && memberships_of(answer).any(|own| own.is_voter(answer.member))
    };
    let floor = answers.iter().filter(can_campaign).filter_map(|answer| answer.last).max();

    let in_era = answers.iter().filter(|answer| answer.ballot.term.era == ballot.term.era);
    let witnesses: BTreeSet<u64> = in_era.flat_map(|answer| answer.witnesses.iter().copied()).collect();
    let may_have_forgotten =
        |member| answer_of(member).is_none_or(|answer| answer.is_fresh && !witnesses.contains(&answer.process));
    let is_in_doubt = sets.iter().any(|set| is_majority(set, may_have_forgotten));
    Ok(Verdict { ballot, floor, is_in_doubt, witnesses: witnesses.into_iter().collect() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(index: u64) -> Option<LogId> {
        Some(LogId { leader: Ballot::default(), index })
    }

    fn of(index: u64, voters: &[MemberId]) -> Membership {
        Membership { id: at(index), voters: vec![voters.iter().copied().collect()], ..Membership::default() }
    }

    fn answer(member: MemberId, last: u64, is_fresh: bool) -> Answer {
        let applied_membership = of(1, &[0, 1, 2]);
        Answer { member, process: member.into(), last: at(last), applied_membership, is_fresh, ..Answer::default() }
    }

    #[test]
    fn every_voter_of_the_latest_memberships_must_answer() {
        let nobody = BTreeSet::new();
        assert_eq!(judge(&[Answer::default()], &nobody), Err(vec![]));
        assert_eq!(judge(&[answer(0, 5, true), answer(1, 9, false)], &nobody), Err(vec![2]));
        let later = Answer {
            applied_membership: of(7, &[0, 1, 3]),
            logged_memberships: vec![of(8, &[0, 4])],
            ..answer(1, 9, false)
        };
        assert_eq!(judge(&[answer(0, 5, true), later], &nobody), Err(vec![3, 4]));
    }

    #[test]
    fn the_floor_is_the_longest_log_of_a_voter() {
        let answers = [answer(0, 5, true), answer(1, 9, false), answer(2, 7, false), answer(3, 20, false)];
        let verdict = judge(&answers, &BTreeSet::new()).unwrap();
        assert_eq!((verdict.floor, verdict.is_in_doubt), (at(9), false));
    }

    #[test]
    fn a_majority_that_is_fresh_or_dead_is_in_doubt_unless_it_saw_the_era_drawn() {
        let is_in_doubt = |answers: &[Answer]| judge(answers, &[2].into()).unwrap().is_in_doubt;
        assert!(is_in_doubt(&[answer(0, 5, true), answer(1, 9, false)]));
        assert!(!is_in_doubt(&[answer(0, 5, true), answer(1, 9, false), answer(2, 9, false)]));
        assert!(is_in_doubt(&[answer(0, 5, true), answer(1, 9, true), answer(2, 9, false)]));
        let drawer = Answer { witnesses: vec![0, 1, 2], ..answer(1, 9, true) };
        assert!(!is_in_doubt(&[answer(0, 5, true), drawer, answer(2, 9, true)]));
    }
}
