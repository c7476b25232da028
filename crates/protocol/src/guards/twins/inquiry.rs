//! Decides from the relays' answers when an office has waited long enough for a twin to speak.

use crate::Time;
use crate::links::Links;
use splitmesh_flow::Slot;
use std::collections::BTreeMap;

struct Answer {
    /// When the relay will have shown that no twin is there.
    vacant_at: Time,
    /// It is among the first to link. Those are the best ranked, which a twin has chosen too.
    is_among_first: bool,
    /// It holds no link that serves, dead or alive.
    is_empty: bool,
}

pub(super) struct Inquiry {
    answers: BTreeMap<Slot, Answer>,
    /// When to ask all the relays again.
    pub repeat_at: Time,
}

impl Default for Inquiry {
    fn default() -> Self {
        Self { answers: BTreeMap::new(), repeat_at: Time::MAX }
    }
}

impl Inquiry {
    /// Returns whether the relay is to get a nonce. Only the first do, since each costs a twin an answer.
    pub fn ask(&mut self, now: Time, links: &Links, relay: Slot) -> bool {
        self.repeat_at = self.repeat_at.min(now + links.tuning().upkeep_pause);
        let is_among_first = self.answers.len() <= 4 * jammers(links);
        let unanswered = Answer { vacant_at: now + links.link_tuning().timeout, is_among_first, is_empty: false };
        self.answers.entry(relay).or_insert(unanswered).is_among_first
    }

    pub fn on_vacancy(&mut self, now: Time, relay: Slot, after: Time) {
        if let Some(answer) = self.answers.get_mut(&relay) {
            (answer.vacant_at, answer.is_empty) = (now + after, after.is_zero());
        }
    }

    /// Jammers can neither delay it, nor hide a twin that is on half of the first relays.
    pub fn ends_at(&self, links: &Links, has_linked: bool, awaits_witnesses: bool) -> Time {
        let jammers = jammers(links);
        let empty = self.answers.values().filter(|answer| answer.is_among_first && answer.is_empty).count();
        if empty > 3 * jammers && !awaits_witnesses {
            return Time::ZERO;
        }
        // A busy twin has lately spoken on only some of its links, and after days off few relays remember the office. So every relay is heard.
        if !has_linked {
            return Time::MAX;
        }
        let mut times: Vec<Time> = self.answers.values().map(|answer| answer.vacant_at).collect();
        times.sort_unstable();
        times.into_iter().nth_back(jammers.min(self.answers.len() / 2)).unwrap_or(Time::MAX)
    }
}

/// As many as the first relays can outvote, in a network that is too small for its policy.
fn jammers(links: &Links) -> usize {
    links.roster().relays().take(4 * links.jammers() + 1).count().saturating_sub(1) / 4
}
