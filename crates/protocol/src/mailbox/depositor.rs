//! Seals mail for a recipient that is away, and hands it to the outbox as parcels for that one's mailbox.

use super::pace::{Backoff, Pace};
use super::{Item, SealedDeadline, SealedHeader};
use crate::conversation::{Context, Event, Keys, Outbox, Queue};
use crate::job::{Sealing, Work};
use crate::links::backoff;
use crate::pacer::time_to_send;
use crate::store::{Command, Content, Deadline, Draft, Load, Loaded, MAX_SENDERS_STREAMS, Reason, Route};
use crate::{QueueId, StoreId, Stream, Task, Time, Warning};
use bytes::Bytes;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Envelope, Error, Priority};

/// Ranges of positions in one load.
const LOAD_RANGES: usize = 64;
/// More than a plan on a small fleet costs.
const SHARE_BYTES_PER_BYTE: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum SealingTurn {
    #[default]
    Unwanted,
    Wanted,
    InUse,
}

/// `None` if no mail may go, if the peer has no mailbox, or if that is this office, whose own mail can wait for the peer as it is.
fn route(cx: &Context, outbox: &Outbox) -> Option<(OfficeId, Route)> {
    let roster = cx.links.roster();
    let mailbox = roster.mailbox(cx.peer).map(|named| named.office()).filter(|id| *id != cx.lineage.office)?;
    let may_go = cx.room.may_send && cx.lineage.is_current && outbox.queues().iter().any(is_mail);
    let sender = cx.lineage.store.filter(|_| may_go)?;
    let (recipient, store) = (StoreId::in_roster(roster, cx.peer)?, StoreId::of_mailbox(roster, cx.peer)?);
    Some((mailbox, Route { sender, mailbox: store, recipient }))
}

/// A copy must be stopped also while its recipient answers, or after the delegate has allowed that one another mailbox.
fn mailbox_to_bury_at(cx: &Context, outbox: &Outbox) -> Option<OfficeId> {
    let roster = cx.links.roster();
    let may_go = cx.room.may_send && cx.lineage.is_current && outbox.has_copies_to_bury(cx);
    let mailbox = may_go.then(|| roster.named_mailbox(cx.peer))??.office();
    (mailbox != cx.lineage.office && !roster.office(mailbox)?.revoked).then_some(mailbox)
}

pub(crate) fn parcel_for(cx: &Context, to: OfficeId, stream: Stream, body: Bytes) -> Draft {
    let content = Content { envelope: stream.parcel_envelope(), body };
    Draft { to, content, deadline: cx.tuning.parcel_life, retry: None, payer: Default::default() }
}

/// The message that a parcel is a sealed copy of, or the last that it is a tombstone for.
type Original = Option<(QueueId, u64)>;

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Loading(u64),
    Sealing(u64, Vec<(Stream, Original)>),
    /// Until this command is durable.
    Storing {
        command: u64,
        has_tombstones: bool,
    },
}

/// How far a sender has got with depositing one recipient's mail.
#[derive(Default)]
pub(crate) struct Depositor {
    stage: Stage,
    mailbox: Option<OfficeId>,
    /// The round in which the batch under way was begun.
    begun_in: Option<u32>,
    paces: [Pace; 3],
    /// For those that have been refused.
    tombstones: Backoff,
    /// After a failure at this office.
    paused_until: Time,
    /// It holds up no new cancel.
    round_paused_until: Time,
    /// How far mail was stamped when the last load began, unless all that it brought was.
    lacks_stamp_after: Option<u64>,
    /// Rounds that the recipient has caused since its last news.
    fruitless_rounds: u32,
    inquire_at: Time,
    inquiries: u32,
    /// Until then, mail that is held is not sent directly. `None` until the recipient has said whether it is fetching.
    left_to_mailbox_until: Option<Time>,
    held_at_last_ack: u64,
}

impl Depositor {
    /// Makes one only once there is mail to deposit. Returns when it next has something to do unprompted.
    pub fn step(
        own: &mut Option<Box<Self>>,
        cx: &mut Context,
        outbox: &mut Outbox,
        keys: &Keys,
        is_away: bool,
    ) -> (Time, SealingTurn) {
        if let Some(depositor) = own {
            match depositor.stage {
                Stage::Idle => {}
                Stage::Storing { command, .. } if command <= cx.durable => depositor.stage = Stage::Idle,
                _ => return (Time::MAX, SealingTurn::InUse),
            }
        }
        let Some((mailbox, route)) = is_away.then(|| route(cx, outbox)).flatten() else {
            return match mailbox_to_bury_at(cx, outbox) {
                Some(mailbox) => own.get_or_insert_default().bury(cx, outbox, keys, mailbox),
                None => (Time::MAX, SealingTurn::Unwanted),
            };
        };
        let (depositor, last_round) = (own.get_or_insert_default(), outbox.round_number());
        outbox.take_route(cx, route);
        if last_round.is_some() && last_round != outbox.round_number() {
            (depositor.paces, depositor.tombstones) = Default::default();
            depositor.on_new_round(cx);
        }
        let renew_at = outbox.renew_held(cx);
        (depositor.mailbox, depositor.begun_in) = (Some(mailbox), outbox.round_number());
        let (wake_at, turn) = depositor.begin_batch(cx, outbox, keys);
        (wake_at.min(renew_at), turn)
    }

    /// Whether it may deposit while offers still go out. If the two named different stores, each would put the other's mail in doubt.
    pub fn may_begin_early(cx: &Context, outbox: &Outbox) -> bool {
        route(cx, outbox).is_some_and(|(_, route)| outbox.offers_only_to(route.recipient))
    }

    /// A recipient could otherwise have all its mail sent again and again, by refusing it or by changing its mailbox.
    pub fn on_new_round(&mut self, cx: &Context) {
        let [first, longest] = cx.tuning.round_pauses;
        let pause = self.fruitless_rounds.checked_sub(2).map(|rounds| backoff(first, rounds, longest));
        (self.round_paused_until, self.fruitless_rounds) =
            (cx.now + pause.unwrap_or_default(), self.fruitless_rounds + 1);
    }

    /// A receipt has told something new.
    pub fn on_news(&mut self) {
        self.fruitless_rounds = 0;
    }

    /// Seals only tombstones.
    fn bury(&mut self, cx: &mut Context, outbox: &mut Outbox, keys: &Keys, mailbox: OfficeId) -> (Time, SealingTurn) {
        let is_new = outbox.queues().iter().any(Queue::has_copies_to_erase);
        let due = self.paused_until.max(if is_new { Time::ZERO } else { self.tombstones.paused_until });
        if cx.now < due {
            return (due, SealingTurn::Unwanted);
        }
        if !cx.room.may_seal {
            return (Time::MAX, SealingTurn::Wanted);
        }
        (self.mailbox, self.begun_in) = (Some(mailbox), outbox.round_number());
        let queues = (0..outbox.queues().len()).filter(|at| outbox.queues()[*at].has_copies_to_bury());
        let notes = queues.flat_map(|at| self.tombstones(cx, outbox, at)).take(cx.tuning.tombstones).collect();
        self.seal_notes(cx, outbox, keys, notes);
        (Time::MAX, if matches!(self.stage, Stage::Idle) { SealingTurn::Unwanted } else { SealingTurn::InUse })
    }

    /// Tombstones go by themselves, since a full disk takes nothing else.
    fn seal_notes(&mut self, cx: &mut Context, outbox: &mut Outbox, keys: &Keys, mut notes: Vec<SealedHeader>) {
        if notes.iter().any(|note| note.item != Item::Inquiry) {
            notes.retain(|note| note.item != Item::Inquiry);
        }
        let empty = Content { envelope: Envelope::default(), body: Bytes::new() };
        self.seal(cx, outbox, keys, notes.into_iter().map(|header| (header, empty.clone(), None)).collect());
    }

    /// Those that are due for the queue at `at`.
    fn tombstones(&self, cx: &Context, outbox: &Outbox, at: usize) -> Vec<SealedHeader> {
        let (queue, most) = (&outbox.queues()[at], SealedHeader::MOST_ERASED);
        let runs = if cx.now < self.tombstones.paused_until { queue.to_bury_at_once() } else { queue.to_bury() };
        let graves = runs
            .iter()
            .flat_map(|run| run.clone().step_by(most as usize).map(move |from| from..run.end.min(from + most)));
        graves.take(cx.tuning.tombstones).filter_map(|grave| outbox.tombstone(cx, at, grave)).collect()
    }

    fn begin_batch(&mut self, cx: &mut Context, outbox: &mut Outbox, keys: &Keys) -> (Time, SealingTurn) {
        if cx.now < self.paused_until {
            return (self.paused_until, SealingTurn::Unwanted);
        }
        if cx.now < self.round_paused_until {
            let mailbox = self.mailbox.filter(|_| outbox.queues().iter().any(Queue::has_copies_to_erase));
            return mailbox
                .map_or((self.round_paused_until, SealingTurn::Unwanted), |it| self.bury(cx, outbox, keys, it));
        }
        // Receipts that wait at a mailbox may answer all that it would ask, so they get a moment to come.
        if self.inquire_at == Time::ZERO || cx.now >= self.inquire_at && cx.room.is_fetching {
            self.inquire_at = cx.now + cx.tuning.fetching();
        } else if cx.now >= self.inquire_at {
            if self.inquiries > 0 {
                outbox.queues_mut().iter_mut().for_each(Queue::ask_again);
            }
            let [first, longest] = cx.tuning.inquiry_pauses;
            self.inquire_at = cx.now + backoff(first, self.inquiries, longest);
            self.inquiries += 1;
        }
        self.paces.iter_mut().for_each(|pace| pace.forget_lapsed_refusals(outbox));
        let (notes, queue) = (self.notes(cx, outbox), self.next_to_deposit(cx, outbox));
        match queue {
            None if notes.is_empty() => {
                let pauses = self.paces.iter().flat_map(Pace::pauses).chain([self.tombstones.paused_until]);
                let pauses = pauses.filter(|until| cx.now < *until);
                return (pauses.fold(self.inquire_at, Time::min), SealingTurn::Unwanted);
            }
            Some(_) if notes.is_empty() && self.lacks_stamp_after == Some(cx.room.stamped_up_to) => {
                cx.emit(Event::AwaitsStamp);
                return (cx.now + cx.tuning.stall, SealingTurn::Unwanted);
            }
            _ if !cx.room.may_seal => return (Time::MAX, SealingTurn::Wanted),
            Some(queue) if notes.is_empty() => {
                let due =
                    Some(queue.to_heal_urgently()).filter(|it| !it.is_empty()).unwrap_or_else(|| queue.to_deposit());
                let (ticket, (positions, _)) = (cx.ticket(), due.excerpt(0, &mut { LOAD_RANGES }));
                let bytes = self.paces[queue.id.stream.priority() as usize].batch_bytes(cx, queue.id.stream);
                cx.emit(Event::Task(Task::Load(Load { ticket, queue: queue.id, positions, bytes })));
                (self.stage, self.lacks_stamp_after) = (Stage::Loading(ticket), Some(cx.room.stamped_up_to));
            }
            _ => self.seal_notes(cx, outbox, keys, notes),
        }
        (Time::MAX, SealingTurn::InUse)
    }

    /// The tombstones and inquiries that are due. An inquiry follows all of its stream, so that it finds any gap.
    fn notes(&self, cx: &Context, outbox: &Outbox) -> Vec<SealedHeader> {
        let (queues, mut notes) = (outbox.queues(), Vec::new());
        for (at, queue) in queues.iter().enumerate().filter(|(_, queue)| is_mail(queue)) {
            let is_last = !queues[at + 1..].iter().any(|later| later.id.stream == queue.id.stream && !later.is_empty());
            let is_inquiry_due = self.inquiries > 0
                && is_last
                && outbox.earlier(at).chain([queue]).any(|queue| !queue.is_asked && !queue.is_empty())
                && outbox.earlier(at).chain([queue]).all(|queue| queue.to_deposit().is_empty());
            let inquiry = is_inquiry_due.then(|| outbox.header(cx, at, u64::MAX, Item::Inquiry)).flatten();
            let room = cx.tuning.tombstones - notes.len();
            notes.extend(self.tombstones(cx, outbox, at).into_iter().chain(inquiry).take(room));
            if notes.len() == cx.tuning.tombstones {
                break;
            }
        }
        notes
    }

    /// The streams of one priority take turns. Within one, the oldest queue goes first.
    fn next_to_deposit<'a>(&self, cx: &Context, outbox: &'a Outbox) -> Option<&'a Queue> {
        let open = Priority::ALL.into_iter().zip(cx.room.mailbox_is_behind).filter(|(_, is_behind)| !is_behind);
        open.map(|(priority, _)| priority).find_map(|priority| {
            let own = || mail_of(outbox, priority);
            let (pace, on_their_way) = (&self.paces[priority as usize], own().map(Queue::depositing).sum());
            let has_arrived = |old: &Queue| !old.has_pending() && old.to_deposit().is_empty();
            let is_due =
                |queue: &&Queue| !queue.to_deposit().is_empty() && outbox.under_old_number(cx, queue).all(has_arrived);
            let due = || {
                let mut last = None;
                let oldest = own().filter(is_due).filter(move |it| last.replace(it.id.stream) != Some(it.id.stream));
                oldest.filter(|queue| {
                    pace.allows(cx.now, queue, if queue.to_heal_urgently().is_empty() { on_their_way } else { 0 })
                })
            };
            due().find(|queue| Some(queue.id.stream) > pace.stream).or_else(|| due().next())
        })
    }

    pub fn awaits_load(&self, ticket: u64) -> bool {
        matches!(self.stage, Stage::Loading(own) if own == ticket)
    }

    pub fn on_loaded(
        &mut self,
        cx: &mut Context,
        outbox: &mut Outbox,
        keys: &Keys,
        id: QueueId,
        loaded: Option<Loaded>,
    ) {
        self.stage = Stage::Idle;
        let stamped_up_to = self.lacks_stamp_after.take();
        let at = outbox.queues().iter().position(|queue| queue.id == id);
        match loaded.zip(at) {
            None => self.paused_until = cx.now + cx.tuning.retry_pause,
            Some((loaded, at)) => {
                self.paces[id.stream.priority() as usize].on_loaded(id.stream, &loaded);
                for (position, seq) in loaded.damaged {
                    cx.emit(Event::Warn(Warning::Damaged(outbox.queues()[at].message_id(cx, seq))));
                    outbox.withdraw(cx, id, (position..position + 1).into(), Reason::Corrupt);
                }
                for position in loaded.released {
                    outbox.withdraw(cx, id, (position..position + 1).into(), Reason::Corrupt);
                }
                outbox.choose_line(cx, id.stream, loaded.messages.iter().any(|it| it.content.envelope.piece.is_some()));
                for message in &loaded.messages {
                    if let Deadline::Network(deadline) = message.deadline {
                        outbox.queues_mut()[at].note_sealed_deadline(message.position, deadline);
                    }
                }
                let queue = &outbox.queues()[at];
                let owed = loaded.messages.into_iter().filter(|message| queue.is_offered(message.position));
                // Its recipient can go only by network time.
                let stamped = owed.map_while(|message| match message.deadline {
                    _ if queue.is_delivered(message.position) => Some((message, None)),
                    Deadline::Network(at) => Some((message, Some(SealedDeadline { at_s: at.as_secs() }))),
                    Deadline::Running(_) => {
                        self.lacks_stamp_after = stamped_up_to;
                        None
                    }
                });
                let checked = cx.lineage.start(id.incarnation).map(|start| start.dating.checked).unwrap_or_default();
                let mail = stamped.filter_map(|(message, deadline)| {
                    let item = Item::Message { seq: message.seq, in_doubt: message.position < queue.doubt_below };
                    let is_date_unchecked = (!checked.cover(&message.content.envelope)).then_some(true);
                    let header =
                        SealedHeader { deadline, is_date_unchecked, ..outbox.header(cx, at, message.position, item)? };
                    Some((header, message.content, Some((id, message.position))))
                });
                let mail: Vec<_> = mail.collect();
                self.seal(cx, outbox, keys, mail);
            }
        }
    }

    fn seal(
        &mut self,
        cx: &mut Context,
        outbox: &mut Outbox,
        keys: &Keys,
        mail: Vec<(SealedHeader, Content, Original)>,
    ) {
        let Some(named) = cx.links.roster().named_mailbox(cx.peer).filter(|_| !mail.is_empty()) else { return };
        let (mut parcels, mut items) = (Vec::new(), Vec::new());
        for (header, content, mut original) in mail {
            let mut stream = Stream::of_parcels(header.stream.priority());
            if let Item::Tombstone(end) = header.item {
                let id = QueueId { peer: cx.peer, stream: header.stream, incarnation: header.incarnation };
                outbox.get_mut(id).into_iter().for_each(|queue| queue.note_buried(end));
                // It then overtakes the message at the mailbox, and stops it.
                (stream, original) = (Stream::of_notes(), Some((id, end - 1)));
            } else {
                outbox.note_asked(&header);
            }
            // Its recipient's reader may be stuck at the damage, so no budget or backlog may hold it up.
            if original.is_some_and(|(id, at)| outbox.get(id).is_some_and(|it| it.to_heal_urgently().contains(at))) {
                stream = Stream::of_parcels(Priority::Urgent);
            }
            parcels.push((stream, original));
            items.push((header, content));
        }
        let sealing =
            Sealing { secret: keys.for_parcels(), author: cx.author(), public: named.key.clone(), mail: items };
        self.stage = Stage::Sealing(cx.start_job(Work::Seal(Box::new(sealing))), parcels);
    }

    pub fn on_sealed(&mut self, cx: &mut Context, outbox: &mut Outbox, ticket: u64, sealed: Result<Vec<Bytes>, Error>) {
        let Some(mailbox) = self.mailbox else { return };
        let parcels = match std::mem::take(&mut self.stage) {
            Stage::Sealing(own, parcels) if own == ticket => parcels,
            other => return self.stage = other,
        };
        let originals =
            || parcels.iter().filter(|(stream, _)| *stream != Stream::of_notes()).filter_map(|(_, original)| *original);
        let is_owed = |(id, position)| outbox.get(id).is_some_and(|queue| queue.is_offered(position));
        let sealed = sealed.inspect_err(|error| {
            cx.emit(Event::WarnSparingly(Warning::SealingFailed(cx.peer_name(), error.to_string())));
            self.paused_until = cx.now + cx.tuning.sealing_pause;
        });
        let Some(bodies) = sealed.ok().filter(|_| self.begun_in == outbox.round_number() && originals().all(is_owed))
        else {
            return outbox.queues_mut().iter_mut().for_each(Queue::ask_again);
        };
        if originals().next().is_some() {
            outbox.note_deposit(cx);
        }
        for (id, position) in originals() {
            outbox.get_mut(id).into_iter().for_each(|queue| queue.note_deposited(position));
        }
        let draft = |(&(stream, original), body)| (parcel_for(cx, mailbox, stream, body), original);
        let command = Command::Deposit(cx.peer, parcels.iter().zip(bodies).map(draft).collect());
        let has_tombstones = parcels.iter().any(|(stream, _)| *stream == Stream::of_notes());
        self.stage = Stage::Storing { command: cx.apply(command), has_tombstones };
    }

    pub fn on_deposited(&mut self, cx: &mut Context, outbox: &mut Outbox, id: QueueId, position: u64, is_held: bool) {
        let pace = &mut self.paces[id.stream.priority() as usize];
        if is_held {
            pace.on_held(cx.now, (id, position));
            self.left_to_mailbox_until = None;
            outbox.get_mut(id).into_iter().for_each(|queue| queue.note_held(cx, position));
        } else {
            pace.on_refused(cx, outbox, (id, position));
            outbox.recall_from(cx, id, position);
        }
    }

    pub fn on_buried(&mut self, cx: &mut Context, outbox: &mut Outbox, id: QueueId, position: u64, is_held: bool) {
        if is_held {
            self.paces.iter_mut().for_each(|pace| pace.on_new_room(cx.now));
            self.tombstones.on_held();
        } else {
            self.tombstones.on_refused(cx, Time::ZERO);
            outbox.get_mut(id).into_iter().for_each(|queue| queue.bury_again(position));
            // The mailbox has erased the mail all the same, and the later copies name that as their predecessor.
            if outbox.get(id).is_some_and(Queue::has_copies_to_bury) {
                outbox.recall_from(cx, id, position + 1);
            }
        }
    }

    /// This office's own disk has refused a batch: mail that begins with `original`, or else tombstones and inquiries.
    pub fn on_no_room(&mut self, cx: &mut Context, outbox: &mut Outbox, original: Original) {
        if let Some((id, position)) = original {
            self.paces[id.stream.priority() as usize].on_no_room(cx);
            outbox.recall_from(cx, id, position);
        } else {
            self.paused_until = self.paused_until.max(cx.now + cx.tuning.retry_pause);
            outbox.queues_mut().iter_mut().for_each(|queue| match self.stage {
                Stage::Storing { has_tombstones: true, .. } => queue.ask_again(),
                _ => queue.is_asked = false,
            });
        }
    }

    pub fn has_no_room(&self, priority: Priority) -> bool {
        self.paces[priority as usize].has_no_room
    }

    pub fn is_refused(&self, outbox: &Outbox, priority: Priority) -> bool {
        self.paces[priority as usize].is_refused(outbox, mail_of(outbox, priority))
    }

    /// The recipient has answered directly. While it fetches from its mailbox, what is held there is not sent as well.
    /// That ends once none of it has arrived for as long as a message takes while all senders take turns, since the
    /// mailbox may have lost it.
    pub fn on_ack(&mut self, cx: &Context, outbox: &Outbox, is_fetching: bool, kbit_s: u32) {
        let held = || outbox.queues().iter().filter(|queue| queue.held() > 0);
        let held_before = std::mem::replace(&mut self.held_at_last_ack, held().map(Queue::held).sum());
        let shares = held().map(Queue::longest_body).max().unwrap_or(0) * SHARE_BYTES_PER_BYTE * MAX_SENDERS_STREAMS;
        self.left_to_mailbox_until = Some(match self.left_to_mailbox_until {
            _ if !is_fetching => Time::ZERO,
            Some(until) if !until.is_zero() && (until <= cx.now || self.held_at_last_ack >= held_before) => until,
            _ => cx.now + cx.tuning.fetching() + time_to_send(shares, kbit_s),
        });
    }

    pub fn leaves_held_mail(&self, now: Time) -> bool {
        self.left_to_mailbox_until.is_none_or(|until| now < until)
    }

    /// When it stops leaving mail to the mailbox, if it does now.
    pub fn patience_ends_at(&self, now: Time) -> Time {
        self.left_to_mailbox_until.filter(|until| now < *until).unwrap_or(Time::MAX)
    }

    pub fn awaits_disk(&self) -> bool {
        matches!(self.stage, Stage::Storing { .. })
    }
}

fn mail_of(outbox: &Outbox, priority: Priority) -> impl Iterator<Item = &Queue> {
    outbox.queues().iter().filter(move |queue| is_mail(queue) && queue.id.stream.priority() == priority)
}

/// A parcel is never put into another.
fn is_mail(queue: &Queue) -> bool {
    !queue.is_empty() && !queue.id.stream.is_of_parcels()
}
