//! What an office passes through to its links: the driver's inputs and polls, frames, the roster, warnings, and
//! what it tells the [guards](crate::guards).

use super::LinkManager;
use super::rates::Direction;
use crate::guards::{Excess, Junk, NetworkTime, relays_told};
use crate::links::{LinkCounters, LinkEvent};
use crate::order::Past;
use crate::pacer::Pacer;
use crate::pacer::time_to_send;
use crate::wire::{Assignment, Frame, FrameError, OutgoingFrame, StartRank, cost_on_link};
use crate::{Incarnation, LinkId, Notice, Time, UnsealedAction, Warning};
use splitmesh_flow::{Lane, Slot};
use splitmesh_roster::quorum::tally;
use splitmesh_roster::{Applied, Member, OfficeId, PublicKey, Roster, Update};
use std::time::Duration;

/// An office-to-office body. Only the relay vouches for any of it.
pub(crate) struct Delivery<'a> {
    pub from: OfficeId,
    /// The lane that it came by, reversed.
    pub back: Lane,
    pub body: &'a [u8],
}

/// About.
const HELLO_LEN: usize = 56;

impl LinkManager {
    pub fn on_connected(&mut self, now: Time, link: LinkId, key: PublicKey) {
        self.links.on_connected(now, link, key);
        self.handle_events(now);
    }

    /// The frame may have changed the roster, so look at [`Self::take_changes`] before trusting a later delivery.
    pub fn on_frame<'a>(
        &mut self,
        now: Time,
        link: LinkId,
        len: usize,
        frame: Result<Frame<'a>, FrameError>,
    ) -> Option<Delivery<'a>> {
        self.rates.on_received(now, cost_on_link(len));
        let mut delivery = None;
        if let Some((Member::Relay(slot), frame)) = self.links.on_parsed(now, link, len, frame) {
            self.on_relay_frame(now, link, slot, &frame);
            if let Frame::Deliver { from, via, body } = frame
                && self.serves()
            {
                self.detector.budget.earn(cost_on_link(len));
                self.measure_downlink(now);
                delivery = Some(Delivery { from, back: Lane { first: slot, second: via }, body });
            }
        }
        self.handle_events(now);
        delivery
    }

    pub fn on_closed(&mut self, now: Time, link: LinkId) {
        self.links.on_closed(link);
        self.handle_events(now);
    }

    pub fn on_pressure(&mut self, now: Time, link: LinkId, blocked: bool) {
        self.links.on_pressure(now, link, blocked);
    }

    /// Call before stepping conversations, and again after they have sent. Returns when to be called next.
    pub fn advance(&mut self, now: Time) -> Time {
        self.guards.clock.notice_sleep(now);
        // At once, so that a false alarm is over before mail comes.
        if self.time_may_be_behind() {
            self.pursue_recheck(now);
        }
        let links_due = self.review_rest(now).min(self.maintain(now));
        let guards_due = self.advance_guards(now);
        let confirmation_due = self.seek_confirmation(now);
        self.links.space_while_busy(now, || self.reporter.report().farthest() / 2);
        let due = self.links.advance(now).min(confirmation_due).min(guards_due).min(links_due);
        let is_unfinished = !self.links.events.is_empty() || self.changes != Default::default();
        self.handle_events(now);
        let next = if is_unfinished { now } else { due.min(self.due()).max(now) };
        self.guards.clock.on_turn(next);
        next
    }

    pub fn poll_link(&mut self) -> Option<UnsealedAction> {
        self.links.actions.pop_front()
    }

    pub fn poll_notice(&mut self) -> Option<Notice> {
        self.links.notices.pop_front()
    }

    /// Sends an encoded [`Frame::Forward`] for `peer`. Returns its cost on the uplink, or 0 if `first` has no live link.
    pub fn send(&mut self, now: Time, first: Slot, peer: OfficeId, frame: impl Into<OutgoingFrame>) -> usize {
        let frame = frame.into();
        let cost = cost_on_link(frame.byte_len());
        let Some(link) = self.table.live_link(first).filter(|_| self.serves()) else { return 0 };
        self.rates.on_sent(now, cost);
        self.links.send(link, (link, peer), frame);
        self.detector.budget.earn(cost);
        self.measure(now, first, Direction::Up);
        cost
    }

    /// The least time between two writes on a link. It is zero unless the office is busy.
    pub fn spacing(&self) -> Time {
        self.links.spacing()
    }

    /// The office has taken a turn, and has asked for the next at `due`.
    pub fn on_turn(&mut self, now: Time, due: Time) {
        self.rates.on_turn(now, due);
    }

    pub fn uplink(&self) -> &Pacer {
        self.rates.uplink()
    }

    pub fn downlink_kbit_s(&self) -> Option<u32> {
        self.rates.downlink_kbit_s()
    }

    /// The uplink's rate, or more while that is held under what it has carried.
    pub fn usual_uplink_kbit_s(&self) -> Option<u32> {
        self.rates.usual_uplink_kbit_s()
    }

    pub fn downlink_proven_kbit_s(&self) -> Option<u32> {
        self.rates.downlink_proven_kbit_s()
    }

    /// How late most pongs are. Unlike the downlink's queue, that may be the processor's, or the uplink's.
    pub fn pong_lag(&self) -> Time {
        self.rates.pong_lag()
    }

    /// How long frames wait on their way in.
    pub fn downlink_queue(&self, now: Time) -> Time {
        self.rates.downlink_queue(now)
    }

    pub fn roster(&self) -> &Roster {
        self.links.roster()
    }

    /// Whether the roster still lists this office's key.
    pub fn is_member(&self) -> bool {
        self.links.is_member()
    }

    pub fn counters(&self) -> &LinkCounters {
        &self.links.counters
    }

    /// Applies a roster update, and hands it to relays.
    pub fn submit_update(&mut self, now: Time, update: &Update) -> Result<Applied, splitmesh_roster::Error> {
        let applied = self.links.apply(now, update, None);
        self.handle_events(now);
        applied
    }

    pub fn recount_publication(&mut self, now: Time) {
        self.links.recount_publication();
        self.handle_events(now);
    }

    pub fn warn(&mut self, warning: Warning) {
        self.links.warn(warning);
    }

    /// For warnings that a peer can provoke at will.
    pub fn warn_sparingly(&mut self, now: Time, warning: Warning) {
        self.links.warn_sparingly(now, warning);
    }

    /// How many relays run another version, unless one operator and the jammers could account for them all.
    pub fn relays_of_other_versions(&self) -> Option<usize> {
        let by_operator = tally(self.links.other_versions.slots(self.roster()));
        let all: usize = by_operator.values().sum();
        (all - by_operator.into_values().max()? > self.jammers()).then_some(all)
    }

    /// On the word of more relays than there are jammers.
    pub fn on_other_version(&mut self, now: Time, key: PublicKey) {
        self.links.on_other_version(now, key);
    }

    pub fn network_time(&self, now: Time) -> Option<Duration> {
        self.guards.network_time(now)
    }

    pub fn is_standing_down(&self) -> bool {
        self.guards.is_standing_down()
    }

    pub fn knows_this_key(&self, now: Time, from: OfficeId) -> bool {
        self.guards.knows_this_key(now, &self.links, from)
    }

    /// Call before the first link is made.
    pub fn set_start(&mut self, start: StartRank, past: Past, has_predecessor: bool) {
        self.guards.set_start(start, past, has_predecessor);
    }

    pub fn on_start_stored(&mut self, now: Time) {
        self.guards.on_start_stored(now, &mut self.links);
    }

    /// The store has durably been delivered more, or has accepted or keyed more.
    pub fn on_progress(&mut self, raise: impl FnMut(&mut StartRank)) {
        let parts = self.tuning.office.uplink_parts_for_challenges() as usize;
        let gap = self.uplink().kbit_s().map(|kbit_s| time_to_send(cost_on_link(HELLO_LEN) * parts, kbit_s));
        self.guards.on_progress(raise, gap.unwrap_or_default());
    }

    /// The next round of that news waits for no pause, and goes to all.
    pub fn tell_every_relay(&mut self) {
        self.guards.tell_every_relay();
    }

    /// No share may leave until enough relays to outvote the jammers have heard of that.
    pub fn press_news(&mut self) {
        self.guards.press_news();
    }

    /// When to ask again, while they have not.
    pub fn await_hearing(&mut self, now: Time) -> Option<Time> {
        let (mut silent, again_at) = self.guards.seek_hearing(now, &mut self.links, self.tuning.office.heartbeat)?;
        silent.retain(|slot| self.detector.pinged_at(*slot).is_none());
        silent.into_iter().for_each(|slot| self.ping(now, slot));
        Some(again_at)
    }

    pub fn quiet_from(&self) -> Option<(StartRank, Time)> {
        self.guards.quiet_from()
    }

    /// What telling the relays of that has cost since the last call, counting at most so much for a round.
    pub fn take_bytes_of_news(&mut self, most: usize) -> usize {
        self.guards.take_frames_of_news() * cost_on_link(HELLO_LEN).min(most / relays_told(&self.links))
    }

    pub fn begin_stop(&mut self) {
        self.guards.begin_stop();
    }

    pub fn has_untold_deliveries(&self) -> bool {
        self.guards.has_untold_deliveries()
    }

    /// Begins to learn how late it is now, at most. Any pong may count.
    pub fn begin_time_inquiry(&mut self, now: Time) {
        self.guards.clock.begin_inquiry(now);
    }

    /// It is forgotten with the relays' readings.
    pub fn has_time_inquiry(&self) -> bool {
        self.guards.clock.has_inquiry()
    }

    pub fn latest_time_of_inquiry(&self) -> Option<Duration> {
        self.guards.clock.latest_time_of_inquiry()
    }

    /// When it began, or last had an answer.
    pub fn time_inquiry_heard_at(&self) -> Time {
        self.guards.clock.inquiry_heard_at
    }

    pub fn latest_network_time(&self, now: Time) -> Option<Duration> {
        self.guards.clock.read_latest(now)
    }

    /// Asks enough relays to end the inquiry, and one to spare.
    pub fn ask_the_time(&mut self, now: Time) {
        self.ping_for_the_time(now, self.guards.clock.answers_lacking(self.jammers()) + 1, NetworkTime::has_answered);
    }

    pub fn time_forgotten_at(&self) -> Time {
        self.guards.clock.woke_at
    }

    pub fn forget_time(&mut self, now: Time) {
        self.guards.clock.forget(now);
    }

    pub fn time_may_be_behind(&self) -> bool {
        self.guards.clock.may_be_behind()
    }

    /// Network time has caught up with any pause before this moment, as far as the relays in reach can make it.
    pub fn time_rechecked_at(&self) -> Time {
        self.guards.clock.rechecked_at
    }

    /// Call for as long as mail waits for either of those.
    pub fn recheck_time(&mut self, now: Time) {
        self.pursue_recheck(now);
        self.guards.clock.end_overdue_recheck(now, self.tuning.relay.clock_life, self.links.roster().rules());
    }

    fn pursue_recheck(&mut self, now: Time) {
        if self.guards.clock.recheck(now, self.tuning.office.heartbeat) {
            self.ping_for_the_time(now, self.jammers() + 2, NetworkTime::is_rechecked);
        }
    }

    fn ping_for_the_time(&mut self, now: Time, count: usize, has_answered: fn(&NetworkTime, Slot) -> bool) {
        let is_unasked =
            |slot: &Slot| !has_answered(&self.guards.clock, *slot) && self.detector.pinged_at(*slot).is_none();
        let unasked: Vec<Slot> = self.table.ends().iter().map(|end| end.slot).filter(is_unasked).collect();
        self.rng.choose_multiple(unasked, count).into_iter().for_each(|slot| self.ping(now, slot));
    }

    pub fn set_assignment(&mut self, now: Time, incarnation: Incarnation, assignment: Assignment) {
        self.duty.has_members = true;
        self.guards.set_assignment(now, &mut self.links, incarnation, assignment);
    }

    pub fn note_good_tag(&mut self, now: Time, from: OfficeId) {
        self.guards.note_good_tag(now, &self.links, from);
    }

    pub fn note_old_tag(&mut self, from: OfficeId) {
        self.guards.note_old_tag(&self.links, from);
    }

    pub fn note_bad_tag(&mut self, now: Time, from: OfficeId, back: Lane, len: usize) {
        self.guards.note_bad_tag(now, &self.links, from, back);
        self.note_useless(now, from, back, len);
    }

    /// For a body that anyone can have made, and that no honest office sends.
    pub fn note_useless(&mut self, now: Time, from: OfficeId, back: Lane, len: usize) {
        let (junk, downlink_kbit_s) = (Junk { from, back, bytes: cost_on_link(len) as u64 }, self.downlink_kbit_s());
        self.guards.floods().note_forgeable(now, &mut self.links, junk, downlink_kbit_s);
        if self.guards.floods().buries_downlink(junk, downlink_kbit_s)
            && self.table.may_shun(&self.links)
            && let Some(link) = self.table.live_link(back.first)
        {
            self.table.shun(now, back.first, link, &mut self.links);
        }
    }

    pub fn note_unknown_kind(&mut self, from: OfficeId, kind: u8) {
        self.guards.floods().note_unknown_kind(&mut self.links, from, kind);
    }

    /// For so many bytes of well-tagged shares that are beyond their sender's credit, unless they are replays.
    pub fn note_excess(&mut self, now: Time, from: OfficeId, back: Lane, len: usize, excess: Excess) {
        let (junk, downlink_kbit_s) = (Junk { from, back, bytes: len as u64 }, self.downlink_kbit_s());
        self.guards.floods().note_excess(now, &mut self.links, junk, excess, downlink_kbit_s);
    }

    fn handle_events(&mut self, now: Time) {
        let mut has_new_roster = false;
        while let Some(event) = self.links.events.pop_front() {
            match event {
                LinkEvent::Up(link, member) => self.on_up(now, link, member),
                LinkEvent::Down(link, _) => self.on_down(now, link),
                LinkEvent::RosterChanged(update, from) => {
                    has_new_roster = true;
                    // What one relay told this office, the others learn without it.
                    if from.is_none() {
                        self.publish(now, update);
                    }
                }
            }
        }
        if has_new_roster {
            self.on_roster_changed(now);
        }
    }
}
