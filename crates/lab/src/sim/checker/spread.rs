//! Charters and revocations that have spread through the relays, and so bind a sender whether it has heard or not.

use super::{Checker, Report};
use crate::check::Promise;
use crate::sim::events::{Nanos, SECOND};
use splitmesh_flow::{Rules, Slot};
use splitmesh_roster::{OfficeEntry, OfficeId, PublicKey, Roster, Update};
use std::collections::{BTreeMap, BTreeSet};

/// A change reaches the last relay that is up this soon after it has reached most, pings included.
const GOSSIP: Nanos = 20 * SECOND;
/// A relay's word counts for a minute, at the relay that vouches on it and then at the office.
const TESTIMONY: Nanos = 120 * SECOND;

#[derive(Default)]
struct Change {
    holders: BTreeSet<Slot>,
    /// When most relays held it.
    spread_at: Option<Nanos>,
}

#[derive(Default)]
pub struct Spread {
    charters: BTreeMap<u32, (Rules, Change)>,
    revoked_keys: BTreeMap<PublicKey, Change>,
}

/// The relay in `slot` has taken `update`, and now has `roster`.
pub fn report_of_update(slot: Slot, update: &Update, roster: &Roster) -> Option<Report> {
    let revoked = |(_, office): (OfficeId, &OfficeEntry)| {
        office
            .former_keys
            .iter()
            .copied()
            .filter(|key| *key != office.key)
            .chain(office.revoked.then_some(office.key))
            .collect::<Vec<_>>()
    };
    let charter = update.as_proposal().map(|_| (roster.charter().version, roster.rules().clone()));
    let keys: Vec<PublicKey> = update.offices().flat_map(revoked).collect();
    if charter.is_none() && keys.is_empty() {
        return None;
    }
    Some(Box::new(move |checker| {
        let Checker { spread, now, relays_in_slots, .. } = checker;
        let note = |change: &mut Change| {
            change.holders.insert(slot);
            change.spread_at = change.spread_at.or((change.holders.len() * 2 > relays_in_slots.len()).then_some(*now));
        };
        if let Some((version, rules)) = charter {
            note(&mut spread.charters.entry(version).or_insert((rules, Change::default())).1);
        }
        keys.into_iter().for_each(|key| note(spread.revoked_keys.entry(key).or_default()));
    }))
}

impl Checker {
    pub fn brought_back(&mut self, key: PublicKey) {
        self.spread.revoked_keys.remove(&key);
    }

    fn binds(&self, change: &Change, sender: OfficeId) -> bool {
        let started_at = self.offices[sender.0 as usize].started_at;
        change.spread_at.is_some_and(|at| at + GOSSIP <= started_at.max(self.now.saturating_sub(TESTIMONY)))
    }

    /// The rules under which a share or stock is judged, whatever `roster` its sender has.
    pub(super) fn rules_in_force(&mut self, sender: OfficeId, to: OfficeId, roster: &Roster) -> Rules {
        let key = roster.office(to).filter(|office| !office.revoked).map(|office| office.key);
        if key.and_then(|key| self.spread.revoked_keys.get(&key)).is_some_and(|change| self.binds(change, sender)) {
            self.breach(
                Promise::Secrecy,
                format_args!("a share went to a key of office {} that is long revoked", to.0),
            );
        }
        let mut newer = self.spread.charters.range(roster.charter().version + 1..).map(|(_, charter)| charter);
        newer.rfind(|(_, change)| self.binds(change, sender)).map_or(roster.rules(), |(rules, _)| rules).clone()
    }
}
