//! What a sender has under way, which share goes next, and when to ask after it all.

use super::Sender;
use super::cargo::Part;
use super::departures::Departures;
use super::keyings::Keyings;
use super::outbox::Outbox;
use super::planning::Planning;
use super::polling::Polling;
use super::queue::Queue;
use super::recipient::Recipient;
use super::transfer::{ShareOut, Transfer};
use super::window::FirstWindow;
use crate::conversation::context::{Context, Event, LinkHint};
use crate::conversation::peer_links::{Basis, PeerLinks};
use crate::conversation::routes::Routes;
use crate::job::Drawn;
use crate::pacer::{Pacer, bytes_in};
use crate::store::{Contact, Content, Losses, Outgoing, Reason, StoredQueue};
use crate::throughput::Throughput;
use crate::wire::{Control, Greeting, Offer, OldestOwed};
use crate::{Incarnation, MessageId, OfficeTuning, QueueId, Ranges, StoreId, Stream, Time};
use splitmesh_flow::Slot;
use splitmesh_planted::{Bug, is_planted};
use splitmesh_sharing::{Priority, TagKey};

/// Shares that a grant paces leave in bursts of this length, so that the office need not wake for each.
const PACE_AHEAD: Time = Time::from_millis(10);

/// What the rest of the conversation knows of the way to the recipient.
pub(crate) struct Path<'a> {
    pub(in crate::conversation) links: &'a PeerLinks,
    /// How much later than its lanes explain the recipient answers.
    pub lag: Time,
    /// The count of the last control frame.
    pub count: u64,
    /// The recipient has not been heard from lately.
    pub is_stranger: bool,
}

/// What a sender holds of the office's memory, and what it waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct MemoryUse {
    pub held: usize,
    pub wanted: Option<(Priority, usize)>,
}

impl Sender {
    pub fn new(now: Time, pace_ahead: Time, term: u32, seed: u64) -> Self {
        Self {
            outbox: Outbox::default(),
            transfers: Vec::new(),
            planning: Planning::default(),
            stock: None,
            term,
            depositor: None,
            window: FirstWindow::default(),
            downlink: Pacer::new(None, pace_ahead),
            delivered: Throughput::default(),
            recipient: Recipient::new(now),
            keyings: Keyings::default(),
            paused: None,
            wanted: None,
            departures: Departures::default(),
            please_link: Vec::new(),
            polling: Polling::default(),
            waiting_since: now,
            restored_wait_s: None,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn restore_contact(&mut self, contact: Contact) {
        self.outbox.restore_contact(contact);
    }

    pub fn restore(&mut self, id: QueueId, rows: StoredQueue) {
        let since = rows.pending_since_ms.filter(|_| !id.stream.is_of_parcels());
        let since = since.and_then(|ms| u32::try_from(ms.get() / 1000).ok()?.try_into().ok());
        self.restored_wait_s = self.restored_wait_s.into_iter().chain(since).min();
        self.outbox.restore(id, rows);
    }

    pub fn losses(&self) -> Losses {
        self.outbox.losses()
    }

    pub fn note_losses(&mut self, cx: &mut Context, losses: Losses) {
        self.outbox.note_losses(cx, losses);
    }

    pub fn remember_peer(&mut self, cx: &mut Context) {
        self.outbox.remember_peer(cx);
    }

    pub fn note_first_store(&mut self, cx: &mut Context) {
        self.outbox.note_first_store(cx);
    }

    /// No offer may go before the recipient has been heard from.
    pub fn awaits_word(&self) -> bool {
        self.outbox.awaits_word
    }

    pub fn offers_only_to(&self, store: StoreId) -> bool {
        self.outbox.offers_only_to(store)
    }

    pub fn on_heard(&mut self) {
        self.outbox.awaits_word = false;
    }

    pub fn set_their_budget_spent(&mut self, is_spent: bool) {
        self.recipient.set_budget_spent(is_spent);
    }

    pub fn has_their_budget_for(&self, priority: Priority) -> bool {
        self.recipient.has_budget_for(priority)
    }

    pub fn is_empty(&self) -> bool {
        self.outbox.is_empty()
    }

    /// Something awaits more than collection.
    pub fn has_work(&self) -> bool {
        self.outbox.has_work()
    }

    /// The recipient holds transfers that will never be finished.
    pub fn has_left_transfers_behind(&self) -> bool {
        self.recipient.has_resumable() && !self.has_work()
    }

    pub fn has_transfers(&self) -> bool {
        !self.transfers.is_empty()
    }

    pub fn last_offered_to(&self) -> Option<Incarnation> {
        self.outbox.last_offered_to()
    }

    /// Mail that has yet to settle has been sealed for a mailbox.
    pub fn has_sealed(&self) -> bool {
        self.outbox.round_number().is_some() && self.outbox.queues().iter().any(|queue| queue.has_sealed_from(0))
    }

    /// Whether shares are leaving that a challenge could hold up, of mail that no incarnation of the recipient can have had.
    pub fn may_offer_early(&self, cx: &Context) -> bool {
        let is_new = |queue: &Queue| {
            queue.id.incarnation == cx.incarnation()
                && !queue.id.stream.is_of_parcels()
                && queue.sealed_below() == 0
                && !queue.has_unloaded()
        };
        // More would need a grant, or take longer to leave than the challenge.
        let most = bytes_in(cx.tuning.unknown_distance, self.assumed_kbit_s(cx));
        let unsent = self.transfers.iter().map(Transfer::unsent_bytes);
        let waiting = unsent.chain(self.outbox.queues().iter().map(Queue::backlog_bytes));
        self.last_offered_to().is_none()
            && cx.room.may_send
            && self.has_transfers()
            && waiting.fold(0, usize::saturating_add) <= most.min(self.window.left(Priority::Normal, cx.tuning))
            && self.outbox.round_number().is_none()
            && self.outbox.queues().iter().all(is_new)
    }

    /// No offer may be sent before this command is durable.
    pub fn last_command(&self) -> u64 {
        self.outbox.last_withdrawal
    }

    pub fn awaits_disk(&self, cx: &Context) -> bool {
        self.transfers.iter().any(Transfer::is_syncing)
            || !self.keyings.allow_loading(cx.durable)
            || self.is_storing_deposit()
    }

    pub fn awaits_links(&self) -> bool {
        self.planning.awaits_links() || self.has_stuck_mail()
    }

    /// Parcels are left out, since those of a mailbox are meant to wait.
    pub fn undelivered(&self) -> u64 {
        self.outbox.queues().iter().filter(|queue| !queue.id.stream.is_of_parcels()).map(Queue::undelivered).sum()
    }

    /// When mail that still waits last moved.
    pub fn waiting_since(&self) -> Option<Time> {
        (self.undelivered() > 0).then_some(self.waiting_since)
    }

    /// How long mail has not moved. A start goes by the store's dates.
    pub fn wait(&self, now: Time, date: Time) -> Option<Time> {
        let age = self
            .restored_wait_s
            .map(|since| date.saturating_sub(Time::from_secs(since.get().into())))
            .unwrap_or_default();
        Some(now.saturating_sub(self.waiting_since()?).max(age))
    }

    pub(super) fn begin_wait(&mut self, now: Time) {
        (self.waiting_since, self.restored_wait_s) = (now, None);
    }

    pub fn usage(&self) -> MemoryUse {
        let held =
            self.transfers.iter().map(Transfer::memory).chain(self.outbox.queues().iter().map(Queue::memory)).sum();
        MemoryUse { held, wanted: self.wanted }
    }

    pub fn is_sending(&self, id: MessageId, now: Time, tuning: &OfficeTuning) -> bool {
        let carries = |transfer: &&Transfer| {
            transfer.manifest.incarnation == id.incarnation && transfer.manifest.seqs.binary_search(&id.seq).is_ok()
        };
        self.transfers.iter().filter(carries).any(|transfer| !transfer.is_stalled(now, tuning))
    }

    /// Why a message that is not being sent waits.
    pub(in crate::conversation) fn reason_to_wait(
        &self,
        now: Time,
        priority: Priority,
        links: &PeerLinks,
        tuning: &OfficeTuning,
    ) -> Reason {
        let awaits_room = |queue: &Queue| queue.id.stream.priority() == priority && queue.awaits_room.is_some();
        let awaits_their_room = |queue: &Queue| {
            let stream = queue.id.stream;
            stream.priority() == priority && !stream.is_of_parcels() && !self.recipient.has_disk_for_stream(stream)
        };
        match self.paused {
            _ if !self.recipient.has_budget_for(priority) => Reason::RecipientBudgetSpent,
            _ if self.planning.has_no_plan() && links.basis == Basis::Report => Reason::NoSafePlan,
            _ if self.has_no_plan_for_rescue() => Reason::NoSafePlan,
            _ if self.transfers.iter().any(|transfer| transfer.is_stalled(now, tuning)) => Reason::Stalled,
            _ if !self.recipient.has_disk_for(priority) => Reason::RecipientFull,
            _ if self.outbox.queues().iter().any(awaits_their_room) => Reason::RecipientFull,
            _ if self.outbox.queues().iter().any(awaits_room) => Reason::DiskFull,
            Some((until, reason)) if now < until => reason,
            _ => Reason::Queued,
        }
    }

    pub fn on_accepted(&mut self, cx: &Context, row: &Outgoing, content: Option<Content>) {
        if !self.has_work() || self.budgets_allow(cx, row.stream.priority()) && !self.has_work_within_budgets(cx) {
            self.note_progress(cx.now);
            self.begin_wait(cx.now);
            self.window.reopen(cx.now, cx.tuning);
        }
        // Parcels and spares are work too, but no wait of the mail.
        if !self.outbox.queues().iter().any(|queue| !queue.id.stream.is_of_parcels() && queue.has_undelivered()) {
            self.begin_wait(cx.now);
        }
        // What is keyed for a recipient that has since crashed is marked, and a mailbox's are seldom on.
        let is_held_mail = |queue: &Queue| queue.id.stream.is_of_one_senders_parcels() && queue.has_work();
        if row.stream.is_of_one_senders_parcels() && !self.outbox.queues().iter().any(is_held_mail) {
            self.recipient.await_answer();
        }
        self.outbox.add(cx.now, row, content);
    }

    pub fn on_withdrawn(&mut self, row: &Outgoing) {
        self.outbox.on_withdrawn(row);
        self.land();
        self.polling.end_backoff();
    }

    pub fn on_released(&mut self, queue: QueueId, positions: &Ranges) {
        self.outbox.get_mut(queue).into_iter().for_each(|queue| queue.on_released(positions));
    }

    /// A load would find them missing too, but none is made while their stream lacks room, a budget or a plan.
    pub(super) fn withdraw_lost_spares(&mut self, cx: &mut Context) {
        let lost = self.outbox.queues().iter().filter_map(|queue| Some((queue.id, queue.lost_spares()?)));
        for (id, positions) in Vec::from_iter(lost.filter(|_| self.recipient.has_said_what_it_holds())) {
            self.outbox.withdraw(cx, id, positions, Reason::Corrupt);
        }
    }

    pub fn on_store_named(&mut self, store: Option<StoreId>) {
        self.outbox.on_store_named(store);
    }

    /// Returns when to be called again.
    pub fn on_recipient_revoked(&mut self, cx: &mut Context) -> Time {
        self.outbox.recall_if_route_is_void(cx);
        self.outbox.queues_mut().iter_mut().map(|queue| queue.on_recipient_revoked(cx)).fold(Time::MAX, Time::min)
    }

    /// A receipt may be on its way while this office fetches from its mailbox.
    pub fn on_recipient_silent(&self, cx: &mut Context) {
        if cx.room.may_send && !cx.room.is_fetching {
            self.outbox.queues().iter().for_each(|queue| queue.on_recipient_silent(cx));
        }
    }

    pub(super) fn note_progress(&mut self, now: Time) {
        self.polling.on_progress(now);
    }

    /// What is still owed of them is loaded and checked again before it sends any more.
    pub(super) fn drop_transfers(&mut self, goes: impl Fn(&Transfer) -> bool) {
        for transfer in self.transfers.extract_if(.., |transfer| goes(transfer)) {
            self.keyings.on_transfer_dropped();
            for Part { queue, positions } in transfer.cargo.parts() {
                self.outbox.get_mut(*queue).into_iter().for_each(|queue| queue.requeue(positions.iter().copied()));
            }
        }
    }

    /// Ends the transfers of which nothing is owed, and those not yet permitted of which anything is not.
    pub(super) fn land(&mut self) {
        // The store leaves a settled message out of its train's keying, and then no share of it may leave.
        let may_lack_a_ledger = |transfer: &&Transfer| {
            let is_owed = |part: &Part| {
                self.outbox.get(part.queue).is_some_and(|queue| part.positions.iter().all(|at| queue.owes(*at)))
            };
            transfer.permit().is_none() && !transfer.cargo.parts().iter().all(is_owed)
        };
        let spoilt: Vec<_> = self.transfers.iter().filter(may_lack_a_ledger).map(|transfer| transfer.id).collect();
        self.drop_transfers(|transfer| spoilt.contains(&transfer.id));
        self.transfers.retain(|transfer| self.outbox.has_any(transfer.cargo.parts(), Queue::owes));
    }

    /// Leaves all on disk until the recipient has said afresh what it holds. `count` is the last control frame's.
    pub fn suspend(&mut self, count: u64) {
        if self.has_transfers() {
            self.recipient.ask_afresh(count);
            self.outbox.is_outdated = true;
        }
        self.drop_transfers(|_| true);
        self.recipient.on_absence();
        if !is_planted(Bug::StockOutlivesRecipient) {
            self.stock.iter_mut().for_each(|stock| stock.discard());
        }
        for queue in self.outbox.queues_mut() {
            queue.unload(0);
            queue.reserved = 0;
        }
        (self.planning, self.wanted) = Default::default();
        self.window.suspend();
    }

    /// The recipient's living incarnation is now `theirs`, whose store holds all that `vouched_for` did.
    pub fn on_new_recipient(&mut self, cx: &Context, (theirs, count): (Incarnation, u64), greeting: &Greeting) {
        self.outbox.on_new_recipient(cx, theirs, greeting);
        // What left on the recipient's card was meant for this very incarnation.
        if self.recipient.has_met() {
            self.suspend(count);
            self.outbox.queues_mut().iter_mut().for_each(Queue::on_new_recipient);
        }
        self.recipient.on_new_incarnation(count);
        self.window.forget_token();
        self.planning = Planning::default();
        self.note_progress(cx.now);
    }

    /// The recipient's report has changed.
    pub(in crate::conversation) fn on_report(&mut self, cx: &Context, links: &PeerLinks) {
        self.downlink.set_rate(links.report.downlink_kbit_s.map(|rate| rate.max(8)));
        let routes = Routes::new(cx, &links.report);
        self.transfers.iter_mut().for_each(|transfer| transfer.top_up(&routes));
    }

    /// How much may be in the making on a path so fast that the disk, and not the link, would keep it waiting.
    pub(super) fn pipeline_bytes(&self, cx: &Context) -> usize {
        let span = self.keyings.pipeline_time(cx.tuning);
        // On a thin link, one large message is delivered all at once.
        self.delivered.bytes(cx.now, span).min(self.kbit_s(cx).map_or(usize::MAX, |rate| bytes_in(span, rate)))
    }

    /// The slower of this office's uplink and the recipient's downlink, if known.
    pub(super) fn kbit_s(&self, cx: &Context) -> Option<u32> {
        cx.links.uplink().kbit_s().into_iter().chain(self.downlink.kbit_s()).min()
    }

    pub(super) fn assumed_kbit_s(&self, cx: &Context) -> u32 {
        self.kbit_s(cx).unwrap_or(cx.tuning.nominal_kbit_s)
    }

    /// Others wait for memory. Keeps only the shares that the path will take within the horizon.
    pub fn shed(&mut self, cx: &Context) {
        let mut keep = bytes_in(cx.tuning.horizon * 2, self.assumed_kbit_s(cx));
        let has_waited = cx.now >= self.polling.progress_at() + cx.tuning.horizon;
        for priority in Priority::ALL {
            for transfer in self.transfers.iter_mut().filter(|transfer| transfer.priority() == priority) {
                // One that waits its turn at the recipient keeps only enough to start on.
                if has_waited
                    && !transfer.credit.has_grant()
                    && self.window.left(priority, cx.tuning) < transfer.next_len()
                {
                    keep = keep.min(2 * cx.tuning.urgent_window());
                }
                // Nothing from here on can go before it has its shares again, for which it needs their memory.
                keep = if transfer.needs_reload() { 0 } else { keep };
                transfer.shed(keep);
                keep = keep.saturating_sub(transfer.unsent_bytes());
            }
        }
        if keep == 0 || !self.has_transfers() {
            self.outbox.queues_mut().iter_mut().for_each(|queue| queue.unload(0));
        }
    }

    /// Each priority sends its transfers one after another.
    pub(super) fn front(&self, priority: Priority) -> Option<usize> {
        self.transfers.iter().position(|transfer| transfer.priority() == priority && transfer.has_unsent())
    }

    fn next_to_send(&self, priority: Priority, tuning: &OfficeTuning) -> Option<usize> {
        self.front(priority)
            .filter(|at| self.transfers[*at].can_send() && self.has_credit_for(&self.transfers[*at], tuning))
    }

    /// For each priority with a share that may go, its place in the uplink's queue. And when to look again, if the
    /// recipient's downlink or a grant's rate holds some share back.
    pub fn turns(&self, cx: &Context) -> ([Option<Time>; 3], Time) {
        let downlink_at = if self.downlink.is_full(cx.now) { self.downlink.refill_at() } else { Time::ZERO };
        let mut wake_at = Time::MAX;
        let turns = Priority::ALL.map(|priority| {
            let transfer = &self.transfers[self.next_to_send(priority, cx.tuning)?];
            let is_held = self.downlink.is_full(cx.now) || cx.now < transfer.credit.ready_at();
            wake_at = if is_held { wake_at.min(downlink_at.max(transfer.credit.ready_at())) } else { wake_at };
            (!is_held).then_some(transfer.turn)
        });
        (turns, wake_at)
    }

    /// Shares of one transfer, until they cost about `most` on the uplink or the path is full.
    pub fn send(
        &mut self,
        cx: &mut Context,
        path: &Path,
        (priority, most): (Priority, usize),
        key: &TagKey,
    ) -> Vec<ShareOut> {
        let Some(at) = self.next_to_send(priority, cx.tuning) else { return Vec::new() };
        let (routes, mut uplink) = (Routes::new(cx, &path.links.report), cx.links.uplink().clone());
        let (mut frames, mut cost) = (Vec::new(), 0);
        while cost < most
            && !uplink.is_full(cx.now)
            && !self.downlink.is_full(cx.now)
            && self.has_credit_for(&self.transfers[at], cx.tuning)
            && self.transfers[at].credit.ready_at() <= cx.now + PACE_AHEAD
        {
            let Some(out) = self.transfers[at].next_frame((&routes, self.window.token()), key, &mut self.rng) else {
                break;
            };
            let bytes = crate::wire::cost_on_link(out.frame.byte_len());
            [&mut uplink, &mut self.downlink].into_iter().for_each(|pacer| pacer.charge(cx.now, bytes));
            if !self.transfers[at].credit.spend(cx.now, out.len, bytes) {
                self.window.spend(priority, out.len);
            }
            if let Some(lane) = out.opening_lane {
                let transfer = &self.transfers[at];
                if frames.is_empty() && transfer.last_sent.is_none() {
                    cx.samples.on_departure(cx.now, cx.peer, transfer.id, key);
                }
                cx.samples.on_sent(cx.now, cx.peer, transfer.id, lane);
            }
            cost += bytes;
            frames.push(out);
        }
        if frames.iter().any(|out| !out.is_repair) {
            self.note_progress(cx.now);
        }
        let left_by = uplink.free_at().max(self.downlink.free_at()).max(cx.now);
        self.transfers[at].note_sent(left_by, path.count, cx.tuning);
        let (own, theirs) = self.transfers[at].links_needed(&routes, &mut self.rng);
        self.please_link.extend(theirs);
        self.please_link.truncate(Control::MAX_PLEASE_LINK);
        if !own.is_empty() {
            cx.emit(Event::Links(LinkHint::Need(own)));
        }
        frames
    }

    pub fn stock_bytes(&self) -> usize {
        self.stock.as_ref().map_or(0, |stock| stock.bytes())
    }

    pub fn on_drawn(&mut self, ticket: u64, drawn: Option<Drawn>) {
        if let Some(stock) = &mut self.stock {
            stock.on_drawn(ticket, drawn);
        }
    }

    /// When a frame of stock may go. Like a share, it waits for the recipient's downlink.
    pub fn stock_at(&self, cx: &Context) -> Time {
        match self.stock.as_ref().is_some_and(|stock| stock.has_unsent()) && self.may_stock(cx) {
            true if self.downlink.is_full(cx.now) => self.downlink.refill_at(),
            true => cx.now,
            false => Time::MAX,
        }
    }

    /// Stock waits for every message, and for both offices' budgets.
    pub(super) fn may_stock(&self, cx: &Context) -> bool {
        !self.has_work() && self.budgets_allow(cx, Priority::Bulk)
    }

    pub fn send_stock(&mut self, cx: &Context, key: &TagKey) -> Option<(Slot, Vec<u8>)> {
        if self.stock_at(cx) > cx.now {
            return None;
        }
        let (first, frame) = self.stock.as_mut()?.next_frame(cx, key)?;
        self.downlink.charge(cx.now, crate::wire::cost_on_link(frame.len()));
        Some((first, frame))
    }

    pub fn budgets_allow(&self, cx: &Context, priority: Priority) -> bool {
        (priority == Priority::Urgent || !cx.room.is_budget_spent) && self.recipient.has_budget_for(priority)
    }

    /// Mail that waits for a budget is not asked after as other work is, since polls would spend the reserve.
    fn has_work_within_budgets(&self, cx: &Context) -> bool {
        let may_move =
            |queue: &Queue| self.budgets_allow(cx, queue.id.stream.priority()) || !queue.damaged().is_empty();
        self.outbox.queues().iter().any(|queue| queue.has_work() && may_move(queue))
    }

    /// A copy that takes the place of a damaged one needs no room. The reader may be waiting for it, with urgent mail
    /// behind, so no budget holds it either.
    pub(super) fn may_go(&self, cx: &Context, stream: Stream, heals: impl FnOnce() -> bool) -> bool {
        self.recipient.has_disk_for_stream(stream) && self.budgets_allow(cx, stream.priority()) || heals()
    }

    /// Leaves on disk all that may not go.
    pub(super) fn hold_back(&mut self, cx: &Context) {
        let is_held = |part: &Part| {
            let has_any = |holds: fn(&Queue, u64) -> bool| self.outbox.has_any(std::slice::from_ref(part), holds);
            !self.may_go(cx, part.queue.stream, || has_any(|queue, position| queue.damaged().contains(position)))
                && has_any(Queue::owes)
        };
        let held = self.transfers.iter().filter(|transfer| transfer.cargo.parts().iter().any(is_held));
        let held: Vec<_> = held.map(|transfer| transfer.id).collect();
        self.drop_transfers(|transfer| held.contains(&transfer.id));
        for at in 0..self.outbox.queues().len() {
            let queue = &self.outbox.queues()[at];
            if !queue.ready.is_empty() && !self.may_go(cx, queue.id.stream, || queue.is_next_damaged()) {
                self.outbox.queues_mut()[at].unload(0);
            }
        }
    }

    /// When to send the recipient an offer, and ask for its ack.
    pub fn ask_at(&self, cx: &Context, needs_report: bool, lag: Time) -> Time {
        if self.is_empty() || !cx.room.may_send {
            return Time::MAX;
        }
        let (tuning, has_work) = (cx.tuning, self.has_work_within_budgets(cx));
        if self.outbox.audit_goes_on() && !has_work {
            return Time::ZERO;
        }
        let needs_credit = self.has_unheard_wants(tuning);
        let is_urgent = self.outbox.is_outdated
            || has_work && (!self.recipient.has_said_what_it_holds() || needs_credit || needs_report);
        // A transfer that is still leaving is not late, unless its next grant may wait for shares that were lost.
        let is_waiting = |transfer: &&Transfer| {
            !transfer.has_unsent() || !self.has_credit_for(transfer, tuning) && transfer.credit.has_unseen()
        };
        let ack_due = self
            .transfers
            .iter()
            .filter(is_waiting)
            .filter_map(|transfer| Some(transfer.last_sent?.overdue_at(cx, lag)))
            .min();
        // The longer a recipient's line, the more rarely each in it asks.
        let is_in_line = !is_urgent
            && ack_due.is_none()
            && self.has_transfers()
            && self.transfers.iter().all(|it| it.credit.awaits_first_grant());
        let longest = match has_work {
            true if is_in_line => tuning.longest_lag(),
            true => tuning.stalled_after,
            false => tuning.longest_quiet,
        };
        self.polling.ask_at(if is_urgent { Some(Time::ZERO) } else { ack_due }, longest, tuning)
    }

    pub fn note_poll(&mut self, now: Time) {
        self.polling.on_poll(now, !self.outbox.audit_goes_on() || self.has_work());
    }

    /// For the frame numbered `count`, which has room for about so many queues.
    pub fn offer(&mut self, cx: &mut Context, to: Incarnation, count: u64, most_queues: usize) -> Offer {
        let slots: Vec<_> = self.please_link.drain(..).map(|slot| (slot.operator.0, slot.index)).collect();
        let (queues, page) = self.outbox.offer(cx, to, count, most_queues);
        let oldest_owed = self.outbox.oldest_owed(cx, Queue::first_unresolved).map(|owed| {
            Box::new(OldestOwed {
                start: owed.start.filter(|(incarnation, ..)| *incarnation != cx.incarnation()),
                ..owed
            })
        });
        Offer {
            settled: self.outbox.settled(cx),
            page: page.map(Box::new),
            oldest_owed,
            queues,
            epoch: cx.lineage.highest_epoch,
            settled_below: self.outbox.settled_below(cx.incarnation()),
            demand: self.demand(cx),
            please_link: (!slots.is_empty()).then_some(slots),
        }
    }

    /// Its recipient would hold it until the next offer.
    pub fn has_unlisted_train(&self) -> bool {
        self.outbox.has_unlisted_train && self.has_transfers()
    }

    /// An offer has gone that draws no answer, so the next ask must repeat it.
    pub fn note_unasked_offer(&mut self) {
        self.outbox.is_outdated = true;
    }

    pub fn trim(&mut self) {
        self.transfers.shrink_to_fit();
        self.please_link.shrink_to_fit();
        self.recipient.trim();
        self.outbox.trim();
    }
}
