//! A member's store thread. It applies the log, and tells the office and its clients what came of it.

use super::custodian::Nudge;
use super::entries::{self, Effects, Replica};
use super::gate::Gate;
use super::parcels::Passed;
use super::proposal::Action;
use super::resting::Resting;
use super::shared::{Checkpoints, Placement, Shared};
use super::syncing::Syncing;
use crate::net::Waker;
use crate::runtime::{Announcement, Event, Mailbox, Signals, Stall, ViewState};
use parking_lot::Mutex;
use splitmesh_group::{Delivery, Digest, Progress};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_protocol::Incarnation;
use splitmesh_protocol::store::{Applier, Change, Stored};
use splitmesh_store::{DiskKey, Error, Reader, Replication, Result, Store, Survey, Upkeep};
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A few seconds' worth, so the database's cache is as large as the load needs.
const BATCHES_CACHED: u64 = 1024;

pub enum Work {
    Apply {
        batch: Vec<Delivery>,
        progress: Box<Progress>,
        done: oneshot::Sender<Option<Vec<Digest>>>,
    },
    /// A snapshot has been received.
    Reopen(oneshot::Sender<()>),
    /// It is answered only if it is stored.
    TakeHistory {
        spans: std::ops::Range<u64>,
        offer: splitmesh_store::Offer,
        done: oneshot::Sender<()>,
    },
    /// Asks what a new office needs.
    Describe(oneshot::Sender<Stored>),
    Attach(Audience),
    /// The database could not be synced.
    Fail(Error),
    Stop,
}

/// The office that runs on this store.
pub struct Audience {
    pub incarnation: Incarnation,
    pub driver: Mailbox,
    pub signals: Arc<Signals>,
    pub parcels: tokio::sync::mpsc::UnboundedSender<Passed>,
}

pub struct StoreThread {
    store: Store,
    /// The hash of the office's key.
    key: u64,
    shared: Arc<Shared>,
    upkeep: Upkeep,
    replication: Replication,
    is_in_view: bool,
    audience: Option<Audience>,
    applier: Applier,
    resting: Resting,
    logged_refusals: u64,
    /// It counts refusals, and lies before the gate of batches.
    refusal_gate: Gate,
    /// The number of the last batch.
    batch: u64,
    /// Until then, queued mail counts as having no room.
    lacks_room_until: Option<Instant>,
    /// Says when the member is to stop, so that a failing disk does not keep it.
    process: Waker,
}

impl StoreThread {
    pub fn new(store: Store, key: u64, shared: Arc<Shared>, process: Waker) -> Result<Self> {
        let (replication, upkeep) = (store.replication()?.unwrap_or_default(), Upkeep::new(&store));
        let (applier, (is_in_view, audience, batch, lacks_room_until)) =
            (Applier::new(replication.shard_map.clone()), Default::default());
        Ok(Self {
            store,
            key,
            shared,
            upkeep,
            replication,
            is_in_view,
            audience,
            applier,
            resting: Resting::default(),
            logged_refusals: 0,
            refusal_gate: Gate::default(),
            batch,
            lacks_room_until,
            process,
        })
    }

    /// Fails if a sync does, or a new database cannot be opened.
    pub fn run(mut self, (to_self, work): (Sender<Work>, Receiver<Work>), disk_key: &DiskKey) -> Result<()> {
        let start_syncing =
            |it: &Self| Result::Ok(Syncing::start(it.store.syncer()?, it.shared.clone(), to_self.clone())?);
        let mut syncing = start_syncing(&self)?;
        loop {
            let wake_at = self.unless_damaged(Self::do_chores)?.unwrap_or_else(|| Instant::now() + RETRY_AFTER);
            match work.recv_timeout(wake_at.saturating_duration_since(Instant::now())) {
                Ok(Work::Apply { batch, progress, done }) => drop(done.send(self.apply(&batch, &progress)?)),
                Ok(Work::Reopen(done)) => {
                    drop(syncing);
                    let shared = self.shared.clone();
                    let readers = shared.files.readers.lock();
                    let survey;
                    (self.store, survey) = self.store.reopen(self.shared.member, disk_key)?;
                    self.adopt_snapshot(survey, &readers)?;
                    syncing = start_syncing(&self)?;
                    let _ = done.send(());
                }
                Ok(Work::TakeHistory { spans, offer, done }) => {
                    match self.unless_damaged(|it| it.store.take_history(spans, offer)) {
                        Ok(Some(lacks_more)) => {
                            self.shared.store.lacks_history.store(lacks_more, Relaxed);
                            let _ = done.send(());
                        }
                        Ok(None) => {}
                        Err(error) => tracing::warn!(%error, "cannot store the older history yet"),
                    }
                }
                Ok(Work::Describe(reply)) => {
                    if let Some(stored) = self.unless_damaged(|it| it.persist(|it| it.store.stored_for_start()))? {
                        let _ = reply.send(stored);
                    }
                }
                Ok(Work::Attach(audience)) => {
                    // Its API may have read the store, and has heard of no batch since.
                    self.shared.to_office.view_state.send_modify(|_| {});
                    (self.audience, self.upkeep) = (Some(audience), Upkeep::new(&self.store));
                    self.unless_damaged(|it| it.announce(Effects::default()))?;
                }
                Ok(Work::Fail(error)) => self.stop_applying(error)?,
                Ok(Work::Stop) | Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => {}
            }
        }
        if !self.shared.store.is_damaged.load(Relaxed) {
            self.upkeep.finish(&mut self.store);
        }
        Ok(())
    }

    /// Says when to be called again.
    fn do_chores(&mut self) -> Result<Instant> {
        self.upkeep.do_what_is_due(&mut self.store)?;
        let room = self.upkeep.new_inbox_room(&self.store);
        self.post(room.map(Event::InboxRoom));
        if self.lacks_room_until.take_if(|until| *until <= Instant::now()).is_some() {
            self.publish_stall(None);
        }
        if self.applier.rest(self.resting.peers()) {
            self.announce(Effects::default())?;
        }
        // With no work too, since none comes while the log cannot be written.
        self.store.keep_room_for_database()?;
        let look_at = self.upkeep.due_at(&self.store).min(Instant::now() + RETRY_AFTER);
        Ok(self.lacks_room_until.into_iter().fold(look_at, Instant::min))
    }

    /// `None` if the database is damaged, or `step` finds it so.
    fn unless_damaged<T>(&mut self, step: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        if self.shared.store.is_damaged.load(Relaxed) {
            return Ok(None);
        }
        step(self).map(Some).or_else(|error| self.stop_applying(error).map(|()| None))
    }

    /// The group then has the database replaced. An error that may pass is given back.
    fn stop_applying(&mut self, error: Error) -> Result<()> {
        if !error.is_lasting() {
            return Err(error);
        }
        tracing::error!(%error, "this member's database is damaged, so it stops applying and copies it afresh");
        self.shared.store.is_damaged.store(true, Relaxed);
        Ok(())
    }

    fn post(&self, events: impl IntoIterator<Item = Event>) {
        if let Some(audience) = &self.audience {
            audience.driver.post(events);
        }
    }

    /// Tries until the disk lets it. Meanwhile the member is not whole, and the others go on without it.
    fn persist<T>(&mut self, mut attempt: impl FnMut(&mut Self) -> Result<T>) -> Result<T> {
        loop {
            match attempt(self) {
                Err(error) if !error.is_lasting() && !self.process.is_stopped() => self.set_stall(Some(error.into())),
                outcome => {
                    self.set_stall(None);
                    return outcome;
                }
            }
            self.store.keep_room_for_database()?;
            // The database's log may be what has no room to grow.
            self.store.checkpoint()?;
            std::thread::sleep(RETRY_AFTER);
        }
    }

    fn set_stall(&mut self, stall: Option<Stall>) {
        if self.shared.store.is_disk_failing.swap(stall.is_some(), Relaxed) != stall.is_some() {
            match &stall {
                Some(stall) => {
                    tracing::error!(error = stall.cause, "cannot use the disk; this member waits until it can")
                }
                None => tracing::info!("the disk works again"),
            }
            self.publish_stall(stall);
        }
    }

    fn publish_stall(&self, of_database: Option<Stall>) {
        let stall = of_database.or_else(|| self.lacks_room_until.map(|_| Stall::of_queued_mail()));
        self.audience.iter().for_each(|audience| drop(audience.signals.stall.send_replace(stall.clone())));
    }

    /// As [`splitmesh_group::Replica::apply`].
    fn apply(&mut self, batch: &[Delivery], progress: &Progress) -> Result<Option<Vec<Digest>>> {
        let members_before = self.store.members().clone();
        let Some(mut effects) = self.unless_damaged(|it| it.store_batch(batch, progress))? else {
            if batch.iter().any(|delivery| matches!(delivery, Delivery::View { view, .. } if !view.is_own)) {
                (self.is_in_view, self.shared.copies.placement.lock().is_in_view) = (false, false);
                self.announce(Effects::default())?;
            }
            return Ok(None);
        };
        let has_refused = effects.replication.refusals > self.replication.refusals;
        (self.replication, self.batch) = (take(&mut effects.replication), progress.batch);
        self.applier = take(&mut effects.applier);
        if has_refused {
            effects.failed.iter().for_each(|peer| self.resting.on_failure(*peer));
            self.applier.rest(self.resting.peers());
            self.shared.store.unmatched_refusal_in.store(self.batch, Relaxed);
            // If our bug is one that a replay does not meet, no replica would be left that has refused.
            self.store.syncer()?.sync()?;
        }
        self.shared.store.checkpoints.lock().applied = Some(self.replication.checkpoint.clone());
        self.is_in_view = effects.is_in_view.unwrap_or(self.is_in_view);
        let have_members_changed = effects.is_in_view.is_some() || !self.store.members().stand_as(&members_before);
        self.pass_on_placements(&mut effects, have_members_changed);
        self.log_refusals(effects.logged_refusals);
        let digests = take(&mut effects.digests);
        self.unless_damaged(|it| it.announce(effects))?;
        Ok(Some(digests))
    }

    fn store_batch(&mut self, batch: &[Delivery], progress: &Progress) -> Result<Effects> {
        if progress.batch.is_multiple_of(BATCHES_CACHED) {
            self.store.empty_cache();
        }
        self.persist(|it| {
            let (replica, before) =
                (Replica { shared: &it.shared, key: it.key }, (it.replication.clone(), it.applier.clone()));
            entries::apply(&mut it.store, replica, before, batch, progress)
        })
    }

    /// Nobody hears of a refusal, or of anything after it, before the log has it. Otherwise a member that could carry the
    /// change out, and one that has gone back to an old disk, would together undo what had been confirmed since.
    fn log_refusals(&mut self, logged: u64) {
        self.logged_refusals = self.logged_refusals.max(logged);
        self.refusal_gate.open_up_to(self.logged_refusals);
        let (shared, refusals) = (self.shared.clone(), self.replication.refusals);
        if self.is_in_view && refusals > self.logged_refusals {
            self.shared.copies.placement_gate.hold(self.batch, move |is_matched| {
                if is_matched {
                    shared.propose_aside(Action::Refusals(refusals));
                }
            });
        }
    }

    fn pass_on_placements(&self, effects: &mut Effects, have_members_changed: bool) {
        let (placements, outcomes, shared) =
            (take(&mut effects.placements), take(&mut effects.outcomes), self.shared.clone());
        let members = have_members_changed.then(|| (self.store.members().clone(), self.is_in_view));
        shared.store.mail_entries.fetch_add(effects.mail_entries, Relaxed);
        self.shared.copies.placement_gate.hold(self.batch, move |is_matched| {
            if !is_matched {
                return;
            }
            let mut placement = shared.copies.placement.lock();
            placements.events.iter().for_each(|event| placement.census.on_event(event));
            if let Some(members) = members.clone() {
                (placement.members, placement.is_in_view) = members;
                let _ = shared.copies.nudges.try_send(Nudge::Look);
            }
            drop(placement);
            shared.copies.holding.on_logged(placements, members.clone());
            shared.writing.drive(|writer, now| {
                members.into_iter().for_each(|(members, is_in_view)| writer.on_members(now, &members, is_in_view));
                outcomes.into_iter().for_each(|(job, outcome)| writer.on_outcome(now, job, outcome));
            });
        });
    }

    /// Outside the view nothing may ever be matched. The office then hears only that it holds nothing, and at once.
    fn announce(&mut self, mut effects: Effects) -> Result<()> {
        self.dismiss_outdated_office();
        if let Some(Audience { signals, .. }) = &self.audience {
            signals.note_usage(&self.store);
            self.shared.copies.holding.room_for_keys().store(signals.room_for_keys(0), Relaxed);
        }
        if !self.is_in_view {
            self.refusal_gate.turn_back();
            self.shared.to_office.gate.turn_back();
            effects = Effects::default();
        }
        let (shard_map, member) = (self.applier.shard_map().clone(), self.is_in_view.then_some(self.shared.member));
        let serving = member.filter(|_| self.audience.is_some());
        let keeper_term = serving.and_then(|member| shard_map.owned_by(member).keeper_since());
        let view_state = ViewState { is_in_view: self.is_in_view, shard_map, keeper_term };
        let (Effects { answers, progressed, parcels, .. }, mut applier) = (effects, take(&mut self.applier));
        let applied = match self.audience {
            None => Ok(applier.end_batch()),
            Some(_) => applier.end_members_batch(member, self.store.now(), self.store.totals().header, |is_gained| {
                self.persist(|it| it.store.stored_for(is_gained))
            }),
        };
        self.applier = applier;
        let applied = applied?;
        if applied.changes().iter().any(Change::is_lack_of_room) {
            self.lacks_room_until = Some(Instant::now() + Stall::OF_QUEUED_MAIL_FOR);
            self.publish_stall(None);
        }
        let office = self.audience.as_ref().map(|audience| (audience.driver.clone(), audience.signals.clone()));
        let (shared, mut announcement) =
            (self.shared.clone(), Announcement { applied, progressed, memory: Vec::new() });
        let heard_of = self.audience.as_ref().filter(|_| !parcels.is_empty()).map(|audience| {
            let (heard_of, is_heard_of) = oneshot::channel();
            let _ = audience.parcels.send((parcels, is_heard_of));
            heard_of
        });
        let tell = move |is_matched: bool| {
            if !is_matched {
                return;
            }
            let replies = shared.waiters.end_waits(answers, &mut announcement);
            shared
                .to_office
                .view_state
                .send_if_modified(|old| std::mem::replace(old, view_state.clone()) != view_state);
            if let Some((driver, signals)) = office {
                announcement.make(&driver, &signals);
                let _ = heard_of.map(|heard_of| heard_of.send(()));
                replies.iter().for_each(|(_, answer)| signals.note_answer(answer));
            }
            replies.into_iter().for_each(|(reply, answer)| drop(reply.send(answer)));
        };
        if self.is_in_view {
            let (shared, batch) = (self.shared.clone(), self.batch);
            let pass_on =
                move |is_logged| if is_logged { shared.to_office.gate.hold(batch, tell) } else { tell(false) };
            self.refusal_gate.hold(self.replication.refusals, pass_on)
        } else {
            tell(true)
        }
        Ok(())
    }

    /// Whether the office that runs is of the living incarnation.
    fn is_current(&self) -> bool {
        let living = self.store.totals().header.start.map(|start| start.incarnation);
        self.audience.as_ref().is_some_and(|audience| Some(audience.incarnation) == living)
    }

    /// What the office and its API hold in memory is of the ended incarnation, so they say nothing more.
    fn dismiss_outdated_office(&mut self) {
        if let Some(Audience { driver, signals, .. }) = self.audience.as_ref().filter(|_| !self.is_current()) {
            let why = "most members have restarted, so the office has a new incarnation";
            tracing::warn!("{why}, and this one starts again");
            signals.restart(None);
            if !is_planted(Bug::DismissedMemberServes) {
                self.shared.writing.group().inspect(|group| group.resign(why));
                signals.is_dismissed.store(true, Relaxed);
                self.is_in_view = false;
            }
            driver.stop();
            self.audience = None;
        }
    }

    fn adopt_snapshot(
        &mut self,
        Survey { named, census, has_unadopted, lacks_history }: Survey,
        readers: &[Arc<Mutex<Reader>>],
    ) -> Result<()> {
        let (shared, members) = (&self.shared, self.store.members());
        shared.copies.placement_gate.turn_back();
        *shared.store.checkpoints.lock() = Checkpoints::of(&self.store)?;
        *shared.copies.placement.lock() = Placement { members: members.clone(), census, is_in_view: false };
        *shared.files.bodies.lock() = self.store.file_of_bodies();
        shared.store.has_unadopted.store(has_unadopted, Relaxed);
        shared.store.lacks_history.store(lacks_history, Relaxed);
        shared.copies.holding.reopen(self.store.dir(), named)?;
        shared.writing.drive(|writer, now| writer.on_members(now, members, false));
        shared.files.backups.lock().replace_with(self.store.backups());
        for reader in readers {
            reader.lock().replace_with(shared.files.backups.lock().reader(0)?);
        }
        (self.replication, self.upkeep, self.is_in_view) =
            (self.store.replication()?.unwrap_or_default(), Upkeep::new(&self.store), false);
        (self.applier, self.resting) = (Applier::new(self.replication.shard_map.clone()), Resting::default());
        (self.logged_refusals, self.refusal_gate) = Default::default();
        self.shared.store.is_damaged.store(false, Relaxed);
        self.shared.store.has_flaw.store(false, Relaxed);
        self.shared.store.unmatched_refusal_in.store(0, Relaxed);
        self.set_stall(None);
        self.announce(Effects::default())
    }
}
