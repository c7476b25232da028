//! Asks relays whether a recipient is linked to them, so that mail for one that has shut down need not wait for asks to time out.
//!
//! A wrong answer costs only a sealed copy that was not needed, and no answer only time.

use crate::Time;
use crate::conversation::{Context, Event};
use crate::links::witnesses_asked;
use crate::wire::{Body, LinkReport};
use splitmesh_flow::{Lane, Slot};

/// Lasts while an ask is unanswered, or while mail waits for the recipient's budget.
#[derive(Default)]
pub(crate) struct Absence {
    /// Each relay that has been asked, and whether it has said that the recipient is not linked.
    asked: Vec<(Slot, bool)>,
    watch_again_at: Time,
}

impl Absence {
    pub fn is_proved(&self, cx: &Context) -> bool {
        self.asked.iter().filter(|(_, is_absent)| *is_absent).count() > cx.jammers()
    }

    /// Returns whether it is news.
    pub fn on_absent(&mut self, relay: Slot) -> bool {
        let asked = self.asked.iter_mut().find(|(slot, _)| *slot == relay);
        asked.is_some_and(|(_, is_absent)| !std::mem::replace(is_absent, true))
    }

    /// Seeks afresh from time to time, and returns when it next will.
    pub fn watch(&mut self, cx: &mut Context, theirs: &LinkReport, rng: &mut fastrand::Rng) -> Time {
        if cx.now >= self.watch_again_at {
            *self = Self { asked: Vec::new(), watch_again_at: cx.now + cx.tuning.longest_probe_of_stranger() };
        }
        self.seek(cx, theirs, false, rng);
        self.watch_again_at
    }

    /// Asks a few of the relays that both offices should have. Once there is a sign of absence, it asks enough for a proof.
    pub fn seek(&mut self, cx: &mut Context, theirs: &LinkReport, has_timed_out: bool, rng: &mut fastrand::Rng) {
        let is_suspected = has_timed_out || self.asked.iter().any(|(_, is_absent)| *is_absent);
        let wanted = if is_suspected { witnesses_asked(cx.links.roster()) } else { cx.tuning.few_lanes.into() };
        if self.asked.len() >= wanted {
            return;
        }
        let is_new = |slot: &Slot| theirs.has(*slot) && self.asked.iter().all(|(asked, _)| asked != slot);
        let relays =
            rng.choose_multiple(cx.links.ends().iter().map(|end| end.slot).filter(is_new), wanted - self.asked.len());
        self.asked.extend(relays.iter().map(|slot| (*slot, false)));
        let lanes = relays.into_iter().map(|first| Lane { first, second: None });
        cx.emit(Event::Control(lanes.collect(), Body::SEEK.to_vec()));
    }
}
