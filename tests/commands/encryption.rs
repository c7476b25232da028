//! What a seized folder gives up, and the ways to keep its key off the disk.

use crate::common::{Network, Office, run, splitmesh};
use splitmesh_node::folder::Folder;
use splitmesh_roster::{OfficeEntry, file};
use std::fs;
use std::path::Path;

const WORDS: &[u8] = b"the convoy leaves at dawn";

fn holds(path: &Path, bytes: &[u8]) -> bool {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().any(|file| holds(&file.unwrap().path(), bytes));
    }
    fs::read(path).is_ok_and(|file| file.windows(bytes.len()).any(|window| window == bytes))
}

fn deliver(sender: &Office, to: &Office) {
    let id = sender.send(to, WORDS, &[]);
    sender.wait_for_state(&id, "delivered");
}

#[test]
fn a_seized_office_gives_up_no_mail_or_names_and_with_a_lock_not_its_key() {
    let network = Network::small();
    let (sender, office) = network.pair();
    deliver(sender, office);
    let (backup, secret) = (network.path("backup"), network.path("secret"));
    office.run(&["backup", "--out", &backup]).ok();
    for place in [&sender.dir, &office.dir, Path::new(&backup)] {
        assert!([WORDS, b"office-1", b"office-2"].iter().all(|bytes| !holds(place, bytes)), "{place:?}");
    }

    let (seed, public) =
        (fs::read(office.dir.join("identity.key")).unwrap(), office.run(&["key", "show"]).ok().stdout());
    office
        .run(&["key", "lock", "--key-file", office.dir.join("secret").to_str().unwrap()])
        .fails_with("protect nothing");
    office.run(&["key", "lock", "--key-file", &secret]).ok();
    assert!(!holds(&office.dir, &seed[..64]));
    office.kill();
    fs::rename(&secret, network.path("away")).unwrap();
    office.run(&["office"]).fails_with("cannot read the key's secret");
    fs::write(&secret, "another secret altogether").unwrap();
    office.run(&["office"]).fails_with("does not unlock");
    fs::rename(network.path("away"), &secret).unwrap();
    drop(office.start());

    fs::create_dir(network.path("credentials")).unwrap();
    office.run(&["key", "lock", "--credential", &network.path("credentials/splitmesh-key")]).ok();
    office.run(&["office"]).fails_with("systemd credential");
    let mut service = office.command(&["office"]);
    let _running = office.start_with(service.env("CREDENTIALS_DIRECTORY", network.path("credentials")));
    assert_eq!(office.run(&["recv"]).ok().stdout().as_bytes(), WORDS);
    run(office.command(&["key", "unlock"]).env("SPLITMESH_KEY_FILE", network.path("credentials/splitmesh-key")), b"")
        .ok();
    assert_eq!(office.run(&["key", "show"]).ok().stdout(), public);
}

#[test]
fn a_passphrase_is_the_same_however_its_file_was_saved() {
    let dir = tempfile::tempdir().unwrap();
    let with = |passphrase: &str, args: &[&str]| {
        fs::write(dir.path().join("passphrase"), passphrase).unwrap();
        let mut command = splitmesh();
        command
            .args(args)
            .arg("--dir")
            .arg(dir.path().join("root"))
            .env("SPLITMESH_KEY_FILE", dir.path().join("passphrase"));
        run(&mut command, b"")
    };
    with("short", &["key", "new", "--passphrase"]).fails_with("12 characters");
    let public = with("la route d'Abéché", &["key", "new", "--passphrase"]).ok().stdout();
    assert_eq!(with("\u{feff}la route d'Abe\u{301}che\u{301}\r\n", &["key", "show"]).ok().stdout(), public);
    with("la route d'Abeche", &["key", "show"]).fails_with("does not unlock");
    with("la route d'Abéché", &["key", "lock", "--passphrase"]).fails_with("the old secret as the new passphrase");
}

#[test]
fn a_successor_opens_a_backup_or_the_data_with_the_recovery_key() {
    let network = Network::small();
    let (sender, former) = network.pair();
    deliver(sender, former);
    let (backup, recovery, roster_file) =
        (network.path("backup"), network.path("recovery"), network.path("new.roster"));
    former.run(&["backup", "--out", &backup]).ok();
    let recovery_key = former.run(&["key", "recovery"]).ok().stdout();
    former.kill();

    fs::remove_file(former.dir.join("identity.key")).unwrap();
    fs::remove_file(former.dir.join("roster")).unwrap();
    let key = former.run(&["key", "new"]).ok().stdout().trim().parse().unwrap();
    let mut roster = file::load(Path::new(&network.path("roster"))).unwrap();
    let id = roster.office_named(&former.name).unwrap();
    let mut entry: OfficeEntry = roster.office(id).unwrap().clone();
    entry.former_keys.push(std::mem::replace(&mut entry.key, key));
    let delegate = Folder::at(network.path("keys/delegate")).identity().unwrap();
    roster.apply_all(&roster.sign_offices(&delegate, [(id, entry)].into()).unwrap()).unwrap();
    fs::write(&roster_file, file::export(&roster)).unwrap();
    let successor = former;
    successor.run(&["roster", "update", &roster_file, "--network", &roster.network().to_string()]).ok();
    let assert_has_the_mail = || {
        let _running = successor.start();
        assert_eq!(successor.run(&["recv"]).ok().stdout().as_bytes(), WORDS);
    };

    successor.run(&["office"]).fails_with("splitmesh key adopt");
    fs::write(&recovery, recovery_key.replacen('-', "-0", 1)).unwrap();
    successor.run(&["key", "adopt", "--recovery-key", &recovery]).fails_with("typing slip");
    fs::write(&recovery, recovery_key).unwrap();
    successor.run(&["key", "adopt", "--recovery-key", &recovery]).ok();
    assert_has_the_mail();

    fs::remove_dir_all(successor.dir.join("data")).unwrap();
    successor.run(&["restore", &backup]).fails_with("--recovery-key");
    successor.run(&["restore", "--recovery-key", &recovery, &backup]).ok();
    assert_has_the_mail();
}
