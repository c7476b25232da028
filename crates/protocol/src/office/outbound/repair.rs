//! Sends again what the recipient says it lacks, and gives up on a ledger that cannot finish.

use super::Outbound;
use super::flight::{Stage, Wave};
use super::launch::urgency;
use crate::office::driver::Reason;
use crate::office::routes::Routes;
use crate::office::shared::Shared;
use crate::office::view::View;
use crate::wire::{Account, Bits, PartialAccount, Talk};
use crate::{MessageId, Time};
use splitmesh_flow::{Permit, Slot};
use splitmesh_roster::OfficeId;

const RECHECK: Time = Time::from_millis(200);
const STRANDED_AFTER: Time = Time::from_secs(600);

/// The first undelivered message, the most shares of it that the recipient has had, and since when.
pub(super) struct Stall {
    id: MessageId,
    most_shares: usize,
    since: Time,
}

impl Outbound {
    /// The recipient's report has changed. Waiting for its account to say the same would cost a round trip.
    pub fn top_up(&mut self, shared: &Shared, view: &View) {
        let routes = Routes { reach: &shared.links, theirs: &view.report };
        for flight in self.flights.values_mut() {
            if let Stage::Flying(permit, wave) = &mut flight.stage {
                wave.top_up(permit, &routes);
            }
        }
    }

    pub(super) fn repair(
        &mut self,
        now: Time,
        shared: &mut Shared,
        view: &View,
        account: &Account,
        partials: &[PartialAccount],
    ) {
        let jammers = usize::from(shared.links.roster().rules().policy.jammers);
        let (mut listed_ahead, mut first_short, mut repair_bytes) = (partials.len(), None, 0);
        for (position, flight) in self.flights.values_mut().enumerate() {
            let id = flight.id;
            let sharings = || partials.iter().filter(|partial| (partial.run, partial.seq) == (id.run, id.seq));
            let unlisted_may_be_held = listed_ahead == 0 && partials.len() == Talk::MAX_PARTIALS;
            listed_ahead = listed_ahead.saturating_sub(sharings().count());
            let Stage::Flying(permit, wave) = &mut flight.stage else { continue };
            let Some((_, count)) = wave.awaiting.filter(|(due, count)| now >= *due && account.offer_count > *count)
            else {
                continue;
            };
            let nothing = Bits::default();
            let have = match sharings().find(|partial| partial.sharing == wave.sharing() || partial.have.is_none()) {
                Some(partial) => partial.have.as_ref().filter(|_| partial.is_stalled()),
                None if unlisted_may_be_held => None,
                None => (listed_ahead > 0 || account.idle_ms >= Account::STALL_MS).then_some(&nothing),
            };
            let Some(have) = have else {
                wave.awaiting = Some((now + RECHECK, count));
                continue;
            };
            if have.count() == 0 {
                flight.granted = false;
                self.grant_asked_for = None;
            } else {
                shared.links.probe(now, wave.failed_slots(permit, have));
            }
            wave.repair(have, (jammers + 2) << wave.repairs.min(8));
            // It queues afresh, or a recipient that denied everything would stay ahead of all others for ever.
            repair_bytes += flight.unsent_bytes();
            flight.urgency = flight.urgency.max(urgency(now, shared, repair_bytes));
            shared.counters.repairs += 1;
            first_short = first_short.or((position == 0).then_some((id, have.count())));
        }
        match first_short {
            Some((id, shares)) => self.watch_stall(now, shared, view, id, shares),
            // A long message that is still arriving needs no closer watch, but is getting somewhere.
            None if account.idle_ms < Account::STALL_MS => self.progress_at = now,
            None => {}
        }
    }

    fn watch_stall(&mut self, now: Time, shared: &mut Shared, view: &View, id: MessageId, shares: usize) {
        let Some(stall) = self.stall.as_mut().filter(|stall| stall.id == id && shares <= stall.most_shares) else {
            self.stall = Some(Stall { id, most_shares: shares, since: now });
            return self.note_progress(now);
        };
        let stalled_for = now - stall.since;
        shared.links.be_eager(now);
        let payload_len = self.backlog.get(id).map_or(0, |message| message.payload_len);
        if stalled_for >= STRANDED_AFTER {
            if self.plan(now, shared, view, payload_len).is_some() {
                self.give_up(shared, id, Reason::Stranded);
            }
            // With no plan either, the relays that come back get their full time to finish it.
            self.stall = None;
        }
    }
}

/// After a wave that ran out of lanes, opens links to slots that hold the shares left over, and asks the peer to.
pub(super) fn ask_for_links(
    now: Time,
    shared: &mut Shared,
    view: &View,
    (permit, wave): (&Permit, &mut Wave),
    peer: OfficeId,
    please_link: &mut Vec<Slot>,
) {
    let mut unroutable = std::mem::take(&mut wave.unroutable);
    if wave.is_short() {
        shared.rng.shuffle(&mut unroutable);
        let routes = Routes { reach: &shared.links, theirs: &view.report };
        let needed: Vec<_> =
            unroutable.into_iter().map(|index| routes.links_needed(permit, index, &mut shared.rng)).collect();
        please_link.extend(needed.iter().filter_map(|(_, theirs)| *theirs));
        please_link.truncate(Talk::MAX_PLEASE_LINK);
        shared.links.demand(now, peer, needed.iter().filter_map(|(own, _)| *own).collect());
    }
}
