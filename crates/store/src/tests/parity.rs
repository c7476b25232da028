//! Bad pages that the parity gives back.

use super::*;
use crate::database::pages::PAGE_BYTES;
use std::collections::BTreeMap;

/// A store that was killed, with every kind of page in use.
#[derive(Clone)]
pub struct Killed {
    pub files: BTreeMap<std::ffi::OsString, Vec<u8>>,
    pub rows: Vec<String>,
    pages: usize,
}

pub fn all_rows(store: &Store) -> Vec<String> {
    let mut rows = Vec::new();
    for table in database::SCHEMA.tables {
        let mut hash = blake3::Hasher::new();
        let add = |row: &rusqlite::Row| {
            for value in (0..).map_while(|at| row.get_ref(at).ok()) {
                hash.update(&value.as_i64().unwrap_or(-1).to_le_bytes()).update(value.as_blob().unwrap_or_default());
            }
            Ok(())
        };
        database::for_each(&store.db, &format!("SELECT * FROM {table}"), [], add).unwrap();
        rows.push(format!("{table} {}", hash.finalize()));
    }
    rows
}

impl Killed {
    /// With so many commits since its last checkpoint.
    fn after(commits: u64) -> Self {
        let (dir, mut store, sent) = filled(400);
        store.checkpoint().unwrap();
        apply(&mut store, sent[..300].iter().map(|&id| settle(id)));
        pass(&mut store, 13 * HOUR);
        // A reader keeps one checkpoint from the end of the log.
        let reader = store.reader().unwrap();
        reader.db.execute_batch("BEGIN; SELECT * FROM totals").unwrap();
        apply(&mut store, sent[300..310].iter().map(|&id| settle(id)));
        store.checkpoint().unwrap();
        drop(reader);
        apply(&mut store, (40..90).map(deliver));
        let mut commit = store.begin().unwrap();
        commit.edit_documents(&[("long ".repeat(1000), Some(vec![1]))]).unwrap();
        commit.finish().unwrap();
        store.checkpoint().unwrap();
        (90..90 + commits).for_each(|seq| drop(apply(&mut store, [deliver(seq)])));
        assert!(count(&store, "dbstat WHERE pagetype = 'internal'") >= 4);
        assert!(count(&store, "dbstat WHERE pagetype = 'overflow'") > 0);
        Self::now(&dir, &store)
    }

    pub fn now(dir: &TempDir, store: &Store) -> Self {
        let read = |file: fs::DirEntry| (file.file_name(), fs::read(file.path()).unwrap());
        let files = BTreeMap::from_iter(fs::read_dir(dir).unwrap().map(|file| read(file.unwrap())));
        let pages = dir.path().join(database::FILE).metadata().unwrap().len() as usize / PAGE_BYTES;
        Self { files, rows: all_rows(store), pages }
    }

    pub fn damaged(&self, damage: impl FnOnce(&mut [u8])) -> TempDir {
        let dir = tempfile::tempdir().unwrap();
        self.files.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
        change_database(&dir, damage);
        dir
    }

    pub fn assert_whole(&self, dir: &TempDir, case: impl std::fmt::Debug) {
        let store = open(dir.path(), 2).unwrap_or_else(|error| panic!("{case:?}: {error}")).0;
        assert_eq!(all_rows(&store), self.rows, "{case:?}");
        assert!(store.reader().unwrap().is_intact() && !store.backups().has_met_damage(), "{case:?}");
    }
}

fn change_log(dir: &TempDir, change: impl FnOnce(&mut [u8])) -> Vec<u8> {
    let mut bytes = fs::read(dir.path().join(database::LOG_FILE)).unwrap();
    change(&mut bytes);
    fs::write(dir.path().join(database::LOG_FILE), &bytes).unwrap();
    bytes
}

fn zero(pages: impl IntoIterator<Item = usize>) -> impl FnOnce(&mut [u8]) {
    |bytes| pages.into_iter().for_each(|page| bytes[page * PAGE_BYTES..][..PAGE_BYTES].fill(0))
}

#[test]
fn no_bad_page_loses_anything_alone_or_with_another() {
    for killed in [0, 2].map(Killed::after) {
        for (page, draw) in (0..killed.pages).zip(noise("others", 9999)) {
            let other = usize::from(draw) % killed.pages;
            let dir = killed.damaged(|bytes| {
                zero([page])(bytes);
                bytes[other * PAGE_BYTES + 16 * usize::from(draw)] ^= draw & 4;
            });
            killed.assert_whole(&dir, (page, other));
        }
    }
}

#[test]
fn no_bad_block_of_the_log_loses_anything_alone_or_with_a_bad_page() {
    for is_copied in [false, true] {
        let (dir, mut store, sent) = filled(10);
        store.checkpoint().unwrap();
        apply(&mut store, [deliver(1)]);
        apply(&mut store, [settle(sent[0])]);
        let blocks = store.db.log_frames().unwrap() as usize + 1;
        is_copied.then(|| store.checkpoint().unwrap());
        let killed = Killed::now(&dir, &store);
        for block in 0..blocks {
            let dir = killed.damaged(zero((block % 2 == 1).then_some(block)));
            change_log(&dir, zero([block]));
            killed.assert_whole(&dir, (is_copied, block));
        }
    }
}

#[test]
fn a_running_office_mends_its_log_and_covers_those_pages_again() {
    let (dir, mut store, _) = filled(10);
    store.checkpoint().unwrap();
    apply(&mut store, [deliver(1)]);
    let rows = all_rows(&store);
    // The totals lie there.
    change_log(&dir, |bytes| bytes[2000] ^= 1);
    store.checkpoint().unwrap();
    let killed = Killed { rows, ..Killed::now(&dir, &store) };
    let dir = killed.damaged(zero([2]));
    [database::LOG_FILE, database::redo::FILE].iter().for_each(|log| fs::remove_file(dir.path().join(log)).unwrap());
    killed.assert_whole(&dir, ());
}

#[test]
fn no_reader_of_a_running_store_meets_a_bad_block_and_its_sums_stay_right() {
    let killed = Killed::after(2);
    for (name, bytes) in killed.files.iter().filter(|(name, _)| *name != bodies::FILE) {
        for block in 0..(bytes.len() / PAGE_BYTES).min(killed.pages) {
            let dir = killed.damaged(|_| ());
            let mut store = open(dir.path(), 2).unwrap().0;
            (block % 2 == 0).then(|| store.checkpoint().unwrap());
            let file = database::open_private(&dir.path().join(name)).unwrap();
            std::os::unix::fs::FileExt::write_all_at(&file, &[7; PAGE_BYTES], (block * PAGE_BYTES) as u64).unwrap();
            assert!(block % 3 == 0 || store.reader().unwrap().is_intact(), "{name:?} {block}");
            apply(&mut store, [deliver(92)]);
            store.checkpoint().unwrap();
            assert!(!store.backups().has_met_damage(), "{name:?} {block}");
            let killed = Killed::now(&dir, &store);
            killed.assert_whole(&killed.damaged(zero([1])), (name, block));
        }
    }
}

#[test]
fn a_member_mends_its_pages_at_a_start_from_when_it_is_alone_until_it_has_company() {
    let (dir, store, _) = filled(40);
    drop(store);
    let open = |dir: &TempDir| Store::open_replica(dir.path(), OWNER, &KEY, (1, true), LIMITS).map(|(store, _)| store);
    let mut store = open(&dir).unwrap();
    for members in [&[1, 2][..], &[1], &[1, 3], &[1]] {
        set_members(&mut store, members);
        let mut syncer = store.syncer().unwrap();
        store.commit_nothing().unwrap();
        syncer.sync().and_then(|()| syncer.checkpoint()).unwrap();
        let damaged = Killed::now(&dir, &store).damaged(zero([1]));
        change_log(&damaged, zero([1]));
        assert_eq!(open(&damaged).ok().map(|it| all_rows(&it)), (members == [1]).then(|| all_rows(&store)));
    }
}

#[test]
fn no_flipped_bit_in_the_header_loses_anything() {
    // The log has the first page in one, and not in the other.
    for commits in [0, 1] {
        let (dir, mut store, _) = filled(40);
        store.checkpoint().unwrap();
        (0..commits).for_each(|seq| _ = collect(&mut store, &[incoming(seq)]));
        let killed = Killed::now(&dir, &store);
        // The size of a page, its trailer and the format each decide how the rest is read.
        let decisive = [16, 17, 18, 19, 20, 63].into_iter().flat_map(|at| (0..8).map(move |bit| (at, bit)));
        for (at, bit) in (0..108).map(|at| (at, at % 8)).chain(decisive) {
            killed.assert_whole(&killed.damaged(|bytes| bytes[at] ^= 1 << bit), (commits, at, bit));
        }
    }
}

#[test]
fn eight_bad_pages_in_a_row_lose_nothing_and_a_repair_says_so() {
    let killed = Killed::after(2);
    for first in [0, 9, 30, killed.pages - 8] {
        let dir = killed.damaged(zero(first..first + 8));
        assert_eq!(repair(dir.path(), OWNER, &KEY, false).unwrap(), Repaired { mended_pages: 8, ..Default::default() });
        killed.assert_whole(&dir, first);
    }
}

#[test]
fn a_database_that_is_too_large_to_read_at_each_start_is_mended_too() {
    let (dir, mut store, sent) = filled(40);
    let sql = "INSERT INTO ledgers VALUES (-1, 0, randomblob(?)); DELETE FROM ledgers WHERE number = -1";
    store.db.execute_batch(&sql.replace('?', &crate::repair::CHECKED_WHOLE.to_string())).unwrap();
    store.checkpoint().unwrap();
    let inbox = pages_of(&store, "inbox")[0] / PAGE_BYTES;
    drop(store);
    for pages in [[0, 16_000], [1, 12_345], [inbox, 2]] {
        let file = database::open_private(&dir.path().join(database::FILE)).unwrap();
        for page in pages {
            std::os::unix::fs::FileExt::write_all_at(&file, &[7; PAGE_BYTES], (page * PAGE_BYTES) as u64).unwrap();
        }
        let (mut store, stored) = open(dir.path(), 2).unwrap();
        assert!(uncollected(&stored).len() == 4 && sent.iter().all(|&id| is_intact(&mut store, id)));
    }
}

#[test]
fn keys_that_go_bad_together_with_their_index_refuse_no_send() {
    let (dir, mut store, sent) = filled(300);
    store.checkpoint().unwrap();
    spoil_roots(&dir, store, &["keys", "keys_by_prefix"]);
    let mut store = open(dir.path(), 2).unwrap().0;
    assert_eq!(refused_repeats(&mut store, &sent), 0);
    accept_new(&mut store, 300..320);
}

#[test]
fn a_power_cut_that_tears_the_parity_leaves_the_one_before() {
    let (dir, mut store, _) = filled(40);
    for seq in [4, 5] {
        store.checkpoint().unwrap();
        apply(&mut store, [deliver(seq)]);
        let killed = Killed::now(&dir, &store);
        store.mender.cover().unwrap();
        let cut = killed.damaged(zero([1]));
        let [mut torn, written] =
            [&cut, &dir].map(|dir| fs::read(dir.path().join(crate::database::parity::FILE)).unwrap());
        let first = torn.iter().zip(&written).position(|(was, is)| was != is && *is != 0).unwrap();
        torn[first..first + 512].fill(0);
        fs::write(cut.path().join(crate::database::parity::FILE), torn).unwrap();
        killed.assert_whole(&cut, seq);
    }
}

#[test]
fn it_keeps_no_sums_of_pages_as_they_were() {
    let (dir, mut store, _) = filled(40);
    for seq in 0..3 {
        collect(&mut store, &[incoming(seq)]);
        store.checkpoint().unwrap();
        let file = fs::read(dir.path().join(crate::database::parity::FILE)).unwrap();
        assert_eq!(file.chunks(file.len() / 2).filter(|slot| slot.iter().any(|&byte| byte != 0)).count(), 1);
        // The one that is left has exactly the pages as they are, or it would mend none.
        let killed = Killed::now(&dir, &store);
        killed.assert_whole(&killed.damaged(zero([1])), seq);
    }
}

#[test]
fn a_page_that_goes_bad_and_is_then_written_over_leaves_the_others_covered() {
    let (dir, mut store, _) = filled(40);
    store.checkpoint().unwrap();
    apply(&mut store, [deliver(4)]);
    change_database(&dir, zero([2]));
    store.checkpoint().unwrap();
    let killed = Killed::now(&dir, &store);
    killed.assert_whole(&killed.damaged(zero([1, 13])), ());
}

#[test]
fn a_parity_that_is_behind_puts_back_no_old_page_and_a_start_brings_it_up_to_date() {
    let (dir, mut store, _) = filled(40);
    store.checkpoint().unwrap();
    collect(&mut store, &[incoming(0)]);
    // This copies the log, as another program would.
    let inbox = pages_of(&store, "inbox")[0] / PAGE_BYTES;
    let behind = Killed::now(&dir, &store).damaged(zero([inbox]));
    assert_eq!(crate::database::parity::mend(behind.path()).unwrap(), 0);
    drop(store);
    let killed = Killed::now(&dir, &open(dir.path(), 2).unwrap().0);
    killed.assert_whole(&killed.damaged(zero([inbox])), ());
}

#[test]
fn more_bad_pages_than_it_can_give_back_are_left_as_they_are() {
    let killed = Killed::after(2);
    for pages in [vec![1, 5, 9], Vec::from_iter(1..10)] {
        let dir = killed.damaged(zero(pages));
        let before = fs::read(dir.path().join(database::FILE)).unwrap();
        assert!(open(dir.path(), 2).is_err_and(|error| error.is_damage()));
        assert!(fs::read(dir.path().join(database::FILE)).unwrap() == before);
    }
}

#[test]
fn a_member_with_company_keeps_its_parity_beside_its_commits() {
    let (dir, store, _) = filled(10);
    drop(store);
    let open = || Store::open_replica(dir.path(), OWNER, &KEY, (1, true), LIMITS).map(|(store, _)| store);
    let mut store = open().unwrap();
    set_members(&mut store, &[1, 2]);
    let mut syncer = store.syncer().unwrap();
    std::thread::scope(|scope| {
        let syncing = scope.spawn(|| (0..200).for_each(|_| drop((syncer.sync(), syncer.checkpoint()))));
        for nth in (0u32..).take_while(|_| !syncing.is_finished()) {
            let mut commit = store.begin().unwrap();
            commit.edit_notes(&[(format!("note {}", nth % 500), Some(nth.to_be_bytes().into()))]).unwrap();
            commit.finish().unwrap();
            std::thread::sleep(Duration::from_micros((nth % 20 * 100).into()));
        }
    });
    syncer.sync().unwrap();
    syncer.checkpoint().unwrap();
    let (rows, page) = (all_rows(&store), pages_of(&store, "documents")[0]);
    drop((syncer, store));
    let file = database::open_private(&dir.path().join(database::FILE)).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[7; 64], page as u64).unwrap();
    assert!(open().is_err() && Store::mend_from_parity(dir.path()));
    assert_eq!(all_rows(&open().unwrap()), rows);
}
