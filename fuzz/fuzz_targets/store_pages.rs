//! Bytes are written over a killed office's database, logs, parity and count. It opens with all that it had, or is
//! refused. It opens if it has two bad pages at most, a sound WAL or one bad block at most in `redo`, and all else sound.
#![no_main]

use splitmesh_protocol::{Incarnation, store};
use splitmesh_roster::{NetworkId, OfficeId};
use splitmesh_store::{DiskKey, DocumentEdit, Limits, Owner, Result, Store};
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

const FILES: [&str; 6] = ["store.db", "store.db-wal", "parity", "commits", "redo", "bodies"];
const PAGE: usize = 4096;

static DOCUMENTS: LazyLock<Vec<DocumentEdit>> =
    LazyLock::new(|| (0..=255).map(|n| (format!("mark {n}"), Some(vec![n]))).collect());

static SOUND: LazyLock<[Vec<u8>; 6]> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open(dir.path()).unwrap();
    for edits in DOCUMENTS.chunks(85) {
        store.checkpoint().unwrap();
        let mut commit = store.begin().unwrap();
        commit.edit_documents(edits).unwrap();
        commit.finish().unwrap();
    }
    FILES.map(|name| fs::read(dir.path().join(name)).unwrap())
});

fn open(dir: &Path) -> Result<Store> {
    let outbox = store::Limits { messages: 9, bytes: 1 << 20, messages_per_recipient: 9, bytes_per_recipient: 1 << 20 };
    let limits = Limits { outbox, retention: Duration::from_secs(3600), history_bytes: 1 << 30 };
    let owner = Owner { network: NetworkId([7; 32]), office: OfficeId(1) };
    Store::open(dir, owner, &DiskKey([9; 32]), Incarnation(1), limits).map(|(store, _)| store)
}

libfuzzer_sys::fuzz_target!(|writes: Vec<(u8, u8, u16, &[u8])>| {
    let (dir, mut files, mut bad) = (tempfile::tempdir().unwrap(), SOUND.clone(), BTreeSet::new());
    for (file, page, within, bytes) in writes {
        let file = usize::from(file % 5);
        for (at, byte) in (usize::from(page) * PAGE + usize::from(within) % PAGE..).zip(bytes) {
            let at = at % files[file].len();
            // Without the counts, a bad log is a power cut.
            if file == 3 && [0, 3 * PAGE].iter().any(|count| (*count..count + 24).contains(&at)) {
                continue;
            }
            files[file][at] = *byte;
            bad.insert((file, at / PAGE));
        }
    }
    FILES.iter().zip(files).for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    let bad_in = |wanted| bad.iter().filter(|(file, _)| *file == wanted).count();
    match open(dir.path()).and_then(|store| store.reader()) {
        Ok(reader) => DOCUMENTS.iter().for_each(|(name, bytes)| assert_eq!(reader.document(name).unwrap(), *bytes)),
        Err(error) => assert!(bad_in(0) > 2 || bad_in(1) > 0 && bad_in(4) > 1 || bad_in(2) + bad_in(3) > 0, "{error}"),
    }
});
