//! Holds back what a replica has applied until a majority of the voters have come to the same outcomes (R25).
//!
//! Each replica chains the digests of its outcomes, so one comparison covers all that came before. Most batches are
//! matched by [announcements](super::announcements). Otherwise a member asks the voters, and they answer once they have
//! applied as far.

use crate::agreed::checkpoint::Digest;
use crate::agreed::entry::{LogId, MemberId, Membership};
use crate::member::process::Process;
use crate::member::process::matches::Dispute;
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request, Testimony};
use crate::task::spawn;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use splitmesh_planted::{Bug, is_planted};
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use tokio::time::{sleep, timeout};

/// A majority of the voters have this replica's digest after `entry`.
pub fn note_match(process: &Process, entry: LogId) {
    let matching = &process.matching;
    if Some(entry) > matching.matched() && matching.dispute() != Some(Dispute::Outvoted) {
        matching.state.lock().dispute = None;
        matching.matched.send_replace(Some(entry));
        matching.uncontested.send_modify(|uncontested| *uncontested = Some(entry).max(*uncontested));
        confirm(process);
    }
}

/// Tells the replica, and then the proposers, of the batches that have been matched.
pub fn confirm(process: &Process) {
    let matched = process.matching.matched();
    let is_due = |&mut (_, last): &mut (u64, _)| last <= matched || is_planted(Bug::ConfirmUnmatched);
    let due = std::iter::from_fn(|| process.matching.state.lock().unconfirmed.pop_front_if(is_due));
    if let Some((number, _)) = due.last() {
        process.replica.confirm(number);
        process.outbox.confirm(number);
    }
}

pub async fn run(process: Arc<Process>) {
    let matching = &process.matching;
    let (mut applying, mut installs) = (matching.applying.subscribe(), matching.replicas_installed.subscribe());
    loop {
        let matched = matching.matched();
        _ = applying.wait_for(|&applying| applying > matched).await;
        let is_announced = timeout(process.tuning.retry, matching.has_matched(matching.applying())).await.is_ok();
        if is_announced || matching.matched() > matched {
            continue;
        }
        // A batch that is done does not wait for the one behind it.
        let entry = process.applied().applied.filter(|&applied| Some(applied) > matched).or(matching.applying());
        let Some(entry) = entry.filter(|&entry| !is_replayed(&process, entry)) else { continue };
        installs.mark_unchanged();
        tokio::select! {
            biased;
            _ = installs.changed() => {}
            () = matching.has_matched(Some(entry)) => {}
            () = compare(&process, entry) => {}
        }
    }
}

/// This member has [applied it alone](crate::member::start::replay), and another's digest there is an earlier version's.
fn is_replayed(process: &Process, entry: LogId) -> bool {
    Some(entry) < process.log.alone_until()
}

/// Ends with a verdict, or once a later entry is more likely to give one.
async fn compare(process: &Arc<Process>, entry: LogId) {
    let (matching, membership) = (&process.matching, process.membership());
    let ask = |voter, is_repeat: bool| {
        let first = (!is_repeat).then(|| process.peers.tell(voter, Lane::Control, &Request::Match(entry)));
        async move {
            let reply = match first {
                Some(call) => call.await,
                None => {
                    sleep(process.tuning.retry).await;
                    process.peers.tell(voter, Lane::Control, &Request::Match(entry)).await
                }
            };
            (voter, if let Some(Reply::Testimony(testimony)) = reply { Some(testimony) } else { None })
        }
    };
    let others = membership.all_voters().into_iter().filter(|&voter| voter != process.me);
    let mut asking: FuturesUnordered<_> = others.map(|voter| ask(voter, process.is_silent(voter))).collect();
    process.has_applied(entry).await;
    let Some(own) = matching.digest_at(entry) else { return sleep(process.tuning.retry).await };
    let mut tally = Tally { membership, own, heard: [(process.me, Testimony::Digest(own))].into() };
    let mut review = pin!(sleep(process.tuning.longest_retry));
    loop {
        if tally.has_majority(own) {
            matching.state.lock().dispute = None;
            matching.state.lock().has_given_way = false;
            return note_match(process, entry);
        }
        if let Some(source) = tally.outvoter().or_else(|| give_way_in_a_tie(process, &tally)) {
            return yield_to(process, source, entry).await;
        }
        if tally.has_forgotten() && process.applied().applied > Some(entry) && !tally.differs() {
            return;
        }
        tokio::select! {
            biased;
            Some((voter, testimony)) = asking.next() => {
                tally.heard.extend(testimony.map(|testimony| (voter, testimony)));
                if !matches!(testimony, Some(Testimony::Digest(_) | Testimony::Forgotten)) {
                    asking.push(ask(voter, true));
                }
            }
            () = &mut review => {
                note_stalemate(process, &tally, entry);
                let is_waiting = tally.heard.values().any(|testimony| *testimony == Testimony::NotYet);
                if !is_waiting || tally.differs() || process.membership().id != tally.membership.id {
                    return;
                }
                review.set(sleep(process.tuning.longest_retry));
            }
        }
    }
}

/// A voter that lacks the entry decides nothing, since it would have to copy one side. So if only such are left, a replica
/// that fails its own check gives way to those that pass theirs, if they agree. Gives one of them.
fn give_way_in_a_tie(process: &Process, tally: &Tally) -> Option<MemberId> {
    let has_given_way = process.matching.state.lock().has_given_way;
    (has_given_way || process.matching.is_intact() == Some(false)).then_some(())?;
    let is_intact = |voter| process.health.lock().pulse(voter).and_then(|pulse| pulse.is_intact);
    // The intact ones see no more dispute once this one has given way, and then say nothing of their checks.
    let (source, digest) = tally.dissent().find(|&(voter, _)| is_intact(voter).unwrap_or(has_given_way))?;
    let dead = process.standing.lock().declared_dead.clone();
    let cannot_contest = |voter: MemberId| match tally.heard.get(&voter) {
        _ if voter == process.me => true,
        Some(&Testimony::Digest(other)) => other == digest || is_intact(voter) == Some(false),
        Some(testimony) => *testimony == Testimony::Lacking,
        None => dead.contains(&voter),
    };
    tally.membership.all_voters().into_iter().all(cannot_contest).then_some(())?;
    process.matching.state.lock().has_given_way = true;
    Some(source)
}

fn note_stalemate(process: &Arc<Process>, tally: &Tally, entry: LogId) {
    let dispute = tally.differs().then_some(Dispute::Split);
    if std::mem::replace(&mut process.matching.state.lock().dispute, dispute).is_none() && dispute.is_some() {
        tracing::error!(
            "the members' databases differ and no majority agrees, so this member stops; it erases nothing"
        );
        let process = process.clone();
        process.matching.state.lock().is_intact = None;
        spawn(async move {
            let is_intact = process.replica.is_intact().await;
            process.matching.state.lock().is_intact = Some(is_intact);
        });
    }
    let dead = process.standing.lock().declared_dead.clone();
    // A leader that most voters cannot follow without a copy has committed nothing, so the rest get no further either.
    let is_log_stuck = process.committed.borrow().map(|id| id.leader) != process.log.leader();
    let cannot_contest = |voter: &MemberId| match tally.heard.get(voter) {
        Some(Testimony::Forgotten | Testimony::NotYet) => is_log_stuck && process.leading().is_some(),
        Some(&testimony) => [Testimony::Digest(tally.own), Testimony::Lacking].contains(&testimony),
        None => dead.contains(voter),
    };
    if tally.membership.all_voters().iter().all(cannot_contest) {
        process.matching.uncontested.send_replace(Some(entry));
    }
}

/// Returns once the applier has tried to replace the replica.
async fn yield_to(process: &Process, source: MemberId, entry: LogId) {
    {
        let mut state = process.matching.state.lock();
        if state.dispute.replace(Dispute::Outvoted) != Some(Dispute::Outvoted) {
            state.times_outvoted += 1;
            tracing::error!(source, "this member's database differs from the majority's, so it copies it afresh");
        }
    }
    process.outbox.give_up("its database differs from the majority's");
    process.wanted_snapshot.send_replace(Some((source, entry)));
    _ = process.wanted_snapshot.subscribe().wait_for(Option::is_none).await;
}

/// What the voters, and this member, say of one entry.
struct Tally {
    membership: Membership,
    own: Digest,
    heard: BTreeMap<MemberId, Testimony>,
}

impl Tally {
    fn has_majority(&self, digest: Digest) -> bool {
        self.membership.is_quorum(|voter| self.heard.get(&voter) == Some(&Testimony::Digest(digest)))
    }

    fn dissent(&self) -> impl Iterator<Item = (MemberId, Digest)> {
        self.heard.iter().filter_map(|(&voter, testimony)| match *testimony {
            Testimony::Digest(digest) if digest != self.own => Some((voter, digest)),
            _ => None,
        })
    }

    fn differs(&self) -> bool {
        self.dissent().next().is_some()
    }

    /// One of a majority that differs from this member.
    fn outvoter(&self) -> Option<MemberId> {
        self.dissent().find(|&(_, digest)| self.has_majority(digest)).map(|(voter, _)| voter)
    }

    fn has_forgotten(&self) -> bool {
        self.heard.values().any(|testimony| *testimony == Testimony::Forgotten)
    }
}

pub async fn testify(process: &Process, entry: LogId) -> Reply {
    let applied = async {
        while process.applied().applied < Some(entry) {
            process.matching.advanced.notified().await;
        }
    };
    _ = timeout(process.tuning.tick, applied).await;
    Reply::Testimony(match process.matching.digest_at(entry) {
        // It will take another's outcomes, which after a repair may even differ from those that it had.
        _ if process.is_damaged() || process.matching.state.lock().has_given_way => Testimony::Lacking,
        Some(_) if is_replayed(process, entry) => Testimony::Forgotten,
        Some(digest) => Testimony::Digest(digest),
        None if process.applied().applied >= Some(entry) => Testimony::Forgotten,
        None if process.log.contains(entry) == Some(true) => Testimony::NotYet,
        None => Testimony::Lacking,
    })
}
