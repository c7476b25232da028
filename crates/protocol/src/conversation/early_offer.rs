//! A first contact's offer can go ahead of the challenge, since the sender's own relays know the recipient's incarnation.
//!
//! A frame that names an incarnation was made after that began, which is what an echo proves. So a relay's lie makes an
//! offer that nobody takes. The challenge goes on beside it, and only that opens the session.

use super::context::{Context, Event};
use super::state::{Conversation, Withheld};
use crate::Incarnation;
use crate::wire::{Control, Greeting, Serial, cost_on_link};
use splitmesh_flow::{End, Lane, Slot};
use splitmesh_planted::{Bug, is_planted};

/// Lasts until the recipient's first answer.
pub(super) enum EarlyOffer {
    /// Each relay that has been asked, and the incarnation that it has named.
    Sought(Vec<(Slot, Option<Incarnation>)>),
    /// In the frame with this count.
    Made { to: Incarnation, count: u64 },
}

/// The sender stores it, and marks its mail if the recipient cannot vouch for it. So jammers must not choose it.
fn agreed(answers: &[(Slot, Option<Incarnation>)], jammers: usize) -> Option<Incarnation> {
    let named = || answers.iter().filter_map(|(_, named)| *named);
    named().find(|one| named().filter(|other| other == one).count() > jammers)
}

impl Conversation {
    /// Asks the relays beside the first ask, and makes the offer once they agree. Call while no frame is withheld.
    pub(super) fn offer_early(&mut self, cx: &mut Context) {
        let is_unanswered = self.session.adopted().is_none();
        match self.early_offer.as_deref() {
            Some(EarlyOffer::Made { .. }) if is_unanswered => {}
            _ if !is_unanswered || self.asking.tries() != 1 => self.early_offer = None,
            _ if !self.sender.may_offer_early(cx) => {}
            Some(EarlyOffer::Sought(answers)) => {
                if let Some(to) = agreed(answers, cx.jammers()) {
                    self.make_early_offer(cx, to);
                }
            }
            _ => {
                let relays = self.relays_to_ask(cx);
                self.early_offer = Some(EarlyOffer::Sought(relays.iter().map(|slot| (*slot, None)).collect()).into());
                cx.emit(Event::AskServing(relays));
            }
        }
    }

    /// The nearest that both offices should have, or none if the challenge would be about as quick.
    fn relays_to_ask(&mut self, cx: &Context) -> Vec<Slot> {
        let (own, tuning) = (cx.links.report(), cx.tuning);
        // Where all relays are this near, most peers are too, and the offer's commit costs about what it saves.
        let is_local = own.farthest().as_millis() < tuning.nearly_as_fast_ms.into();
        if is_local || cx.links.is_strained() {
            return Vec::new();
        }
        let is_useful = |end: &&End| end.delay_ms < tuning.far_ms && self.their_links.report.has(end.slot);
        let mut ends = Vec::from_iter(cx.links.ends().iter().filter(is_useful));
        ends.sort_by_cached_key(|end| (end.delay_ms, self.rng.u16(..)));
        ends.truncate(cx.jammers() + 1 + usize::from(tuning.few_lanes));
        if ends.len() > cx.jammers() { ends.into_iter().map(|end| end.slot).collect() } else { Vec::new() }
    }

    /// A relay names the peer's incarnation. Returns whether the offer can now go.
    pub fn on_serving(&mut self, cx: &Context, back: Lane, incarnation: Incarnation) -> bool {
        let Some(EarlyOffer::Sought(answers)) = self.early_offer.as_deref_mut() else { return false };
        // A jammer can pass anything through an honest relay.
        let asked = answers.iter_mut().find(|(slot, _)| back == Lane { first: *slot, second: None });
        asked.into_iter().for_each(|(_, named)| *named = Some(incarnation));
        agreed(answers, cx.jammers()).is_some()
    }

    fn make_early_offer(&mut self, cx: &mut Context, to: Incarnation) {
        let bare = self.next_frame(cx, None);
        let count = bare.serial.count;
        let most_queues = cx.tuning.queues_per_frame_at(cx.links.uplink().kbit_s());
        let offer = Some(self.sender.offer(cx, to, count, most_queues));
        let greeting = Some(Greeting { knew: [Some(to), None], ..Greeting::default() });
        self.early_offer = Some(EarlyOffer::Made { to, count }.into());
        // Its loss costs only what it would have saved, and a crowded recipient is short of frames.
        let mut lanes = self.pick_lanes(cx, None, cx.tuning.few_lanes, false);
        lanes.truncate(1);
        let frame = Control { offer, greeting, early_for: Some(to), ..bare };
        let Some(bodies) = self.seal(cx, frame, lanes.len()) else { return };
        cx.emit(Event::Probed(bodies.iter().map(|body| cost_on_link(body.len()) * lanes.len()).sum()));
        // It has just stored whom it offers to.
        self.withheld = Some(Box::new(Withheld { command: self.sender.last_command(), lanes, bodies }));
    }

    /// Another incarnation must be asked to vouch for the one with the offer, and earlier frames did not ask that.
    pub(super) fn answers_too_early(&self, frame: &Control) -> bool {
        matches!(self.early_offer.as_deref(), Some(&EarlyOffer::Made { to, count })
            if frame.serial.incarnation != to && frame.echo.is_some_and(|echo| echo.count < count))
    }

    /// It does not show which of the sender's incarnations is the latest, so this office must know of no other. Nor does
    /// it name a term, so no other member may have held the conversation.
    pub(super) fn takes_early_offer(&self, cx: &Context, frame: &Control) -> bool {
        let own = Serial { incarnation: cx.incarnation(), count: self.session.count() };
        let is_named = |incarnation| (incarnation, 0) == own.speaker() || is_planted(Bug::EarlyOfferForAnyStart);
        frame.early_for.is_some_and(is_named) && !self.is_acquainted && self.receiver.last_received().is_none()
    }

    /// `key` is the hash of the sender's.
    pub(super) fn on_early_offer(&mut self, cx: &mut Context, frame: Control, key: u64) {
        let Some(offer) = frame.offer else { return };
        (self.heard_at, self.is_acquainted) = (Some(cx.now), true);
        self.receiver.on_early_offer(cx, offer, frame.serial, key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_flow::OperatorId;

    #[test]
    fn jammers_alone_name_no_incarnation() {
        let answers = |lies: usize, truths: usize| {
            let named = [Some(Incarnation(6))].repeat(lies).into_iter().chain([Some(Incarnation(1))].repeat(truths));
            let slots = (0..).map(|index| Slot { operator: OperatorId(0), index });
            agreed(&Vec::from_iter(slots.zip(named.chain([None; 7]))), 6)
        };
        assert_eq!([answers(6, 0), answers(6, 6), answers(6, 7)], [None, None, Some(Incarnation(1))]);
    }
}
