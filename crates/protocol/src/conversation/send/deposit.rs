//! Seals mail for a recipient that is away, and hands it to the outbox as parcels for that one's mailbox.

use super::deposit_state::{Deposits, Original, Stage};
use super::queue::Queue;
use super::sender::Sender;
use crate::conversation::context::{Context, Event};
use crate::conversation::keys::Keys;
use crate::job::{Sealing, Work};
use crate::links::backoff;
use crate::store::{Command, Content, Draft, Load, Loaded, Reason, Route};
use crate::wire::{Address, Docket, Item, Receipt};
use crate::{QueueId, StoreId, Task, Time, Warning};
use bytes::Bytes;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Envelope, Error, Priority};

/// Ranges of positions in one load.
const LOAD_RANGES: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum SealingTurn {
    #[default]
    Unwanted,
    Wanted,
    InUse,
}

/// `None` if the peer has no mailbox, or if that is this office, whose own mail can wait for the peer as it is.
fn route(cx: &Context) -> Option<(OfficeId, Route)> {
    let roster = cx.links.roster();
    let mailbox = roster.mailbox(cx.peer).map(|named| named.office()).filter(|id| *id != cx.lineage.office)?;
    let sender = cx.lineage.store.filter(|_| cx.lineage.is_current)?;
    let (recipient, store) = (StoreId::in_roster(roster, cx.peer)?, StoreId::in_roster(roster, mailbox)?);
    Some((mailbox, Route { sender, mailbox: store, recipient }))
}

pub(in crate::conversation) fn parcel_for(cx: &Context, to: OfficeId, priority: Priority, body: Bytes) -> Draft {
    let content = Content { envelope: Envelope::of_parcel(priority), body };
    Draft { to, content, deadline: cx.tuning.parcel_life, retry: None, payer: Default::default() }
}

impl Sender {
    /// Returns when it next has something to do unprompted.
    pub(in crate::conversation) fn deposit(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        is_away: bool,
    ) -> (Time, SealingTurn) {
        if let Some(deposits) = &mut self.deposits {
            match deposits.stage {
                Stage::Idle => {}
                Stage::Storing(command) if command <= cx.durable => deposits.stage = Stage::Idle,
                _ => return (Time::MAX, SealingTurn::InUse),
            }
        }
        let has_mail = || self.outbox.queues().iter().any(is_mail);
        let Some((mailbox, route)) = (is_away && cx.room.may_send && has_mail()).then(|| route(cx)).flatten() else {
            return (Time::MAX, SealingTurn::Unwanted);
        };
        let mut deposits = self.deposits.take().unwrap_or_default();
        let last_round = self.outbox.round();
        self.outbox.take_route(cx, route);
        if last_round.is_some() && last_round != self.outbox.round() {
            deposits.paces = Default::default();
            deposits.note_new_round(cx);
        }
        (deposits.mailbox, deposits.begun_in) = (Some(mailbox), self.outbox.round());
        let next = self.begin_batch(cx, keys, &mut deposits);
        self.deposits = Some(deposits);
        next
    }

    fn begin_batch(&mut self, cx: &mut Context, keys: &Keys, deposits: &mut Deposits) -> (Time, SealingTurn) {
        if cx.now < deposits.paused_until {
            return (deposits.paused_until, SealingTurn::Unwanted);
        }
        // Receipts that wait at this office's own mailbox may answer all that it would ask.
        if cx.now >= deposits.inquire_at && cx.room.is_fetching {
            deposits.inquire_at = cx.now + cx.tuning.fetching;
        } else if cx.now >= deposits.inquire_at {
            if deposits.inquiries > 0 {
                self.outbox.queues_mut().iter_mut().for_each(Queue::ask_again);
            }
            let [first, longest] = cx.tuning.inquiry_pauses;
            deposits.inquire_at = cx.now + backoff(first, deposits.inquiries, longest);
            deposits.inquiries += 1;
        }
        let (notes, queue) = (self.notes(cx, deposits), self.next_to_deposit(cx.now, deposits));
        match queue {
            None if notes.is_empty() => {
                let pauses = deposits.paces.iter().map(|pace| pace.paused_until).filter(|until| cx.now < *until);
                return (pauses.fold(deposits.inquire_at, Time::min), SealingTurn::Unwanted);
            }
            _ if !cx.room.may_seal => return (Time::MAX, SealingTurn::Wanted),
            Some(queue) if notes.is_empty() => {
                let (ticket, (positions, _)) = (cx.ticket(), queue.to_deposit().excerpt(0, &mut { LOAD_RANGES }));
                let bytes = deposits.paces[queue.id.stream.priority() as usize].batch_bytes(cx);
                cx.emit(Event::Task(Task::Load(Load { ticket, queue: queue.id, positions, bytes })));
                deposits.stage = Stage::Loading(ticket);
            }
            _ => {
                let empty = Content { envelope: Envelope::default(), body: Bytes::new() };
                let mail = notes.into_iter().map(|docket| (docket, empty.clone(), None));
                self.seal(cx, keys, deposits, mail.collect());
            }
        }
        (Time::MAX, SealingTurn::InUse)
    }

    /// The tombstones and inquiries that are due. An inquiry follows all of its stream, so that it finds any gap.
    fn notes(&self, cx: &Context, deposits: &Deposits) -> Vec<Docket> {
        let (queues, mut notes) = (self.outbox.queues(), Vec::new());
        for (at, queue) in queues.iter().enumerate().filter(|(_, queue)| is_mail(queue)) {
            let graves = queue.to_bury();
            let graves = graves.iter().map(|grave| ((at, grave.start), Item::Tombstone(grave.end)));
            let is_last = !queues[at + 1..].iter().any(|later| later.id.stream == queue.id.stream && !later.is_empty());
            let is_inquiry_due = deposits.inquiries > 0
                && !queue.is_asked
                && is_last
                && self.outbox.earlier(at).chain([queue]).all(|queue| queue.to_deposit().is_empty());
            let items = graves.chain(is_inquiry_due.then_some(((at, u64::MAX), Item::Inquiry)));
            let room = cx.tuning.tombstones - notes.len();
            notes.extend(items.take(room).filter_map(|(place, item)| self.outbox.docket(cx, place, item)));
        }
        notes
    }

    /// The streams of one priority take turns. Within one, the oldest queue goes first.
    fn next_to_deposit(&self, now: Time, deposits: &Deposits) -> Option<&Queue> {
        Priority::ALL.into_iter().find_map(|priority| {
            let own =
                || self.outbox.queues().iter().filter(|queue| is_mail(queue) && queue.id.stream.priority() == priority);
            let pace = &deposits.paces[priority as usize];
            let due = || own().filter(|queue| !queue.to_deposit().is_empty());
            let next = due().find(|queue| Some(queue.id.stream) > pace.stream).or_else(|| due().next());
            next.filter(|_| pace.allows(now, own().map(Queue::depositing).sum()))
        })
    }

    pub fn awaits_load_to_seal(&self, ticket: u64) -> bool {
        self.deposits.as_ref().is_some_and(|deposits| matches!(deposits.stage, Stage::Loading(own) if own == ticket))
    }

    pub(in crate::conversation) fn on_loaded_to_seal(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        id: QueueId,
        loaded: Option<Loaded>,
    ) {
        let Some(mut deposits) = self.deposits.take() else { return };
        deposits.stage = Stage::Idle;
        let at = self.outbox.queues().iter().position(|queue| queue.id == id);
        match loaded.zip(at) {
            None => deposits.paused_until = cx.now + cx.tuning.retry_pause,
            Some((loaded, at)) => {
                deposits.paces[id.stream.priority() as usize].on_loaded(id.stream, &loaded);
                for (position, seq) in loaded.damaged {
                    cx.emit(Event::Warn(Warning::Damaged(self.outbox.queues()[at].message_id(cx, seq))));
                    self.outbox.withdraw(cx, id, (position..position + 1).into(), Reason::Corrupt);
                }
                for position in loaded.released {
                    self.outbox.withdraw(cx, id, (position..position + 1).into(), Reason::Corrupt);
                }
                let queue = &self.outbox.queues()[at];
                let owed = loaded.messages.into_iter().filter(|message| queue.is_offered(message.position));
                let mail = owed.filter_map(|message| {
                    let item = Item::Message { seq: message.seq, in_doubt: message.position < queue.doubt_below };
                    let docket = self.outbox.docket(cx, (at, message.position), item)?;
                    Some((docket, message.content, Some((id, message.position))))
                });
                let mail: Vec<_> = mail.collect();
                self.seal(cx, keys, &mut deposits, mail);
            }
        }
        self.deposits = Some(deposits);
    }

    fn seal(&mut self, cx: &mut Context, keys: &Keys, deposits: &mut Deposits, mail: Vec<(Docket, Content, Original)>) {
        let Some(named) = cx.links.roster().named_mailbox(cx.peer).filter(|_| !mail.is_empty()) else { return };
        let (mut parcels, mut items) = (Vec::new(), Vec::new());
        for (docket, content, original) in mail {
            let mut priority = docket.stream.priority();
            if let Item::Tombstone(end) = docket.item {
                let id = QueueId { peer: cx.peer, stream: docket.stream, incarnation: docket.incarnation };
                self.outbox.get_mut(id).into_iter().for_each(|queue| queue.note_buried(end));
                // It may then overtake the message at the mailbox, and stop it.
                priority = Priority::Urgent;
            } else {
                self.outbox.note_asked(docket.stream);
            }
            parcels.push((priority, original));
            items.push((docket, content));
        }
        let address = Address { from: cx.lineage.office, to: cx.peer };
        let sealing = Sealing { secret: keys.for_parcels(), address, public: named.key.clone(), mail: items };
        deposits.stage = Stage::Sealing(cx.start_job(Work::Seal(Box::new(sealing))), parcels);
    }

    pub fn on_sealed(&mut self, cx: &mut Context, ticket: u64, sealed: Result<Vec<Bytes>, Error>) {
        let Some((Some(mailbox), deposits)) = self.deposits.as_mut().map(|it| (it.mailbox, it)) else { return };
        let parcels = match std::mem::take(&mut deposits.stage) {
            Stage::Sealing(own, parcels) if own == ticket => parcels,
            other => return deposits.stage = other,
        };
        let originals = || parcels.iter().filter_map(|(_, original)| *original);
        let is_owed = |(id, position)| self.outbox.get(id).is_some_and(|queue| queue.is_offered(position));
        let sealed = sealed.inspect_err(|error| {
            cx.emit(Event::WarnSparingly(Warning::SealingFailed(cx.peer_name(), error.to_string())));
            deposits.paused_until = cx.now + cx.tuning.sealing_pause;
        });
        let Some(bodies) = sealed.ok().filter(|_| deposits.begun_in == self.outbox.round() && originals().all(is_owed))
        else {
            return self.outbox.queues_mut().iter_mut().for_each(Queue::ask_again);
        };
        for (id, position) in originals() {
            self.outbox.get_mut(id).into_iter().for_each(|queue| queue.note_deposited(position));
        }
        let draft = |(&(priority, original), body)| (parcel_for(cx, mailbox, priority, body), original);
        let command = Command::Deposit(cx.peer, parcels.iter().zip(bodies).map(draft).collect());
        deposits.stage = Stage::Storing(cx.apply(command));
    }

    pub fn on_deposited(&mut self, cx: &mut Context, (id, position): (QueueId, u64), is_held: bool) {
        let deposits = self.deposits.get_or_insert_default();
        let pace = &mut deposits.paces[id.stream.priority() as usize];
        if is_held {
            pace.on_held();
            deposits.left_to_mailbox_until = None;
            self.outbox.get_mut(id).into_iter().for_each(|queue| queue.note_held(cx, position));
        } else {
            pace.on_refused(cx);
            self.outbox.recall_from(cx, id, position);
        }
    }

    pub fn is_refused_by_mailbox(&self, priority: Priority) -> bool {
        self.deposits.as_ref().is_some_and(|deposits| deposits.paces[priority as usize].is_refused())
    }

    pub fn on_receipt(&mut self, cx: &mut Context, receipt: &Receipt) {
        let last_round = self.outbox.round();
        if self.outbox.on_receipt(cx, receipt) {
            self.waiting_since = cx.now;
            self.deposits.iter_mut().for_each(|deposits| deposits.fruitless_rounds = 0);
        }
        if last_round != self.outbox.round() {
            self.deposits.get_or_insert_default().note_new_round(cx);
        }
        self.land();
    }

    /// The recipient has answered directly. While it fetches from its mailbox, what is held there is not sent as well.
    pub(super) fn note_fetching(&mut self, cx: &Context, is_fetching: bool, is_news: bool) {
        if self.outbox.queues().iter().any(Queue::is_next_held) {
            let until = &mut self.deposits.get_or_insert_default().left_to_mailbox_until;
            let renewed = cx.now + cx.tuning.longest_wait_for_mailbox;
            *until = Some(if is_fetching { until.filter(|_| !is_news).unwrap_or(renewed) } else { Time::ZERO });
        }
    }

    pub(super) fn leaves_to_mailbox(&self, cx: &Context, queue: &Queue) -> bool {
        let until = self.deposits.as_ref().and_then(|deposits| deposits.left_to_mailbox_until);
        queue.is_next_held() && until.is_none_or(|until| cx.now < until)
    }

    pub fn abandon_deposit(&mut self) {
        self.deposits = None;
    }

    pub(super) fn is_storing_deposit(&self) -> bool {
        self.deposits.as_ref().is_some_and(|deposits| matches!(deposits.stage, Stage::Storing(_)))
    }
}

/// A parcel is never put into another.
fn is_mail(queue: &Queue) -> bool {
    !queue.is_empty() && !queue.id.stream.is_of_parcels()
}
