//! Updates, versions and roster files. Each input is tried as it is, and as edits to true ones, which get further.
#![no_main]

use splitmesh_fuzz::rig::{SMALL_NETWORK, office_script::UPDATES};
use splitmesh_roster::{Roster, Update, Versions, file};
use std::sync::LazyLock;

/// All that was ever signed: the founding, and then updates that the founded roster lacks.
static SIGNED: LazyLock<Vec<Update>> = LazyLock::new(|| {
    let mut updates = SMALL_NETWORK.roster.updates_since(&Versions::default());
    let mut network = SMALL_NETWORK.clone();
    let rotation = network.rotate_delegate(Default::default()).unwrap();
    updates.extend(rotation.iter().cloned().chain(network.roster.closings_due(&rotation, &network.offices[0])));
    updates.push(network.amend(|charter| charter.policy.spies += 1).unwrap());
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
    // Pages and closings get further once their charter is there.
    let rotation = SIGNED.iter().filter(|update| update.as_proposal().is_some()).nth(1);
    for charter in [None, rotation] {
        let mut roster = SMALL_NETWORK.roster.clone();
        charter.map(|charter| roster.apply(charter).unwrap());
        let before = roster.digest();
        let is_refused = roster.apply(update).is_err();
        assert!(roster.digest() == before || !is_refused && SIGNED.contains(update));
    }
}

/// The same, for a whole roster from elsewhere.
fn import(updates: &[Update]) {
    let Ok(roster) = Roster::verified(updates) else { return };
    assert!(roster.updates_since(&Versions::default()).iter().all(|update| SIGNED.contains(update)));
}

/// A node's own file, with one update edited and the checksums made good. It may load, and must then be usable.
fn load_with(at: usize, update: &Update) {
    let mut updates = SIGNED.clone();
    updates[at] = update.clone();
    let Ok(mut roster) = file::decode_own(&file::encode_updates(&updates)) else { return };
    assert!(roster.relays().all(|(slot, relay)| roster.relay(slot) == Some(relay)));
    SIGNED.iter().for_each(|update| _ = roster.apply(update));
    file::decode_own(&file::export(&roster)).unwrap();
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
            load_with(at, &update);
            import(&[&SIGNED[..at.min(1)], &[update]].concat());
        }
    }
    for candidate in [bytes, &edited(file::encode_updates(&SIGNED), edits)] {
        if let Ok(updates) = file::decode_updates(candidate) {
            assert!(SIGNED.starts_with(&updates));
        }
    }
});
