//! A link's first ping queues behind handshakes, so each site is timed again for a while after the office settles.

use super::table::{LinkTable, NOTABLY_QUICKER};
use crate::Time;
use splitmesh_flow::Slot;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Survey {
    last_at: Time,
}

impl Survey {
    pub fn due(&self, settled_at: Option<Time>, after: &[Time]) -> Time {
        let mut times = after.iter().filter_map(|after| Some(settled_at? + *after));
        times.find(|time| *time > self.last_at).unwrap_or(Time::MAX)
    }

    /// The link that sets each site's delay, and the quicker ones too if they disagree with it.
    pub fn take_slots(&mut self, now: Time, table: &LinkTable, jammers: usize) -> Vec<Slot> {
        self.last_at = now;
        let mut sites = BTreeMap::<u16, Vec<(Time, Slot)>>::new();
        for end in table.ends() {
            if let Some(round_trip) = table.get(end.slot).filter(|entry| !entry.guesses).and_then(|it| it.round_trip) {
                sites.entry(end.site).or_default().push((round_trip, end.slot));
            }
        }
        let mut slots = Vec::new();
        for mut links in sites.into_values() {
            links.sort_unstable();
            let last = if links.len() > jammers { jammers } else { 0 };
            let first = if links[0].0 + NOTABLY_QUICKER < links[last].0 { 0 } else { last };
            slots.extend(links[first..=last].iter().map(|(_, slot)| *slot));
        }
        slots
    }
}
