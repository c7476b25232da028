//! Finds silent relays: by a slow round of pings when idle, and at once when a message stalls.
//!
//! A late pong may only mean a full access link. It counts against its relay once later pings have been answered, by
//! more relays than there are jammers, since those can answer a ping that is still in the queue.

use super::LinkManager;
use super::fleet::find_end;
use super::lateness::Lateness;
use super::rates::Probe;
use super::slot_link::{Doubt, Ping, SlotLink};
use super::standing::Standing;
use crate::links::jitter;
use crate::{LinkId, Time, Warning};
use splitmesh_flow::Slot;
use std::collections::{BTreeMap, BTreeSet};

/// A link's round trip must fall by this much before the sites' delays are worked out again.
const NOTABLY_QUICKER: Time = Time::from_millis(4);

#[derive(Default)]
pub(super) struct Watch {
    pub next: Time,
    next_round: Time,
    /// Which operator was pinged last.
    turn: usize,
    /// The newest rank, when it was first given, and to how many pings.
    batch: (u64, Time, usize),
    /// The pings that are in doubt, by rank.
    doubted: BTreeSet<(u64, Slot)>,
    /// The highest ranks that have been answered, one for each relay, with how long each was held up.
    answers: Vec<(u64, Slot, Time)>,
    /// By how much pongs have trailed those of later pings.
    lateness: Lateness,
    heard_at: Time,
    /// When the first probe that nothing has followed left.
    unanswered_since: Option<Time>,
    next_comparison: Time,
    next_sweep: Time,
    surveyed_at: Time,
}

impl LinkManager {
    /// Puts the slot in doubt until it answers. Returns false if it is already, or has no link.
    pub(super) fn ping(&mut self, now: Time, slot: Slot) -> bool {
        let Some(entry) = self.slots.get(&slot).filter(|entry| entry.shunned_until.is_none()) else { return false };
        let sent = entry.ping.is_none() && self.send_ping(now, slot, None);
        let rank = self.next_rank(now);
        let Some(entry) = self.slots.get_mut(&slot).filter(|entry| entry.is_live()) else { return sent };
        let Some(ping) = entry.ping.as_mut().filter(|ping| ping.doubt == Doubt::None) else { return false };
        (ping.doubt, ping.rank) = (Doubt::Raised(now), rank);
        self.watch.doubted.insert((rank, slot));
        self.watch.next = self.watch.next.min(now + entry.patience(&self.tuning.links.liveness));
        true
    }

    /// Sends a ping that only measures, if `take_probe` has one due.
    pub(super) fn measure(&mut self, now: Time, slot: Slot, take_probe: impl FnOnce(&mut Self) -> Option<Probe>) {
        let is_free =
            self.slots.get(&slot).is_some_and(|entry| entry.is_live() && entry.ping.is_none() && !entry.guesses);
        if is_free && let Some(probe) = take_probe(self) {
            self.send_ping(now, slot, Some(probe));
            let since = *self.watch.unanswered_since.get_or_insert(probe.leaves_at());
            self.watch.next = self.watch.next.min(since + self.tuning.links.liveness.busy_grace);
        }
    }

    fn send_ping(&mut self, now: Time, slot: Slot, probe: Option<Probe>) -> bool {
        let rank = self.next_rank(now);
        let Some((link, entry)) = self.slots.get_mut(&slot).and_then(|entry| Some((entry.link()?, entry))) else {
            return false;
        };
        entry.ping = Some(Ping { sent_at: now, rank, sent: self.rates.sent(), probe, doubt: Doubt::None });
        self.watch.batch.2 += 1;
        self.links.ping(now, link);
        true
    }

    fn next_rank(&mut self, now: Time) -> u64 {
        let (rank, at, count) = self.watch.batch;
        if at != now || count >= self.tuning.links.liveness.batch {
            self.watch.batch = (rank + 1, now, 0);
        }
        self.watch.batch.0
    }

    pub(super) fn hear(&mut self, now: Time, link: LinkId, slot: Slot, is_pong: bool) {
        let Some(entry) = self.slots.get_mut(&slot).filter(|entry| entry.link() == Some(link)) else { return };
        (entry.heard_at, self.watch.heard_at, self.watch.unanswered_since) = (now, now, None);
        let (answered, proven) = (entry.ping.take_if(|_| is_pong), entry.proven_round_trip());
        let is_guess = is_pong && answered.is_none();
        entry.guesses |= is_guess;
        let floods = is_guess && !entry.guess_limit.take(now, self.tuning.relay.floods.guesses);
        if !entry.is_live() && (answered.is_some() || entry.round_trip.is_some()) {
            self.on_live(now, slot, link);
        }
        answered.into_iter().for_each(|ping| self.time_pong(now, slot, ping));
        if is_pong {
            let [before, after] = [proven, self.slots.get(&slot).and_then(SlotLink::proven_round_trip)]
                .map(|time| time.unwrap_or(Time::MAX));
            self.outdated |= before.abs_diff(after) > NOTABLY_QUICKER;
        }
        if floods {
            self.shun(now, slot, link);
        }
    }

    /// The slot stays in plans. Leaving it out could leave a thin fleet with none, and plans survive its silence.
    fn shun(&mut self, now: Time, slot: Slot, link: LinkId) {
        let has_room = self.slots.values().filter(|entry| entry.shunned_until.is_some()).count() < self.jammers();
        if has_room && let Some(entry) = self.slots.get_mut(&slot) {
            entry.shunned_until = Some(now + self.tuning.relay.floods.shun);
            self.slot_on.remove(&link);
        }
        self.links.close(link);
        self.links.warn_sparingly(now, Warning::RelayShunned(slot));
    }

    fn time_pong(&mut self, now: Time, slot: Slot, ping: Ping) {
        let (tuning, sample) = (&self.tuning.links.liveness, now - ping.sent_at);
        let Some(usual) = self.slots.get_mut(&slot).map(|entry| entry.note_round_trip(sample)) else { return };
        self.outdated |= sample + NOTABLY_QUICKER < usual;
        let lag = sample.saturating_sub(usual);
        if let Doubt::Overtaken { lag: others_lag, .. } = ping.doubt {
            self.watch.lateness.note(
                now,
                slot,
                lag.saturating_sub(others_lag).min(tuning.most_lateness),
                tuning.lateness_memory,
            );
        }
        self.watch.doubted.remove(&(ping.rank, slot));
        self.rates.on_through(now, ping.sent);
        if let Some(probe) = ping.probe {
            // A link's own figure may still be that of its first ping, which queued behind handshakes.
            let to_site =
                find_end(&self.ends, slot).map_or(usual, |end| Time::from_millis(u64::from(end.delay_ms) * 2));
            self.rates.on_pong(now, slot, probe, usual.min(to_site));
            self.report_downlink();
        }
        // A probe that was put in doubt later has a rank from then, and says nothing of the pings in between.
        if ping.probe.is_none() || ping.doubt == Doubt::None {
            self.overtake_earlier_pings((ping.rank, slot, lag));
        }
    }

    fn overtake_earlier_pings(&mut self, answer: (u64, Slot, Time)) {
        let (quorum, answers) = (self.jammers() + 1, &mut self.watch.answers);
        answers.retain(|(_, slot, _)| *slot != answer.1);
        answers.push(answer);
        answers.sort_unstable_by(|a, b| b.cmp(a));
        answers.truncate(quorum);
        let Some(&(passed, ..)) = answers.get(quorum - 1) else { return };
        let lag = answers.iter().map(|(.., lag)| *lag).max().unwrap_or_default();
        for (_, slot) in self.watch.doubted.iter().take_while(|(rank, _)| *rank <= passed) {
            if let Some(ping) = self.slots.get_mut(slot).and_then(|entry| entry.ping.as_mut())
                && let Doubt::Raised(raised_at) = ping.doubt
                && ping.rank <= passed
            {
                ping.doubt = Doubt::Overtaken { raised_at, lag };
            }
        }
    }

    /// Pings those of `slots` that have been quiet.
    pub fn probe(&mut self, now: Time, slots: impl IntoIterator<Item = Slot>) {
        self.probe_unheard(now, slots, now.saturating_sub(self.tuning.links.liveness.recent));
    }

    /// Pings those of `slots` that have said nothing after `since`, and others to compare them with.
    pub(super) fn probe_unheard(&mut self, now: Time, slots: impl IntoIterator<Item = Slot>, since: Time) {
        let mut pinged = Vec::new();
        for slot in slots {
            if self.slots.get(&slot).is_some_and(|entry| entry.is_live() && entry.heard_at <= since)
                && self.ping(now, slot)
            {
                pinged.push(slot.operator);
            }
        }
        // Those of one operator may well have died together.
        pinged.dedup();
        if !pinged.is_empty() {
            self.ping_for_comparison(now, pinged.len() - 1);
        }
    }

    /// Probes each operator that has been quiet.
    pub fn sweep(&mut self, now: Time) {
        if now >= self.watch.next_sweep {
            self.watch.next_sweep = now + self.tuning.links.liveness.sweep_pause;
            let operators = self.ends.chunk_by(|a, b| a.slot.operator == b.slot.operator);
            let heard_at = |slot: &Slot| self.slots.get(slot).map(|entry| entry.heard_at);
            let latest: Vec<Slot> =
                operators.filter_map(|ends| ends.iter().map(|end| end.slot).max_by_key(heard_at)).collect();
            self.probe(now, latest);
        }
    }

    pub(super) fn keep_watch(&mut self, now: Time) {
        let tuning = self.tuning.links.liveness;
        // An office that is late for this may be as late in reading its pongs.
        let own_lateness = now - std::mem::replace(&mut self.watch.next, Time::MAX);
        if now >= self.watch.next_round
            || self.watch.unanswered_since.take_if(|since| now >= *since + tuning.busy_grace).is_some()
        {
            self.watch.next_round = now + jitter(&mut self.rng, tuning.ping_interval);
            self.ping_next_operator(now);
        }
        let allowance = self.watch.lateness.shared(now, self.jammers(), tuning.lateness_memory).max(own_lateness) * 2;
        let mut unmatched = None;
        for doubted in std::mem::take(&mut self.watch.doubted) {
            if self.judge_ping(now, doubted, allowance) {
                unmatched = Some(doubted.0);
            }
        }
        if let Some(rank) = unmatched {
            let later = self.watch.doubted.iter().filter(|(other, _)| *other > rank).count();
            self.ping_for_comparison(now, later);
        }
        let silence_ends = self.watch.unanswered_since.map_or(Time::MAX, |since| since + tuning.busy_grace);
        self.watch.next = self.watch.next.min(self.watch.next_round).min(silence_ends);
    }

    /// Times each site again: on the link that sets its delay, and on the quicker ones too if they disagree with it.
    /// Returns when to be called again.
    pub(super) fn survey(&mut self, now: Time) -> Time {
        let Standing::Settled { at } = self.standing else { return Time::MAX };
        let times = self.tuning.links.liveness.surveys.map(|after| at + after);
        let due = times.into_iter().find(|time| *time > self.watch.surveyed_at).unwrap_or(Time::MAX);
        if now < due {
            return due;
        }
        self.watch.surveyed_at = now;
        let mut sites = BTreeMap::<u16, Vec<(Time, Slot)>>::new();
        for end in &self.ends {
            let round_trip =
                self.slots.get(&end.slot).filter(|entry| !entry.guesses).and_then(|entry| entry.round_trip);
            sites.entry(end.site).or_default().extend(round_trip.map(|time| (time, end.slot)));
        }
        let jammers = self.jammers();
        for mut links in sites.into_values().filter(|links| !links.is_empty()) {
            links.sort_unstable();
            let last = if links.len() > jammers { jammers } else { 0 };
            let first = if links[0].0 + NOTABLY_QUICKER < links[last].0 { 0 } else { last };
            links[first..=last].iter().for_each(|(_, slot)| _ = self.ping(now, *slot));
        }
        now
    }

    /// Brings the pings that may overtake a doubted one to a quorum and one to spare, or else adds one, since
    /// those `under_way` may be dead too.
    fn ping_for_comparison(&mut self, now: Time, under_way: usize) {
        if now >= self.watch.next_comparison {
            self.watch.next_comparison = now + self.tuning.links.liveness.comparison_pause;
            (0..(self.jammers() + 2).saturating_sub(under_way).max(1)).for_each(|_| self.ping_next_operator(now));
        }
    }

    /// Takes the link that has been quiet longest.
    fn ping_next_operator(&mut self, now: Time) {
        let operators: Vec<_> = self.ends.chunk_by(|a, b| a.slot.operator == b.slot.operator).collect();
        let quietest = |turn: usize| {
            let undoubted = operators[turn % operators.len()].iter().filter_map(|end| {
                let entry = self.slots.get(&end.slot).filter(|entry| !entry.guesses)?;
                entry.ping.is_none_or(|ping| ping.doubt == Doubt::None).then_some((entry.heard_at, end.slot))
            });
            Some((turn, undoubted.min()?.1))
        };
        if let Some((turn, slot)) = (self.watch.turn + 1..).take(operators.len()).find_map(quietest) {
            self.watch.turn = turn;
            self.ping(now, slot);
        }
    }

    /// Gives up every link that has been quiet `since`, without a ping, which would only start TCP backing off.
    fn on_cut_off(&mut self, now: Time, since: Time) {
        self.slots.values_mut().filter(|entry| entry.heard_at <= since).for_each(|entry| entry.on_silence(now));
        (self.outdated, self.next_dialling) = (true, now);
    }

    /// Returns whether it is overdue, and wants later pings to be compared with.
    fn judge_ping(&mut self, now: Time, (rank, slot): (u64, Slot), allowance: Time) -> bool {
        let tuning = self.tuning.links.liveness;
        let Some(entry) = self.slots.get(&slot).filter(|entry| entry.is_live()) else { return false };
        let (raised_at, lag) = match entry.ping.filter(|ping| ping.rank == rank).map(|ping| ping.doubt) {
            Some(Doubt::Raised(at)) => (at, None),
            Some(Doubt::Overtaken { raised_at, lag }) => (raised_at, Some(lag)),
            Some(Doubt::None) | None => return false,
        };
        let busy_until = if entry.heard_at > raised_at { entry.heard_at + tuning.busy_grace } else { raised_at };
        let overdue_at = busy_until.max(raised_at + lag.unwrap_or_default()) + entry.patience(&tuning);
        if now >= self.watch.heard_at.max(raised_at) + tuning.cut_off.max(entry.patience(&tuning) * 2) + allowance {
            self.on_cut_off(now, self.watch.heard_at);
            return false;
        }
        // Jammers alone can keep an office from hearing nothing.
        if now >= raised_at + tuning.isolated + allowance {
            let since = now - tuning.isolated;
            if self.slots.values().filter(|other| other.heard_at > since).nth(self.jammers()).is_none() {
                self.on_cut_off(now, since);
            }
        }
        if now >= overdue_at + allowance && lag.is_some() {
            self.slots.entry(slot).and_modify(|entry| entry.on_silence(now));
            self.on_lost(now, slot, Some(raised_at));
            return false;
        }
        self.watch.doubted.insert((rank, slot));
        self.watch.next = self.watch.next.min(overdue_at.max(now + tuning.recheck));
        now >= overdue_at && lag.is_none()
    }
}
