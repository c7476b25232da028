//! What an office does on its links besides keeping them: it tells the time, yields to a twin, and ends floods.

mod blame;
mod floods;
mod network_time;
#[cfg(test)]
mod tests;
mod twins;

pub(crate) use floods::{Excess, Junk, Kind};
pub(crate) use network_time::NetworkTime;
pub(crate) use twins::relays_told;

use crate::links::Links;
use crate::order::Past;
use crate::wire::{Assignment, Frame, StartRank, cost_on_link};
use crate::{Incarnation, LinkId, Time};
use blame::Blame;
use floods::Floods;
use splitmesh_flow::{Lane, OperatorId, Slot};
use splitmesh_roster::{Identity, OfficeId};
use std::time::Duration;
use twins::Twins;

/// Where a frame came from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub link: LinkId,
    pub slot: Slot,
    /// When the ping that the relay has yet to answer was sent.
    pub pinged_at: Option<Time>,
    pub round_trip: Option<Time>,
}

pub(crate) struct Guards {
    pub clock: NetworkTime,
    twins: Twins,
    floods: Floods,
    blame: Blame,
}

impl Guards {
    pub fn new(identity: &Identity, seed: u64) -> Self {
        let (clock, floods, blame) = Default::default();
        Self { clock, twins: Twins::new(identity, seed), floods, blame }
    }

    pub(crate) fn identity(&self) -> &Identity {
        self.twins.identity()
    }

    /// Since the Unix epoch, once enough relays have told the time that jammers cannot move it.
    pub fn network_time(&self, now: Time) -> Option<Duration> {
        self.clock.read(now)
    }

    /// False until the relays have been asked for a twin, and while one is alive.
    pub fn serves(&self) -> bool {
        self.twins.serves()
    }

    /// Another running copy of this office has proved itself. This one sends and gets no bodies meanwhile.
    pub fn is_standing_down(&self) -> bool {
        self.twins.is_standing_down()
    }

    pub fn set_start(&mut self, start: StartRank, past: Past, has_predecessor: bool) {
        (self.twins.start, self.twins.past) = (Some(start), past);
        self.floods.has_predecessor = has_predecessor;
    }

    pub fn on_start_stored(&mut self, now: Time, links: &mut Links) {
        self.twins.on_start_stored(now, links);
    }

    pub fn on_progress(&mut self, raise: impl FnMut(&mut StartRank), gap: Time) {
        self.twins.start.iter_mut().for_each(raise);
        self.twins.news.on_delivery(gap);
    }

    pub fn tell_every_relay(&mut self) {
        self.twins.news.tell_all();
    }

    pub fn press_news(&mut self) {
        self.twins.hearing = Some(Default::default());
    }

    pub fn seek_hearing(&mut self, now: Time, links: &mut Links, pause: Time) -> Option<(Vec<Slot>, Time)> {
        self.twins.seek_hearing(now, links, pause)
    }

    /// What the relays have been told, and from when they would hear at once of more.
    pub fn quiet_from(&self) -> Option<(StartRank, Time)> {
        Some((self.twins.start?, self.twins.news.quiet_from()))
    }

    /// No pause holds the last deliveries back any longer.
    pub fn begin_stop(&mut self) {
        self.twins.news.hurry();
    }

    pub fn ask_the_time_with_news(&mut self, jammers: usize) {
        self.twins.news.pings_wanted = self.clock.answers_lacking(jammers);
    }

    pub fn take_links_to_ping(&mut self) -> Vec<LinkId> {
        std::mem::take(&mut self.twins.news.to_ping)
    }

    pub fn take_frames_of_news(&mut self) -> usize {
        std::mem::take(&mut self.twins.news.told)
    }

    pub fn has_untold_deliveries(&self) -> bool {
        self.twins.news.is_untold()
    }

    pub fn witnesses_of_missed_start(&self) -> usize {
        self.twins.saw_missed_start.len()
    }

    pub fn is_forgotten(&self, links: &Links) -> bool {
        self.twins.is_forgotten(links)
    }

    pub fn lacks_witnesses(&self, links: &Links) -> bool {
        self.twins.lacks_witnesses(links)
    }

    /// Whether the sender has tagged under this office's key for so long that none of its older frames is on its way.
    pub fn knows_this_key(&self, now: Time, links: &Links, from: OfficeId) -> bool {
        self.blame.is_proved(now, links.roster(), from)
    }

    pub fn bad_frames(&self, operator: OperatorId) -> u64 {
        self.blame.bad_frames(operator)
    }

    /// Tells the relays which senders' frames this member is to get.
    pub fn set_assignment(&mut self, now: Time, links: &mut Links, incarnation: Incarnation, assignment: Assignment) {
        self.twins.set_assignment(now, links, incarnation, assignment);
    }

    pub fn note_good_tag(&mut self, now: Time, links: &Links, from: OfficeId) {
        self.blame.note_good_tag(now, links.roster(), from, links.tuning().key_change_time());
    }

    /// For a bad tag that may be under this office's former key, and so counts against nobody.
    pub fn note_old_tag(&mut self, links: &Links, from: OfficeId) {
        self.blame.doubt(links.roster(), from);
    }

    /// For a body that does not parse or fails its tag.
    pub fn note_bad_tag(&mut self, now: Time, links: &Links, from: OfficeId, back: Lane) {
        self.blame.note_bad_tag(now, links.roster(), from, back, links.tuning().key_change_time());
    }

    pub fn floods(&mut self) -> &mut Floods {
        &mut self.floods
    }

    /// Comes before anything else is sent on the link.
    pub fn on_up(&mut self, now: Time, links: &mut Links, link: LinkId, slot: Slot) {
        self.twins.on_up(now, links, link, slot);
        self.floods.on_up(now, links, link, slot);
    }

    pub fn on_down(&mut self, link: LinkId) {
        self.twins.on_down(link);
        self.floods.on_down(link);
    }

    pub fn on_frame(&mut self, now: Time, links: &mut Links, origin: Origin, frame: &Frame) {
        let (Self { clock, twins, floods, .. }, Origin { link, slot, pinged_at, round_trip }) = (self, origin);
        clock.notice_sleep(now);
        if let Frame::Clock { clock_ms } | Frame::Pong { clock_ms: Some(clock_ms), .. } = frame {
            clock.note_if_ahead(now, slot, *clock_ms, links.tuning().clock_life, links.roster().rules());
        }
        match frame {
            Frame::Pong { clock_ms, .. } => {
                twins.hearing.iter_mut().for_each(|hearing| hearing.on_pong(slot, pinged_at));
                // A slow exchange makes no deadline early, and none late by more than it took.
                if let Some((ms, pinged_at)) = clock_ms.zip(pinged_at) {
                    let rules = links.roster().rules();
                    if now < pinged_at + links.tuning().timeout {
                        clock.note(now, slot, ms, links.tuning().clock_life, rules);
                    }
                    clock.on_recheck_answer(now, slot, pinged_at, ms, rules);
                    // A stamp is final, so it takes no ping that a cut has held up.
                    if now < pinged_at + round_trip.unwrap_or_default() + links.link_tuning().timeout {
                        clock.on_answer(now, slot, pinged_at, ms, rules);
                    }
                }
                twins.on_heard(now, links, || clock.read(now));
            }
            Frame::Beat { .. } => twins.on_heard(now, links, || clock.read(now)),
            Frame::Deliver { body, .. } => floods.on_arrival(now, cost_on_link(body.len()) as u64),
            Frame::Vacancy { after_ms, has_missed_a_start, last_start } => {
                if has_missed_a_start.is_some() || last_start.is_some_and(|last| twins.past.lacks(last)) {
                    twins.saw_missed_start.insert(slot);
                } else if last_start.is_some_and(|last| twins.past.is_borne_out_by(last)) {
                    twins.saw_own_start.insert(slot);
                }
                twins
                    .saw_known_start
                    .extend(last_start.filter(|last| twins.past.is_remembered_by(*last)).map(|_| slot));
                twins.on_vacancy(now, slot, Time::from_millis((*after_ms).into()));
            }
            Frame::Twin { nonce, proof } => {
                twins.on_heard(now, links, || clock.read(now));
                twins.on_twin_frame(now, links, link, *nonce, proof.as_deref());
            }
            _ => {}
        }
    }

    /// `has_linked` says that the office has most of the links that it will get. Returns when to be called again.
    pub fn advance(&mut self, now: Time, links: &mut Links, rng: &mut fastrand::Rng, has_linked: bool) -> Time {
        let floods_due = self.floods.advance(now, links);
        self.twins.advance(now, links, rng, has_linked).min(self.blame.advance(now, links.roster())).min(floods_due)
    }
}
