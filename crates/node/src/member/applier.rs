//! A member's store thread. It applies the log, and tells the office and its clients what came of it.

use super::entries::{self, Effects};
use super::shared::{Proposed, Shared};
use crate::net::Waker;
use crate::runtime::{Event, Mailbox, News, Stall, Standing, Upkeep};
use crate::store::{Copy, DiskKey, Error, Item, Reader, Replication, Result, Store};
use parking_lot::Mutex;
use splitmesh_group::Delivery;
use splitmesh_protocol::store::{Change, Load, Stored};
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
        checkpoint: Vec<u8>,
        done: oneshot::Sender<()>,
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
    /// As the office last heard them.
    hand: Option<Hand>,
    durable_commands: u64,
    /// Says when the member is to stop, so that a failing disk does not keep it.
    process: Waker,
}

impl Applier {
    pub fn new(store: Store, key: u64, shared: Arc<Shared>, process: Waker) -> Result<Self> {
        let (replication, upkeep) = (store.replication()?.unwrap_or_default(), Upkeep::new(&store));
        let (hollow_at, (is_in_view, audience, hand, durable_commands)) = (replication.position, Default::default());
        Ok(Self {
            store,
            key,
            shared,
            upkeep,
            replication,
            hollow_at,
            is_in_view,
            audience,
            hand,
            durable_commands,
            process,
        })
    }

    /// Fails on damage to a row. The member cannot go on without it, and the others can.
    pub fn run(mut self, work: &Receiver<Work>, disk_key: &DiskKey) -> Result<()> {
        loop {
            self.measure_disk();
            match work.recv_timeout(self.upkeep.due_at(&self.store).saturating_duration_since(Instant::now())) {
                Ok(Work::Apply { batch, checkpoint, done }) => {
                    self.apply(&batch, checkpoint)?;
                    let _ = done.send(());
                }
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
                    self.deal_hand()?;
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

    fn apply(&mut self, batch: &[Delivery], checkpoint: Vec<u8>) -> Result<()> {
        let before = Replication { checkpoint, ..self.replication.clone() };
        let mut effects =
            self.persist(|applier| entries::apply(&mut applier.store, applier.key, before.clone(), batch))?;
        self.replication = std::mem::take(&mut effects.replication);
        *self.shared.checkpoint.lock() = Some(before.checkpoint);
        self.is_in_view = effects.is_in_view.unwrap_or(self.is_in_view);
        if effects.is_hollow {
            self.hollow_at = self.replication.position;
            self.shared.note_hollow();
        }
        self.announce(effects)
    }

    /// The office hears of the changes, then of its hand, and only then that its commands are durable: one that came
    /// after its conversation had moved took no effect, and that conversation must be gone before it could act on it.
    fn announce(&mut self, effects: Effects) -> Result<()> {
        let (mut replies, mut memory, durable_before) = (Vec::new(), Vec::new(), self.durable_commands);
        for (ticket, answer) in effects.answers {
            match self.shared.proposed.lock().remove(&ticket) {
                Some(Proposed::Office(commands)) => self.durable_commands = commands,
                Some(Proposed::Client { reply, memory: held }) => {
                    replies.extend(reply.map(|reply| (reply, answer)));
                    memory.push(held);
                }
                None => {}
            }
        }
        let has_collected = effects.changes.iter().any(|change| matches!(change, Change::Collected(_)));
        let (changes, store_time, standing) = (effects.changes, self.store.now(), effects.standing);
        // Hollow entries come only outside the view, where the office is about to lose its hand if it has one.
        if self.is_current() && !effects.is_hollow {
            self.post([
                Event::Logged { store_time, standing },
                Event::Durable { changes, commands: durable_before, memory },
            ]);
        }
        self.deal_hand()?;
        if let Some(Audience { driver, news, .. }) = &self.audience {
            let (changes, commands, memory) = (Vec::new(), self.durable_commands, Vec::new());
            driver.post((commands > durable_before).then_some(Event::Durable { changes, commands, memory }));
            news.progressed(&effects.progressed);
            news.inbox.send_if_modified(|()| effects.adds_to_inbox);
            news.collected.send_if_modified(|()| has_collected);
            replies.iter().for_each(|(_, answer)| news.note_answer(answer));
        }
        replies.into_iter().for_each(|(reply, answer)| drop(reply.send(answer)));
        Ok(())
    }

    /// Whether the office that runs is of the living incarnation.
    fn is_current(&self) -> bool {
        let living = self.store.totals().header.start.map(|start| start.incarnation);
        self.audience.as_ref().is_some_and(|audience| Some(audience.incarnation) == living)
    }

    fn deal_hand(&mut self) -> Result<()> {
        if let Some(Audience { driver, news, .. }) = self.audience.as_ref().filter(|_| !self.is_current()) {
            tracing::warn!(
                "most members have restarted, so the office has a new incarnation, and this one starts again"
            );
            news.restart(None);
            driver.stop();
            self.audience = None;
        }
        let (deal, is_serving) = (&self.replication.deal, self.is_in_view && self.audience.is_some());
        let hand = if is_serving { deal.hand_of(self.shared.member) } else { Hand::default() };
        let (header, is_in_view) = (self.store.totals().header, self.is_in_view);
        self.shared.standing.send_if_modified(|standing| {
            let new = Standing { is_in_view, deal: deal.clone(), keeper_term: hand.keeper_since() };
            std::mem::replace(standing, new.clone()) != new
        });
        if self.audience.is_some() && self.hand.as_ref() != Some(&hand) {
            let gains = hand.gains_on(&self.hand.replace(hand.clone()).unwrap_or_default());
            let stored = if gains {
                self.persist(|applier| applier.store.stored())?
            } else {
                Stored { header, ..Stored::default() }
            };
            self.post([
                Event::Logged { store_time: self.store.now(), standing: None },
                Event::Hand(hand, stored.into()),
            ]);
        }
        Ok(())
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
        self.post([Event::Loaded(request, loaded)]);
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
        self.deal_hand()
    }
}
