//! Gets messages under way: loads them, plans a train, splits it, and waits until its ledger is durable.

use super::boarding::{board, largest_to_join};
use super::cargo::{Cargo, Part};
use super::mailbox::addressee_beyond;
use super::outbox::Place;
use super::planning::{Plan, stored_plan, train_limit};
use super::queue::{Queue, memory_for};
use super::stock::OwnStock;
use super::transfer::{LastSent, Transfer};
use super::{Path, Sender};
use crate::conversation::context::{Context, Event, LinkHint};
use crate::conversation::peer_links::Basis;
use crate::conversation::routes::Routes;
use crate::job::{Patch, Split};
use crate::pacer::{bytes_in, time_to_send};
use crate::store::{Load, Loaded, Message, Reason};
use crate::wire::{Control, Manifest};
use crate::{QueueId, Stream, Time, Warning};
use splitmesh_sharing::{Error, Piece, Priority, SharingKind};

impl Sender {
    /// Returns when it next has something to do unprompted.
    pub fn step(&mut self, cx: &mut Context, path: &Path) -> Time {
        if self.transfers.iter().any(Transfer::is_syncing) {
            self.transfers = std::mem::take(&mut self.transfers)
                .into_iter()
                .map(|transfer| transfer.take_permit(cx.durable))
                .collect();
        }
        self.keyings.time(cx.now, cx.durable, cx.tuning);
        self.note_room_found();
        self.erase_keys_past_limit(cx);
        // A fast path takes a file's piece in less time than lies between the office's calls to shed.
        if self.wanted.take().is_some_and(|(_, bytes)| bytes >= Piece::LEN as usize) {
            self.transfers.iter_mut().for_each(|transfer| transfer.shed(usize::MAX));
        }
        self.assume_first_window(cx, path);
        self.hold_back(cx);
        self.drop_transfers(|it| !path.links.allows(cx, it.manifest.train.shape().kind()));
        self.withdraw_lost_spares(cx);
        self.count_first_notes(cx);
        self.outbox.review_places(cx);
        self.paused.take_if(|(until, _)| cx.now >= *until);
        let may_launch = cx.room.may_send && self.paused.is_none() && path.links.basis != Basis::Guess;
        let rescue_at = if may_launch { self.rescue(cx, path) } else { Time::MAX };
        for priority in Priority::ALL.into_iter().filter(|_| may_launch) {
            self.reload(cx, priority);
            while self.launch(cx, path, priority).is_some() {}
        }
        let is_boarding = self.departures.has_called_company() && self.outbox.queues().iter().any(Queue::is_loading);
        if !is_boarding {
            self.unload_waiting(cx, may_launch);
        }
        let (is_idle, kbit_s) = (may_launch && self.may_stock(cx), self.kbit_s(cx));
        // Short shares have no key to send ahead.
        let idle = (is_idle && path.links.kind(cx) == SharingKind::Full).then_some((path.links, kbit_s));
        let stock_due = self.stock.as_mut().map_or(Time::MAX, |stock| stock.step(cx, idle, &mut self.rng));
        let has_unsent = self.outbox.queues().iter().any(Queue::has_unsent);
        let train_due = if has_unsent { self.departures.next_at() } else { Time::MAX };
        let pauses = self.outbox.queues().iter().map(|queue| queue.paused_until);
        let retry_at = pauses
            .chain([self.planning.retry_at(), stock_due, train_due, rescue_at, self.notes_first_until(cx)])
            .filter(|at| cx.now < *at);
        self.paused.map(|(until, _)| until).into_iter().chain(retry_at).min().unwrap_or(Time::MAX)
    }

    /// What could not leave yet stays in memory only while that is idle, and its turn is near.
    fn unload_waiting(&mut self, cx: &Context, may_launch: bool) {
        let is_near = may_launch && !self.planning.has_no_plan();
        let near_bytes = self.pipeline_bytes(cx).max(2 * cx.tuning.train_bytes);
        let keep = if is_near { cx.room.to_read_ahead.min(near_bytes) } else { 0 };
        let wanted = self.wanted.map_or(0, |(_, bytes)| bytes.min(cx.tuning.small_message));
        for queue in self.outbox.queues_mut() {
            if !queue.is_loading() {
                queue.reserved = 0;
            }
            if queue.ready.len() > 1 || keep == 0 {
                queue.unload(keep.max(wanted).max(if keep > 0 { queue.first_ready_bytes() } else { 0 }));
            }
        }
    }

    /// The store has refused the keys of the train with this message. That train must be gone before its command counts
    /// as durable, which would give it a permit. The later ones of its queues could not be delivered without it.
    pub fn on_no_room_to_key(&mut self, cx: &mut Context, id: QueueId, position: u64) {
        let refused = self.transfers.iter().find(|it| it.cargo.has(id, position));
        // The last ledger stands, and its lanes may come back.
        let is_rescue = refused.is_some_and(|transfer| transfer.manifest.rescue > 0);
        if is_rescue {
            cx.emit(Event::Links(LinkHint::NeedMore));
        }
        let mut waiting = vec![(id, position)];
        for Part { queue, positions } in refused.into_iter().flat_map(|transfer| transfer.cargo.parts()) {
            let Some(own) = self.outbox.get_mut(*queue) else { continue };
            if !is_rescue {
                own.note_unkeyed(positions);
            }
            waiting.extend(positions.iter().find(|at| *queue != id && own.owes(**at)).map(|at| (*queue, *at)));
        }
        for (id, position) in waiting {
            if let Some(queue) = self.outbox.get_mut(id) {
                queue.paused_until = cx.now + cx.tuning.retry_pause;
                queue.awaits_room = Some(queue.awaits_room.map_or(position, |first| first.min(position)));
            }
            self.drop_transfers(|transfer| transfer.cargo.positions_in(id).last() >= Some(&position));
        }
    }

    pub fn erase_spare_keys(&mut self, cx: &mut Context) {
        self.outbox.queues_mut().iter_mut().for_each(|queue| queue.erase_spare_keys(cx));
    }

    fn erase_keys_past_limit(&mut self, cx: &mut Context) {
        for queue in self.outbox.queues_mut() {
            if queue.is_past_limit(cx) {
                queue.erase_spare_keys(cx);
            }
        }
    }

    fn note_room_found(&mut self) {
        for queue in self.outbox.queues_mut() {
            let Some(first) = queue.awaits_room else { continue };
            let is_keyed = |it: &Transfer| it.permit().is_some() && it.cargo.has(queue.id, first);
            if !queue.owes(first) || self.transfers.iter().any(is_keyed) {
                queue.awaits_room = None;
            }
        }
    }

    /// Takes memory that the office can spare now, or else asks for it.
    fn take_memory(&mut self, cx: &mut Context, priority: Priority, bytes: usize) -> Option<()> {
        let Some(left) = cx.room.to_send.checked_sub(bytes) else {
            self.wanted.get_or_insert((priority, bytes));
            return None;
        };
        (cx.room.to_send, cx.room.to_read_ahead) = (left, cx.room.to_read_ahead.saturating_sub(bytes));
        Some(())
    }

    /// Makes shares again that were shed.
    fn reload(&mut self, cx: &mut Context, priority: Priority) {
        if let Some(at) = self.front(priority)
            && self.transfers[at].needs_reload()
            && self.has_credit_for(&self.transfers[at], cx.tuning)
            && self.take_memory(cx, priority, self.transfers[at].bytes_to_split()).is_some()
        {
            self.transfers[at].reload(cx);
        }
    }

    /// The streams of one priority take turns, and within one the oldest queue goes first. Gives the queue whose turn it
    /// is, and the other queues of mail that could go.
    fn next_queues(&self, cx: &Context, path: &Path, priority: Priority) -> Option<(usize, Vec<usize>)> {
        let (queues, awaits_notes) = (self.outbox.queues(), self.awaits_notes(cx, priority));
        let may_go = |at: &usize| {
            let queue = &queues[*at];
            // An offer may have had no room for a queue that has ended.
            let is_known = self.recipient.has_said_what_it_holds()
                && (queue.is_told || queue.id.incarnation == cx.incarnation() && queue.place == Place::Held);
            // Until the recipient has said what it holds, only what it cannot have may go.
            let is_all_new = || {
                queue.id.incarnation == cx.incarnation()
                    && !queue.id.stream.is_of_one_senders_parcels()
                    && queue.is_next_unkeyed()
                    && self.outbox.earlier(*at).all(Queue::is_resolved)
            };
            queue.id.stream.priority() == priority
                && queue.has_unsent()
                && queue.place.may_send()
                && !queue.is_paused(cx.now)
                && self.may_go(cx, queue.id.stream, || queue.is_next_damaged())
                && !(awaits_notes && queue.id.stream.is_of_parcels() && queue.id.stream != Stream::of_notes())
                && !self.awaits_other_line(queue.id.stream)
                && !self.leaves_to_mailbox(cx, queue)
                && !self.saves_disk_for_parcel(cx, queue)
                && !self.gathers(cx, path, queue)
                && !self.outbox.earlier(*at).any(Queue::has_unsent)
                && self.outbox.under_old_number(cx, queue).all(Queue::is_resolved)
                && (is_known
                    || is_all_new() && (!path.is_stranger || cx.room.may_speculate && !queue.is_past_limit(cx)))
        };
        // A queue that waits for memory keeps its turn.
        let waiting = (0..queues.len()).filter(|at| queues[*at].launch_bytes > 0);
        let after = self.departures.next_place(queues);
        let notes = (0..queues.len()).filter(|at| queues[*at].has_own_tombstone());
        let at = notes.chain(waiting).chain(after..queues.len()).chain(0..after).find(may_go)?;
        let is_mail = |at: &usize| !queues[*at].id.stream.is_of_parcels();
        let others = (at + 1..queues.len()).chain(0..at).take_while(|_| is_mail(&at)).filter(may_go).filter(is_mail);
        Some((at, others.collect()))
    }

    /// A recipient that is crowded or answers late is short of time, and a short train costs as many frames as a full one.
    /// So new mail gathers until the mail before it, which it cannot be delivered ahead of anyway, has its receipt.
    fn gathers(&self, cx: &Context, path: &Path, queue: &Queue) -> bool {
        let is_short = !queue.has_unloaded() && queue.ready_bytes() < cx.tuning.prompt_train;
        let overdue = |sent: LastSent| cx.now.saturating_sub(sent.ack_due(Time::ZERO));
        let is_late = |it: &Transfer| {
            path.links.crowded_window == Some(0)
                || it.last_sent.map_or(path.lag, |sent| overdue(sent).max(path.lag)) > cx.tuning.crowded_delay()
        };
        let mut earlier =
            self.transfers.iter().filter(|it| it.permit().is_some() && !it.cargo.positions_in(queue.id).is_empty());
        is_short && queue.id.stream.priority() != Priority::Urgent && queue.is_next_unkeyed() && earlier.any(is_late)
    }

    /// Where a queue's next transfer belongs. Mail that goes again passes the later mail of its stream, which waits for it.
    pub(super) fn place_for(&self, at: usize) -> usize {
        let queue = &self.outbox.queues()[at];
        let is_later = |it: &Transfer| match it.cargo.part_in(queue.id.stream) {
            Some(part) if part.queue == queue.id => part.positions.first().copied() > queue.next(),
            Some(part) => self.outbox.earlier(at).all(|earlier| earlier.id != part.queue),
            None => queue.has_own_tombstone(),
        };
        self.transfers.iter().position(is_later).unwrap_or(self.transfers.len())
    }

    /// Starts one transfer, or the load that it needs. `None` if no more can start now.
    fn launch(&mut self, cx: &mut Context, path: &Path, priority: Priority) -> Option<()> {
        let (at, others) = self.next_queues(cx, path, priority)?;
        let (tuning, rate) = (cx.tuning, self.assumed_kbit_s(cx));
        let ahead = &self.transfers[..self.place_for(at)];
        let own = || ahead.iter().filter(|transfer| transfer.priority() == priority);
        let unsent: usize = own().map(Transfer::unsent_bytes).sum();
        let (queue, train_bytes) = (&self.outbox.queues()[at], train_limit(cx, rate));
        // Without a first window, a transfer asks for its grant while the one before it is still leaving.
        let lacks_window = unsent >= self.window.left(priority, tuning);
        let asking = if lacks_window {
            Routes::new(cx, &path.links.report).least_delay() * 2 + path.lag + tuning.horizon / 2
        } else {
            Time::ZERO
        };
        // What comes while a transfer waits for its grant joins a train, so a crowd sends fewer frames.
        let is_preparing = |transfer: &&Transfer| {
            transfer.permit().is_none() || lacks_window && transfer.credit.lacking(transfer.unsent_bytes()) > 0
        };
        let is_link_short = unsent <= bytes_in(tuning.key_lead() + asking, rate)
            && own().filter(is_preparing).count() < tuning.preparing;
        // A full train gains nothing by waiting for company, on however many channels its mail lies.
        let all = || others.iter().chain([&at]).map(|at| &self.outbox.queues()[*at]);
        let ready_bytes: usize = all().map(Queue::ready_bytes).sum();
        let pipeline_room = self.pipeline_bytes(cx).saturating_sub(unsent);
        let fills_pipeline =
            pipeline_room >= tuning.train_bytes && (ready_bytes >= train_bytes || all().any(Queue::has_unloaded));
        let awaits_company = cx.now < self.departures.next_at()
            && priority != Priority::Urgent
            && ready_bytes < tuning.prompt_train
            && !self.departures.has_called_company();
        let is_due = (is_link_short && !awaits_company || fills_pipeline)
            && ahead.len() < tuning.transfers_at(self.downlink.kbit_s(), priority)
            && self.transfers.len() < Control::MAX_TRANSFERS
            && self.window.may_begin(priority, tuning);
        let is_futile =
            (queue.is_next_unkeyed() || queue.is_next_to_rescue()) && self.planning.is_futile(cx, path.links);
        let is_empty = queue.ready.is_empty();
        // Shares take more memory than their messages, so a load leaves room for them.
        let load_bytes = (pipeline_room.min(cx.room.to_send) / 2).max(train_bytes).max(queue.next_len);
        if queue.has_unloaded()
            && !queue.is_loading()
            && queue.ready_bytes() < train_bytes
            && self.keyings.allow_loading(cx.durable)
            && !is_futile
        {
            let is_needed = is_due && is_empty;
            let bytes = if is_needed {
                load_bytes.min(cx.room.to_send).max(queue.next_len).max(tuning.small_message)
            } else {
                load_bytes
            };
            let reserved = if is_needed { bytes.max(queue.launch_bytes) } else { bytes };
            if (is_needed || bytes <= cx.room.to_read_ahead && !queue.was_unloaded)
                && self.take_memory(cx, priority, reserved).is_some()
            {
                let queue = &mut self.outbox.queues_mut()[at];
                queue.reserved = reserved;
                queue.load(cx, bytes);
            }
        }
        if !is_due || is_futile {
            return None;
        }
        let riders = self.riders(cx, at, &others);
        self.load_company(cx, &riders);
        let is_coming = |queue: &Queue| queue.is_loading() && queue.ready.is_empty();
        if is_empty || riders.iter().any(|at| is_coming(&self.outbox.queues()[*at])) {
            return None;
        }
        if self.withdraw_parcels_for_ended_keys(cx, at) {
            return Some(());
        }
        self.plan_and_start(cx, path, &riders, &others)
    }

    /// It is the turn of the first of `riders`, and then of `others`.
    fn plan_and_start(&mut self, cx: &mut Context, path: &Path, riders: &[usize], others: &[usize]) -> Option<()> {
        let (at, kbit_s) = (riders[0], self.kbit_s(cx));
        let priority = self.outbox.queues()[at].id.stream.priority();
        let seats = board(self.outbox.queues(), riders, largest_to_join(cx, self.assumed_kbit_s(cx)));
        let positions = Vec::from_iter(seats.iter().map(|(at, message)| (*at, message.position)));
        let (queues, (lead, first)) = (self.outbox.queues(), seats[0]);
        let plan = match queues[lead].next_keying(first) {
            None => stored_plan(cx, path.links, &seats),
            Some(keying) => {
                // A rescue spends none.
                let stock = self.stock.as_mut().filter(|_| keying == 0);
                let ahead = stock.map(|stock| stock.ahead(cx, path.links)).unwrap_or_default();
                let was_waiting = self.planning.awaits_links();
                let plan = self.planning.plan(cx, path.links, (queues, &seats), kbit_s, (&ahead, self.rng.u64(..)));
                if plan.is_none() {
                    // The answer to an offer brings the recipient's newest report.
                    self.outbox.is_outdated |= !was_waiting;
                    return self.pass_turn(cx, at);
                }
                plan
            }
        };
        let Some(plan) = plan else {
            self.rescue_stored(cx, &positions);
            return Some(());
        };
        // The messages' own bytes are held already, and go once they are split.
        let seats = &seats[..plan.train.shapes().len()];
        let held = seats.iter().map(|(_, message)| memory_for(message)).sum::<usize>().max(queues[at].reserved);
        let needed = plan.share_bytes() + queues[lead].patch_for(first).map_or(0, Patch::working_bytes);
        let places = Vec::from_iter(seats.iter().map(|(at, _)| *at));
        if self.take_memory(cx, priority, needed.saturating_sub(held)).is_none() {
            self.outbox.queues_mut()[at].launch_bytes = needed;
            self.wanted = self.wanted.map(|(first, bytes)| (first, bytes.max(needed)));
            return None;
        }
        // The next turn is that of the first queue which was passed over.
        let served = others.iter().copied().take_while(|other| places.contains(other)).last().unwrap_or(at);
        self.departures.on_launch(cx.now, self.outbox.queues()[served].id.stream, cx.tuning);
        self.start(cx, path, (at, &places), plan);
        Some(())
    }

    /// A queue that waits for a leaner plan lets the other streams of its priority go. `None` if none could.
    fn pass_turn(&mut self, cx: &Context, at: usize) -> Option<()> {
        let queues = self.outbox.queues_mut();
        let own = queues[at].id.stream;
        let waits = |it: &Queue| it.id.stream != own && it.id.stream.priority() == own.priority() && it.has_unsent();
        (self.planning.awaits_leaner_plan() && queues.iter().any(waits))
            .then(|| queues[at].paused_until = self.planning.retry_at().min(cx.now + cx.tuning.retry_pause))
    }

    /// In the turn of the queue at `at`. `places` has the queue of each of the plan's messages.
    fn start(&mut self, cx: &mut Context, path: &Path, (at, places): (usize, &[usize]), mut plan: Plan) {
        let (bytes, place) = (plan.share_bytes(), self.place_for(at));
        let turn = turn_for(cx, bytes, self.downlink.kbit_s());
        let lead = &self.outbox.queues()[places[0]];
        let new_keying = lead.ready.front().and_then(|first| lead.next_keying(first));
        let (cargo, messages) = self.take_cargo(places, &mut plan.train);
        if new_keying.is_some() {
            places.iter().for_each(|at| self.outbox.queues_mut()[*at].keyed_at = cx.now);
        }
        let is_unlisted = |queue: &Queue| queue.id.stream.is_named_channel() && !queue.is_listed;
        self.outbox.has_unlisted_train |= places.iter().any(|at| is_unlisted(&self.outbox.queues()[*at]));
        let lead = &self.outbox.queues()[places[0]];
        let addressees = messages.iter().filter_map(|message| addressee_beyond(lead.id, message)).collect();
        let mut transfer =
            match lead.patch_for(&messages[0]).zip(messages[0].keying.as_ref()).filter(|_| places.len() == 1) {
                Some((patch, keying)) => Transfer::start_patch(cx, cargo, (patch, plan), (&messages[0], keying), turn),
                None => self.transfer_of(cx, path, (cargo, new_keying), (messages, plan), turn),
            };
        transfer.addressees = addressees;
        if path.is_stranger {
            cx.emit(Event::Speculated(bytes.min(self.window.left(transfer.priority(), cx.tuning))));
        }
        self.window.on_begin();
        self.transfers.insert(place, transfer);
        self.note_progress(cx.now);
    }

    fn transfer_of(
        &mut self,
        cx: &mut Context,
        path: &Path,
        (cargo, new_keying): (Cargo, Option<u8>),
        (mut messages, plan): (Vec<Message>, Plan),
        turn: Time,
    ) -> Transfer {
        let rescue = new_keying.or(messages[0].keying.as_ref().map(|keying| keying.rescue)).unwrap_or(0);
        if new_keying.is_some() {
            messages.iter_mut().for_each(|message| message.keying = None);
        }
        let sharing = messages[0].keying.as_ref().map_or(cx.incarnation(), |keying| keying.sharing);
        let seqs = messages.iter().map(|message| message.seq).collect();
        let may_spend = new_keying == Some(0) && plan.train.shape().kind() == SharingKind::Full;
        let stock = may_spend.then(|| self.stock.get_or_insert_with(|| OwnStock::new(self.term).into()));
        let spent = stock.and_then(|stock| stock.spend(cx, &plan, self.transfers.is_empty()));
        let mut manifest = Manifest {
            incarnation: cargo.first_queue().incarnation,
            sharing,
            rescue,
            patches: None,
            seqs,
            train: plan.train,
            waiver: None,
        };
        // One incarnation keyed them all, so they have one signer.
        if messages[0].keying.as_ref().is_some_and(|keying| !cx.author().has_signed(&keying.key, &keying.shape)) {
            manifest.waiver = Some(cx.author().waive(&manifest));
        }
        let mut transfer = Transfer::start(cx, cargo, (manifest, plan.checked), (messages, spent), turn);
        if let Some(ack) = self.recipient.resumable(transfer.id) {
            transfer.resume(ack, cx.jammers() + 2);
            transfer.note_sent(cx.now, path.count, cx.tuning);
        }
        transfer
    }

    /// `None` if the read failed.
    pub fn on_loaded(&mut self, cx: &mut Context, request: &Load, loaded: Option<Loaded>) {
        let is_failure = loaded.is_none();
        if let Some(transfer) = self.transfers.iter_mut().find(|transfer| transfer.awaits(request.ticket)) {
            if !loaded.is_some_and(|loaded| transfer.on_reloaded(cx, loaded.messages)) {
                self.drop_transfers(|transfer| transfer.awaits(request.ticket));
            }
        } else if let Some(queue) = self.outbox.get_mut(request.queue)
            && queue.end_load(request.ticket)
            && let Some(loaded) = loaded
        {
            let unreadable = queue.on_loaded(cx, request, loaded);
            self.outbox.withdraw(cx, request.queue, unreadable, Reason::Corrupt);
        }
        if is_failure {
            self.paused = Some((cx.now + cx.tuning.retry_pause, Reason::Queued));
        }
    }

    pub fn on_split(&mut self, cx: &mut Context, ticket: u64, split: Result<Split, Error>) {
        let Some(at) = self.transfers.iter().position(|transfer| transfer.awaits(ticket)) else { return };
        let transfer = &self.transfers[at];
        let Some(first) = transfer.message_ids(cx.lineage.office).next() else { return };
        match split {
            Ok(split) => {
                let transfer = self.transfers.remove(at).on_split(cx, split, &mut self.keyings);
                for Part { queue, positions } in transfer.cargo.parts() {
                    self.outbox.get_mut(*queue).into_iter().for_each(|queue| queue.note_keyed(positions));
                }
                return self.transfers.insert(at, transfer);
            }
            Err(error @ Error::Entropy(_)) => {
                cx.emit(Event::WarnSparingly(Warning::KeyingFailed(first, error.to_string())));
                self.paused = Some((cx.now + cx.tuning.retry_pause, Reason::NoRandomness));
            }
            Err(_) if transfer.manifest.seqs.len() > 1 => {
                for Part { queue, positions } in transfer.cargo.parts() {
                    let Some((queue, last)) = self.outbox.get_mut(*queue).zip(positions.last()) else { continue };
                    queue.alone_below = queue.alone_below.max(last + 1);
                }
            }
            Err(_) => {
                cx.emit(Event::Warn(Warning::Damaged(first)));
                let Part { queue, positions } = &transfer.cargo.parts()[0];
                self.outbox.withdraw(cx, *queue, positions.iter().copied().collect(), Reason::Corrupt);
            }
        }
        self.drop_transfers(|transfer| transfer.awaits(ticket));
    }
}

/// A new transfer's place in the uplink's queue. One that its recipient's downlink holds back leaves most of the uplink to
/// others, so it starts early, unless it is so slow that it would keep that place for long.
fn turn_for(cx: &Context, bytes: usize, downlink_kbit_s: Option<u32>) -> Time {
    // By a rate that has just dipped, a short transfer would be put behind longer ones.
    let uplink_kbit_s = cx.links.usual_uplink_kbit_s();
    let path_kbit_s = uplink_kbit_s.into_iter().chain(downlink_kbit_s).min().unwrap_or(cx.tuning.nominal_kbit_s);
    let on_path = time_to_send(bytes, path_kbit_s);
    let on_uplink = uplink_kbit_s.map_or(on_path, |kbit_s| time_to_send(bytes, kbit_s));
    if on_path <= cx.tuning.horizon {
        (cx.now + on_uplink * cx.tuning.patience).saturating_sub(on_path - on_uplink)
    } else {
        cx.now + on_path * cx.tuning.patience
    }
}
