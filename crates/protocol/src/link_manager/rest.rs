//! An office with no mail sends no pings. Some of its relays take turns to speak unasked, each just before TCP would
//! have probed its link. Such a beat renews the relay's last pong, and costs little more than that probe.
//!
//! A relay that misses its turn is pinged, so the detector judges it as ever.

use super::LinkManager;
use crate::wire::{Frame, Timetable};
use crate::{LinkId, Time};
use splitmesh_flow::Slot;
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Rest {
    /// The start, the last share sent or taken, or the last sign of news.
    busy_at: Time,
    rested_at: Option<Time>,
    /// Empty until the first rest. They go on while there is mail, since ending and ordering beats would cost more.
    turns: VecDeque<Option<Speaker>>,
    turn_len: Time,
    /// When the first of them ends.
    turn_ends_at: Time,
    was_last_turn_missed: bool,
}

#[derive(Clone, Copy)]
struct Speaker {
    slot: Slot,
    link: LinkId,
    state: State,
    /// Its next beat leaves no sooner.
    next_from: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Until the pong that follows the order, a beat may be an earlier order's.
    Ordered,
    Awaited,
    HasSpoken,
    /// Its beats can no longer be dated.
    OutOfStep,
}

impl Rest {
    pub fn from(now: Time) -> Self {
        Self { busy_at: now, ..Self::default() }
    }

    fn period(&self) -> Time {
        self.turn_len * self.turns.len() as u32
    }

    fn speaker_on(&mut self, link: LinkId) -> Option<&mut Speaker> {
        self.turns.iter_mut().flatten().find(|speaker| speaker.link == link)
    }

    pub fn on_pong(&mut self, link: LinkId) {
        if let Some(speaker) = self.speaker_on(link).filter(|it| it.state == State::Ordered) {
            speaker.state = State::Awaited;
        }
    }
}

impl LinkManager {
    /// For a share. Polls, probes and health reports go on for days while no mail moves.
    pub fn end_rest(&mut self, now: Time) {
        self.rest.busy_at = now;
    }

    /// Its links are empty, and its witnesses' word is older than pings would keep it.
    pub(super) fn has_just_rested(&self, now: Time) -> bool {
        self.rest.rested_at.is_some_and(|at| now < at + self.tuning.links.memory)
    }

    pub(super) fn on_beat(&mut self, now: Time, link: LinkId, slot: Slot, new_digest: Option<u64>) {
        let period = self.rest.period();
        match self.rest.speaker_on(link) {
            None => self.links.send_upkeep(link, &Frame::OrderBeats(None)),
            Some(speaker) if speaker.state == State::Awaited && now >= speaker.next_from => {
                self.links.on_beat(now, (link, slot), new_digest, speaker.next_from);
                (speaker.state, speaker.next_from) = (State::HasSpoken, speaker.next_from + period);
            }
            Some(speaker) => speaker.state = State::OutOfStep,
        }
    }

    /// Returns when to be called again.
    pub(super) fn review_rest(&mut self, now: Time) -> Time {
        let (turn_len, count) = self.tuning.turns_at_rest(self.jammers());
        let rests = now >= self.rest.busy_at + self.tuning.links.rest_after
            && self.is_settled()
            && self.ends().len() >= count
            && self.rules_are_confirmed(now)
            && self.is_sure_of_the_time(now);
        self.detector.rests = rests;
        if rests {
            self.rest.rested_at = Some(now);
            if turn_len != self.rest.turn_len {
                (self.rest.turns, self.rest.turn_len, self.rest.turn_ends_at) =
                    (vec![None; count].into(), turn_len, now);
            }
        }
        if now >= self.rest.turn_ends_at + self.rest.turn_len {
            // It has slept, and lost count.
            self.rest.turns.iter_mut().flatten().for_each(|speaker| speaker.state = State::OutOfStep);
            self.rest.turn_ends_at = now;
        }
        let Some(&speaker) = self.rest.turns.front() else { return Time::MAX };
        if now >= self.rest.turn_ends_at {
            // Two in a row mean news or an outage, of which pings learn sooner.
            let is_missed = speaker.is_some_and(|speaker| speaker.state == State::Awaited);
            if std::mem::replace(&mut self.rest.was_last_turn_missed, is_missed) && is_missed {
                self.rest.busy_at = now;
            }
            self.rest.turns[0] = match speaker {
                Some(speaker) if speaker.state == State::HasSpoken => {
                    Some(Speaker { state: State::Awaited, ..speaker })
                }
                _ => rests
                    .then(|| self.order_beats(now, speaker))
                    .flatten()
                    .or(speaker.map(|speaker| Speaker { state: State::OutOfStep, ..speaker })),
            };
            self.rest.turns.rotate_left(1);
            self.rest.turn_ends_at += self.rest.turn_len;
        }
        self.rest.turn_ends_at
    }

    /// Beats do not tell it, so it takes pings to renew it before it lapses, or to catch up after a pause.
    fn is_sure_of_the_time(&self, now: Time) -> bool {
        self.guards.clock.is_sure_for(now, self.tuning.links.retry.longest)
    }

    /// The pings share packets with the next round of news, which saves two fifths of their cost.
    pub fn ask_the_time_with_news(&mut self) {
        if self.detector.rests {
            self.guards.ask_the_time_with_news(self.jammers());
        }
    }

    /// For the turn that is ending, in which a pong stands in for the beat.
    fn order_beats(&mut self, now: Time, last: Option<Speaker>) -> Option<Speaker> {
        let last = last.filter(|last| self.table.live_link(last.slot) == Some(last.link) && self.can_speak(last.slot));
        let slot = last.map(|last| last.slot).or_else(|| self.new_speaker())?;
        let (link, slack) = (self.table.live_link(slot)?, self.tuning.links.beat_slack);
        let lead = self.detector.patience(self.table.get(slot)?).min(self.rest.turn_len / 2) + slack;
        let leaves_at = (self.rest.turn_ends_at + self.rest.period()).saturating_sub(lead);
        let [first_ms, period_ms] = [leaves_at.saturating_sub(now), self.rest.period()].map(|it| it.as_millis() as u32);
        self.links.send_upkeep(link, &Frame::OrderBeats(Some(Timetable { first_ms, period_ms })));
        self.ping(now, slot);
        Some(Speaker { slot, link, state: State::Ordered, next_from: leaves_at.saturating_sub(slack) })
    }

    fn can_speak(&self, slot: Slot) -> bool {
        self.detector.pinged_at(slot).is_none() && self.table.get(slot).is_some_and(|it| it.is_trusted() && !it.guesses)
    }

    /// One of the operator that has gone longest without a turn.
    fn new_speaker(&mut self) -> Option<Slot> {
        let speakers = Vec::from_iter(self.rest.turns.iter().flatten().map(|speaker| speaker.slot));
        let mut free = Vec::from_iter(self.ends().iter().map(|end| end.slot));
        free.retain(|slot| self.can_speak(*slot) && !speakers.contains(slot));
        self.rng.shuffle(&mut free);
        free.into_iter().min_by_key(|slot| speakers.iter().rposition(|speaker| speaker.operator == slot.operator))
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::mesh::{Mesh, RELAYS};
    use super::*;
    use splitmesh_roster::{Card, OfficeId};

    const SECOND: Time = Time::from_secs(1);

    fn resting() -> Mesh {
        let mut mesh = Mesh::new();
        mesh.start_and_settle(OfficeId(0));
        mesh.run_for(SECOND * 260);
        mesh
    }

    fn is_confirmed(mesh: &Mesh) -> bool {
        mesh.processes[0].links.rules_are_confirmed(mesh.now)
    }

    /// It must be ready to key all the while.
    fn frames_sent_in(mesh: &mut Mesh, seconds: u32) -> u64 {
        let before = mesh.processes[0].links.counters().sent_frames;
        for _ in 0..seconds * 20 {
            mesh.run_for(SECOND / 20);
            assert!(is_confirmed(mesh), "{:?}", mesh.now);
        }
        mesh.processes[0].links.counters().sent_frames - before
    }

    #[test]
    fn a_resting_office_sends_nothing_and_still_hears_of_updates_and_dead_relays() {
        let mut mesh = resting();
        assert_eq!(frames_sent_in(&mut mesh, 450), 0);

        let card = Card { site: "elsewhere".into(), links: None, blocked: None };
        let update = mesh.relays[0].roster().sign_card(&mesh.network.offices[1], card).unwrap();
        mesh.relays[0].submit_update(mesh.now, &update).unwrap();
        frames_sent_in(&mut mesh, 9);
        assert_eq!(mesh.processes[0].links.roster().digest(), mesh.relays[0].roster().digest());

        let next =
            Vec::from_iter(mesh.processes[0].links.rest.turns.iter().flatten().skip(1).take(6).map(|it| it.slot));
        let dead = Vec::from_iter((0..RELAYS).filter(|relay| next.contains(&mesh.slot(*relay))));
        dead.into_iter().for_each(|relay| mesh.lateness[relay] = SECOND * 1000);
        frames_sent_in(&mut mesh, 55);
        assert_eq!(mesh.processes[0].links.ends().len(), RELAYS - 6);
    }

    #[test]
    fn beats_that_were_held_up_confirm_nothing() {
        let mut mesh = resting();
        mesh.processes[0].is_cut_off = true;
        mesh.run_for(SECOND * 300);
        let links = &mut mesh.processes[0].links;
        for speaker in Vec::from_iter(links.rest.turns.iter().flatten().copied()).repeat(2) {
            links.on_frame(mesh.now, speaker.link, 2, Ok(Frame::Beat { roster_digest: None }));
        }
        assert!(!is_confirmed(&mesh));
    }
}
