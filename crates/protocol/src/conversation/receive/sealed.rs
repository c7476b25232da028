//! This peer's mail when it comes sealed, by way of a mailbox, and the receipts that go back for it.

use super::sealed_state::{SealedMail, Untold};
use super::{Receiver, incoming_id};
use crate::conversation::context::Context;
use crate::order::{Due, Release};
use crate::store::{Content, Era, Incoming, inbox_disk_for};
use crate::wire::{Control, Docket, Item, Receipt};
use crate::{Incarnation, Time, Warning};
use splitmesh_roster::OfficeId;

impl Receiver {
    fn untold(&mut self, cx: &Context, came_by: OfficeId) -> &mut Untold {
        let ((asked, refused, is_awaited), [since, latest]) = (Default::default(), [cx.now; 2]);
        let new = Untold { came_by, since, latest, asked, refused, is_awaited, knew: None };
        let untold = self.sealed.get_or_insert_default().untold.get_or_insert(new);
        untold.latest = latest;
        untold
    }

    /// `key` is the hash of the sender's key. Returns whether a message was released.
    pub fn on_sealed(
        &mut self,
        cx: &mut Context,
        (docket, content): (Docket, Content),
        came_by: OfficeId,
        key: u64,
    ) -> bool {
        let (outcome, is_inquiry) = match docket.item {
            _ if docket.withdraws_in.is_some_and(|epoch| epoch < cx.lineage.living.era.epoch) => (None, false),
            Item::Message { seq, in_doubt } => (self.release(cx, &docket, (seq, in_doubt, content), key), false),
            Item::Inquiry => (
                (self.cursors.has_predecessor(&docket) && !self.cursors.has_damage_in(docket.stream)).then_some(false),
                true,
            ),
            Item::Tombstone(_) => {
                let tombstones = &mut self.sealed.get_or_insert_default().tombstones;
                tombstones.retain(|kept| {
                    (kept.stream, kept.incarnation, kept.item) != (docket.stream, docket.incarnation, docket.item)
                });
                tombstones.truncate(cx.tuning.tombstones - 1);
                tombstones.push(docket.clone());
                (Some(false), false)
            }
        };
        self.apply_tombstones(cx, came_by);
        let untold = self.untold(cx, came_by);
        docket.asks.iter().for_each(|(incarnation, from)| untold.ask((docket.stream, *incarnation), *from, cx.tuning));
        if outcome.is_none() && untold.refused.len() < Control::MAX_QUEUES {
            untold.refused.insert(docket.stream, docket.round);
        }
        untold.is_awaited |= is_inquiry;
        untold.knew = docket.knew;
        outcome == Some(true)
    }

    /// A tombstone can overtake the mail before it, and then waits for that.
    fn apply_tombstones(&mut self, cx: &mut Context, came_by: OfficeId) {
        while let Some(SealedMail { tombstones, .. }) = self.sealed.as_deref_mut()
            && let Some(at) = tombstones.iter().position(|docket| self.cursors.has_predecessor(docket))
        {
            let docket = tombstones.remove(at);
            if let Item::Tombstone(end) = docket.item
                && self.cursors.skip_for(cx, &docket, end).is_some()
            {
                let untold = self.untold(cx, came_by);
                docket
                    .asks
                    .iter()
                    .for_each(|(incarnation, from)| untold.ask((docket.stream, *incarnation), *from, cx.tuning));
            }
        }
    }

    /// `None` if it is refused, and otherwise whether it is new.
    fn release(
        &mut self,
        cx: &mut Context,
        docket: &Docket,
        (seq, in_doubt, content): (u64, bool, Content),
        key: u64,
    ) -> Option<bool> {
        let place = (docket.stream, docket.incarnation, content.envelope.position.unwrap_or(seq));
        let (id, disk) = (incoming_id(cx, place, seq), inbox_disk_for(content.body.len()));
        (place.2.max(seq) < u64::MAX).then_some(())?;
        match self.cursors.judge(cx, docket, seq, &content.envelope, key) {
            Release::Due => {}
            Release::Forgotten => return self.cursors.skip_for(cx, docket, place.2 + 1).map(|()| false),
            Release::Refused => return None,
            Release::Passed => {
                if self.cursors.is_damaged(place) {
                    self.cursors.heal(cx, place, id, content);
                }
                return Some(false);
            }
        }
        if self.cursors.uncollected_bytes(place.0.priority()) + disk > cx.room.inbox {
            cx.warn_about_peer(Warning::InboxFull);
            return None;
        }
        self.cursors.skip_for(cx, docket, place.2)?;
        cx.room.inbox -= disk;
        self.cursors.deliver(cx, Due { place, in_doubt }, (id, content), Era { key, epoch: docket.epoch });
        self.cursors.on_released(cx, docket, key);
        // The same message may be on its way directly.
        self.transfers.take(place);
        self.transfers.note_finished(place.1, seq..seq + 1);
        Some(true)
    }

    pub fn is_in_offer(&self, incarnation: Incarnation) -> bool {
        self.is_offered(incarnation) == Some(true)
    }

    /// The sender may never be online to hear of it directly.
    pub fn tell_by_mailbox(&mut self, cx: &Context, message: &Incoming, mailbox: OfficeId) {
        self.untold(cx, mailbox).ask((message.stream, message.id.incarnation), message.position, cx.tuning);
    }

    /// A receipt that is due, and the mailbox that the mail came by. Otherwise when to look again.
    pub fn sealed_receipt(&mut self, cx: &Context, is_in_touch: bool) -> Result<(Receipt, OfficeId), Time> {
        let ([least, most], gap) = (cx.tuning.sealed_receipt_delays, cx.tuning.sealed_receipt_gap);
        self.sealed
            .take_if(|sealed| sealed.untold.is_none() && sealed.tombstones.is_empty() && sealed.paid_at <= cx.now);
        let sealed = self.sealed.as_mut().ok_or(Time::MAX)?;
        let Untold { since, latest, .. } = *sealed.untold.as_ref().ok_or(Time::MAX)?;
        let quiet_at = if cx.room.is_fetching { cx.now } else { latest } + least;
        let due = quiet_at.min(since + most).max(sealed.paid_at.saturating_sub(gap * cx.tuning.sealed_receipt_burst));
        if cx.now < due {
            return Err(due);
        }
        let store = cx.lineage.store.filter(|_| cx.lineage.is_current).ok_or(Time::MAX)?;
        let goes_directly = is_in_touch && self.offer.is_some();
        let mut untold = sealed.untold.take().filter(|untold| untold.is_awaited || !goes_directly).ok_or(Time::MAX)?;
        sealed.paid_at = sealed.paid_at.max(cx.now) + gap;
        let (refused, most) = (std::mem::take(&mut untold.refused), cx.tuning.queues_per_sealed_receipt);
        // A refusal counts only once in a round, so its streams are told of in the same receipt.
        let mut asked: Vec<_> = std::mem::take(&mut untold.asked).into_iter().collect();
        asked.sort_by_key(|((stream, _), _)| !refused.contains_key(stream));
        let (mut queues, mut room) = (Vec::new(), most * Control::MAX_RANGES / Control::MAX_QUEUES);
        for (key, from) in asked {
            let mut rest = Some(from);
            if queues.len() < most && room > 0 {
                let told;
                (told, rest) = self.cursors.tell(key, from, &mut room);
                queues.push(told);
            }
            untold.asked.extend(rest.map(|from| (key, from)));
        }
        let vouches = untold.knew.map(|knew| (knew, knew == cx.incarnation() || cx.lineage.vouches_for(knew)));
        let came_by = untold.came_by;
        sealed.untold = Some(untold).filter(|untold| !untold.asked.is_empty());
        Ok((Receipt { store, queues, refused: refused.into_iter().collect(), vouches }, came_by))
    }
}
