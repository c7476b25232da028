//! Making one entry of those that two keys have signed for an office. A voiding by either stands.

use crate::delta::Item;
use crate::entry::FORMER_KEYS_KEPT;
use crate::names::spelling;
use crate::{MAX_OFFICES, OfficeEntry, PublicKey};
use std::collections::BTreeMap;

/// Where a later key has enrolled an office again, leaves it the earlier id. `latest` has the entries before any was
/// disowned. Returns the names.
///
/// `is_settled` tells whether a key has signed the first entry beside the second. What one's former keys seem to say of the
/// other then does not count.
pub fn join_duplicates(
    offices: &mut BTreeMap<u32, OfficeEntry>,
    latest: &BTreeMap<u32, OfficeEntry>,
    is_settled: impl Fn(u32, u32) -> bool,
) -> Vec<String> {
    let mut voiders: BTreeMap<PublicKey, Vec<u32>> = BTreeMap::new();
    for (id, office) in latest {
        office.void_keys().for_each(|key| voiders.entry(key).or_default().push(*id));
    }
    let (mut by_name, mut by_key, mut names) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for (id, later) in offices.clone().into_iter().filter(|(id, office)| office.key != nobodys_key(*id)) {
        let is_earlier = |other: &u32| other / MAX_OFFICES < id / MAX_OFFICES;
        let is_unsettled = |other: &u32| *other != id && !is_settled(*other, id);
        let voiders = || voiders.get(&later.key).into_iter().flatten().filter(|other| is_unsettled(other));
        let replaced = later.former_keys.iter().filter_map(|key| by_key.get(key)).find(|it| is_unsettled(it));
        let same = [by_key.get(&later.key), replaced, by_name.get(&spelling(&later.name))];
        let same = same.into_iter().flatten().copied().find(is_earlier);
        let is_void = voiders().any(is_earlier);
        if same.is_none() && !is_void {
            by_name.insert(spelling(&later.name), id);
            by_key.insert(later.key, id);
            continue;
        }
        if let Some(earlier) = same.and_then(|id| offices.get_mut(&id)).filter(|earlier| later.voids(earlier)) {
            if earlier.key != later.key {
                *earlier = earlier.succeeded_by(later.key);
            }
            earlier.revoked = later.revoked || voiders().next().is_some();
        }
        offices.insert(id, disowned(id, &later));
        names.push(later.name);
    }
    names
}

/// The trusted entry, with all that `now` shows as void, so that no import or succession enrols such a key again.
pub fn with_void_keys_of(id: u32, trusted: OfficeEntry, now: &OfficeEntry) -> OfficeEntry {
    let mut office = trusted.knowing_of(now);
    let is_unknown = |key: &PublicKey| office.voidings_of(*key) == 0 && ![office.key, nobodys_key(id)].contains(key);
    // A thief can list any keys, and must not push out real ones.
    let room = FORMER_KEYS_KEPT.saturating_sub(office.former_keys.len() + 2);
    let unknown: Vec<_> = now.void_keys().filter(is_unknown).take(room).collect();
    if !unknown.is_empty() && office.voidings_of(office.key) > 0 {
        if office.revoked {
            // The list is oldest first, so its own key must be in it before them.
            office = OfficeEntry { revoked: true, ..office.succeeded_by(nobodys_key(id)) };
        }
        office.former_keys.extend(unknown);
    }
    office
}

fn nobodys_key(id: u32) -> PublicKey {
    PublicKey(blake3::derive_key("splitmesh roster 1 disowned office", &id.to_le_bytes()))
}

/// Holds the id of an office that nobody vouches for, so that `rename` and `succeed` can bring back a real one.
pub fn disowned(id: u32, office: &OfficeEntry) -> OfficeEntry {
    OfficeEntry { name: format!("disowned-{id}"), revoked: true, ..office.succeeded_by(nobodys_key(id)) }
}
