//! A jammer may close a sender's link before anybody asks whether it got a share. So on a link that has ended before,
//! a ping follows each sampled share at once.

use super::dossier::MEMORY;
use crate::Time;
use crate::link_manager::{LinkManager, Purpose};
use splitmesh_flow::Slot;
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
enum Sample {
    Sent,
    Pinged,
}

#[derive(Default)]
struct ShortLink {
    ended_at: Time,
    /// When the last transfers began whose shares it is known to have got.
    reached: Vec<Time>,
}

/// More than begin between a transfer and the answer to its query.
const REACHED_KEPT: usize = 16;

#[derive(Default)]
pub(super) struct ShortLinks {
    known: BTreeMap<Slot, ShortLink>,
    /// Each with when its transfer began.
    running: BTreeMap<Slot, (Time, Sample)>,
}

impl ShortLinks {
    pub fn on_sampled(&mut self, slot: Slot, begun_at: Time) {
        self.running.extend(self.known.contains_key(&slot).then_some((slot, (begun_at, Sample::Sent))));
    }

    pub fn follow(&mut self, now: Time, links: &mut LinkManager) {
        self.running.retain(|&slot, (begun_at, sample)| {
            let has_lasted = links.has_trusted_since(slot, *begun_at);
            // A pong that was owed before the share says nothing of it.
            if !has_lasted || links.calm_link(slot).is_none() {
                return has_lasted;
            }
            if let Sample::Sent = std::mem::replace(sample, Sample::Pinged) {
                return links.affords(now, Purpose::Surveying, 1).then(|| links.ping(now, slot)).is_some();
            }
            if let Some(ShortLink { reached, .. }) = self.known.get_mut(&slot) {
                reached.truncate(REACHED_KEPT);
                reached.insert(0, *begun_at);
            }
            false
        });
    }

    pub fn forget_steady(&mut self, now: Time) {
        self.known.retain(|_, link| now < link.ended_at + MEMORY);
    }

    pub fn has_reached(&self, slot: Slot, begun_at: Time) -> bool {
        self.known.get(&slot).is_some_and(|link| link.reached.contains(&begun_at))
    }

    /// Whether the link that carried the share is still there. If not, it is watched from now on.
    pub fn has_lasted(&mut self, now: Time, links: &LinkManager, slot: Slot, begun_at: Time) -> bool {
        let has_lasted = links.has_trusted_since(slot, begun_at);
        if !has_lasted {
            self.known.entry(slot).or_default().ended_at = now;
        }
        has_lasted
    }
}
