//! A store is replaced by a new one, on a disk that fails.

use crate::disk::{Disk, Kind, Verdict};
use crate::released;
use splitmesh_protocol::store::{self, Load, Stored};
use splitmesh_protocol::{Incarnation, Ranges};
use splitmesh_roster::{NetworkId, OfficeId};
use splitmesh_store::{DiskKey, Filter, Limits, Result, Snapshot, Store};
use std::path::Path;
use std::time::Duration;

const NETWORK: NetworkId = NetworkId([1; 32]);

fn open(dir: &Path) -> Result<(Store, Stored)> {
    let outbox = store::Limits { messages: 9, bytes: 9, messages_per_recipient: 9, bytes_per_recipient: 9 };
    let limits = Limits { outbox, retention: Duration::MAX, history_bytes: u64::MAX };
    Store::open(
        dir,
        splitmesh_store::Owner { network: NETWORK, office: OfficeId(0) },
        &DiskKey([2; 32]),
        Incarnation(1),
        limits,
    )
}

/// All that the store holds.
fn contents(dir: &Path) -> String {
    let (store, stored) = open(dir).unwrap();
    let (reader, mut found) = (store.reader().unwrap(), format!("{stored:?}"));
    for row in reader.list_sent(Filter::default(), 999).unwrap() {
        found += &format!(
            "{:?}",
            (row.id, row.progress, reader.ledgers(&row).unwrap().first().map(|ledger| ledger.sharing))
        );
    }
    for &queue in stored.outbox.keys() {
        let loaded =
            store.load(&Load { ticket: 0, queue, positions: Ranges::from(0..999), bytes: usize::MAX }).unwrap();
        assert!(loaded.damaged.is_empty());
        found.extend(loaded.messages.iter().map(|message| String::from_utf8_lossy(&message.content.body)));
    }
    found
}

#[test]
fn an_upgrade_that_fails_or_is_cut_off_at_any_call_loses_nothing() {
    for fixture in ["format-1", "format-2/sender"] {
        let folder = tempfile::tempdir().unwrap();
        let dir = folder.path().join("data");
        released::install(fixture, &dir, NETWORK);
        let whole = contents(&dir);
        let fails_at = |nth: usize, verdict, is_crash| {
            released::install(fixture, &dir, NETWORK);
            let (disk, mut calls) = (Disk::beneath(&dir), 0..);
            disk.follow(move |_| match calls.next() {
                Some(call) if call == nth => verdict,
                Some(call) if call > nth && is_crash => Verdict::Fail,
                _ => Verdict::Succeed,
            });
            drop(open(&dir));
            disk.mend();
            disk.lose_power();
            // An earlier version would go on with it, and the copy would later replace what that had accepted.
            let header = std::fs::read(dir.join("store.db")).unwrap_or_default();
            let is_old_usable = header.starts_with(b"SQLite") && header[63] < 3;
            assert!(!(is_old_usable && dir.join("rebuilt/store.db").exists()), "{fixture}: call {nth}");
            assert!(contents(&dir) == whole, "{fixture}: call {nth}, {verdict:?}, crash: {is_crash}");
            let files = std::fs::read_dir(&dir).unwrap().map(|file| file.unwrap().file_name());
            assert_eq!(
                files.filter(|name| !["parity", "redo", "versions"].contains(&name.to_str().unwrap())).count(),
                released::FILES.len()
            );
            disk.failures() > 0
        };
        let calls =
            (0..).take_while(|&nth| fails_at(nth, Verdict::Fail, false) & fails_at(nth, Verdict::FailWithEffect, true));
        assert!(calls.count() > 100);
    }
}

/// Some file systems can keep a rename and lose an earlier removal, which would put that `bodies` in the place of the store's.
#[test]
fn a_snapshots_file_of_bodies_is_gone_for_good_before_its_database_has_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path().join("data");
    released::install("format-2/sender", &dir, NETWORK);
    let (store, mut stream) = (open(&dir).unwrap().0, Vec::new());
    store.backups().write_snapshot(&mut stream).unwrap();
    let snapshot = Snapshot::receive(&dir, store.backups().key(), &stream[..]).unwrap();
    let (disk, (calls, made)) = (Disk::beneath(&dir.join("rebuilt")), std::sync::mpsc::channel());
    disk.follow(move |call| calls.send(call.clone()).map_or(Verdict::Fail, |()| Verdict::Succeed));
    snapshot.accept(&store.reader().unwrap()).unwrap();
    let after_removal = made.try_iter().skip_while(|call| !call.is(Kind::Rename, "bodies"));
    let mut before_rename = after_removal.take_while(|call| !call.is(Kind::Rename, "store.db.new"));
    assert!(before_rename.any(|call| call.is(Kind::Sync, "")));
}
