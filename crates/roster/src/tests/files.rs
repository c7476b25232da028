use super::*;
use std::fs;
use std::path::PathBuf;

fn saved(roster: &Roster) -> (tempfile::TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("roster");
    file::save(&path, roster).unwrap();
    (folder, path)
}

#[test]
fn churn_grows_neither_the_roster_nor_its_file() {
    let mut net = network();
    let (_folder, path) = saved(&net.roster);
    let at_first = file::export(&net.roster).len();
    for turn in 0..2_000 {
        file::append(&path, &net.enrol_relay(&relay_at(slot(turn % 3, turn % 4))).unwrap().1).unwrap();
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
    file::append(&path, &net.revoke(OfficeId(0)).unwrap()).unwrap();
    let (before, whole) = (net.roster.clone(), fs::read(&path).unwrap().len());
    let update = net.enrol_relay(&relay_at(slot(0, 0))).unwrap().1;
    file::append(&path, &update).unwrap();
    let bytes = fs::read(&path).unwrap();

    for cut in (whole..bytes.len()).step_by(13) {
        for zeros in [0, 500] {
            fs::write(&path, [&bytes[..cut], &vec![0; zeros]].concat()).unwrap();
            assert_same(&file::load(&path).unwrap(), &before);
            file::append(&path, &update).unwrap();
            assert_same(&file::load(&path).unwrap(), &net.roster);
        }
    }
}

#[test]
fn damage_anywhere_before_the_tail_is_refused() {
    let mut net = network();
    let (_folder, path) = saved(&net.roster);
    let written_whole = fs::read(&path).unwrap().len();
    file::append(&path, &net.revoke(OfficeId(0)).unwrap()).unwrap();
    let tail = fs::read(&path).unwrap().len();
    file::append(&path, &net.revoke(OfficeId(1)).unwrap()).unwrap();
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
    assert!(error.contains("format 2") && error.contains(path.to_str().unwrap()), "{error}");

    let update = Update { format: 2, ..net.revoke(OfficeId(0)).unwrap() };
    assert!(matches!(refusal(&net.roster, &update), Error::Format(2)));
}

#[test]
fn a_file_from_elsewhere_has_its_signatures_checked() {
    let net = network();
    let (_folder, path) = saved(&net.roster);
    file::append(&path, &Proposal::new(net.roster.charter().next()).into_update()).unwrap();
    assert!(file::import(&path).unwrap_err().to_string().contains("root signatures"));
}
