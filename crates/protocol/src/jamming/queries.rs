//! Rules out the sender's link before a missing share is held against its relay.
//!
//! Spare shares hide a dead link from its sender for many minutes. So the recipient asks, and the sender pings those
//! relays. A pong on the link that carried the share shows that the relay got it.

use super::short_links::ShortLinks;
use crate::Time;
use crate::link_manager::{LinkManager, Purpose};
use crate::wire::{Sequel, TransferId, Waybill};
use splitmesh_flow::Slot;
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

/// Well past a recipient's judgement, and a sender's answer.
const KEPT_FOR: Time = Time::from_secs(90);
const PONGS_WITHIN: Time = Time::from_secs(4);

/// The relays that this office has named to a peer, for one transfer.
pub(super) struct Listing {
    pub peer: OfficeId,
    pub transfer: TransferId,
    pub begun_at: Time,
    pub slots: Vec<Slot>,
    /// A relay that both reach.
    pub through: Slot,
}

#[derive(Default)]
pub(super) struct Queries {
    pub unsent: Vec<Listing>,
    /// By whether it is a query, and so of the peer's transfer.
    sent: BTreeMap<(OfficeId, TransferId, bool), Listing>,
    /// With when each is due.
    answers: Vec<(Time, Listing)>,
}

impl Queries {
    pub fn on_sent(&mut self, now: Time, listing: Listing, is_query: bool) {
        self.sent.retain(|_, it| now < it.begun_at + KEPT_FOR);
        self.sent.insert((listing.peer, listing.transfer, is_query), listing);
    }

    pub fn awaits(&self, now: Time, peer: OfficeId) -> bool {
        self.sent.values().any(|it| it.peer == peer && now < it.begun_at + KEPT_FOR)
    }

    /// What both offices have named. Each listing is taken once, so a replay or a thief causes little.
    fn take_common(&mut self, from: OfficeId, reply: &Waybill) -> Option<Listing> {
        let mut listing = self.sent.remove(&(from, reply.transfer, reply.sequel == Some(Sequel::Answer)))?;
        listing.slots.retain(|slot| reply.listed().any(|theirs| theirs == *slot));
        Some(listing)
    }

    pub fn on_query(&mut self, now: Time, links: &mut LinkManager, from: OfficeId, through: Slot, query: &Waybill) {
        if let Some(listing) = self.take_common(from, query)
            && links.affords(now, Purpose::Surveying, listing.slots.len())
        {
            listing.slots.iter().for_each(|slot| links.ping(now, *slot));
            self.answers.push((now + PONGS_WITHIN, Listing { through, ..listing }));
        }
    }

    /// The relays that got a share and did not bring it.
    pub fn on_answer(&mut self, from: OfficeId, answer: &Waybill) -> Vec<Slot> {
        self.take_common(from, answer).map(|listing| listing.slots).unwrap_or_default()
    }

    pub fn take_answers(&mut self, now: Time, links: &LinkManager, short_links: &mut ShortLinks) -> Vec<Listing> {
        let vouch = |(_, mut listing): (_, Listing)| {
            let since = listing.begun_at;
            listing.slots.retain(|slot| {
                short_links.has_lasted(now, links, *slot, since) && links.calm_link(*slot).is_some()
                    || short_links.has_reached(*slot, since)
            });
            Some(listing).filter(|it| !it.slots.is_empty())
        };
        // A quiet office keeps no table.
        if self.sent.values().all(|it| now >= it.begun_at + KEPT_FOR) {
            self.sent = BTreeMap::new();
        }
        self.answers.extract_if(.., |(due, _)| now >= *due).filter_map(vouch).collect()
    }

    pub fn due(&self) -> Time {
        if self.unsent.is_empty() { self.answers.first().map_or(Time::MAX, |(due, _)| *due) } else { Time::ZERO }
    }
}
