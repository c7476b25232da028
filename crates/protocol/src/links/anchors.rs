//! What the anchor has told this relay, in answer to its own pings. Nothing here is ever taken at second hand.

use super::Links;
use crate::{LinkId, Time};
use splitmesh_roster::{AnchorTerm, Edition, OfficeId, PublicKey, Roster};
use std::collections::BTreeMap;

#[derive(Default)]
struct Word {
    key: Option<PublicKey>,
    vouched_until: Time,
    /// The last that it held, with all its members.
    holds: Option<Edition>,
    /// The link on which it last vouched, unless it has since declined or fallen silent there.
    vouches_on: Option<LinkId>,
    /// It is pinged unless it has spoken since.
    doubted_at: Time,
    next_turn_to_doubt: Option<Time>,
}

/// One entry for each acting anchor.
#[derive(Default)]
pub(super) struct Anchors(BTreeMap<OfficeId, Word>);

impl Anchors {
    pub fn follow(&mut self, roster: &Roster) {
        let mut before = std::mem::take(&mut self.0);
        for id in roster.acting_anchors() {
            let key = roster.office(id).map(|office| office.key);
            self.0.insert(
                id,
                before.remove(&id).filter(|word| word.key == key).unwrap_or(Word { key, ..Word::default() }),
            );
        }
    }

    pub fn note(&mut self, office: OfficeId, link: LinkId, vouched_until: Option<Time>, holds: Option<Edition>) {
        if let Some(word) = self.0.get_mut(&office) {
            word.vouched_until = word.vouched_until.max(vouched_until.unwrap_or_default());
            word.vouches_on = vouched_until.map(|_| link).or(word.vouches_on.filter(|other| *other != link));
            word.holds = holds.or(word.holds);
        }
    }

    pub fn doubt(&mut self, now: Time) {
        self.0.values_mut().for_each(|word| word.doubted_at = now);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn vouch(&self, now: Time) -> bool {
        self.0.values().any(|word| now < word.vouched_until)
    }
}

impl Links {
    /// For a relay.
    pub fn anchor_may_lack_rules(&self) -> bool {
        self.anchors.0.values().any(|word| word.holds != Some(self.roster.edition()))
            || !self.witnesses.anchors.unlisted().is_empty()
    }

    pub fn restore_anchors(&mut self, terms: Vec<AnchorTerm>) {
        self.witnesses.anchors.follow(&self.roster, terms);
    }

    pub fn poll_anchors(&mut self) -> Option<Vec<AnchorTerm>> {
        self.witnesses.anchors.poll_unsaved()
    }

    fn is_at_hand(&self, word: &Word) -> bool {
        word.vouches_on.is_some_and(|link| self.is_up(link))
    }

    /// For a relay: whether an anchor is linked to it, and vouched when it was last asked.
    pub fn has_anchor_at_hand(&self) -> bool {
        self.anchors.0.values().any(|word| self.is_at_hand(word))
    }

    /// A silent cut closes no link, and pings from all relays would fill a thin one. So they take turns, and one that misses
    /// the anchor makes its neighbours doubt it.
    fn doubt_anchor_in_turn(&mut self, now: Time, anchor: OfficeId) {
        let Some(word) = self.anchors.0.get_mut(&anchor).filter(|it| it.next_turn_to_doubt <= Some(now)) else {
            return;
        };
        let (period, [a, b, ..]) =
            (self.tuning.relay.anchor_turn() * self.roster.relays().count() as u32, self.identity.public().0);
        let first = period / (1 << 16) * u16::from_le_bytes([a, b]).into();
        word.doubted_at = word.doubted_at.max(word.next_turn_to_doubt.unwrap_or_default());
        word.next_turn_to_doubt = Some(now + word.next_turn_to_doubt.map_or(first, |_| period));
    }

    /// For a relay. While a quorum confirms it and the rules stay the same, the anchor is asked only if it is quiet and in doubt.
    pub fn ask_anchor(&mut self, now: Time, anchor: OfficeId, link: LinkId, lacks_quorum: bool) {
        self.doubt_anchor_in_turn(now, anchor);
        let (Some(word), Some(state)) = (self.anchors.0.get(&anchor), self.table.get(&link)) else { return };
        let is_ageing = now + self.tuning().anchor_life() * 2 / 3 >= word.vouched_until;
        let is_due = lacks_quorum && is_ageing || word.holds != Some(self.roster.edition()) || !self.is_at_hand(word);
        let is_quiet = state.heard_at < word.doubted_at && now >= state.heard_at + self.tuning().anchor_life();
        match state.pinged_at {
            None if is_due || is_quiet => self.ping(now, link),
            Some(at) if is_quiet && now >= at + self.tuning().timeout => self.anchors.note(anchor, link, None, None),
            _ => {}
        }
    }
}
