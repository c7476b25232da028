//! Finds silent relays: by a slow round of pings when idle, and at once when a message stalls.

use super::{Reach, State};
use crate::links::{Links, jitter};
use crate::wire::Frame;
use crate::{LinkId, Time};
use splitmesh_flow::Slot;
use std::collections::{BTreeMap, BTreeSet};

/// One ping, to the next operator in turn. It also compares rosters.
const PING_INTERVAL: Time = Time::from_secs(3);
const PING_GRACE: Time = Time::from_millis(200);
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
    awaited: BTreeSet<Slot>,
    /// When the newest ping that has been answered was sent.
    answered_through: Time,
    heard_at: Time,
    next_witness: Time,
    next_sweep: Time,
    next_survey: Time,
}

impl Reach {
    pub(super) fn ping(&mut self, now: Time, links: &mut Links, slot: Slot) {
        let Some(tie) = self.ties.get_mut(&slot).filter(|tie| tie.pinged_at.is_none()) else { return };
        let Some(link) = tie.link() else { return };
        tie.pinged_at = Some(now);
        links.send_upkeep(link, &Frame::Ping);
        if let Some(round_trip) = tie.round_trip {
            self.watch.awaited.insert(slot);
            self.watch.next = self.watch.next.min(now + patience(round_trip));
        }
    }

    pub(super) fn hear(&mut self, now: Time, link: LinkId, slot: Slot, is_pong: bool) {
        let Some(tie) = self.ties.get_mut(&slot).filter(|tie| tie.link() == Some(link)) else { return };
        (tie.heard_at, self.watch.heard_at) = (now, now);
        if let Some(pinged_at) = tie.pinged_at.take_if(|_| is_pong) {
            let sample = now - pinged_at;
            // Queues only ever add, so believe a shorter trip at once and a longer one slowly.
            let blend = |old: Time| if sample < old { sample } else { old + (sample.min(old * 2) - old) / 8 };
            self.outdated |= tie.round_trip.is_some_and(|old| sample + Time::from_millis(10) < old);
            tie.round_trip = Some(tie.round_trip.map_or(sample, blend));
            self.watch.answered_through = self.watch.answered_through.max(pinged_at);
        }
        if tie.state != State::Live(link) && tie.round_trip.is_some() {
            (tie.state, tie.since, tie.failures) = (State::Live(link), now, 0);
            (self.outdated, self.refused) = (true, None);
            self.next_dialling = self.next_dialling.min(now + Time::from_millis(5));
        }
    }

    /// Pings those of `slots` that have been quiet.
    pub fn probe(&mut self, now: Time, links: &mut Links, slots: impl IntoIterator<Item = Slot>) {
        for slot in slots {
            if self.live_link(slot).is_some() && now >= self.ties[&slot].heard_at + RECENT {
                self.ping(now, links, slot);
            }
        }
    }

    /// Probes each operator that has been quiet.
    pub fn sweep(&mut self, now: Time, links: &mut Links) {
        if now >= self.watch.next_sweep {
            self.watch.next_sweep = now + SWEEP_INTERVAL;
            let operators = self.ends.chunk_by(|a, b| a.slot.operator == b.slot.operator);
            let heard_at = |slot: &Slot| self.ties.get(slot).map(|tie| tie.heard_at);
            let latest: Vec<Slot> =
                operators.filter_map(|ends| ends.iter().map(|end| end.slot).max_by_key(heard_at)).collect();
            self.probe(now, links, latest);
        }
    }

    pub(super) fn keep_watch(&mut self, now: Time, links: &mut Links) {
        self.watch.next = Time::MAX;
        if now >= self.watch.next_round {
            self.watch.next_round = now + jitter(&mut self.rng, PING_INTERVAL);
            self.ping_next_operator(now, links);
            self.survey(now, links);
        }
        for slot in std::mem::take(&mut self.watch.awaited) {
            self.judge_ping(now, links, slot);
        }
        self.watch.next = self.watch.next.min(self.watch.next_round);
    }

    /// A link's first ping queues behind other handshakes. So each site is timed again, ever more rarely.
    fn survey(&mut self, now: Time, links: &mut Links) {
        let Some(online_for) = self.online_since.map(|since| now - since).filter(|time| *time < SURVEYS_END) else {
            return;
        };
        if self.settled && now >= self.watch.next_survey {
            self.watch.next_survey = now + online_for / 2;
            let mut ends = self.ends.clone();
            self.rng.shuffle(&mut ends);
            let one_a_site: BTreeMap<u16, Slot> = ends.iter().map(|end| (end.site, end.slot)).collect();
            one_a_site.into_values().take(MOST_SURVEYED).for_each(|slot| self.ping(now, links, slot));
        }
    }

    /// Takes the link that has been quiet longest, which also keeps them all open through address translators.
    fn ping_next_operator(&mut self, now: Time, links: &mut Links) {
        let operators: Vec<_> = self.ends.chunk_by(|a, b| a.slot.operator == b.slot.operator).collect();
        self.watch.turn += 1;
        let Some(ends) = operators.get(self.watch.turn % operators.len().max(1)) else { return };
        let idle = ends
            .iter()
            .filter_map(|end| Some((self.ties.get(&end.slot).filter(|tie| tie.pinged_at.is_none())?, end.slot)));
        if let Some((_, slot)) = idle.map(|(tie, slot)| (tie.heard_at, slot)).min() {
            self.ping(now, links, slot);
        }
    }

    /// A late pong may only mean a full access link. It counts against a relay once a later ping has been answered.
    fn judge_ping(&mut self, now: Time, links: &mut Links, slot: Slot) {
        let Some(tie) = self.ties.get_mut(&slot) else { return };
        let (State::Live(link), Some(pinged_at), Some(round_trip)) = (tie.state, tie.pinged_at, tie.round_trip) else {
            return;
        };
        let overdue_at = pinged_at.max(tie.heard_at) + patience(round_trip);
        let cut_off = now >= self.watch.heard_at.max(pinged_at) + CUT_OFF;
        if now >= overdue_at && (self.watch.answered_through >= pinged_at || cut_off) {
            (tie.state, tie.since, self.outdated) = (State::Silent(link), now, true);
            let siblings = self.ends.iter().map(|end| end.slot).filter(|other| other.operator == slot.operator);
            return self.probe(now, links, siblings.collect::<Vec<_>>());
        }
        self.watch.awaited.insert(slot);
        self.watch.next = self.watch.next.min(overdue_at.max(now + RECHECK));
        if now >= overdue_at && now >= self.watch.next_witness {
            self.watch.next_witness = now + WITNESS_INTERVAL;
            self.ping_next_operator(now, links);
        }
    }
}

fn patience(round_trip: Time) -> Time {
    round_trip * 3 / 2 + PING_GRACE
}
