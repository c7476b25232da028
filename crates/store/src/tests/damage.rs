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
        let mut left = read_files(dir.path());
        left.remove(SUSPECT_MARK);
        assert!(left == files, "a refused store was changed");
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
fn damage_to_one_body_name_key_or_ledger_touches_that_message_alone() {
    let (dir, store, sent) = filled(100);
    let ledger: Vec<u8> =
        store.db.query_row("SELECT row FROM ledgers WHERE number = 50", [], |row| row.get(0)).unwrap();
    let content = ciphertexts(&store, sent[49]);
    let files = stop(&dir, store, true);
    for at in content.iter().map(|needle| position(&files[bodies::FILE], needle).unwrap() + needle.len() - 1) {
        let beyond_parity = |bytes: &mut Vec<u8>| [at, at + 4096].into_iter().for_each(|at| bytes[at] ^= 1);
        assert_eq!(reopen(&files, &sent, bodies::FILE, beyond_parity).unwrap(), [49]);
    }
    assert_eq!(reopen(&files, &sent, database::FILE, flip_in(ledger[..16].to_vec())).unwrap(), [49]);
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
        // These files lack the parity, and have the redo log.
        assert!(if checkpointed { refused > 50 } else { refused == 0 }, "{refused} flips in {file} were refused");
    }
}

#[test]
fn a_column_whose_name_is_no_longer_text_is_repaired() {
    let (files, sent) = stopped(10, true);
    let before = b"prefix INTEGER, row";
    let space = position(&files[database::FILE], before).unwrap() + before.len();
    assert!(reopen(&files, &sent, database::FILE, |bytes| bytes[space] ^= 0x80).unwrap().is_empty());
}

#[test]
fn a_cut_database_is_refused_and_so_is_a_cut_wal_with_no_redo_log() {
    for (file, checkpointed) in [(database::FILE, true), (database::LOG_FILE, false)] {
        let (mut files, sent) = stopped(20, checkpointed);
        files.remove(database::redo::FILE);
        let len = files[file].len();
        for keep in [0, 1, 100, 4096, len / 2, len - 4096] {
            let error = reopen(&files, &sent, file, |bytes| bytes.truncate(keep)).unwrap_err();
            assert!(matches!(error, Error::Damaged(_)), "{file} cut to {keep}: {error}");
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
fn a_flipped_bit_in_an_index_hides_no_idempotency_key() {
    let (dir, store, sent) = filled(300);
    let leaf = *pages_of(&store, "keys_by_prefix").last().unwrap();
    drop(store);
    change_database(&dir, |bytes| bytes[cells(bytes, leaf).1 + 7] ^= 1);
    assert_eq!(refused_repeats(&mut open(dir.path(), 2).unwrap().0, &sent), 0);
}

/// `pages` picks from the table's, whose root is the first. Gives how many keys were on them, and how many are lost.
fn lose_keys(tree: &str, pages: impl FnOnce(&[usize]) -> Vec<usize>) -> (usize, usize) {
    let (dir, store, sent) = filled(600);
    let (pages, mut keys) = (pages(&pages_of(&store, tree)), 0);
    drop(store);
    change_database(&dir, |bytes| keys = pages.iter().map(|&page| cells(bytes, page).0).sum());
    spoil_pages(&dir, &pages);
    let mut store = open(dir.path(), 2).unwrap().0;
    let lost = refused_repeats(&mut store, &sent);
    assert!(sent.iter().all(|&id| is_intact(&mut store, id)));
    accept_new(&mut store, 600..620);
    (keys, lost)
}

#[test]
fn a_bad_page_of_keys_costs_only_the_repeats_of_its_own_keys() {
    let (on_page, lost) = lose_keys("keys", |pages| vec![pages[1]]);
    assert_eq!(lost, on_page);
    assert_eq!(lose_keys("keys", |pages| vec![pages[0]]).1, 0);
    assert_eq!(lose_keys("keys_by_prefix", |pages| vec![pages[0]]).1, 0);
}

#[test]
fn two_bad_pages_cost_nothing_that_lies_between_them() {
    for between in [1, 2, 5, 7] {
        let (on_pages, lost) = lose_keys("keys", |pages| vec![pages[1], pages[2 + between]]);
        assert_eq!(lost, on_pages);
    }
    let (on_pages, lost) = lose_keys("keys", |pages| vec![pages[1], pages[4], pages[pages.len() - 1]]);
    assert_eq!(lost, on_pages);
}

/// Each way in which a store with all pages of those trees spoilt goes on: as it is, restored, or under a successor.
fn successors(trees: &[&str]) -> impl Iterator<Item = (TempDir, Store, Vec<MessageId>)> {
    (0..3).map(|way| {
        let (mut dir, store, sent) = filled(300);
        let (backups, mut backup) = (store.backups(), Vec::new());
        let pages = Vec::from_iter(trees.iter().flat_map(|tree| pages_of(&store, tree)));
        drop(store);
        spoil_pages(&dir, &pages);
        if way == 1 {
            backups.write(&mut backup).unwrap();
            dir = tempfile::tempdir().unwrap();
            restore(&backup, dir.path(), OWNER, &KEY, None).unwrap();
        }
        (0..if way == 2 { 2 } else { 0 }).for_each(|_| _ = rekey(dir.path(), OWNER, &KEY, &KEY).unwrap());
        let store = open(dir.path(), 2).unwrap().0;
        (dir, store, sent)
    })
}

#[test]
fn a_lost_key_refuses_its_own_repeats_and_no_other_send_also_under_a_successor() {
    for (_dir, mut store, sent) in successors(&["keys"]) {
        assert_eq!(refused_repeats(&mut store, &sent), 300);
        accept_new(&mut store, 300..320);
    }
}

#[test]
fn a_restore_forgets_no_key_that_was_lost_with_its_indexes() {
    for (_dir, mut store, sent) in successors(&["keys", "keys_by_prefix"]) {
        assert_eq!(refused_repeats(&mut store, &sent), 300);
        accept_all(&mut store, vec![Draft { retry: None, ..draft(300) }]);
        apply(&mut store, sent.iter().map(|&id| settle(id)));
        pass(&mut store, 13 * HOUR);
        assert_eq!(refused_repeats(&mut store, &sent), 300);
        pass(&mut store, 13 * HOUR);
        assert_eq!(count(&store, "keys"), 0);
        accept_new(&mut store, 0..20);
    }
}

#[test]
fn no_flipped_bit_hides_mail_from_a_list_by_state() {
    let (dir, mut store, sent) = filled(400);
    apply(&mut store, sent.iter().map(|&id| verdict(id, Verdict::Skipped { in_doubt: false })));
    pass(&mut store, 13 * HOUR);
    let failed = |store: &Store| {
        store.reader()?.list_sent(Filter { stage: Some(Stage::Failed), ..Filter::default() }, 999).map(|it| it.len())
    };
    let root = pages_of(&store, "history_uncollected")[0];
    // The type of the first entry's row id, which turns from the number 0 into 1.
    change_database(&dir, |bytes| bytes[cells(bytes, root).1 + 3] ^= 1);
    assert_eq!(failed(&store).unwrap(), 400);
    drop(store);
    assert_eq!(failed(&open(dir.path(), 2).unwrap().0).unwrap(), 400);
}

#[test]
fn a_bad_page_of_history_is_mended_and_what_it_held_reads_as_damaged_until_it_expires() {
    for trees in [&["runs"][..], &["history_index"], &["expiries"], &["history"], &["history", "expiries"]] {
        let (dir, mut store, sent) = filled(300);
        apply(&mut store, sent.iter().map(|&id| settle(id)));
        pass(&mut store, 13 * HOUR);
        spoil_roots(&dir, store, trees);
        let reader = open(dir.path(), 2).unwrap().0.reader().unwrap();
        drop((reader.sent(sent[0]), reader.list_sent(Filter { to: Some(PEER), ..Filter::default() }, 1), reader));
        let (mut store, stored) = open(dir.path(), 3).unwrap();
        assert_ne!(stored.header.epoch_state, store::EpochState::Old);
        let (reader, is_lost) = (store.reader().unwrap(), trees.contains(&"history"));
        for &id in &sent {
            let found = reader.sent(id);
            assert!(if is_lost { matches!(found, Err(Error::Lost(_))) } else { found.unwrap().is_some() });
        }
        let list = |needs_all| reader.list_sent(Filter { needs_all, ..Filter::default() }, 999);
        assert_eq!((list(false).unwrap().len(), list(true).is_err()), (if is_lost { 0 } else { 300 }, is_lost));
        pass(&mut store, LIMITS.retention + DAY);
        assert_eq!([count(&store, "history"), count(&store, "keys")], [0, 0], "{trees:?}");
    }
}

#[test]
fn a_successor_takes_over_a_history_with_a_bad_page_and_fails_its_audit() {
    let (dir, mut store, sent) = filled(300);
    apply(&mut store, sent[..256].iter().map(|&id| settle(id)));
    pass(&mut store, 13 * HOUR);
    spoil_roots(&dir, store, &["history"]);
    rekey(dir.path(), OWNER, &KEY, &KEY).unwrap();
    let mut store = open(dir.path(), 2).unwrap().0;
    assert!(is_intact(&mut store, sent[299]));
    let audit = store.reader().unwrap().list_sent(Filter { needs_all: true, ..Filter::default() }, 999);
    assert!(matches!(audit, Err(Error::Lost(_))));
}

#[test]
fn a_bad_page_fails_a_snapshot_unless_it_has_only_settled_mail() {
    for (tree, fails) in [("keys", true), ("inbox", true), ("ledgers", true), ("history", false), ("runs", false)] {
        let (dir, store, _) = filled(300);
        let backups = store.backups();
        spoil_roots(&dir, store, &[tree]);
        let written = backups.write_snapshot(std::io::sink());
        assert_eq!(matches!(written, Err(Error::Damaged(_))), fails, "{tree}: {written:?}");
        assert!(backups.has_met_damage());
    }
}

#[test]
fn a_bad_page_of_history_is_counted_by_a_backup() {
    let (dir, store, sent) = filled(300);
    let (backups, mut backup) = (store.backups(), Vec::new());
    spoil_roots(&dir, store, &["history"]);
    backups.write(&mut backup).unwrap();
    assert_eq!(verify_backup(&backup[..]).unwrap(), Lacks { content: 0, history: 1 });
    let copy = tempfile::tempdir().unwrap();
    restore(&backup, copy.path(), OWNER, &KEY, None).unwrap();
    assert!(is_intact(&mut open(copy.path(), 3).unwrap().0, sent[299]));
}

#[test]
fn a_damaged_block_of_history_is_left_out_of_lists_but_fails_an_audit() {
    let (_dir, mut store, sent) = filled(300);
    apply(&mut store, sent.iter().map(|&id| settle(id)));
    pass(&mut store, 13 * HOUR);
    store.db.change("UPDATE history SET row = x'00' WHERE span = 1", []).unwrap();
    let list = |needs_all| store.reader().unwrap().list_sent(Filter { needs_all, ..Filter::default() }, 999);
    assert_eq!(list(false).unwrap().len(), 300 - 128);
    assert!(matches!(list(true), Err(Error::Lost(_))));
}

#[test]
fn a_backup_counts_each_damaged_ledger_key_and_settled_message() {
    for table in ["ledgers", "keys", "history", "sent"] {
        let (_dir, mut store, sent) = filled(300);
        apply(&mut store, sent[..200].iter().map(|&id| settle(id)));
        pass(&mut store, 13 * HOUR);
        apply(&mut store, [settle(sent[200])]);
        let first = format!("rowid = (SELECT min(rowid) FROM {table})");
        assert_eq!(store.db.change(&format!("UPDATE {table} SET row = substr(row, 2) WHERE {first}"), []).unwrap(), 1);
        let mut backup = Vec::new();
        store.backups().write(&mut backup).unwrap();
        assert_eq!(verify_backup(&backup[..]).unwrap(), Lacks { content: 0, history: 1 }, "{table}");
    }
}

#[test]
fn no_flipped_bit_in_an_index_of_the_history_hides_a_message_or_gets_into_a_restore() {
    let (dir, mut store, sent) = filled(400);
    apply(&mut store, sent.iter().map(|&id| settle(id)));
    pass(&mut store, 13 * HOUR);
    let roots = ["runs", "history_index"].map(|tree| pages_of(&store, tree)[0]);
    let (cipher, sound) = (store.db.cipher.clone(), stop(&dir, store, true).remove(database::FILE).unwrap());
    let hides_none = |reader: &Reader| {
        let listed = reader.list_sent(Filter { to: Some(PEER), ..Filter::default() }, 999);
        assert!(listed.is_err() || listed.is_ok_and(|rows| rows.iter().map(|row| row.id).eq(sent.iter().copied())));
        assert!(sent.iter().step_by(57).all(|&id| !matches!(reader.sent(id), Ok(None))));
    };
    let cells = |start: usize| {
        start + usize::from(u16::from_be_bytes([sound[start + 5], sound[start + 6]]))
            ..start + crate::database::pages::PAGE_BYTES
    };
    for (at, bit) in roots.into_iter().flat_map(cells).flat_map(|at| [0, 6].map(|bit| (at, bit))) {
        change_database(&dir, |bytes| {
            bytes.copy_from_slice(&sound);
            bytes[at] ^= 1 << bit;
        });
        hides_none(&Reader::open(dir.path(), cipher.clone(), 0).unwrap());
    }
    change_database(&dir, |bytes| bytes.copy_from_slice(&sound));
    let (store, mut backup, copy) = (open(dir.path(), 2).unwrap().0, Vec::new(), tempfile::tempdir().unwrap());
    store.db.change("UPDATE history_index SET ord = ord + 256 WHERE ord = 1", []).unwrap();
    store.backups().write(&mut backup).unwrap();
    restore(&backup, copy.path(), OWNER, &KEY, None).unwrap();
    hides_none(&open(copy.path(), 3).unwrap().0.reader().unwrap());
}

#[test]
fn a_block_of_history_under_the_wrong_number_reads_as_damaged() {
    let (_dir, mut store, sent) = filled(300);
    apply(&mut store, sent.iter().map(|&id| settle(id)));
    pass(&mut store, 13 * HOUR);
    store.db.change("UPDATE history SET span = 5 WHERE span = 1", []).unwrap();
    assert!(matches!(store.reader().unwrap().sent(sent[200]), Err(Error::Lost(_))));
}

#[test]
fn a_cut_log_is_refused_whichever_block_of_the_count_is_torn_too() {
    for torn in [0..4096, 3 * 4096..4 * 4096] {
        let (dir, mut store, sent) = filled(10);
        store.db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
        sent[..2].iter().for_each(|&id| drop(apply(&mut store, [settle(id)])));
        let mut files = stop(&dir, store, false);
        files.get_mut(commit_count::FILE).unwrap()[torn].fill(0);
        files.remove(database::redo::FILE);
        assert!(matches!(reopen(&files, &sent, database::LOG_FILE, Vec::clear), Err(Error::Damaged(_))));
    }
}

#[test]
fn with_no_redo_log_a_bad_frame_at_a_member_is_damage_if_it_was_synced_and_else_a_power_cut() {
    let open = |dir: &TempDir| Store::open_replica(dir.path(), OWNER, &KEY, (1, true), LIMITS).map(|(store, _)| store);
    let dir = tempfile::tempdir().unwrap();
    let mut store = open(&dir).unwrap();
    set_members(&mut store, &[1, 2]);
    let commit = |store: &mut Store, name: &str| {
        let (start, mut commit) =
            (dir.path().join(database::LOG_FILE).metadata().unwrap().len(), store.begin().unwrap());
        commit.edit_notes(&[(name.into(), Some(vec![1]))]).unwrap();
        commit.finish().map(|_| start as usize).unwrap()
    };
    let [_, synced] = ["first", "second"].map(|name| commit(&mut store, name));
    let mut syncer = store.syncer().unwrap();
    syncer.sync().unwrap();
    let unsynced = commit(&mut store, "third");
    syncer.checkpoint().unwrap();
    let copied: u64 = store.db.query_row("PRAGMA wal_checkpoint(NOOP)", [], |row| row.get(2)).unwrap();
    assert!(copied * (crate::database::pages::FRAME_BYTES as u64) < unsynced as u64, "an uncounted commit was copied");
    let with_bad_frame = |start: usize| {
        let copy = tempfile::tempdir().unwrap();
        for file in [database::FILE, database::LOG_FILE, commit_count::FILE] {
            let mut bytes = fs::read(dir.path().join(file)).unwrap();
            if file == database::LOG_FILE {
                bytes[start + 100] ^= 1;
            }
            fs::write(copy.path().join(file), bytes).unwrap();
        }
        open(&copy).map(|store| store.totals.documents)
    };
    assert!(matches!(with_bad_frame(synced), Err(Error::Damaged(_))));
    assert_eq!(with_bad_frame(unsynced).unwrap(), 2);
}

#[test]
fn a_store_that_goes_on_without_its_count_knows_itself_for_old() {
    let (dir, store, _) = filled(10);
    drop(store);
    assert_ne!(open(dir.path(), 2).unwrap().1.header.epoch_state, store::EpochState::Old);
    fs::remove_file(dir.path().join(commit_count::FILE)).unwrap();
    drop(Store::open(dir.path(), OWNER, &KEY, Incarnation(3), LIMITS).unwrap());
    assert_eq!(open(dir.path(), 4).unwrap().1.header.epoch_state, store::EpochState::Old);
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
