//! A member's store thread. It applies the log, and tells the office and its clients what came of it.

use super::announcement::Announcement;
use super::entries::{self, Effects};
use super::shared::Shared;
use crate::net::Waker;
use crate::runtime::{Event, Mailbox, News, Stall, Standing, Upkeep};
use crate::store::{Copy, DiskKey, Error, Item, Reader, Replication, Result, Store};
use parking_lot::Mutex;
use splitmesh_group::{Delivery, Digest, Progress};
use splitmesh_protocol::store::{Load, Stored};
use splitmesh_protocol::{Hand, Incarnation, MessageId};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

const RETRY_AFTER: Duration = Duration::from_millis(500);

pub enum Work {
    Apply {
        batch: Vec<Delivery>,
        progress: Box<Progress>,
        done: oneshot::Sender<Vec<Digest>>,
    },
    Load(Load),
    /// Copies from a member that had applied so many entries.
    Fill {
        position: u64,
        copies: Vec<(Item, Copy)>,
        done: oneshot::Sender<()>,
    },
    /// A snapshot has been received.
    Reopen(oneshot::Sender<()>),
    /// Asks what a new office needs.
    Describe(oneshot::Sender<Stored>),
    Attach(Audience),
    Stop,
}

/// The office that runs on this store.
pub struct Audience {
    pub incarnation: Incarnation,
    pub driver: Mailbox,
    pub news: Arc<News>,
    pub reader: Arc<Mutex<Reader>>,
}

pub struct Applier {
    store: Store,
    /// The hash of the office's key.
    key: u64,
    shared: Arc<Shared>,
    upkeep: Upkeep,
    replication: Replication,
    /// The position of the last entry whose content may be absent.
    hollow_at: u64,
    is_in_view: bool,
    audience: Option<Audience>,
    /// As the office last heard it, or is about to.
    hand: Option<Hand>,
    /// The number of the last batch.
    batch: u64,
    /// Says when the member is to stop, so that a failing disk does not keep it.
    process: Waker,
}

impl Applier {
    pub fn new(store: Store, key: u64, shared: Arc<Shared>, process: Waker) -> Result<Self> {
        let (replication, upkeep) = (store.replication()?.unwrap_or_default(), Upkeep::new(&store));
        let (hollow_at, (is_in_view, audience, hand, batch)) = (replication.position, Default::default());
        Ok(Self { store, key, shared, upkeep, replication, hollow_at, is_in_view, audience, hand, batch, process })
    }

    /// Fails on damage to a row. The member cannot go on without it, and the others can.
    pub fn run(mut self, work: &Receiver<Work>, disk_key: &DiskKey) -> Result<()> {
        loop {
            self.measure_disk();
            match work.recv_timeout(self.upkeep.due_at(&self.store).saturating_duration_since(Instant::now())) {
                Ok(Work::Apply { batch, progress, done }) => drop(done.send(self.apply(&batch, &progress)?)),
                Ok(Work::Load(load)) => self.load(load),
                Ok(Work::Fill { position, copies, done }) => {
                    if let Err(error) = self.fill(position, copies) {
                        tracing::warn!(%error, "cannot store another member's copies yet");
                    } else {
                        let _ = done.send(());
                    }
                }
                Ok(Work::Reopen(done)) => {
                    self.store = self.store.reopen(disk_key)?;
                    self.adopt_snapshot()?;
                    let _ = done.send(());
                }
                Ok(Work::Describe(reply)) => drop(reply.send(self.persist(|applier| applier.store.stored())?)),
                Ok(Work::Attach(audience)) => {
                    (self.audience, self.upkeep) = (Some(audience), Upkeep::new(&self.store));
                    self.announce(Effects::default())?;
                }
                Ok(Work::Stop) | Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => {}
            }
            self.upkeep.do_what_is_due(&mut self.store);
        }
        self.upkeep.finish(&mut self.store);
        Ok(())
    }

    fn measure_disk(&mut self) {
        if let Ok(disk) = self.store.disk() {
            *self.shared.disk.lock() = disk;
        }
        let room = self.upkeep.new_inbox_room(&self.store);
        self.post(room.map(Event::InboxRoom));
    }

    fn post(&self, events: impl IntoIterator<Item = Event>) {
        if let Some(audience) = &self.audience {
            audience.driver.post(events);
        }
    }

    /// Tries until the disk lets it. Meanwhile the member is not whole, and the others go on without it.
    fn persist<T>(&mut self, mut attempt: impl FnMut(&mut Self) -> Result<T>) -> Result<T> {
        loop {
            let stall = match attempt(self) {
                Err(error) if !matches!(error, Error::Damaged(_)) && !self.process.is_stopped() => Stall::from(error),
                outcome => {
                    self.set_stall(None);
                    return outcome;
                }
            };
            self.set_stall(Some(stall));
            // The database's log may be what has no room to grow.
            self.store.checkpoint();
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
            self.audience.iter().for_each(|audience| drop(audience.news.stall.send_replace(stall.clone())));
        }
    }

    fn apply(&mut self, batch: &[Delivery], progress: &Progress) -> Result<Vec<Digest>> {
        let before = self.replication.clone();
        let mut effects =
            self.persist(|applier| entries::apply(&mut applier.store, applier.key, before.clone(), (batch, progress)))?;
        (self.replication, self.batch) = (std::mem::take(&mut effects.replication), progress.batch);
        *self.shared.checkpoint.lock() = Some(self.replication.checkpoint.clone());
        self.is_in_view = effects.is_in_view.unwrap_or(self.is_in_view);
        if effects.is_hollow {
            self.hollow_at = self.replication.position;
            self.shared.note_hollow();
        }
        let digests = std::mem::take(&mut effects.digests);
        self.announce(effects).map(|()| digests)
    }

    /// Outside the view nothing may ever be matched. The office then hears only that it holds nothing, and at once.
    fn announce(&mut self, mut effects: Effects) -> Result<()> {
        self.dismiss_outdated_office();
        if !self.is_in_view {
            self.shared.gate.turn_back();
            effects = Effects::default();
        }
        let (deal, is_serving) = (self.replication.deal.clone(), self.is_in_view && self.audience.is_some());
        let hand = if is_serving { deal.hand_of(self.shared.member) } else { Hand::default() };
        let announcement = Announcement {
            effects,
            store_time: self.store.now(),
            standing: Standing { is_in_view: self.is_in_view, deal, keeper_term: hand.keeper_since() },
            hand: self.deal_hand(hand)?,
            office: self.audience.as_ref().map(|audience| (audience.driver.clone(), audience.news.clone())),
        };
        let shared = self.shared.clone();
        let tell = move |is_matched: bool| _ = is_matched.then(|| announcement.make(&shared));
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

    fn dismiss_outdated_office(&mut self) {
        if let Some(Audience { driver, news, .. }) = self.audience.as_ref().filter(|_| !self.is_current()) {
            tracing::warn!(
                "most members have restarted, so the office has a new incarnation, and this one starts again"
            );
            news.restart(None);
            driver.stop();
            self.audience = None;
        }
    }

    /// Gives the event that tells the office of its hand, if that has changed.
    fn deal_hand(&mut self, hand: Hand) -> Result<Option<Event>> {
        if self.audience.is_none() || self.hand.as_ref() == Some(&hand) {
            return Ok(None);
        }
        let stored = match hand.gains_on(&self.hand.replace(hand.clone()).unwrap_or_default()) {
            true => self.persist(|applier| applier.store.stored())?,
            false => Stored { header: self.store.totals().header, ..Stored::default() },
        };
        Ok(Some(Event::Hand(hand, stored.into())))
    }

    /// A damaged message is asked for again later, unless no member has a good copy.
    fn load(&mut self, request: Load) {
        let (from, to, incarnation) = (self.store.owner(), request.queue.peer, request.queue.incarnation);
        let may_heal = |&(_, seq): &(u64, u64)| {
            let id = MessageId { from, to, incarnation, seq };
            self.shared.note_damage(&[Item::Outgoing(id), Item::Key(id)])
        };
        let loaded =
            self.store.load(&request).inspect_err(|error| tracing::warn!(%error, "cannot read from the outbox yet"));
        let loaded =
            loaded.ok().filter(|loaded| loaded.damaged.iter().filter(|damaged| may_heal(damaged)).count() == 0);
        let Some(driver) = self.audience.as_ref().map(|audience| audience.driver.clone()) else { return };
        let tell = move |is_matched| driver.post([Event::Loaded(request, loaded.filter(|_| is_matched))]);
        if self.is_in_view { self.shared.gate.hold(self.batch, tell) } else { tell(false) }
    }

    fn fill(&mut self, position: u64, copies: Vec<(Item, Copy)>) -> Result<()> {
        let mut commit = self.store.begin()?;
        for (item, copy) in copies {
            // A member that is further behind may have an older version of a document.
            if position >= self.hollow_at || !matches!(item, Item::Document(_)) {
                commit.fill(item, copy)?;
            }
        }
        commit.finish()?;
        self.audience.iter().for_each(|audience| audience.news.inbox.send_replace(()));
        Ok(())
    }

    fn adopt_snapshot(&mut self) -> Result<()> {
        let replication = self.store.replication()?;
        *self.shared.checkpoint.lock() = replication.as_ref().map(|replication| replication.checkpoint.clone());
        *self.shared.backups.lock() = self.store.backups();
        for reader in self.audience.iter().map(|audience| &*audience.reader).chain([&self.shared.reader]) {
            reader.lock().replace_with(self.store.reader()?);
        }
        (self.replication, self.upkeep, self.is_in_view) =
            (replication.unwrap_or_default(), Upkeep::new(&self.store), false);
        self.hollow_at = self.replication.position;
        self.shared.note_hollow();
        self.announce(Effects::default())
    }
}
