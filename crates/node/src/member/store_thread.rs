//! A member's store thread. It applies the log, and tells the office and its clients what came of it.

use super::entries::{self, Attempt, Effects, Replica};
use super::mending::Nudge;
use super::resting::Resting;
use super::shared::{Checkpoints, Placement, Shared};
use super::syncing::Syncing;
use crate::net::Waker;
use crate::runtime::{Announcement, Event, Mailbox, Signals, Stall, ViewState};
use splitmesh_group::{Delivery, Digest, Progress, WayOn};
use splitmesh_protocol::Incarnation;
use splitmesh_protocol::store::{Applier, Change, Stored};
use splitmesh_store::{DiskKey, Error, Replication, Result, Store, Survey, Upkeep};
use std::fs::File;
use std::io;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

const RETRY_AFTER: Duration = Duration::from_millis(500);
/// SQLite reports a read error that passes as it does a malformed page.
const LONGEST_READ_ERROR: Duration = Duration::from_secs(20);
/// A few seconds' worth, so the database's cache is as large as the load needs.
const BATCHES_CACHED: u64 = 1024;

pub enum Work {
    Apply {
        batch: Vec<Delivery>,
        progress: Box<Progress>,
        done: oneshot::Sender<Vec<Digest>>,
    },
    /// A snapshot has been received.
    Reopen(oneshot::Sender<()>),
    /// Asks what a new office needs.
    Describe(oneshot::Sender<Stored>),
    Attach(Audience),
    /// The database could not be synced.
    Fail(io::Error),
    Stop,
}

/// The office that runs on this store.
pub struct Audience {
    pub incarnation: Incarnation,
    pub driver: Mailbox,
    pub signals: Arc<Signals>,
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
    /// The number of the last batch.
    batch: u64,
    /// Until then, queued mail counts as having no room.
    lacks_room_until: Option<Instant>,
    /// Says when the member is to stop, so that a failing disk does not keep it.
    process: Waker,
    database_file: Option<File>,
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
            batch,
            lacks_room_until,
            process,
            database_file: None,
        })
    }

    /// Fails on damage to a row. The member cannot go on without it, and the others can.
    pub fn run(mut self, (to_self, work): (Sender<Work>, Receiver<Work>), disk_key: &DiskKey) -> Result<()> {
        let start_syncing =
            |it: &Self| Result::Ok(Syncing::start(it.store.syncer()?, it.shared.clone(), to_self.clone())?);
        let mut syncing = start_syncing(&self)?;
        loop {
            let room = self.upkeep.new_inbox_room(&self.store);
            self.post(room.map(Event::InboxRoom));
            if self.lacks_room_until.take_if(|until| *until <= Instant::now()).is_some() {
                self.publish_stall(None);
            }
            if self.applier.rest(self.resting.peers()) {
                self.announce(Effects::default())?;
            }
            self.keep_room()?;
            let look_at = self.upkeep.due_at(&self.store).min(Instant::now() + RETRY_AFTER);
            let wake_at = self.lacks_room_until.into_iter().fold(look_at, Instant::min);
            match work.recv_timeout(wake_at.saturating_duration_since(Instant::now())) {
                Ok(Work::Apply { batch, progress, done }) => drop(done.send(self.apply_or_give_up(&batch, &progress)?)),
                Ok(Work::Reopen(done)) => {
                    drop((syncing, self.database_file.take()));
                    let survey;
                    (self.store, survey) = self.store.reopen(self.shared.member, disk_key)?;
                    self.adopt_snapshot(survey)?;
                    syncing = start_syncing(&self)?;
                    let _ = done.send(());
                }
                Ok(Work::Describe(reply)) => drop(reply.send(self.persist(|it, _| it.store.stored_for_start())?)),
                Ok(Work::Attach(audience)) => {
                    // Its API may have read the store, and has heard of no batch since.
                    self.shared.view_state.send_modify(|_| {});
                    (self.audience, self.upkeep) = (Some(audience), Upkeep::new(&self.store));
                    self.announce(Effects::default())?;
                }
                Ok(Work::Fail(error)) => return Err(error.into()),
                Ok(Work::Stop) | Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => {}
            }
            self.upkeep.do_what_is_due(&mut self.store)?;
        }
        self.upkeep.finish(&mut self.store);
        Ok(())
    }

    /// Call with no work too, since none comes while the log cannot be written.
    fn keep_room(&mut self) -> Result<()> {
        self.store.keep_room_for_database()
    }

    fn post(&self, events: impl IntoIterator<Item = Event>) {
        if let Some(audience) = &self.audience {
            audience.driver.post(events);
        }
    }

    /// Tries until the disk lets it. Meanwhile the member is not whole, and the others go on without it.
    ///
    /// A page that stays unreadable is an error only once it can be copied from another. `attempt` is told if no voter
    /// can read on.
    fn persist<T>(&mut self, mut attempt: impl FnMut(&mut Self, bool) -> Result<T>) -> Result<T> {
        let patient_until = Instant::now() + LONGEST_READ_ERROR;
        let (mut way_on, mut reads_through, mut read_through_at) = (WayOn::Wait, false, patient_until);
        loop {
            let outcome = attempt(self, way_on == WayOn::Refuse);
            let is_unreadable = matches!(outcome, Err(Error::Damaged(_))) && Instant::now() > patient_until;
            way_on = if is_unreadable { self.shared.writing.way_past_bad_page(reads_through) } else { WayOn::Wait };
            let can_pass =
                |error: &Error| !matches!(error, Error::Lost(_) | Error::Inconsistent(_)) && way_on != WayOn::Copy;
            let stall = match outcome {
                Err(error) if can_pass(&error) && !self.process.is_stopped() => Stall::from(error),
                outcome => {
                    self.set_stall(None);
                    return outcome;
                }
            };
            if is_unreadable && way_on == WayOn::Wait && !reads_through && Instant::now() > read_through_at {
                reads_through = self.store.reads_through(&mut self.database_file);
                read_through_at = Instant::now() + LONGEST_READ_ERROR;
            }
            self.set_stall(Some(stall));
            self.keep_room()?;
            // The database's log may be what has no room to grow.
            self.store.checkpoint()?;
            std::thread::sleep(RETRY_AFTER);
        }
    }

    fn set_stall(&mut self, stall: Option<Stall>) {
        if self.shared.is_disk_failing.swap(stall.is_some(), Relaxed) != stall.is_some() {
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

    /// A member that has given up answers with digests that no other has. It is so outvoted, and takes a snapshot.
    fn apply_or_give_up(&mut self, batch: &[Delivery], progress: &Progress) -> Result<Vec<Digest>> {
        if !self.shared.has_given_up.load(Relaxed) {
            match self.apply(batch, progress) {
                Ok(Some(digests)) => return Ok(digests),
                Ok(None) => tracing::error!("this member's database is damaged, and another has gone on"),
                Err(error @ Error::Damaged(_)) if !self.process.is_stopped() => {
                    tracing::error!(%error, "this member's database stays unreadable, and another has gone on");
                }
                Err(error) => return Err(error),
            }
            self.shared.has_given_up.store(true, Relaxed);
            self.is_in_view = false;
            self.announce(Effects::default())?;
        }
        Ok(vec![self.shared.member.into(); batch.len()])
    }

    /// `None` if it has met damage, and is to copy another's database.
    fn store_batch(&mut self, batch: &[Delivery], progress: &Progress) -> Result<Option<Effects>> {
        let (before, mut may_refuse) = ((self.replication.clone(), self.applier.clone()), false);
        loop {
            let attempt = self.persist(|it, has_given_up_reading| {
                let replica = Replica { shared: &it.shared, key: it.key, has_given_up_reading };
                let may_refuse = may_refuse || has_given_up_reading;
                entries::apply(&mut it.store, replica, before.clone(), batch, progress, may_refuse)
            })?;
            match attempt {
                Attempt::Applied(effects) => return Ok(Some(*effects)),
                Attempt::MetDamage(damage) => may_refuse = self.is_met_by_all(damage)?,
            }
            if !may_refuse {
                return Ok(None);
            }
        }
    }

    /// Waits until every voter has met damage, or one has gone on.
    fn is_met_by_all(&mut self, damage: Error) -> Result<bool> {
        loop {
            let way_on = self.shared.writing.way_past_bad_page(true);
            if way_on != WayOn::Wait {
                self.set_stall(None);
                return Ok(way_on == WayOn::Refuse);
            }
            if self.process.is_stopped() || self.shared.is_stopping.load(Relaxed) {
                return Err(damage);
            }
            self.set_stall(Some(Stall { cause: damage.to_string(), is_lack_of_room: false }));
            std::thread::sleep(RETRY_AFTER);
        }
    }

    fn apply(&mut self, batch: &[Delivery], progress: &Progress) -> Result<Option<Vec<Digest>>> {
        if progress.batch.is_multiple_of(BATCHES_CACHED) {
            self.store.empty_cache();
        }
        let members_before = self.store.members().clone();
        let Some(mut effects) = self.store_batch(batch, progress)? else { return Ok(None) };
        (self.replication, self.batch) = (take(&mut effects.replication), progress.batch);
        self.applier = take(&mut effects.applier);
        if effects.has_met_damage {
            effects.failed.iter().for_each(|peer| self.resting.on_failure(*peer));
            self.applier.rest(self.resting.peers());
            // A replay might not meet the damage, and so undo what is confirmed from here on.
            self.store.syncer()?.sync()?;
            self.shared.own_damage_in.store(self.batch, Relaxed);
        }
        self.shared.checkpoints.lock().applied = Some(self.replication.checkpoint.clone());
        self.is_in_view = effects.is_in_view.unwrap_or(self.is_in_view);
        let have_members_changed = effects.is_in_view.is_some() || !self.store.members().stand_as(&members_before);
        self.pass_on_placements(&mut effects, have_members_changed);
        let digests = take(&mut effects.digests);
        self.announce(effects).map(|()| Some(digests))
    }

    fn pass_on_placements(&self, effects: &mut Effects, have_members_changed: bool) {
        let (placements, outcomes, shared) =
            (take(&mut effects.placements), take(&mut effects.outcomes), self.shared.clone());
        let members = have_members_changed.then(|| (self.store.members().clone(), self.is_in_view));
        shared.mail_entries.fetch_add(effects.mail_entries, Relaxed);
        self.shared.placement_gate.hold(self.batch, move |is_matched| {
            if !is_matched {
                return;
            }
            let mut placement = shared.placement.lock();
            placements.events.iter().for_each(|event| placement.census.on_event(event));
            if let Some(members) = members.clone() {
                (placement.members, placement.is_in_view) = members;
                let _ = shared.nudges.try_send(Nudge::Look);
            }
            drop(placement);
            shared.holding.on_logged(placements, members.clone());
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
            self.shared.holding.room_for_keys().store(signals.room_for_keys(0), Relaxed);
        }
        if !self.is_in_view {
            self.shared.gate.turn_back();
            effects = Effects::default();
        }
        let (shard_map, member) = (self.applier.shard_map().clone(), self.is_in_view.then_some(self.shared.member));
        let serving = member.filter(|_| self.audience.is_some());
        let keeper_term = serving.and_then(|member| shard_map.owned_by(member).keeper_since());
        let view_state = ViewState { is_in_view: self.is_in_view, shard_map, keeper_term };
        let (Effects { answers, progressed, .. }, mut applier) = (effects, take(&mut self.applier));
        let applied = match self.audience {
            None => applier.end_batch(),
            Some(_) => {
                applier.end_members_batch(member, self.store.now(), self.store.totals().header, |is_gained| {
                    self.persist(|it, _| it.store.stored_for(is_gained))
                })?
            }
        };
        self.applier = applier;
        if applied.changes().iter().any(Change::is_lack_of_room) {
            self.lacks_room_until = Some(Instant::now() + Stall::OF_QUEUED_MAIL_FOR);
            self.publish_stall(None);
        }
        let office = self.audience.as_ref().map(|audience| (audience.driver.clone(), audience.signals.clone()));
        let (shared, mut announcement) =
            (self.shared.clone(), Announcement { applied, progressed, memory: Vec::new() });
        let tell = move |is_matched: bool| {
            if !is_matched {
                return;
            }
            let replies = shared.end_waits(answers, &mut announcement);
            shared.view_state.send_if_modified(|old| std::mem::replace(old, view_state.clone()) != view_state);
            if let Some((driver, signals)) = office {
                announcement.make(&driver, &signals);
                replies.iter().for_each(|(_, answer)| signals.note_answer(answer));
            }
            replies.into_iter().for_each(|(reply, answer)| drop(reply.send(answer)));
        };
        if self.is_in_view {
            self.shared.gate.hold(self.batch, tell)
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
            self.shared.writing.group().inspect(|group| group.resign(why));
            signals.restart(None);
            signals.is_dismissed.store(true, Relaxed);
            driver.stop();
            (self.audience, self.is_in_view) = (None, false);
        }
    }

    fn adopt_snapshot(&mut self, Survey { named, census, has_unadopted }: Survey) -> Result<()> {
        let (shared, members) = (&self.shared, self.store.members());
        shared.placement_gate.turn_back();
        *shared.checkpoints.lock() = Checkpoints::of(&self.store)?;
        *shared.placement.lock() = Placement { members: members.clone(), census, is_in_view: false };
        *shared.bodies.lock() = self.store.file_of_bodies();
        shared.has_unadopted.store(has_unadopted, Relaxed);
        shared.holding.reopen(self.store.dir(), named)?;
        shared.writing.drive(|writer, now| writer.on_members(now, members, false));
        shared.backups.lock().replace_with(self.store.backups());
        for reader in &*shared.readers.lock() {
            reader.lock().replace_with(shared.backups.lock().reader(0)?);
        }
        (self.replication, self.upkeep, self.is_in_view) =
            (self.store.replication()?.unwrap_or_default(), Upkeep::new(&self.store), false);
        (self.applier, self.resting) = (Applier::new(self.replication.shard_map.clone()), Resting::default());
        self.shared.has_given_up.store(false, Relaxed);
        self.shared.own_damage_in.store(0, Relaxed);
        self.set_stall(None);
        self.announce(Effects::default())
    }
}
