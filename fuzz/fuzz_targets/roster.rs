//! Updates, versions and roster files. Each input is tried as it is, and as edits to true ones, which get further.
#![no_main]

use splitmesh_fuzz::rig::{SMALL_NETWORK, office_script::UPDATES};
use splitmesh_roster::{Update, Versions, file};
use std::sync::LazyLock;

/// All that was ever signed: the founding, and then updates that the founded roster lacks.
static SIGNED: LazyLock<Vec<Update>> = LazyLock::new(|| {
    let mut updates = SMALL_NETWORK.roster.updates_since(&Versions::default());
    updates.push(SMALL_NETWORK.clone().amend(|charter| charter.policy.spies += 1).unwrap());
    updates.extend(UPDATES.iter().cloned());
    updates
});

fn edited(mut original: Vec<u8>, edits: &[u8]) -> Vec<u8> {
    for &[high, low, byte] in edits.as_chunks().0 {
        let at = usize::from(u16::from_be_bytes([high, low])) % original.len();
        original[at] = byte;
    }
    original
}

/// What nobody signed changes nothing.
fn offer(update: &Update) {
    let mut roster = SMALL_NETWORK.roster.clone();
    let is_refused = roster.apply(update).is_err();
    assert!(roster.digest() == SMALL_NETWORK.roster.digest() || !is_refused && SIGNED.contains(update));
}

/// A node reads its own file without checking signatures, so that must survive anything that passes the checksum.
fn load(updates: &[Update]) {
    let saved = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&saved, file::encode_updates(updates)).unwrap();
    let Ok(roster) = file::load(saved.path()) else { return };
    roster.relays().for_each(|(slot, _)| _ = roster.relay(slot));
    roster.offices().for_each(|(_, office)| _ = roster.member(&office.key));
    roster.updates_since(&roster.versions());
    file::export(&roster);
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(versions) = postcard::from_bytes::<Versions>(bytes) {
        assert!(SMALL_NETWORK.roster.updates_since(&versions).iter().all(|update| SIGNED.contains(update)));
    }
    let Some((&choice, edits)) = bytes.split_first() else { return };
    let at = usize::from(choice) % SIGNED.len();
    for candidate in [bytes, &edited(postcard::to_stdvec(&SIGNED[at]).unwrap(), edits)] {
        if let Ok(update) = postcard::from_bytes::<Update>(candidate) {
            offer(&update);
            load(&[&SIGNED[..at], &[update], &SIGNED[at + 1..]].concat());
        }
    }
    for candidate in [bytes, &edited(file::encode_updates(&SIGNED), edits)] {
        if let Ok(updates) = file::decode_updates(candidate) {
            assert!(SIGNED.starts_with(&updates));
        }
    }
});
