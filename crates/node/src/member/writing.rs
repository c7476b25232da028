//! Drives this member's [`Writer`]: carries its puts to the holders and its entries to the log.

use super::shared::Shared;
use super::transfers::Transfers;
use super::waiters::Proposed;
use crate::runtime::Failure;
use parking_lot::Mutex;
use splitmesh_group::{Group, MemberId, ProposeError, Role};
use splitmesh_placement::{self as placement, Action, Job, Kind, LogPace, Manifest, Outcome, Writer};
use splitmesh_roster::LoneSpell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// While blobs wait this long for a holder's window, new messages are turned away before they are read.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);
const STOP_PATIENCE: Duration = Duration::from_millis(500);
/// For an entry that nobody waits on.
const NO_TICKET: u64 = u64::MAX;

pub struct Writing {
    state: Mutex<State>,
    started: Instant,
    is_due_sooner: Notify,
    pub is_overloaded: Arc<AtomicBool>,
}

struct State {
    writer: Writer,
    /// `None` until the group has started, and once it has stopped.
    transfers: Option<Transfers>,
    /// When the timer will next look.
    wakes_at: Option<Duration>,
}

impl Writing {
    pub fn new(me: MemberId) -> Self {
        let state = Mutex::new(State { writer: Writer::new(me), transfers: None, wakes_at: None });
        Self { state, started: Instant::now(), is_due_sooner: Notify::new(), is_overloaded: Arc::default() }
    }

    pub fn connect(&self, transfers: Option<Transfers>) {
        let earlier = std::mem::replace(&mut self.state.lock().transfers, transfers);
        drop(earlier);
    }

    /// The present one, or else the last that there can have been, and whether it is over. All but one of today's members
    /// were added after that.
    pub fn lone_spell(&self) -> Option<(LoneSpell, bool)> {
        let group = self.group()?;
        let status = group.status().borrow().clone();
        let second = status.view.members.get(1).copied();
        Some((LoneSpell { group: group.id(), next_member: second.unwrap_or(status.next_member) }, second.is_some()))
    }

    pub fn is_only_voter(&self) -> bool {
        let status = self.state.lock().transfers.as_ref().map(|it| it.group.status());
        status.is_none_or(|status| status.borrow().members.iter().filter(|it| it.role != Role::Learner).count() < 2)
    }

    pub fn group(&self) -> Option<Group> {
        self.state.lock().transfers.as_ref().map(|it| it.group.clone())
    }

    pub fn command_delay(&self) -> Duration {
        self.state.lock().writer.command_delay(self.started.elapsed())
    }

    pub fn log_pace(&self) -> LogPace {
        self.state.lock().writer.log_pace()
    }

    pub fn submit(&self, job: Job) {
        self.drive(|writer, now| writer.submit(now, job));
    }

    /// Blocks until all that was submitted has been proposed, or for a short while.
    pub fn finish(&self) {
        let end = Instant::now() + STOP_PATIENCE;
        while self.state.lock().writer.is_placing() && Instant::now() < end {
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    /// Tells the writer something, and starts all that it then asks for. It never blocks for long.
    pub fn drive(&self, tell: impl FnOnce(&mut Writer, Duration)) {
        let (mut state, now) = (self.state.lock(), self.started.elapsed());
        tell(&mut state.writer, now);
        self.act(&mut state, now);
    }

    fn act(&self, State { writer, transfers, wakes_at }: &mut State, now: Duration) {
        transfers.iter().for_each(|it| writer.note_backlogs(|member| it.group.backlog_of(member)));
        while let Some((transfers, action)) = transfers.as_ref().and_then(|it| Some((it, writer.poll(now)?))) {
            match action {
                Action::Put { id, put, bytes } => {
                    let (stored, shared) = (transfers.put(put, bytes), transfers.shared.clone());
                    transfers.runtime.spawn(async move {
                        let stored = stored.await;
                        shared.writing.drive(|writer, now| writer.on_stored(now, id, stored));
                    });
                }
                Action::Propose { ticket, manifest, entry } => propose(transfers, ticket, &manifest, &entry),
                Action::Fail { ticket, why } => {
                    fail(&transfers.shared, ticket, why).into_iter().for_each(|job| writer.submit(now, job));
                }
            }
        }
        self.is_overloaded.store(writer.waiting_since().is_some_and(|since| since + LONGEST_QUEUE < now), Relaxed);
        // Once the group has stopped, nothing polls the writer, and what is due would stay due.
        if transfers.is_some() && writer.due_at().is_some_and(|due| wakes_at.is_none_or(|at| due < at)) {
            *wakes_at = writer.due_at();
            self.is_due_sooner.notify_one();
        }
    }

    pub async fn keep_time(&self) {
        loop {
            let (is_due_sooner, wakes_at) = (self.is_due_sooner.notified(), self.state.lock().wakes_at);
            let Some(at) = wakes_at else {
                is_due_sooner.await;
                continue;
            };
            if tokio::time::timeout_at((self.started + at).into(), is_due_sooner).await.is_err() {
                self.on_timer();
            }
        }
    }

    fn on_timer(&self) {
        let (state, now) = (&mut *self.state.lock(), self.started.elapsed());
        state.wakes_at = None;
        if let Some(transfers) = &state.transfers {
            state.writer.note_progress(|holder| Some(now.saturating_sub(transfers.since_put_moved(holder)?)));
        }
        self.act(state, now);
    }
}

fn propose(Transfers { group, shared, runtime }: &Transfers, ticket: Option<u64>, manifest: &Manifest, entry: &[u8]) {
    let mut body = postcard::to_stdvec(manifest).expect("it is plain data");
    body.extend_from_slice(entry);
    let (ticket, job, shared) = (ticket.unwrap_or(NO_TICKET), manifest.job, shared.clone());
    let outcome = group.propose(ticket, body.into());
    runtime.spawn(async move {
        let Err(error) = outcome.await else { return };
        shared.writing.drive(|writer, now| writer.on_outcome(now, job, Outcome::Done));
        shared.waiters.fail(ticket, Failure::NotServing { may_have_effect: error == ProposeError::Unknown });
    });
}

/// A request that finds no room may repeat one that was accepted, so it goes into the log again without its content.
fn fail(shared: &Shared, ticket: u64, why: placement::Failure) -> Option<Job> {
    if why == placement::Failure::NoRoom
        && let Some(Proposed::Client { without_room, .. }) = shared.waiters.proposed.lock().get_mut(&ticket)
        && let Some(proposal) = without_room.take()
    {
        return Some(Job::new(ticket, Kind::Request, proposal.without_room().encode(), Vec::new()));
    }
    shared.waiters.fail(ticket, Failure::NotServing { may_have_effect: false });
    None
}
