//! Read barriers, in one round trip from any member. All that are waiting share one question to the voters.
//!
//! A read must see all that was confirmed, and a majority has applied that. So it need not wait for the rest of the log.

use super::sequencer::while_led_by;
use crate::agreed::entry::{Ballot, LogId, MemberId, Membership};
use crate::member::process::{Barrier, Process};
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request, Witness};
use crate::task::spawn;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use openraft::ReadPolicy;
use splitmesh_planted::{Bug, is_planted};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// Each with when it came.
type Waiting = Vec<(Instant, Barrier)>;

/// A barrier fails by being dropped. Between distant members the questions overlap, as the log's rounds do.
pub async fn run(process: Arc<Process>, mut asked: mpsc::UnboundedReceiver<Barrier>) {
    let (mut waiting, mut under_way, mut next_at) = (Waiting::new(), FuturesUnordered::new(), Instant::now());
    loop {
        waiting.extend(std::iter::from_fn(|| Some((Instant::now(), asked.try_recv().ok()?))));
        let may_ask = !waiting.is_empty() && under_way.len() < process.most_rounds();
        if may_ask && (under_way.is_empty() || next_at <= Instant::now()) {
            under_way.push(pass(&process, std::mem::take(&mut waiting)));
            next_at = Instant::now() + process.tuning.round_gap;
            continue;
        }
        tokio::select! {
            biased;
            Some(unanswered) = under_way.next() => waiting.extend(unanswered),
            barrier = asked.recv(), if waiting.is_empty() => match barrier {
                Some(barrier) => waiting.push((Instant::now(), barrier)),
                None => return,
            },
            () = sleep_until(next_at), if may_ask => {}
        }
    }
}

/// Gives back those for which to ask again.
async fn pass(process: &Arc<Process>, mut batch: Waiting) -> Waiting {
    let patience = process.tuning.barrier_patience;
    if process.outbox.session().is_none() {
        return Vec::new();
    }
    let Some(index) = confirmed_index(process).await else {
        batch.retain(|(since, _)| since.elapsed() < patience);
        sleep(process.tuning.retry).await;
        return batch;
    };
    let process = process.clone();
    spawn(async move {
        let matched = timeout(patience, process.matching.has_matched(Some(index))).await;
        if matched.is_ok() && process.outbox.session().is_some() {
            batch.into_iter().for_each(|(_, barrier)| _ = barrier.send(()));
        }
    });
    Vec::new()
}

/// An entry at or after all that were committed before the call.
pub async fn read_index(process: &Process) -> Option<LogId> {
    let leader = process.log.leader()?;
    if leader.member == process.me {
        return while_led_by(process, leader, confirm_lead(process)).await;
    }
    let call = process.peers.tell(leader.member, Lane::Control, &Request::ReadIndex);
    if let Reply::ReadIndex(index) = while_led_by(process, leader, call).await? { Some(index) } else { None }
}

/// An entry at or after all that were confirmed before the call. The committed index is always a right answer, and
/// stands in whenever a shorter one is in doubt, or late.
async fn confirmed_index(process: &Process) -> Option<LogId> {
    let (leader, tuning) = (process.log.leader()?, &process.tuning);
    let shorter = async {
        match applied_by_any_of_a_majority(process, leader).await {
            Some(index) => Some(index),
            None => read_index(process).await,
        }
    };
    let if_late = async {
        sleep(tuning.retry + tuning.round_gap * 2 * process.most_rounds() as u32).await;
        read_index(process).await
    };
    let either = async {
        tokio::select! { biased; index = shorter => index, index = if_late => index }
    };
    while_led_by(process, leader, either).await
}

/// Every majority that has matched an entry shares a voter with this one.
async fn applied_by_any_of_a_majority(process: &Process, leader: Ballot) -> Option<LogId> {
    let voters = process.membership();
    let ask = |voter| process.peers.tell(voter, Lane::Control, &Request::Witness).map(move |reply| (voter, reply));
    let others = voters.all_voters().into_iter().filter(|&voter| voter != process.me);
    let mut asking: FuturesUnordered<_> = others.map(ask).collect();
    let mut heard = BTreeMap::from([(process.me, witness(process)?)]);
    while !are_enough(&heard, leader, &voters) {
        match asking.next().await? {
            (voter, Some(Reply::Witness(witness))) => drop(heard.insert(voter, witness)),
            (voter, _) if voter == leader.member => return None,
            // Any majority will do, so a voter that is away or does not serve is passed over.
            _ => {}
        }
    }
    furthest(&heard, leader, &voters)
}

/// Earlier leaders and earlier voters may have confirmed entries by other majorities, so it must lie beyond those.
fn furthest(heard: &BTreeMap<MemberId, Witness>, leader: Ballot, voters: &Membership) -> Option<LogId> {
    let applied = heard.values().map(|witness| witness.applied).max();
    applied.filter(|applied| applied.leader == leader && voters.id <= Some(*applied))
}

/// A majority still follows the leader, which knows of no later voters. Nobody has met another process of any of them.
fn are_enough(heard: &BTreeMap<MemberId, Witness>, leader: Ballot, voters: &Membership) -> bool {
    let counts = |voter| {
        heard.get(&voter).is_some_and(|own| {
            let mut met = heard.values().filter_map(|witness| witness.processes.get(&voter));
            (own.leader == leader || is_planted(Bug::BarrierIgnoresBallot))
                && (met.all(|met| Some(met) == own.processes.get(&voter)) || is_planted(Bug::BarrierCountsTwin))
        })
    };
    counts(leader.member)
        && heard[&leader.member].membership == voters.id
        && (voters.is_quorum(counts) || is_planted(Bug::BarrierAsksNoMajority))
}

/// `None` unless it serves. Until then, an earlier process of its member may have applied more than it has.
pub fn witness(process: &Process) -> Option<Witness> {
    (*process.is_own.borrow() && process.outbox.session().is_some()).then_some(())?;
    let (leader, membership, applied) = (process.log.leader()?, process.membership(), process.applied().applied?);
    let met = membership.all_voters().into_iter().filter_map(|voter| Some((voter, process.peers.process(voter)?)));
    let processes = met.chain([(process.me, process.id)]).collect();
    Some(Witness { leader, membership: membership.id, applied, processes })
}

pub async fn confirm_lead(process: &Process) -> Option<LogId> {
    let linearizer = process.leading()?.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
    // Followers may have confirmed all that this member has synced, before their acknowledgements reach it.
    let synced = *process.log.synced.borrow();
    Some((*linearizer.read_log_id().log_id()).into()).max(synced)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::agreed::entry::{Era, Term};

    const ERA: Era = Era { rank: 1, incarnation: 1, latest_loss: None };
    const EARLIER: Ballot = Ballot { term: Term { era: ERA, count: 1 }, member: 3 };
    const LEADER: Ballot = Ballot { term: Term { era: ERA, count: 2 }, member: 1 };

    fn entry(leader: Ballot, index: u64) -> LogId {
        LogId { leader, index }
    }

    fn three_voters(since: LogId) -> Membership {
        Membership { id: Some(since), voters: vec![[1, 2, 3].into()], ..Membership::default() }
    }

    /// Each is a voter, with the latest membership in its log and the last entry that it has applied.
    fn heard(answers: [(MemberId, LogId, LogId); 2]) -> BTreeMap<MemberId, Witness> {
        let witness = |(voter, membership, applied)| {
            let processes = [(voter, u64::from(voter))].into();
            (voter, Witness { leader: LEADER, membership: Some(membership), applied, processes })
        };
        answers.map(witness).into()
    }

    #[test]
    fn a_majority_is_enough_only_with_a_leader_that_knows_of_no_later_voters() {
        let [known, later, applied] = [5, 8, 9].map(|index| entry(LEADER, index));
        let suffice = |answers| are_enough(&heard(answers), LEADER, &three_voters(known));
        assert!(suffice([(1, known, applied), (2, known, applied)]));
        assert!(!suffice([(1, later, applied), (2, known, known)]));
        assert!(!suffice([(2, known, applied), (3, known, applied)]));
    }

    #[test]
    fn what_was_applied_bounds_a_read_only_past_the_last_change_of_leader_and_of_voters() {
        let bound =
            |since, one, two| furthest(&heard([(1, since, one), (2, since, two)]), LEADER, &three_voters(since));
        let [before, change, after] = [7, 8, 9].map(|index| entry(LEADER, index));
        assert_eq!(bound(change, before, after), Some(after));
        assert_eq!(bound(change, change, before), Some(change));
        assert_eq!(bound(change, before, before), None);
        assert_eq!(bound(entry(EARLIER, 2), entry(EARLIER, 4), entry(EARLIER, 5)), None);
    }
}
