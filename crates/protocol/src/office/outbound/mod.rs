//! The sender's side of a conversation: what flies, what is granted, and when to ask after it.

mod backlog;
mod flight;
mod launch;
mod repair;

use super::driver::{Activity, Content, Outgoing, Reason};
use super::pipe::Pipe;
use super::routes::Routes;
use super::shared::{ALLOWANCE, Shared};
use super::slim::free_if_empty;
use super::view::{Basis, View};
use crate::links::backoff;
use crate::wire::{Account, Offer};
use crate::{MessageId, RunId, Time};
use backlog::Backlog;
use flight::{AtHand, Flight, Stage};
use splitmesh_flow::Slot;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::TagKey;
use std::collections::{BTreeMap, BTreeSet};

/// A recipient's word that it is crowded is forgotten after this long with nothing to send.
const CROWDING_MEMORY: Time = Time::from_secs(30);
/// Added to the lanes' delays before a receipt counts as late.
const RECEIPT_GRACE: Time = Time::from_millis(80);
const FIRST_CHECK: Time = Time::from_secs(2);
const LONGEST_CHECK_WITH_WORK: Time = Time::from_secs(10);
const LONGEST_CHECK: Time = Time::from_secs(600);
/// Flights that get nowhere for this long give their memory to whoever is waiting.
const HOGGING: Time = Time::from_secs(30);

pub(super) struct Outbound {
    to: OfficeId,
    backlog: Backlog,
    at_hand: AtHand,
    loading: BTreeSet<MessageId>,
    /// By order.
    flights: BTreeMap<u64, Flight>,
    last_key_write: u64,
    launch_after: Time,
    /// Since when every plan has been wasteful, and when the next message stops waiting for a better one.
    starved_since: Option<Time>,
    replan_at: Time,
    /// The versions of the links and roster with which planning failed.
    no_plan: Option<[u64; 3]>,
    /// The grant without which the next message is not keyed.
    room_needed: Option<usize>,
    /// Shares' bytes for each hundred of payload, in the last plan.
    expansion_percent: usize,
    /// The recipient's living run has said what it holds, since it was last unreachable.
    accounted: bool,
    account_count: u64,
    /// The count of the last talk before the latest share, while no account covers that share. It may be in a queue.
    unaccounted_since: Option<u64>,
    /// The same, for the shares of flights that have been dropped.
    grounded_since: Option<u64>,
    /// Messages of which the recipient last said that it has some shares.
    begun: BTreeSet<(RunId, u64)>,
    grant: usize,
    /// None while the recipient is crowded.
    allowance: usize,
    /// What [`Self::ungranted`] was when a grant was last asked for.
    grant_asked_for: Option<(u64, usize)>,
    please_link: Vec<Slot>,
    pub downlink: Pipe,
    /// How long receipts have been taking, from a message's last share.
    receipt_time: Time,
    progress_at: Time,
    polled_at: Time,
    polls_since_progress: u32,
    stall: Option<repair::Stall>,
    pub awaits_disk: bool,
}

impl Outbound {
    pub fn new(to: OfficeId) -> Self {
        Self {
            to,
            backlog: Backlog::new(to),
            at_hand: Vec::new(),
            loading: BTreeSet::new(),
            flights: BTreeMap::new(),
            last_key_write: 0,
            launch_after: Time::ZERO,
            starved_since: None,
            replan_at: Time::ZERO,
            no_plan: None,
            room_needed: None,
            expansion_percent: 150,
            accounted: false,
            account_count: 0,
            unaccounted_since: None,
            grounded_since: None,
            begun: BTreeSet::new(),
            grant: 0,
            allowance: ALLOWANCE,
            grant_asked_for: None,
            please_link: Vec::new(),
            downlink: Pipe::new(None),
            receipt_time: Time::ZERO,
            progress_at: Time::ZERO,
            polled_at: Time::ZERO,
            polls_since_progress: 0,
            stall: None,
            awaits_disk: false,
        }
    }

    pub fn restore(&mut self, record: &[u8]) -> Option<()> {
        self.backlog.restore(record)
    }

    pub fn add(&mut self, now: Time, shared: &mut Shared, outgoing: Outgoing, content: Option<Content>) {
        if !self.backlog.has_work() {
            if now >= self.progress_at + CROWDING_MEMORY {
                self.allowance = ALLOWANCE;
            }
            self.note_progress(now);
        }
        self.backlog.add(now, shared, outgoing);
        self.at_hand.extend(content.map(|content| (outgoing.id, content)));
    }

    pub fn slim(&mut self) {
        free_if_empty(&mut self.at_hand);
        free_if_empty(&mut self.loading);
        free_if_empty(&mut self.flights);
        free_if_empty(&mut self.please_link);
        self.backlog.slim();
    }

    pub fn is_empty(&self) -> bool {
        self.backlog.is_empty()
    }

    pub fn has_work(&self) -> bool {
        self.backlog.has_work()
    }

    pub fn awaits_plan(&self) -> bool {
        self.no_plan.is_some() || self.starved_since.is_some() || self.room_needed.is_some()
    }

    pub fn last_write(&self) -> u64 {
        self.backlog.last_release
    }

    pub fn has_flights(&self) -> bool {
        !self.flights.is_empty()
    }

    pub fn undelivered(&self) -> usize {
        self.backlog.undelivered().count()
    }

    pub fn waiting_since(&self) -> Option<Time> {
        self.backlog.undelivered().next()
    }

    pub fn activity(&self, now: Time, id: MessageId, view: &View) -> Activity {
        match self.backlog.get(id) {
            Some(message) if self.flights.contains_key(&message.order) => Activity::Sending,
            _ if self.no_plan.is_some() && view.basis == Basis::Report => Activity::Waiting(Reason::NoSafePlan),
            _ if self.room_needed.is_some() && self.flights.is_empty() => Activity::Waiting(Reason::NoSafePlan),
            _ if now < self.launch_after => Activity::Waiting(Reason::NoRandomness),
            _ => Activity::Waiting(Reason::Queued),
        }
    }

    /// For a cancel or a deadline, which a delivered message outlives.
    pub fn withdraw(&mut self, shared: &mut Shared, id: MessageId, reason: Reason) {
        if self.backlog.is_pending(id) {
            self.give_up(shared, id, reason);
        }
    }

    fn give_up(&mut self, shared: &mut Shared, id: MessageId, reason: Reason) {
        let is_gone = shared.links.roster().office(self.to).is_none_or(|office| office.revoked);
        let reason = if is_gone && reason == Reason::Deadline { Reason::RecipientRevoked } else { reason };
        self.backlog.give_up(shared, id, reason, is_gone);
        self.polls_since_progress = 0;
        self.land(shared, None);
    }

    /// Nobody is left to say what became of the messages that were overdue.
    pub fn on_revoked(&mut self, shared: &mut Shared) {
        for id in self.backlog.overdue(shared.id) {
            self.give_up(shared, id, Reason::RecipientRevoked);
        }
    }

    /// Drops every flight. Each is loaded and checked again before it sends any more.
    pub fn ground(&mut self, shared: &mut Shared) {
        std::mem::take(&mut self.flights).into_values().for_each(|flight| shared.sending.release(flight.memory));
        self.backlog.mark_all_grounded();
        self.grounded_since = self.unaccounted_since;
        self.at_hand.clear();
        shared.sending.withdraw(self.to);
        (self.grant, self.grant_asked_for, self.no_plan) = (0, None, None);
    }

    pub fn lose_touch(&mut self, shared: &mut Shared) {
        self.ground(shared);
        (self.accounted, self.stall, self.backlog.offer_outdated) = (false, None, true);
    }

    pub fn meet(&mut self, now: Time, shared: &mut Shared, their_run: RunId) {
        self.backlog.meet(shared.run, their_run);
        (self.accounted, self.account_count, self.no_plan) = (false, 0, None);
        self.begun.clear();
        if !self.backlog.is_all_new(shared.run) {
            self.lose_touch(shared);
        }
        self.note_progress(now);
    }

    fn note_progress(&mut self, now: Time) {
        (self.progress_at, self.polls_since_progress) = (now, 0);
    }

    /// Ends the flights that are no longer owed. `receipt_at` is given if that is by a receipt.
    fn land(&mut self, shared: &mut Shared, receipt_at: Option<Time>) {
        for (_, flight) in self.flights.extract_if(.., |_, flight| !self.backlog.is_owed(flight.id)) {
            if let (Some(now), Some(wave)) =
                (receipt_at, flight.wave().filter(|wave| wave.repairs == 0 && !wave.is_sending()))
            {
                self.receipt_time = (self.receipt_time * 3 + now.saturating_sub(wave.sent_at).min(FIRST_CHECK)) / 4;
            }
            shared.sending.release(flight.memory);
        }
        if self.flights.is_empty() && !self.backlog.has_work() {
            (self.grant, self.grant_asked_for, self.no_plan) = (0, None, None);
            self.please_link.clear();
            self.downlink.measured_kbit_s = None;
        }
    }

    pub fn on_account(&mut self, now: Time, shared: &mut Shared, view: &View, account: Account, count: u64) {
        // A receipt lists only some runs, and order matters only once the whole picture is known.
        if count <= self.account_count
            || !self.accounted && account.partials.is_none() && !self.backlog.is_all_new(shared.run)
        {
            return;
        }
        self.account_count = count;
        self.allowance = if account.crowded { 0 } else { ALLOWANCE };
        // The queue was everyone's, and grants now bound it. A slow sender would only keep its grant longer.
        self.downlink.measured_kbit_s.take_if(|_| account.crowded);
        // Waiting for a turn is not the ledger's fault.
        self.stall.take_if(|_| account.crowded && account.grant == 0);
        let grant = usize::try_from(account.grant).unwrap_or(usize::MAX);
        let mut is_news = grant > std::mem::replace(&mut self.grant, grant);
        for run in &account.runs {
            is_news |= self.backlog.on_account(now, shared, run);
        }
        is_news |= account.unlisted.is_some_and(|latest| self.backlog.list(shared, latest));
        if is_news {
            self.note_progress(now);
            self.land(shared, Some(now));
        }
        if let Some(partials) = &account.partials {
            self.accounted = true;
            for since in [&mut self.unaccounted_since, &mut self.grounded_since] {
                since.take_if(|count| account.offer_count > *count);
            }
            self.begun = partials.iter().map(|partial| (partial.run, partial.seq)).collect();
            self.repair(now, shared, view, &account, partials);
        }
    }

    pub fn step(&mut self, now: Time, shared: &mut Shared, view: &View) -> Time {
        let is_hogging = |flight: &Flight| shared.sending.is_wanted(&flight.memory);
        if now >= self.progress_at + HOGGING && self.flights.values().any(is_hogging) {
            self.ground(shared);
        }
        self.launch(now, shared, view);
        self.at_hand.clear();
        self.awaits_disk = self.take_permits(shared);
        let mut charged = 0;
        for flight in self.flights.values_mut() {
            charged += flight.charge;
            flight.granted |= charged <= self.grant && !matches!(flight.stage, Stage::Loading(_));
        }
        [self.launch_after, self.replan_at].into_iter().filter(|at| now < *at).min().unwrap_or(Time::MAX)
    }

    /// The first flight with shares to send, and how many bytes it may have out.
    fn next_sender(&self) -> Option<(u64, usize)> {
        let mut ahead = 0;
        for (order, flight) in &self.flights {
            let limit = if flight.granted { usize::MAX } else { self.allowance.saturating_sub(ahead) };
            if let Some(wave) = flight.wave().filter(|wave| wave.is_sending()) {
                // A message that fits goes whole, spare shares and all.
                let limit = if flight.charge <= limit { usize::MAX } else { limit };
                return (wave.sent_bytes < limit).then_some((*order, limit));
            }
            // The next message starts on the allowance, so that the link is not idle while a receipt comes back.
            ahead += if flight.granted { 0 } else { flight.charge };
        }
        None
    }

    /// Its place in the uplink's queue, if it has shares that may go.
    pub fn urgency(&self) -> Option<Time> {
        Some(self.flights[&self.next_sender()?.0].urgency)
    }

    /// Sends one flight's shares while the links have room, up to about `most` bytes. Returns the bytes sent.
    pub fn send(
        &mut self,
        now: Time,
        shared: &mut Shared,
        view: &View,
        (key, count): (&TagKey, u64),
        most: usize,
    ) -> usize {
        let Some((order, limit)) = self.next_sender() else { return 0 };
        let Some(Flight { stage: Stage::Flying(permit, wave), .. }) = self.flights.get_mut(&order) else { return 0 };
        let mut sent = 0;
        while sent < most
            && wave.sent_bytes < limit
            && !shared.links.uplink().is_full(now)
            && !self.downlink.is_full(now)
        {
            let routes = Routes { reach: &shared.links, theirs: &view.report };
            let Some((first, frame)) = wave.next_frame(permit, &routes, (self.to, key), &mut shared.rng) else {
                wave.sent_at = shared.links.uplink().free_at().max(self.downlink.free_at()).max(now);
                let grace = RECEIPT_GRACE + shared.lateness.at(now) * 3 / 2;
                let round_trip = (wave.slowest_lane * 2 + grace).max(self.receipt_time * 3 / 2);
                wave.awaiting = Some((wave.sent_at + round_trip, count));
                repair::ask_for_links(now, shared, view, (permit, wave), self.to, &mut self.please_link);
                break;
            };
            let cost = shared.send(now, first, self.to, frame);
            self.downlink.charge(now, cost);
            self.unaccounted_since = Some(count);
            sent += cost;
        }
        if wave.repairs == 0 {
            shared.counters.sent_bytes.first_wave += sent as u64;
            self.note_progress(now);
        } else {
            shared.counters.sent_bytes.repair += sent as u64;
        }
        sent
    }

    /// The first flight that the allowance does not cover and no grant does, and the grant that would.
    fn ungranted(&self) -> Option<(u64, usize)> {
        if self.flights.is_empty() {
            return self.room_needed.map(|room| (u64::MAX, room));
        }
        let mut charged = 0;
        self.flights.iter().find_map(|(order, flight)| {
            charged += flight.charge;
            (!flight.granted && charged > self.allowance).then_some((*order, charged))
        })
    }

    /// When to send the recipient an offer and ask for its account.
    pub fn poll_at(&self, needs_report: bool) -> Time {
        if self.backlog.is_empty() {
            return Time::MAX;
        }
        let has_work = self.backlog.has_work();
        let needs_grant = self.ungranted().is_some_and(|need| self.grant_asked_for != Some(need));
        let urgent = has_work && (self.backlog.offer_outdated || !self.accounted || needs_grant || needs_report);
        let receipt_due = self.flights.values().filter_map(|flight| flight.wave()?.awaiting).map(|(due, _)| due).next();
        let longest = if has_work { LONGEST_CHECK_WITH_WORK } else { LONGEST_CHECK };
        // Only a prompt answer lifts a measured rate, so progress does not put off asking while one is in force.
        let progress_at = if self.downlink.measured_kbit_s.is_some() { Time::ZERO } else { self.progress_at };
        let check = self.polled_at.max(progress_at) + backoff(FIRST_CHECK, self.polls_since_progress, longest);
        // However the peer answers, polls that get nowhere grow rare.
        let pause =
            self.polls_since_progress.checked_sub(2).map(|polls| backoff(Time::from_millis(50), polls, longest));
        let wanted = if urgent { Time::ZERO } else { receipt_due.map_or(check, |due| due.min(check)) };
        wanted.max(pause.map_or(Time::ZERO, |pause| self.polled_at + pause))
    }

    pub fn note_poll(&mut self, now: Time) {
        self.polled_at = now;
        self.polls_since_progress += 1;
    }

    pub fn offer(&mut self, shared: &mut Shared) -> Offer {
        self.grant_asked_for = self.ungranted();
        let in_flight: usize = self.flights.values().map(|flight| flight.charge).sum();
        let backlog = self.backlog.pending_bytes.saturating_mul(self.expansion_percent as u64) / 100;
        let first = self.flights.values().next().map(|flight| flight.charge);
        let least = first.map_or(self.room_needed, |first| (in_flight > self.allowance).then_some(first)).unwrap_or(0);
        let has_more = self.flights.len() > 1 || self.backlog.next_to_launch(shared.id).is_some();
        // More than the link carries in a long round trip would only keep memory from other senders.
        let usable = self.kbit_s(shared).map_or(u64::MAX, |rate| u64::from(rate) * 125 + least as u64);
        let full = if has_more { backlog.max(in_flight as u64).min(usable) } else { least as u64 };
        Offer {
            runs: self.backlog.offer(shared),
            least_grant: least as u64,
            full_grant: full,
            please_link: std::mem::take(&mut self.please_link),
            uptime: Some(shared.lineage.uptime),
        }
    }
}
