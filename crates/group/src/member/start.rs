//! Keeps Raft stopped until enough other voters have been polled, since this disk may be old or empty.
//!
//! The `rule` judges their answers. After an upgrade, a `replay` comes first.

pub mod replay;
mod rule;

use super::process::Process;

use super::process::upgrade_plan;
use crate::agreed::entry::{Ballot, Command, Era, LogId, MemberId, Membership, Term, Vote, next_index};
use crate::host::Traffic;
use crate::net::link::Link;
use crate::net::peers::Lane;
use crate::net::wire::{Answer, Reply, Request, Speaker};
use crate::raft::network::Clients;
use crate::raft::storage::{CommitPoint, RaftLog};
use crate::raft::{self, Raft};
use crate::status::Phase;
use crate::storage::testament::Testament;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use rule::{Proof, Verdict, counted, has_running_majority, judge, memberships, unheard_voters};
use splitmesh_planted::{Bug, is_planted};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// Of a learner that is ahead of every voter. It may be damaged.
const MOST_COPIES_TRIED: u32 = 9;

pub async fn run(process: &Arc<Process>) {
    look_for_twin(process).await;
    replay::run(process).await;
    // Whole folders may date from before other members joined. If so those will call, at the latest once their next
    // pulse has timed out, on a connection from before this start.
    let wait = process.tuning.control_patience + process.tuning.tick * (process.tuning.silence + 3);
    let awaits_calls_until = Instant::now() + if process.is_founding() { Duration::ZERO } else { wait };
    let inherited = process.standing.lock().inherited.take();
    let mut copies_tried = 0;
    let mut poller = Poller {
        process,
        links: BTreeMap::new(),
        latest: Membership::default(),
        awaits_calls_until,
        is_fenced: false,
        do_most_run: false,
        inherited,
    };
    loop {
        let (verdict, answers) = loop {
            match poller.poll().await {
                Some(outcome) => break outcome,
                None => sleep(process.tuning.tick).await,
            }
        };
        if verdict.is_abandoned {
            // Voters that have just started need this member's answer.
            while !poller.do_most_run {
                sleep(process.tuning.tick).await;
                poller.poll().await;
            }
            return process.end_as_diverged();
        }
        let floor = verdict.floor;
        if let Some(upgrade) = &process.upgrade {
            upgrade.plan.get_or_init(|| upgrade_plan::plan(process.me, &answers, floor));
            return;
        }
        if process.sets_log_aside {
            let best =
                answers.iter().max_by_key(|answer| (answer.applied.is_some(), answer.flaw.is_none(), answer.applied));
            // Its own replica may only be unreadable for now, so a copy must leave it its log, or make that needless.
            let best = best.filter(|best| best.applied >= process.log.purged() || best.last >= process.log.last());
            copy(process, best.and_then(|best| Some((best.member, best.applied?)))).await;
            continue;
        }
        // Voters that have a log of their own go on with that in the end.
        if let Some(learner) = verdict.learner_ahead.filter(|_| floor.is_none() || copies_tried < MOST_COPIES_TRIED) {
            copies_tried += 1;
            copy(process, Some(learner)).await;
            continue;
        }
        adopt(process, verdict, &answers);
        // Whoever set the floor may restart and lose it. Starting over is the one safe way to lower it.
        let floor_is_lost = async {
            while process.applied().applied < floor {
                sleep(process.tuning.longest_retry).await;
                if process.log.last() < floor && poller.poll().await.is_some_and(|(now, _)| now.floor < floor) {
                    return true;
                }
            }
            poller.links.clear();
            false
        };
        tokio::select! {
            biased;
            error = run_raft(process) => return process.end_as(Phase::Refused(error)),
            true = floor_is_lost => stop_raft(process).await,
        }
    }
}

/// Tries once to take a snapshot from that member, which reaches that entry.
async fn copy(process: &Process, source: Option<(MemberId, LogId)>) {
    process.wanted_snapshot.send_replace(source);
    _ = process.wanted_snapshot.subscribe().wait_for(Option::is_none).await;
    sleep(process.tuning.retry).await;
}

/// Returns why Raft has failed.
async fn run_raft(process: &Process) -> String {
    let mut applied = process.applied.subscribe();
    loop {
        let raft = match start_raft(process).await {
            Ok(raft) => raft,
            Err(error) => return error,
        };
        // Only a leader tells Raft of a snapshot. If that leader is gone, Raft learns of it by starting again.
        let is_left_behind = async {
            loop {
                _ = applied.wait_for(|checkpoint| checkpoint.applied > process.log.last()).await;
                sleep(process.tuning.tick).await;
                if process.applied().applied > process.log.last() && !process.health.lock().hears_leader() {
                    break;
                }
            }
        };
        process.rewind.send_replace(None);
        let rewinding = async { *process.rewind.subscribe().wait_for(Option::is_some).await.ok()? };
        let mut metrics = raft.server_metrics();
        let has_stopped = async { while metrics.changed().await.is_ok() {} };
        tokio::select! {
            biased;
            () = has_stopped => {
                let state = raft.metrics().borrow_watched().running_state.clone();
                // Only the archive can fail so, and a start drops that.
                let Err(Fatal::StorageError(error)) = state else { return format!("Raft has failed: {state:?}") };
                tracing::warn!(%error, "cannot read the log that is kept for a member which is behind: it gets a snapshot");
                stop_raft(process).await;
            }
            () = is_left_behind => stop_raft(process).await,
            Some(index) = rewinding => {
                stop_raft(process).await;
                process.log.truncate(index);
            }
        }
    }
}

async fn look_for_twin(process: &Process) {
    let me = process.me;
    let link = process
        .dialler
        .dial(&process.seat.address, Traffic::Log, process.tuning.control_patience, move |who| who.member == me);
    if let Some((Reply::Pulse(pulse), _)) = link.call(&Request::Pulse, Bytes::new()).await
        && pulse.process != process.id
    {
        process.end_as_superseded();
    }
}

struct Poller<'a> {
    process: &'a Arc<Process>,
    links: BTreeMap<String, Link>,
    /// The latest that anyone has applied, by the answers of earlier rounds.
    latest: Membership,
    awaits_calls_until: Instant,
    /// By the last round.
    do_most_run: bool,
    /// See [`Proof`].
    is_fenced: bool,
    inherited: Option<Testament>,
}

impl Poller<'_> {
    /// One round. It is repeated at once if it turns up more addresses.
    async fn poll(&mut self) -> Option<(Verdict, Vec<Answer>)> {
        let (process, mut heard, mut asked) = (self.process, Vec::new(), BTreeSet::new());
        let began = Instant::now();
        let mut answers;
        loop {
            heard.retain(|answer: &Answer| answer.member != process.me);
            heard.push(own_answer(process));
            answers = counted(process.me, &heard);
            for (&member, address) in memberships(&answers).into_iter().flat_map(|known| &known.addresses) {
                process.peers.set_address(member, address);
            }
            let mut addresses = process.peers.addresses();
            addresses.remove(&process.me);
            let unasked = addresses.into_values().chain(process.seat.peers.iter().cloned());
            let unasked = unasked.filter(|address| *address != process.seat.address && asked.insert(address.clone()));
            let mut calls: FuturesUnordered<_> = unasked.map(|address| self.call(address)).collect();
            if calls.is_empty() {
                break;
            }
            while let Some(reply) = calls.next().await {
                match reply {
                    Some((Reply::Poll(answer), _)) if !process.end_if_too_old_for(answer.edition) => {
                        heard.push(*answer)
                    }
                    Some((Reply::Removed, _)) => process.end_as(Phase::Removed),
                    Some((Reply::Superseded, _)) => process.end_as_superseded(),
                    _ => {}
                }
                answers = counted(process.me, &heard);
                // Learners that are down need not be waited out.
                if self.judge(&answers, &BTreeSet::new()).is_ok_and(|verdict| !verdict.is_in_doubt) {
                    break;
                }
            }
        }
        let declared = answers.iter().flat_map(|answer| answer.declared_dead.iter().copied());
        let has_answered = |member: &MemberId| answers.iter().any(|answer| answer.member == *member);
        process.standing.lock().declared_dead.extend(declared.filter(|member| !has_answered(member)));
        let verdict = self.judge(&answers, &process.standing.lock().declared_dead);
        let applied = answers.iter().map(|answer| &answer.applied_membership);
        self.latest = applied.chain([&self.latest]).max_by_key(|known| known.id).cloned().unwrap_or_default();
        let knows_nobody = || memberships(&answers).iter().all(|known| known.addresses.len() == 1);
        let expects_company = process.seat.has_company && process.standing.lock().declared_dead.is_empty();
        let awaits_calls = began < self.awaits_calls_until && answers.iter().all(|answer| answer.is_fresh);
        // Every new era restarts the office, so the learners, who can be many, leave it to the voters to draw one. An
        // upgrade draws none.
        let must_wait = |it: &Verdict| it.is_in_doubt && (awaits_calls || !it.is_voter && process.upgrade.is_none());
        let is_held = expects_company && knows_nobody() || verdict.as_ref().is_ok_and(must_wait);
        let verdict = if is_held { Err(Vec::new()) } else { verdict };
        self.do_most_run = has_running_majority(process.me, &answers);
        if verdict.is_err() && !self.is_fenced && self.do_most_run {
            self.is_fenced = fence(process, &answers).await;
        }
        let waiting_for = verdict.as_ref().err().cloned().unwrap_or_default();
        process.standing.lock().waiting_for = waiting_for;
        Some((verdict.ok().filter(|_| process.fate.borrow().is_none())?, answers))
    }

    fn judge(&self, answers: &[Answer], declared_dead: &BTreeSet<MemberId>) -> Result<Verdict, Vec<MemberId>> {
        let absent = unheard_voters(&self.latest, answers, declared_dead);
        let proof = Proof { is_fenced: self.is_fenced, testament: self.inherited.as_ref() };
        if absent.is_empty() { judge(self.process.me, answers, declared_dead, proof) } else { Err(absent) }
    }

    fn call(&mut self, address: String) -> impl Future<Output = Option<(Reply, Bytes)>> + use<> {
        let (peers, tuning) = (&self.process.peers, &self.process.tuning);
        self.links.retain(|_, link| !link.is_spent(tuning.retry));
        let link = self
            .links
            .entry(address)
            .or_insert_with_key(|address| peers.dial(address, Traffic::Log, None, tuning.control_patience));
        link.call(&Request::Poll, Bytes::new())
    }
}

/// Lets this member's next process start without the voters that this one does not hear, if the rest are a majority.
/// If they are none, the last sponsors stay, since those may only be restarting.
pub fn leave_testament(process: &Process, is_heard: impl Fn(MemberId) -> bool) {
    let membership = process.membership();
    let others = membership.all_voters().into_iter().filter(|&voter| voter != process.me);
    let (heard, absent): (BTreeSet<_>, BTreeSet<_>) = others.partition(|&voter| is_heard(voter));
    if process.standing.lock().has_caught_up && membership.is_quorum(|voter| !absent.contains(&voter)) {
        process.log.testament.lock().entrust(process.id, if absent.is_empty() { BTreeSet::new() } else { heard });
    }
}

/// A leader that has answered this process hears no earlier one of its member, so it commits the fence without them.
async fn fence(process: &Process, answers: &[Answer]) -> bool {
    let leaders = answers.iter().filter(|answer| answer.member != process.me && answer.ballot.member == answer.member);
    let Some(leader) = leaders.max_by_key(|answer| answer.ballot) else { return false };
    let call = process.peers.tell(leader.member, Lane::Log, &Request::Submit(Command::Fence));
    matches!(timeout(process.tuning.disk_patience, call).await, Ok(Some(Reply::Done)))
}

/// Answers only a process that can be reached at its member's address, so that a clone never starts.
pub async fn answer(process: &Process, caller: &Speaker) -> Reply {
    match process.peers.tell(caller.member, Lane::Control, &Request::Pulse).await {
        Some(Reply::Pulse(pulse)) if pulse.process == caller.process => {
            let askers_processes = process.peers.met().remove(&caller.member).unwrap_or_default();
            Reply::Poll(Box::new(Answer { askers_processes, ..own_answer(process) }))
        }
        Some(Reply::Pulse(_)) => Reply::Superseded,
        _ => Reply::Unable,
    }
}

fn own_answer(process: &Process) -> Answer {
    // In this order, no membership can slip between the two.
    let logged_memberships = process.log.memberships.borrow().clone();
    let (applied, standing) = (process.applied(), process.standing.lock());
    let unapplied = process.log.read(next_index(applied.applied)..next_index(process.log.last()), usize::MAX);
    let later_eras = applied.applied.into_iter().chain(unapplied.iter().map(|entry| entry.id));
    let mut eras: Vec<_> =
        applied.earlier_eras.iter().copied().chain(later_eras.map(|id| id.leader.term.era)).collect();
    eras.dedup();
    let (ballot, (era, witnesses)) = (process.log.vote().ballot, &standing.witnesses);
    let answer = Answer {
        member: process.me,
        process: process.id,
        ballot,
        last: process.log.last().max(applied.applied),
        applied_membership: applied.membership.clone(),
        logged_memberships,
        eras,
        era_ends: applied.era_ends.clone(),
        askers_processes: Vec::new(),
        next_member: applied.next_member,
        heard_of: if standing.is_fresh() { &process.seat.members | &process.peers.callers() } else { BTreeSet::new() },
        applied: applied.applied,
        flaw: process.replica.flaw(),
        edition: applied.edition,
        awaits_upgrade: process.upgrade.is_some(),
        unapplied: process.upgrade.as_ref().and_then(|upgrade| upgrade.unapplied),
        tail: process.upgrade.as_ref().and_then(|upgrade| upgrade.tail),
        is_fresh: standing.is_fresh(),
        declared_dead: standing.declared_dead.clone(),
        witnesses: if *era == ballot.term.era { witnesses.clone() } else { Vec::new() },
    };
    match process.sets_log_aside {
        true => Answer { last: None, logged_memberships: Vec::new(), eras: Vec::new(), ..answer },
        false => answer,
    }
}

fn adopt(process: &Process, verdict: Verdict, answers: &[Answer]) {
    let Verdict { mut ballot, floor, is_in_doubt, lacks_logs, remembers, mut witnesses, .. } = verdict;
    if is_in_doubt {
        let rank = process.machine.unix_seconds().max(ballot.term.era.rank + 1);
        let incarnation = process.machine.random_u64();
        let era =
            Era { rank, incarnation, latest_loss: lacks_logs.then_some(incarnation).or(ballot.term.era.latest_loss) };
        ballot = Ballot { term: Term { era, count: 0 }, member: process.me };
        witnesses = answers.iter().map(|answer| answer.process).collect();
    }
    tracing::info!(member = process.me, is_in_doubt, "enough voters have answered");
    tracing::debug!(member = process.me, ?ballot, ?floor, "it starts from");
    let mut standing = process.standing.lock();
    standing.floor = floor.filter(|_| !is_planted(Bug::VoteFromOldDisk));
    standing.witnesses = (ballot.term.era, witnesses);
    standing.vouched = None;
    standing.remembers |= remembers;
    process.log.set_vote(Vote { ballot, has_won: false });
}

async fn start_raft(process: &Process) -> Result<Raft, String> {
    let (applied, log) = (process.applied(), process.log.clone());
    log.continue_from(applied.applied);
    // Raft reads all over the log as it starts, and would end at the first read that fails.
    log.drop_archive();
    let former_lead = Some(log.vote()).filter(|vote| vote.has_won && vote.ballot.member == process.me);
    let ballot = log.vote().ballot.max(applied.applied.map(|id| id.leader).unwrap_or_default());
    log.save_vote(Vote { ballot, has_won: false }).await.map_err(|error| error.to_string())?;
    let machine = CommitPoint::new(&applied, process.committed.clone());
    let clients =
        Clients { peers: process.peers.clone(), log: log.clone(), applied: process.applied.subscribe(), former_lead };
    let storage = RaftLog { log, batch_bytes: process.tuning.batch_bytes };
    let config = Arc::new(raft::config(&process.tuning));
    let raft = Raft::new(process.me, config, clients, storage, machine).await.map_err(|error| error.to_string())?;
    *process.raft.lock() = Some(raft.clone());
    if former_lead.is_some() {
        _ = raft.trigger().elect(false).await;
    }
    Ok(raft)
}

pub async fn stop_raft(process: &Process) {
    let raft = process.raft.lock().take();
    if let Some(raft) = raft {
        _ = raft.shutdown().await;
    }
}
