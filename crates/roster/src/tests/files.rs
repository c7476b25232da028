use super::*;
use std::fs;
use std::path::{Path, PathBuf};

fn saved(roster: &Roster) -> (tempfile::TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("roster");
    file::save(&path, roster).unwrap();
    (folder, path)
}

/// As a node does that has just started.
fn append(path: &Path, update: &Update) -> Result<(), Error> {
    Recorder::new(OwnFile::new(path.into(), None), file::load(path)?).record(std::slice::from_ref(update))
}

#[test]
fn churn_grows_neither_the_roster_nor_its_file() {
    let mut net = network();
    let (_folder, path) = saved(&net.roster);
    let at_first = file::export(&net.roster).len();
    for turn in 0..2_000 {
        append(&path, &net.enrol_relay(&relay_at(slot(turn % 3, turn % 4))).unwrap().1).unwrap();
        assert!(fs::metadata(&path).unwrap().len() < 80 << 10);
    }
    assert!(file::export(&net.roster).len() <= at_first + 100);
    assert_same(&file::load(&path).unwrap(), &net.roster);
    assert_same(&file::import(&path).unwrap(), &net.roster);
}

#[test]
fn a_torn_tail_loses_only_the_last_update_and_the_file_grows_on() {
    let mut net = network();
    let (_folder, path) = saved(&net.roster);
    append(&path, &net.revoke(OfficeId(0)).unwrap()).unwrap();
    let (before, whole) = (net.roster.clone(), fs::read(&path).unwrap().len());
    let update = net.enrol_relay(&relay_at(slot(0, 0))).unwrap().1;
    append(&path, &update).unwrap();
    let bytes = fs::read(&path).unwrap();

    for cut in (whole..bytes.len()).step_by(13) {
        for zeros in [0, 500] {
            fs::write(&path, [&bytes[..cut], &vec![0; zeros]].concat()).unwrap();
            assert_same(&file::load(&path).unwrap(), &before);
            append(&path, &update).unwrap();
            assert_same(&file::load(&path).unwrap(), &net.roster);
        }
    }
}

#[test]
fn damage_anywhere_before_the_tail_is_refused() {
    let mut net = network();
    let (_folder, path) = saved(&net.roster);
    let written_whole = fs::read(&path).unwrap().len();
    append(&path, &net.revoke(OfficeId(0)).unwrap()).unwrap();
    let tail = fs::read(&path).unwrap().len();
    append(&path, &net.revoke(OfficeId(1)).unwrap()).unwrap();
    let bytes = fs::read(&path).unwrap();

    for at in 21..tail {
        let mut flipped = bytes.clone();
        flipped[at] ^= 4;
        assert!(matches!(file::decode_updates(&flipped), Err(Error::Damaged(_))), "byte {at}");
    }
    assert!((0..written_whole).all(|cut| file::decode_updates(&bytes[..cut]).is_err()));
}

#[test]
fn a_newer_format_is_refused_by_name() {
    let mut net = network();
    let (_folder, path) = saved(&net.roster);
    let mut bytes = fs::read(&path).unwrap();
    bytes[16] += 1;
    fs::write(&path, bytes).unwrap();
    let error = file::load(&path).unwrap_err().to_string();
    assert!(error.contains("format 3") && error.contains(path.to_str().unwrap()), "{error}");

    let update = Update { format: 2, ..net.revoke(OfficeId(0)).unwrap() };
    assert!(matches!(refusal(&net.roster, &update), Error::Format(2)));
}

#[test]
fn a_file_from_elsewhere_has_its_signatures_checked() {
    let net = network();
    let (_folder, path) = saved(&net.roster);
    append(&path, &Proposal::new(net.roster.charter().next()).into_update()).unwrap();
    assert!(file::import(&path).unwrap_err().to_string().contains("root signatures"));
}

#[test]
fn an_edit_with_good_checksums_gives_an_error_or_a_usable_roster() {
    let mut net = network();
    let mut updates = net.roster.updates_since(&Versions::default());
    updates.extend(net.rotate_delegate(ROUTINE).unwrap());
    let mut refused = 0;
    for (at, update) in updates.iter().enumerate() {
        let bytes = identity::encode(update);
        for (place, byte) in (0..bytes.len().min(80)).flat_map(|place| [0, 2, 127].map(|byte| (place, byte))) {
            let Ok(edited) = postcard::from_bytes(&[&bytes[..place], &[byte], &bytes[place + 1..]].concat()) else {
                continue;
            };
            let file = file::encode_updates(&[&updates[..at], &[edited], &updates[at + 1..]].concat());
            match file::decode_own(&file) {
                Ok(roster) => {
                    assert!(roster.relays().all(|(slot, relay)| roster.relay(slot) == Some(relay)));
                    file::decode_own(&file::export(&roster)).unwrap();
                }
                Err(_) => refused += 1,
            }
        }
    }
    assert!(refused > 100, "{refused}");
}

#[test]
fn entries_from_an_epoch_that_has_not_begun_are_refused() {
    let mut net = network();
    let mut updates = net.roster.updates_since(&Versions::default());
    let charter = net.amend(|charter| charter.delegate = charter.appoint(identity(9).public())).unwrap();
    net.delegate = identity(9);
    updates.extend([net.revoke(OfficeId(0)).unwrap(), charter]);
    assert!(matches!(file::decode_own(&file::encode_updates(&updates)), Err(Error::Damaged(_))));
}

/// Version 0.2.0 wrote this file: [`network`], a card from its first office, and the second office revoked.
#[test]
fn a_released_roster_and_its_cards_still_verify() {
    let bytes = include_bytes!("released.roster");
    let roster = Roster::verified(&file::decode_updates(bytes).unwrap()).unwrap();
    assert_eq!(roster.cards.get(OfficeId(0)).unwrap().signed.body.content.site, "Goma");
    assert!(roster.office(OfficeId(1)).unwrap().revoked);
    assert_eq!((roster.relays().count(), roster.epoch(OfficeId(0))), (12, None));
    assert_eq!(everything(&roster), file::decode_updates(bytes).unwrap());
}

#[test]
fn a_revocation_that_an_earlier_version_appended_is_safe_from_the_first_start() {
    let mut net = network();
    let (_folder, path) = saved(&net.roster);
    let appended = file::Form::Plain.frames(&[net.revoke(OfficeId(0)).unwrap()]);
    fs::write(&path, [fs::read(&path).unwrap(), appended].concat()).unwrap();
    OwnFile::new(path.clone(), None).renew().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    assert_same(&file::decode_own(&bytes).unwrap(), &net.roster);
    for at in 21..bytes.len() {
        bytes[at] ^= 4;
        assert!(matches!(file::decode_own(&bytes), Err(Error::Damaged(_))), "byte {at}");
        bytes[at] ^= 4;
    }
}

#[test]
fn damage_at_the_end_of_an_earlier_versions_file_drops_no_revocation() {
    let mut net = network();
    let mut bytes = file::export(&net.roster);
    let whole = bytes.len();
    bytes[16] = 1;
    bytes.extend(file::Form::Plain.frames(&[0, 1].map(|office| net.revoke(OfficeId(office)).unwrap())));
    assert_same(&file::decode_own(&bytes).unwrap(), &net.roster);
    for at in whole + 1..bytes.len() - 1 {
        let (mut flipped, mut zeroed) = (bytes.clone(), bytes.clone());
        flipped[at] ^= 4;
        zeroed[at..].fill(0);
        for damaged in [flipped, zeroed] {
            assert!(matches!(file::decode_own(&damaged), Err(Error::Damaged(_))), "byte {at}");
        }
    }
}

#[test]
fn a_revocation_that_could_not_be_saved_is_saved_once_the_disk_allows() {
    let mut net = network();
    let (_folder, path) = saved(&net.roster);
    let mut recorder = Recorder::new(OwnFile::new(path.clone(), None), net.roster.clone());
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    assert!(recorder.record(&[net.revoke(OfficeId(0)).unwrap()]).is_err());
    assert!(recorder.record(&[]).is_err());
    fs::remove_dir(&path).unwrap();
    recorder.record(&[]).unwrap();
    assert_same(&file::load(&path).unwrap(), &net.roster);
}

#[test]
fn an_encrypted_file_shows_no_name_and_opens_only_with_its_key() {
    let mut net = network();
    let (_folder, path) = saved(&net.roster);
    let own = |key| OwnFile::new(path.clone(), Some([key; 32]));
    let shows_a_name = || fs::read(&path).unwrap().windows(7).any(|bytes| bytes == b"office-");
    assert_same(&own(1).load().unwrap(), &net.roster);
    assert!(shows_a_name());
    own(1).renew().unwrap();
    assert!(!shows_a_name());

    Recorder::new(own(1), net.roster.clone()).record(&[net.revoke(OfficeId(0)).unwrap()]).unwrap();
    assert!(!shows_a_name());
    assert_same(&own(1).load().unwrap(), &net.roster);
    for error in [own(2).load().unwrap_err(), file::import(&path).unwrap_err()] {
        assert!(error.to_string().contains("roster export"), "{error}");
    }
}

#[test]
fn a_second_address_is_signed_and_kept() {
    let mut net = network();
    let first = enrolment(&net.roster, &identity(9), slot(0, 0)).entry;
    let entry = RelayEntry { second_address: Some("new.invalid:443".into()), ..first };
    let request = Enrolment::new(&identity(9), net.roster.network(), slot(0, 0), entry);
    net.roster.apply(&net.roster.sign_relay(&net.operators[0], request).unwrap()).unwrap();
    let (_folder, path) = saved(&net.roster);
    let roster = file::import(&path).unwrap();
    assert!(roster.relay(slot(0, 0)).unwrap().addresses().eq(["new.invalid:7400", "new.invalid:443"]));
}
