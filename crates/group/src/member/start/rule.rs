//! What a member that cannot trust its own disk concludes from the answers of the others.

use crate::agreed::entry::{Ballot, LogId, MemberId, Membership, is_majority};
use crate::net::wire::Answer;
use crate::storage::testament::Testament;
use std::collections::BTreeSet;

#[derive(Debug, PartialEq)]
pub struct Verdict {
    /// The highest that anyone has voted for.
    pub ballot: Ballot,
    /// No confirmed entry lies above it, unless `is_in_doubt`.
    pub floor: Option<LogId>,
    /// A majority may have forgotten something that it confirmed in the era of `ballot`.
    pub is_in_doubt: bool,
    /// More than a restart speaks for that doubt: most voters have an empty disk, or one has been given up.
    pub lacks_logs: bool,
    pub is_voter: bool,
    /// Its testament holds.
    pub remembers: bool,
    /// Processes known to have started before that era.
    pub witnesses: Vec<u64>,
    /// A majority has gone on without the era of this disk's last entry, though that ranks higher. A clock can make it so.
    pub is_abandoned: bool,
    /// A learner has applied up to this entry, and every voter has lost it. This voter is to copy that learner first.
    pub learner_ahead: Option<(MemberId, LogId)>,
}

/// Why a member that starts need not hear from every voter.
#[derive(Clone, Copy, Default)]
pub struct Proof<'a> {
    /// An absent voter may hold a vote that this member has forgotten. That is void if, before these answers, the others
    /// committed an entry which is newer than this process, and so than any log that the vote was for.
    pub is_fenced: bool,
    /// Its log holds all that an earlier process promised. It has forgotten nothing, if no other has run since.
    pub testament: Option<&'a Testament>,
}

/// Another member whose history has forked will not run, so it counts as an empty disk. Otherwise one that has yet to
/// upgrade counts only for another such, since it may have to apply the end of its log.
pub fn counted(me: MemberId, heard: &[Answer]) -> Vec<Answer> {
    let (sets, upgrades) = (voter_sets(heard), heard.iter().any(|it| it.member == me && it.awaits_upgrade));
    let count = |it @ &Answer { member, process, ballot, is_fresh, awaits_upgrade, .. }: &Answer| match member != me
        && is_fresh
        && has_forked_from_majority(it, heard, &sets)
    {
        true => Some(Answer { member, process, ballot, is_fresh, ..Answer::default() }),
        false => (upgrades || !awaits_upgrade).then(|| it.clone()),
    };
    heard.iter().filter_map(count).collect()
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

/// The voters of a membership that an earlier poll told of, and that `answers` alone would let an old disk overlook.
pub fn unheard_voters(earlier: &Membership, answers: &[Answer], declared_dead: &BTreeSet<MemberId>) -> Vec<MemberId> {
    if answers.iter().any(|answer| answer.applied_membership.id >= earlier.id) {
        return Vec::new();
    }
    let has_answered = |member| answers.iter().any(|answer| answer.member == member);
    let voters: BTreeSet<MemberId> = earlier.voters.iter().flatten().copied().collect();
    voters.difference(declared_dead).copied().filter(|&voter| !has_answered(voter)).collect()
}

fn voter_sets(answers: &[Answer]) -> Vec<&BTreeSet<MemberId>> {
    memberships(answers).into_iter().flat_map(|known| &known.voters).collect()
}

/// Whether a majority of the voters, `me` aside, have caught up since they started. It then meets every majority that
/// has confirmed anything in a member that remembers.
pub fn has_running_majority(me: MemberId, answers: &[Answer]) -> bool {
    let is_running = |member| member != me && answers.iter().any(|answer| answer.member == member && !answer.is_fresh);
    voter_sets(answers).iter().all(|set| is_majority(set, is_running))
}

/// `answers` includes that of `me`. Fails with the members that have yet to answer, or with none if it is for others to act.
pub fn judge(
    me: MemberId,
    answers: &[Answer],
    declared_dead: &BTreeSet<MemberId>,
    proof: Proof,
) -> Result<Verdict, Vec<MemberId>> {
    let (sets, has_running_majority) = (voter_sets(answers), has_running_majority(me, answers));
    let voters: BTreeSet<MemberId> = sets.iter().copied().flatten().copied().collect();
    let answer_of = |member| answers.iter().find(|answer| answer.member == member);
    let hear_from = |members: &BTreeSet<MemberId>| {
        let absent: Vec<_> = members.difference(declared_dead).copied().filter(|&id| answer_of(id).is_none()).collect();
        if members.is_empty() || !absent.is_empty() { Err(absent) } else { Ok(()) }
    };
    let is_sponsored = |testament @ Testament { sponsors, .. }: &Testament| {
        let asker = answer_of(me).map_or(0, |own| own.process);
        let knew_it_last = |it: &Answer| !it.is_fresh && testament.accounts_for(&it.askers_processes, asker);
        sponsors.iter().all(|&sponsor| answer_of(sponsor).is_some_and(knew_it_last))
            && sets.iter().all(|set| is_majority(set, |voter| voter == me || sponsors.contains(&voter)))
    };
    let remembers = proof.testament.is_some_and(|testament| testament.handover.is_some() || is_sponsored(testament));
    if voters.is_empty() || !(remembers || proof.is_fenced && has_running_majority) {
        hear_from(&voters)?;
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
    let may_most_have_forgotten = |witnesses: &BTreeSet<u64>| {
        let may_have = |member| answer_of(member).is_none_or(|it| it.is_fresh && !witnesses.contains(&it.process));
        sets.iter().any(|set| is_majority(set, |voter| may_have(voter) && !(remembers && voter == me)))
    };
    let is_in_doubt = may_most_have_forgotten(&witnesses);
    // Also once one of them has drawn an era, since it does not pass on the floor that it found.
    if may_most_have_forgotten(&BTreeSet::new()) {
        // The voters may have forgotten a change of members too, in which any learner or newcomer became a voter.
        let listed = memberships(answers).into_iter().flat_map(|known| known.addresses.keys().copied());
        hear_from(&listed.chain(forgotten(answers)).collect())?;
    }
    let is_empty = |voter| answer_of(voter).is_some_and(|answer| answer.last.is_none());
    let lacks_logs = sets.iter().any(|set| is_majority(set, is_empty))
        || voters.iter().copied().chain(forgotten(answers)).any(|member| answer_of(member).is_none());
    let own_era = answer_of(me).and_then(|own| own.last).map(|last| last.leader.term.era);
    let is_unheard_of = has_running_majority
        && answers.iter().all(|answer| answer.member == me || Some(answer.ballot.term.era) < own_era);
    let is_abandoned = is_unheard_of || answer_of(me).is_some_and(|own| has_forked_from_majority(own, answers, &sets));
    let may_copy = voters.contains(&me) && (is_in_doubt || floor.is_none());
    let learner_ahead = learner_ahead(answers, &voters).filter(|_| may_copy);
    let (is_voter, witnesses) = (voters.contains(&me), witnesses.into_iter().collect());
    Ok(Verdict { ballot, floor, is_in_doubt, lacks_logs, is_voter, remembers, witnesses, is_abandoned, learner_ahead })
}

/// The members that were added after all that these disks hold. Ids only rise, so one that was removed is not among them.
fn forgotten(answers: &[Answer]) -> impl Iterator<Item = MemberId> {
    let next_member = answers.iter().map(|answer| answer.next_member).max().unwrap_or(0);
    answers.iter().flat_map(move |answer| answer.heard_of.range(next_member..).copied())
}

/// Only within one era does the longer history hold the shorter, so that a copy of it erases nothing.
fn learner_ahead(answers: &[Answer], voters: &BTreeSet<MemberId>) -> Option<(MemberId, LogId)> {
    let (of_voters, of_learners): (Vec<_>, Vec<_>) = answers.iter().partition(|answer| voters.contains(&answer.member));
    let learner = of_learners.into_iter().max_by_key(|answer| (answer.applied, answer.member))?;
    let applied = learner.applied?;
    let precedes = |last: LogId| {
        let holds_it = |end: &LogId| last <= *end && last.leader.term.era == end.leader.term.era;
        last < applied && learner.era_ends.iter().chain([&applied]).any(holds_it)
    };
    of_voters.iter().all(|answer| answer.last.is_none_or(precedes)).then_some((learner.member, applied))
}

/// Whether most voters have entries of a lower era that this history passes over. Each history then lacks what the other
/// has confirmed, and only clocks say which came later. So the majority's stands, as it must if one disk is at fault.
fn has_forked_from_majority(own: &Answer, answers: &[Answer], sets: &[&BTreeSet<MemberId>]) -> bool {
    let last_era = |answer: &Answer| answer.last.map(|last| last.leader.term.era);
    answers.iter().filter_map(last_era).any(|era| {
        let has_it = |voter| answers.iter().any(|answer| answer.member == voter && last_era(answer) == Some(era));
        own.eras.windows(2).any(|pair| pair[0] < era && era < pair[1])
            && sets.iter().all(|set| is_majority(set, has_it))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(index: u64) -> Option<LogId> {
        Some(LogId { leader: Ballot::default(), index })
    }

    fn of(index: u64, voters: &[MemberId]) -> Membership {
        let addresses = voters.iter().map(|&voter| (voter, String::new())).collect();
        Membership { id: at(index), voters: vec![voters.iter().copied().collect()], addresses }
    }

    fn answer(member: MemberId, last: u64, is_fresh: bool) -> Answer {
        let applied_membership = of(1, &[0, 1, 2]);
        Answer { member, process: member.into(), last: at(last), applied_membership, is_fresh, ..Answer::default() }
    }

    #[test]
    fn every_voter_of_the_latest_memberships_must_answer() {
        let nobody = BTreeSet::new();
        assert_eq!(judge(0, &[Answer::default()], &nobody, Proof::default()), Err(vec![]));
        assert_eq!(judge(0, &[answer(0, 5, true), answer(1, 9, false)], &nobody, Proof::default()), Err(vec![2]));
        let later = Answer {
            applied_membership: of(7, &[0, 1, 3]),
            logged_memberships: vec![of(8, &[0, 4])],
            ..answer(1, 9, false)
        };
        assert_eq!(judge(0, &[answer(0, 5, true), later], &nobody, Proof::default()), Err(vec![3, 4]));
    }

    #[test]
    fn logs_are_lacking_only_if_most_are_empty_or_a_voter_is_given_up() {
        let empty = |member| Answer { member, process: member.into(), is_fresh: true, ..Answer::default() };
        let lacks_logs = |answers: &[Answer], dead: &[MemberId]| {
            judge(0, answers, &dead.iter().copied().collect(), Proof::default()).unwrap().lacks_logs
        };
        assert!(!lacks_logs(&[answer(0, 5, true), answer(1, 5, true), empty(2)], &[]));
        assert!(!lacks_logs(&[0, 1, 2].map(|member| answer(member, 5, true)), &[7]), "one that was removed long ago");
        assert!(lacks_logs(&[answer(0, 5, true), empty(1), empty(2)], &[]));
        assert!(lacks_logs(&[answer(0, 5, true), answer(1, 5, false)], &[2]));
    }

    #[test]
    fn behind_a_fence_a_majority_that_has_caught_up_is_enough() {
        let absent = |fresh: &[bool], is_fenced| {
            let of_five = |(member, &is_fresh)| Answer {
                applied_membership: of(1, &[0, 1, 2, 3, 4]),
                ..answer(member, 5, is_fresh)
            };
            judge(
                0,
                &(0..).zip(fresh).map(of_five).collect::<Vec<_>>(),
                &BTreeSet::new(),
                Proof { is_fenced, testament: None },
            )
            .err()
        };
        assert_eq!(absent(&[true, false, false, false], true), None);
        assert_eq!(absent(&[true, false, false, false], false), Some(vec![4]));
        assert_eq!(absent(&[true, true, false, false], true), Some(vec![4]));
        assert_eq!(absent(&[true, false, false], true), Some(vec![3, 4]));
        assert_eq!(
            judge(
                0,
                &[answer(0, 5, true), answer(1, 9, false)],
                &BTreeSet::new(),
                Proof { is_fenced: true, testament: None }
            ),
            Err(vec![2])
        );
    }

    #[test]
    fn learners_must_answer_only_when_most_voters_may_have_forgotten() {
        let with_learner = |member, is_fresh| {
            let mut answer = answer(member, 5, is_fresh);
            answer.applied_membership.addresses.insert(3, String::new());
            answer
        };
        let absent = |fresh: [bool; 3]| {
            judge(
                0,
                &[0, 1, 2].map(|voter| with_learner(voter, fresh[usize::from(voter)])),
                &BTreeSet::new(),
                Proof::default(),
            )
            .err()
        };
        assert_eq!(absent([true, false, false]), None);
        assert_eq!(absent([true, true, false]), Some(vec![3]));
    }

    #[test]
    fn an_old_disk_that_has_heard_of_other_voters_waits_for_them_when_they_fall_silent() {
        let alone = || Answer { applied_membership: of(0, &[0]), ..answer(0, 4, true) };
        let (heard, nobody) = (of(7, &[0, 1, 2]), BTreeSet::new());
        assert_eq!(unheard_voters(&heard, &[alone()], &nobody), [1, 2]);
        assert_eq!(unheard_voters(&heard, &[alone()], &[2].into()), [1]);
        let later = Answer { applied_membership: of(9, &[0, 1]), ..answer(1, 9, false) };
        assert!(unheard_voters(&heard, &[alone(), later], &nobody).is_empty());
    }

    #[test]
    fn a_learner_of_a_later_era_is_copied_only_if_it_has_all_that_the_voters_have() {
        let mut applied = at(20).unwrap();
        applied.leader.term.era.rank = 1;
        let copied = |end_of_their_era| {
            let era_ends = Vec::from_iter(at(end_of_their_era));
            let learner = Answer { applied: Some(applied), era_ends, ..answer(3, 20, true) };
            learner_ahead(&[answer(0, 5, true), answer(1, 9, true), learner], &[0, 1].into())
        };
        assert_eq!([8, 9, 10].map(copied), [None, Some((3, applied)), Some((3, applied))]);
    }

    #[test]
    fn the_floor_is_the_longest_log_of_a_voter() {
        let answers = [answer(0, 5, true), answer(1, 9, false), answer(2, 7, false), answer(3, 20, false)];
        let verdict = judge(0, &answers, &BTreeSet::new(), Proof::default()).unwrap();
        assert_eq!((verdict.floor, verdict.is_in_doubt), (at(9), false));
    }

    #[test]
    fn a_majority_that_is_fresh_or_dead_is_in_doubt_unless_it_saw_the_era_drawn() {
        let is_in_doubt = |answers: &[Answer]| judge(0, answers, &[2].into(), Proof::default()).unwrap().is_in_doubt;
        assert!(is_in_doubt(&[answer(0, 5, true), answer(1, 9, false)]));
        assert!(!is_in_doubt(&[answer(0, 5, true), answer(1, 9, false), answer(2, 9, false)]));
        assert!(is_in_doubt(&[answer(0, 5, true), answer(1, 9, true), answer(2, 9, false)]));
        let drawer = Answer { witnesses: vec![0, 1, 2], ..answer(1, 9, true) };
        assert!(!is_in_doubt(&[answer(0, 5, true), drawer, answer(2, 9, true)]));
    }
}
