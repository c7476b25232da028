//! What a relay tells its own operator, whose key is no member's.

use super::Links;
use crate::wire::Frame;
use crate::{LinkId, Time};
use splitmesh_roster::{Signer, Versions};

impl Links {
    pub(super) fn answer_roll_call(&mut self, now: Time, link: LinkId, versions: &Versions) {
        let Some((state, seat)) = self.table.get_mut(&link).zip(self.witnesses.seat()) else { return };
        let caller = state.key.and_then(|key| self.roster.signer_with(key));
        if caller != Some(Signer::Operator(seat.slot.operator)) || std::mem::replace(&mut state.is_answered, true) {
            return;
        }
        let in_touch = seat.in_touch.iter().copied().collect();
        let roll = Frame::Roll { has_quorum: self.witnesses.confirm_rules(now), in_touch };
        for update in self.roster.updates_since(versions) {
            self.send_upkeep(link, &Frame::Update(Box::new(update)));
        }
        self.send_upkeep(link, &roll);
    }
}
