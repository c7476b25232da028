//! A store and a backup of version 0.1.0, and what that version's API said of them. `format-1/make.py` made them.

use super::*;
use crate::api::AuditEntry;
use serde_json::Value;

fn fixture(name: &str) -> Vec<u8> {
    let path = format!("{}/src/store/tests/format-1/{name}.zst", env!("CARGO_MANIFEST_DIR"));
    zstd::decode_all(fs::File::open(path).unwrap()).unwrap()
}

fn listed(name: &str, field: &str) -> Vec<Value> {
    serde_json::from_slice::<Value>(&fixture(name)).unwrap()[field].as_array().unwrap().clone()
}

fn released_store() -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    for file in [database::FILE, database::LOG_FILE, bodies::FILE, witness::FILE] {
        fs::write(dir.path().join(file), fixture(file)).unwrap();
    }
    dir
}

fn open_as_owner(dir: &Path) -> (Store, Stored) {
    let owner = rows::totals(&database::connect(dir).unwrap()).unwrap().owner;
    Store::open(dir, owner, RunId(2), LIMITS).unwrap()
}

fn assert_is_whole(store: &mut Store, stored: &Stored) {
    let (kept, messages) = (everything(store), listed("messages.json", "messages"));
    assert_eq!((kept.len(), messages.len()), (141, 141));
    for (n, ((kept, message), audited)) in kept.iter().zip(messages).zip(listed("audit.json", "ledgers")).enumerate() {
        let (row, stored, exposure) = (&kept.row, kept.ledger.clone().unwrap(), kept.row.exposure.as_ref().unwrap());
        let audited: AuditEntry = serde_json::from_value(audited).unwrap();
        assert_eq!((row.id.to_string(), row.order.to_string()), (audited.id, audited.cursor));
        assert_eq!(format!("{:?}", Stage::from(row.progress)).to_lowercase(), message["state"]);
        assert!(row.bytes() == message["bytes"] && row.accepted_at == audited.accepted_at);
        assert_eq!(exposure.worst_coalition, audited.exposure.worst_coalition);
        assert!(
            exposure.by_operator.iter().map(|each| each.1).eq(audited
                .exposure
                .by_operator
                .iter()
                .map(|each| each.shares))
        );
        assert_eq!(Some(format!("{:016x}", stored.sharing.0)), audited.sharing);
        assert_eq!((Some(stored.shape), Some(stored.ledger)), (audited.shape, audited.ledger));

        let retry = Some(RetryKey::new(format!("key {n}").as_bytes(), format!("body {n}").as_bytes()));
        let again = accept(store, &[Draft { to: row.id.to, retry, ..draft(0) }]).unwrap();
        assert!(matches!(again[..], [Admission::Repeat(id)] if id == row.id));
    }
    let outbox: Vec<_> = stored.outbox.iter().map(|outgoing| store.load(outgoing.id).unwrap().0.body).collect();
    assert_eq!(outbox, ["body 135", "body 140"]);
    let reader = store.reader().unwrap();
    assert_eq!(reader.body(&reader.in_inbox(stored.inbox[0].0).unwrap().unwrap()).unwrap().unwrap(), b"body 1000");
}

fn unpacked(store: &Store) -> u64 {
    store.db.query_row("SELECT count(*) FROM settled", [], |row| row.get(0)).unwrap()
}

#[test]
fn a_released_store_opens_whole_is_packed_and_expires() {
    let dir = released_store();
    let (mut store, stored) = open_as_owner(dir.path());
    assert_is_whole(&mut store, &stored);
    pass(&mut store, 13 * HOUR);
    assert_eq!(unpacked(&store), 0);
    assert_is_whole(&mut store, &stored);
    pass(&mut store, 3 * DAY);
    assert_eq!(everything(&store).len(), 2);
}

#[test]
fn a_released_backup_restores_and_so_does_one_of_its_packed_store() {
    let mut backup = fixture("backup");
    for _ in 0..2 {
        let dir = tempfile::tempdir().unwrap();
        verify_backup(&backup[..]).unwrap();
        restore(&backup[..], dir.path()).unwrap();
        let (mut store, stored) = open_as_owner(dir.path());
        assert_is_whole(&mut store, &stored);
        pass(&mut store, Duration::ZERO);
        assert_eq!(unpacked(&store), 12);
        backup.clear();
        store.backups().write(&mut backup).unwrap();
    }
}

/// The upgrade and the packing write only to the log, so a crash leaves some first part of that.
#[test]
fn a_crash_at_any_point_of_the_upgrade_or_the_packing_loses_nothing() {
    let dir = released_store();
    database::connect(dir.path()).unwrap().execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    let database = fs::read(dir.path().join(database::FILE)).unwrap();
    pass(&mut open_as_owner(dir.path()).0, 13 * HOUR);
    assert!(fs::read(dir.path().join(database::FILE)).unwrap() == database);
    let log = fs::read(dir.path().join(database::LOG_FILE)).unwrap();

    let mut stages = Vec::new();
    for cut in (0..log.len()).step_by(6000).chain([log.len()]) {
        let crashed = released_store();
        fs::write(crashed.path().join(database::FILE), &database).unwrap();
        fs::write(crashed.path().join(database::LOG_FILE), &log[..cut]).unwrap();
        let format = database::format(&database::connect(crashed.path()).unwrap()).unwrap();
        let (mut store, stored) = open_as_owner(crashed.path());
        stages.push((format, unpacked(&store)));
        assert_is_whole(&mut store, &stored);
        pass(&mut store, 13 * HOUR);
        assert_eq!((unpacked(&store), everything(&store).len()), (0, 141));
    }
    stages.dedup();
    assert_eq!(stages, [(1, 139), (2, 139), (2, 12), (2, 0)]);
}

/// If this fails, stored blocks may no longer decode: the coder or its library has changed.
#[test]
fn the_coding_of_a_block_is_fixed() {
    let dir = released_store();
    let mut store = open_as_owner(dir.path()).0;
    pass(&mut store, Duration::ZERO);
    let block: Vec<u8> = store.db.query_row("SELECT row FROM history", [], |row| row.get(0)).unwrap();
    assert_eq!((block.len(), &blake3::hash(&block).to_hex()[..16]), (5704, "5043ca9ecea99233"));
}
