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
