//! Finds silent relays: by a slow round of pings when idle, and at once when a message stalls.

use super::LinkManager;
use super::lateness::Lateness;
use super::slot_link::{Ping, State};
use crate::links::jitter;
use crate::wire::Frame;
use crate::{LinkId, Time};
use splitmesh_flow::Slot;
use std::collections::BTreeMap;

/// One ping, to the next operator in turn. It also compares rosters.
const PING_INTERVAL: Time = Time::from_secs(3);
/// More grace for a link that has delivered something since it was pinged: its pong is probably in a queue.
const BUSY_GRACE: Time = Time::from_secs(1);
/// Pongs that a cut has held up say nothing of the next ones, so lateness is believed only up to this.
const MOST_LATENESS: Time = Time::from_secs(2);
const RECHECK: Time = Time::from_millis(100);
const WITNESS_INTERVAL: Time = Time::from_millis(400);
/// With no word from anyone for this long, it is the office that is cut off.
const CUT_OFF: Time = Time::from_secs(5);
/// A link heard from this recently needs no probe.
const RECENT: Time = Time::from_millis(200);
const SWEEP_INTERVAL: Time = Time::from_secs(2);
const SURVEYS_END: Time = Time::from_secs(120);
const MOST_SURVEYED: usize = 16;

#[derive(Default)]
pub(super) struct Watch {
    pub next: Time,
    next_round: Time,
    turn: usize,
    pings: u64,
    /// The pings of live links, by number.
    awaited: BTreeMap<u64, Slot>,
    /// The number of the newest ping that has been answered.
    answered: u64,
    /// By how much pongs have trailed those of later pings.
    lateness: Lateness,
    heard_at: Time,
    next_witness: Time,
    next_sweep: Time,
    next_survey: Time,
}

impl LinkManager {
    /// Returns whether a ping was sent.
    pub(super) fn ping(&mut self, now: Time, slot: Slot) -> bool {
        let Some(entry) = self.slots.get_mut(&slot).filter(|entry| entry.ping.is_none()) else { return false };
        let Some(link) = entry.link() else { return false };
        self.watch.pings += 1;
        entry.ping = Some(Ping { sent_at: now, number: self.watch.pings, witness_lag: None });
        self.links.send_upkeep(link, &Frame::Ping);
        if entry.is_live() {
            self.watch.awaited.insert(self.watch.pings, slot);
            self.watch.next = self.watch.next.min(now + entry.patience());
        }
        true
    }

    pub(super) fn hear(&mut self, now: Time, link: LinkId, slot: Slot, is_pong: bool) {
        let Some(entry) = self.slots.get_mut(&slot).filter(|entry| entry.link() == Some(link)) else { return };
        (entry.heard_at, self.watch.heard_at) = (now, now);
        let answered = entry.ping.take_if(|_| is_pong);
        if !entry.is_live() && (answered.is_some() || entry.round_trip.is_some()) {
            self.on_live(now, slot, link);
        }
        answered.into_iter().for_each(|ping| self.time_pong(now, slot, ping));
    }

    fn time_pong(&mut self, now: Time, slot: Slot, ping: Ping) {
        let Some(entry) = self.slots.get_mut(&slot) else { return };
        let sample = now - ping.sent_at;
        let usual = entry.round_trip.unwrap_or(sample);
        // Queues only ever add, so believe a shorter trip at once and a longer one slowly.
        entry.round_trip = Some(if sample < usual { sample } else { usual + (sample.min(usual * 2) - usual) / 8 });
        self.outdated |= sample + Time::from_millis(10) < usual;

        let lag = sample.saturating_sub(usual);
        if let Some(witness_lag) = ping.witness_lag {
            self.watch.lateness.note(now, slot, lag.saturating_sub(witness_lag).min(MOST_LATENESS));
        }
        self.watch.awaited.remove(&ping.number);
        if ping.number > self.watch.answered {
            for (number, slot) in self.watch.awaited.range(self.watch.answered..ping.number) {
                let earlier = self.slots.get_mut(slot).and_then(|entry| entry.ping.as_mut());
                earlier.into_iter().filter(|ping| ping.number == *number).for_each(|ping| ping.witness_lag = Some(lag));
            }
            self.watch.answered = ping.number;
        }
    }

    /// Pings those of `slots` that have been quiet.
    pub fn probe(&mut self, now: Time, slots: impl IntoIterator<Item = Slot>) {
        self.probe_unheard(now, slots, now.saturating_sub(RECENT));
    }

    /// Pings those of `slots` that have said nothing after `since`, and then one more link as their witness.
    pub(super) fn probe_unheard(&mut self, now: Time, slots: impl IntoIterator<Item = Slot>, since: Time) {
        let mut pinged = 0;
        for slot in slots {
            if self.slots.get(&slot).is_some_and(|entry| entry.is_live() && entry.heard_at <= since) {
                pinged += usize::from(self.ping(now, slot));
            }
        }
        if pinged > 0 {
            self.call_witness(now);
        }
    }

    /// Probes each operator that has been quiet.
    pub fn sweep(&mut self, now: Time) {
        if now >= self.watch.next_sweep {
            self.watch.next_sweep = now + SWEEP_INTERVAL;
            let operators = self.ends.chunk_by(|a, b| a.slot.operator == b.slot.operator);
            let heard_at = |slot: &Slot| self.slots.get(slot).map(|entry| entry.heard_at);
            let latest: Vec<Slot> =
                operators.filter_map(|ends| ends.iter().map(|end| end.slot).max_by_key(heard_at)).collect();
            self.probe(now, latest);
        }
    }

    pub(super) fn keep_watch(&mut self, now: Time) {
        // An office that is late for this may be as late in reading its pongs.
        let own_lateness = now - std::mem::replace(&mut self.watch.next, Time::MAX);
        if now >= self.watch.next_round {
            self.watch.next_round = now + jitter(&mut self.rng, PING_INTERVAL);
            self.ping_next_operator(now);
            self.survey(now);
        }
        let allowance = self.watch.lateness.shared(now, self.jammers()).max(own_lateness) * 2;
        for (number, slot) in std::mem::take(&mut self.watch.awaited) {
            self.judge_ping(now, (number, slot), allowance);
        }
        self.watch.next = self.watch.next.min(self.watch.next_round);
    }

    /// A link's first ping queues behind other handshakes. So each site is timed again, ever more rarely.
    fn survey(&mut self, now: Time) {
        let Some(online_for) = self.online_since.map(|since| now - since).filter(|time| *time < SURVEYS_END) else {
            return;
        };
        if self.settled && now >= self.watch.next_survey {
            self.watch.next_survey = now + online_for / 2;
            let mut ends = self.ends.clone();
            self.rng.shuffle(&mut ends);
            let one_a_site: BTreeMap<u16, Slot> = ends.iter().map(|end| (end.site, end.slot)).collect();
            one_a_site.into_values().take(MOST_SURVEYED).for_each(|slot| _ = self.ping(now, slot));
        }
    }

    fn call_witness(&mut self, now: Time) {
        if now >= self.watch.next_witness {
            self.watch.next_witness = now + WITNESS_INTERVAL;
            self.ping_next_operator(now);
        }
    }

    /// Takes the link that has been quiet longest, which also keeps them all open through address translators.
    fn ping_next_operator(&mut self, now: Time) {
        let operators: Vec<_> = self.ends.chunk_by(|a, b| a.slot.operator == b.slot.operator).collect();
        let quietest = |turn: usize| {
            let idle = operators[turn % operators.len()].iter().filter_map(|end| {
                let entry = self.slots.get(&end.slot).filter(|entry| entry.ping.is_none())?;
                Some((entry.heard_at, end.slot))
            });
            Some((turn, idle.min()?.1))
        };
        if let Some((turn, slot)) = (self.watch.turn + 1..).take(operators.len()).find_map(quietest) {
            self.watch.turn = turn;
            self.ping(now, slot);
        }
    }

    /// Gives up every link without a ping, which would only start TCP backing off.
    fn on_cut_off(&mut self, now: Time) {
        for entry in self.slots.values_mut() {
            if let State::Live(link) = entry.state {
                entry.enter(now, State::Silent(link));
            }
        }
        (self.outdated, self.next_dialling) = (true, now);
    }

    /// A late pong may only mean a full access link. It counts against a relay once a later ping has been answered.
    fn judge_ping(&mut self, now: Time, (number, slot): (u64, Slot), allowance: Time) {
        let Some(entry) = self.slots.get_mut(&slot) else { return };
        let ping = entry.ping.filter(|ping| ping.number == number);
        let (State::Live(link), Some(ping)) = (entry.state, ping) else { return };
        let held_until = ping.sent_at + ping.witness_lag.unwrap_or_default();
        let quiet_since =
            if entry.heard_at > ping.sent_at { held_until.max(entry.heard_at + BUSY_GRACE) } else { held_until };
        let overdue_at = quiet_since + entry.patience();
        if now >= self.watch.heard_at.max(ping.sent_at) + CUT_OFF + allowance {
            return self.on_cut_off(now);
        }
        if now >= overdue_at + allowance && ping.witness_lag.is_some() {
            entry.enter(now, State::Silent(link));
            return self.on_lost(now, slot, Some(ping.sent_at));
        }
        self.watch.awaited.insert(number, slot);
        self.watch.next = self.watch.next.min(overdue_at.max(now + RECHECK));
        if now >= overdue_at && ping.witness_lag.is_none() {
            self.call_witness(now);
        }
    }
}
