//! Flipped bits and cut files: a message fails by name, or the store is refused and left as it is.

use super::*;
use std::collections::BTreeMap;

type Files = BTreeMap<String, Vec<u8>>;

fn read_files(dir: &Path) -> Files {
    let read = |file: fs::DirEntry| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap());
    fs::read_dir(dir).unwrap().map(|file| read(file.unwrap())).collect()
}

/// A stopped store. If `checkpointed`, its log is empty and all its rows are in the database file.
fn stopped(count: u64, checkpointed: bool) -> (Files, Vec<MessageId>) {
    let (dir, store, sent) = filled(count);
    (stop(&dir, store, checkpointed), sent)
}

fn stop(dir: &TempDir, store: Store, checkpointed: bool) -> Files {
    if checkpointed {
        store.db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    }
    drop(store);
    read_files(dir.path())
}

/// Opens a changed copy, and gives the numbers of the messages that fail. Wrong or missing data panics.
fn reopen(files: &Files, sent: &[MessageId], file: &str, change: impl FnOnce(&mut Vec<u8>)) -> Result<Vec<u64>> {
    let dir = tempfile::tempdir().unwrap();
    let mut files = files.clone();
    change(files.get_mut(file).unwrap());
    files.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    let (mut store, stored) = open(dir.path(), 2).inspect_err(|_| {
        assert!(read_files(dir.path()) == files, "a refused store was changed");
    })?;
    assert_eq!(unsettled(&stored), (0..sent.len() as u64).collect::<Vec<_>>());
    let received = sent.len() as u64 / 10;
    assert_eq!(uncollected(&stored), (0..received).collect::<Vec<_>>());
    assert!(stored.cursors.len() == 1 && stored.cursors[0].1.next == received);
    Ok(sent.iter().filter(|&&id| !is_intact(&mut store, id)).map(|id| id.seq).collect())
}

fn flip_in(needle: Vec<u8>) -> impl FnOnce(&mut Vec<u8>) {
    move |bytes| {
        let at = position(bytes, &needle).expect("it is in this file");
        bytes[at + needle.len() - 1] ^= 1;
    }
}

#[test]
fn a_bit_flipped_in_one_body_name_key_or_ledger_fails_that_message_alone() {
    let (dir, store, sent) = filled(100);
    let ledger: Vec<u8> =
        store.db.query_row("SELECT row FROM ledgers WHERE number = 50", [], |row| row.get(0)).unwrap();
    let content = ciphertexts(&store, sent[49]).into_iter().map(|needle| (bodies::FILE, needle));
    let files = stop(&dir, store, true);
    for (file, needle) in content.chain([(database::FILE, ledger[..16].to_vec())]) {
        assert_eq!(reopen(&files, &sent, file, flip_in(needle)).unwrap(), [49]);
    }
}

#[test]
fn no_flipped_bit_in_the_database_or_its_log_loses_or_changes_anything_silently() {
    for (file, checkpointed) in [(database::FILE, true), (database::LOG_FILE, false)] {
        let (files, sent) = stopped(10, checkpointed);
        let in_use: Vec<usize> = (0..files[file].len()).filter(|&at| files[file][at] != 0).collect();
        let mut refused = 0;
        for draw in noise(file, 4 * 400).chunks(4) {
            let at = in_use[u32::from_le_bytes([draw[0], draw[1], draw[2], 0]) as usize % in_use.len()];
            refused += usize::from(reopen(&files, &sent, file, |bytes| bytes[at] ^= 1 << (draw[3] % 8)).is_err());
        }
        assert!(refused > 50, "only {refused} flips in {file} were refused");
    }
}

#[test]
fn a_cut_database_or_log_is_refused() {
    for (file, checkpointed) in [(database::FILE, true), (database::LOG_FILE, false)] {
        let (files, sent) = stopped(20, checkpointed);
        let len = files[file].len();
        for keep in [0, 1, 100, 4096, len / 2, len - 4096] {
            let error = reopen(&files, &sent, file, |bytes| bytes.truncate(keep)).unwrap_err();
            // SQLite gives one error for a short database and for a read that failed.
            let may_be_a_failed_read = file == database::FILE && matches!(error, Error::Unreadable(_));
            assert!(matches!(error, Error::Damaged(_)) || may_be_a_failed_read, "{file} cut to {keep}: {error}");
        }
    }
}

#[test]
fn cut_bodies_fail_only_the_messages_past_the_cut() {
    let (dir, store, sent) = filled(20);
    let key = ciphertexts(&store, sent[17]).remove(2);
    let files = stop(&dir, store, false);
    let cut = position(&files[bodies::FILE], &key).unwrap() + 10;
    assert_eq!(reopen(&files, &sent, bodies::FILE, |bytes| bytes.truncate(cut)).unwrap(), [17, 18, 19]);
}

#[test]
fn a_blank_commit_count_is_only_a_power_cut() {
    let (files, sent) = stopped(10, false);
    assert!(reopen(&files, &sent, commit_count::FILE, |bytes| bytes.fill(0)).unwrap().is_empty());
}

#[test]
fn a_missing_newer_or_foreign_database_is_refused() {
    let (dir, store, _) = filled(1);
    drop(store);
    let foreign = Store::open(dir.path(), Owner { office: PEER, ..OWNER }, &KEY, Incarnation(2), LIMITS);
    assert!(matches!(foreign, Err(Error::Foreign)));

    open(dir.path(), 2).unwrap().0.db.pragma_update(None, "user_version", database::FORMAT + 1).unwrap();
    assert!(matches!(open(dir.path(), 2), Err(Error::Newer { .. })));

    fs::remove_file(dir.path().join(database::FILE)).unwrap();
    assert!(matches!(open(dir.path(), 2), Err(Error::Damaged(_))));
}
