//! Feeds the replica: committed entries, views, and snapshots.
//!
//! `announcements` and `matching` compare its outcomes with the voters'. After `damage` or a lost vote it takes a `snapshot`.

pub mod announcements;
pub mod damage;
pub mod matching;
pub mod snapshot;

use super::process::health::DAMAGED;
use super::process::matches::Dispute;
use super::process::{Process, stored_checkpoint};
use super::report;
use crate::agreed::checkpoint::{Checkpoint, Effect};
use crate::agreed::entry::{LogId, MemberId, ProposalId, Session, next_index};
use crate::agreed::view::View;
use crate::error::ProposeError;
use crate::net::wire::Request;
use crate::replica::{Delivery, Progress};
use crate::status::Phase;
use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// What a stretch of the log comes to.
struct Plan {
    entries: Vec<LogId>,
    steps: Vec<(LogId, Duration, Step)>,
    checkpoint: Checkpoint,
}

enum Step {
    Proposal {
        id: ProposalId,
        body: Bytes,
    },
    /// With this process's session in it.
    View(View, Option<Session>),
}

pub async fn run(process: Arc<Process>) {
    let mut failed_snapshots = 0;
    let (mut sessions, mut snapshots) = (process.outbox.session.subscribe(), process.wanted_snapshot.subscribe());
    loop {
        let is_own = *process.is_own.borrow();
        let has_left = async { sessions.wait_for(Option::is_none).await.is_ok() };
        let wanted = async { *snapshots.wait_for(Option::is_some).await.ok()? };
        tokio::select! {
            biased;
            true = has_left, if is_own => deliver(&process, Plan::after(&process)).await,
            Some((source, last)) = wanted => install(&process, source, last, &mut failed_snapshots).await,
            plan = prepare(&process), if !process.replica.is_damaged() => deliver(&process, plan).await,
        }
    }
}

impl Plan {
    fn after(process: &Process) -> Self {
        let (entries, steps) = Default::default();
        Self { entries, steps, checkpoint: (*process.applied()).clone() }
    }
}

/// Waits for committed entries. It can be dropped at any time.
async fn prepare(process: &Process) -> Plan {
    let (mut plan, mut commits) = (Plan::after(process), process.committed.subscribe());
    let start = next_index(plan.checkpoint.applied);
    let entries = loop {
        let committed = *commits.borrow_and_update();
        let entries = process.log.read(start..next_index(committed), process.tuning.batch_bytes);
        // A snapshot from an earlier era can land after its member has begun to follow, or to lead, a later one.
        if plan
            .checkpoint
            .applied
            .is_some_and(|applied| Some(applied) < committed && process.log.contains(applied) == Some(false))
        {
            process.end_as_diverged();
        } else if entries.first().is_some_and(|first| first.id.index == start) {
            break entries;
        }
        _ = commits.changed().await;
    };
    for entry in entries {
        let source = entry.id;
        plan.entries.push(source);
        for effect in plan.checkpoint.apply(entry) {
            let step = match effect {
                Effect::Proposal { id, body } => Step::Proposal { id, body },
                Effect::View => {
                    let own = plan.checkpoint.session_of(process.me).filter(|&(_, serving)| serving == process.id);
                    Step::View(plan.checkpoint.view(false), own.map(|(session, _)| session))
                }
            };
            plan.steps.push((source, plan.checkpoint.now, step));
        }
    }
    if process.end_if_too_old_for(plan.checkpoint.edition) {
        return std::future::pending().await;
    }
    plan
}

async fn deliver(process: &Process, plan: Plan) {
    let (outbox, before, era) = (&process.outbox, process.applied(), process.log.vote().ballot.term.era);
    // The leader of a new era may commit old entries in place of some that were confirmed, and lost.
    let is_outdated = outbox.session().is_some_and(|session| session.era != era);
    if is_outdated {
        outbox.give_up("a new incarnation is beginning");
    }
    let mut batch = Batch { view: before.view(*process.is_own.borrow()), now: before.now, deliveries: Vec::new() };
    let number = process.matching.begin_batch(plan.checkpoint.applied);
    for (source, now, step) in plan.steps {
        match step {
            Step::Proposal { id, body } => {
                let ticket = outbox.take(id, number);
                if ticket.is_none() {
                    batch.note_leaving(process);
                }
                batch.deliveries.push((Some(source), Delivery::Entry { from: id.session.member, ticket, now, body }));
            }
            Step::View(view, own) => {
                if outbox.session() != own {
                    outbox.end(ProposeError::NotServing);
                }
                let is_sound = process.replica.is_whole() && !process.is_stopping();
                if let Some(new) = own.filter(|own| own.view == view.number && own.era == era && is_sound) {
                    outbox.begin(new);
                    // A leader has just logged this, whatever the last tick found.
                    process.health.lock().leaderless = 0;
                }
                batch.view = View { is_own: outbox.session().is_some(), ..view };
                batch.deliveries.push((Some(source), Delivery::View { view: batch.view.clone(), now }));
            }
        }
        batch.now = now;
    }
    batch.note_leaving(process);
    let (sources, deliveries) = batch.deliveries.into_iter().unzip();
    let (showing, began) = (process.matching.showing.clone(), Instant::now());
    let progress = Progress { batch: number, checkpoint: plan.checkpoint, entries: plan.entries, sources, showing };
    let digests = process.replica.apply(deliveries, progress.clone()).await;
    if process.replica.is_damaged() {
        outbox.give_up(DAMAGED);
    }
    let Some(digests) = digests else {
        process.matching.abandon_batch(before.applied);
        process.is_own.send_modify(|is_own| *is_own &= batch.view.is_own);
        return report::publish(process);
    };
    tell_backlog(process, began);
    let (checkpoint, digests) = progress.chain(&digests);
    process.matching.end_batch(number, digests, process.tuning.digests_kept);
    let is_news =
        process.is_own.send_replace(batch.view.is_own) != batch.view.is_own || batch.view.number != before.view;
    publish(process, checkpoint);
    if is_news {
        report::publish(process);
    }
    matching::confirm(process);
}

fn tell_backlog(process: &Process, began: Instant) {
    let news = process.backlogs.lock().end_batch(process.me, began);
    if let Some(backlog) = news {
        let others = process.peers.addresses().into_keys().filter(|&member| member != process.me);
        process.peers.notify(others, &Request::Backlog(backlog.as_micros() as u64));
    }
}

struct Batch {
    /// Each with the entry behind it.
    deliveries: Vec<(Option<LogId>, Delivery)>,
    /// The last that the replica has been told.
    view: View,
    now: Duration,
}

impl Batch {
    /// Tells the replica if this process has given up its place before the log says so.
    fn note_leaving(&mut self, process: &Process) {
        if self.view.is_own && process.outbox.session().is_none() {
            self.view.is_own = false;
            self.deliveries.push((None, Delivery::View { view: self.view.clone(), now: self.now }));
        }
    }
}

/// The first choice's own replica may be what fails, so every second try goes to one of the others in turn.
fn source_after(process: &Process, first: MemberId, failures: usize) -> MemberId {
    let is_other = |&it: &MemberId| ![process.me, first].contains(&it) && !process.applied().has_removed(it);
    let others: Vec<_> = process.peers.addresses().into_keys().filter(is_other).collect();
    if failures.is_multiple_of(2) || others.is_empty() { first } else { others[failures / 2 % others.len()] }
}

async fn install(process: &Process, source: MemberId, last: LogId, failures: &mut usize) {
    let applied = process.applied().applied;
    let (is_damaged, is_outvoted) = (process.is_damaged(), process.matching.dispute() == Some(Dispute::Outvoted));
    if applied < Some(last) || is_damaged || is_outvoted {
        let is_chosen = source == process.me || is_outvoted && !is_damaged;
        let source = if is_chosen { source } else { source_after(process, source, *failures) };
        process.outbox.give_up("it needs a snapshot");
        if *process.is_own.borrow() {
            return;
        }
        tracing::info!(source, "taking a snapshot");
        report::publish(process);
        // The log may have been purged up to the replica, which must therefore not go back.
        match snapshot::pull(process, source, applied.map_or(last, |applied| applied.max(last))).await {
            Ok(()) => {
                *failures = 0;
                process.damage.lock().times_replaced += u32::from(is_damaged);
                adopt_snapshot(process);
            }
            Err(error) => {
                *failures += 1;
                tracing::warn!(%error, source, "a snapshot was not installed");
                sleep(process.tuning.longest_retry).await;
            }
        }
    }
    process.wanted_snapshot.send_replace(None);
}

fn adopt_snapshot(process: &Process) {
    match stored_checkpoint(&*process.replica, process.seat.group) {
        Ok(Some(checkpoint)) => {
            process.matching.start_from(checkpoint.applied, checkpoint.digest);
            publish(process, checkpoint);
        }
        Ok(None) => {}
        Err(error) => process.end_as(Phase::Refused(error.to_string())),
    }
    process.standing.lock().vouched = None;
}

fn publish(process: &Process, checkpoint: Checkpoint) {
    let before = process.applied();
    let own_ballot = process.log.leader().filter(|leader| leader.member == process.me);
    let are_own_stamps = own_ballot.is_some() && before.applied.map(|id| id.leader) == own_ballot;
    if checkpoint.now > before.now && !are_own_stamps {
        process.set_clock(checkpoint.now);
    }
    if checkpoint.has_removed(process.me) {
        process.end_as(Phase::Removed);
    }
    process.applied.send_replace(Arc::new(checkpoint));
    process.matching.advanced.notify_waiters();
}
