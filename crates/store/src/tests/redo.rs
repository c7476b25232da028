//! What crashes, torn writes, bad blocks and lost files leave of the last commits: the table in journal/one-log.md.

use super::parity::{Killed, all_rows};
use super::*;
use crate::database::LOG_FILE as WAL;
use crate::database::pages::{PAGE_BYTES, VERSIONS_FILE};
use crate::database::redo::FILE as REDO;

impl Killed {
    pub fn file(&self, name: &str) -> &[u8] {
        &self.files[std::ffi::OsStr::new(name)]
    }

    pub fn with(&self, name: &str, bytes: &[u8]) -> Self {
        let mut changed = self.clone();
        changed.files.insert(name.into(), bytes.into());
        changed
    }

    pub fn without(&self, name: &str) -> Self {
        let mut changed = self.clone();
        changed.files.remove(std::ffi::OsStr::new(name)).unwrap();
        changed
    }

    /// These blocks are as in `other`, or zeros where that has none.
    pub fn with_blocks(&self, name: &str, blocks: impl IntoIterator<Item = usize>, other: &[u8]) -> Self {
        let mut bytes = self.file(name).to_vec();
        for at in blocks.into_iter().flat_map(|block| block * PAGE_BYTES..(block + 1) * PAGE_BYTES) {
            bytes.get_mut(at).into_iter().for_each(|byte| *byte = other.get(at).copied().unwrap_or(0));
        }
        self.with(name, &bytes)
    }

    pub fn blocks_changed_since(&self, earlier: &Self, name: &str) -> Vec<usize> {
        let was = earlier.file(name).chunks(PAGE_BYTES).chain(std::iter::repeat(&[0; PAGE_BYTES][..]));
        let blocks = self.file(name).chunks(PAGE_BYTES).zip(was).enumerate();
        blocks.filter(|(_, (is, was))| is != was).map(|(block, _)| block).collect()
    }

    pub fn start(&self) -> Result<Vec<String>> {
        open(self.damaged(|_| ()).path(), 2).map(|(store, _)| all_rows(&store))
    }

    pub fn assert_starts(&self, case: impl std::fmt::Debug) {
        self.assert_whole(&self.damaged(|_| ()), case);
    }

    pub fn is_refused(&self) -> bool {
        self.start().is_err_and(|error| error.is_damage())
    }
}

/// After each commit and checkpoint of two generations. The first is as the one before them ended.
fn moments() -> Vec<Killed> {
    let (dir, mut store, sent) = filled(20);
    store.checkpoint().unwrap();
    let mut moments = vec![Killed::now(&dir, &store)];
    for nth in 0..2 {
        for command in [deliver(2 + 2 * nth), settle(sent[nth as usize]), deliver(3 + 2 * nth)] {
            apply(&mut store, [command]);
            moments.push(Killed::now(&dir, &store));
        }
        store.checkpoint().unwrap();
        moments.push(Killed::now(&dir, &store));
    }
    moments
}

/// Of those, the second generation's last commit, and its checkpoint.
const COMMITTED: usize = 7;
const COPIED: usize = 8;

#[test]
fn after_a_kill_either_log_alone_will_do() {
    let moments = moments();
    for ((now, killed), name) in moments.iter().enumerate().flat_map(|it| [(it, WAL), (it, REDO)]) {
        killed.without(name).assert_starts((now, name));
        for len in [0, 100, killed.file(name).len() / 2] {
            killed.with(name, &killed.file(name)[..len]).assert_starts((now, name, len));
        }
        for (then, earlier) in moments[..now].iter().enumerate() {
            killed.with(name, earlier.file(name)).assert_starts((now, name, then));
        }
    }
}

#[test]
fn no_bad_or_stale_block_of_one_log_loses_anything_though_the_other_is_gone_or_bad_too() {
    let moments = moments();
    for (killed, bad) in moments[COMMITTED..].iter().flat_map(|it| [(it, &[][..]), (it, moments[4].file(REDO))]) {
        for block in killed.blocks_changed_since(&moments[4], REDO) {
            killed.without(WAL).with_blocks(REDO, [block], bad).assert_starts(block);
            killed.with_blocks(REDO, block..block + 8, bad).assert_starts(block);
            killed.with_blocks(WAL, block..block + 8, &[]).assert_starts(block);
            killed.with_blocks(WAL, [block], moments[4].file(WAL)).assert_starts(block);
        }
    }
}

#[test]
fn a_torn_flush_loses_no_earlier_commit() {
    let moments = moments();
    let (mut stood, mut fell) = (0, 0);
    for [before, after] in moments.array_windows() {
        let blocks = after.blocks_changed_since(before, REDO);
        let mut draws = noise("tears", 40 * blocks.len());
        // A flush has few blocks, so these tear two in three.
        draws.extend(noise("more", 20 * blocks.len()).iter().map(|draw| draw % 3));
        let all_zeroed = (1..=blocks.len()).map(|len| Vec::from_iter((0..blocks.len()).map(|at| u8::from(at >= len))));
        for (tear, nth) in draws.chunks(blocks.len().max(1)).map(Vec::from).chain(all_zeroed).zip(0..) {
            let torn = |kind| Vec::from_iter(blocks.iter().zip(&tear).filter(|it| it.1 % 12 == kind).map(|it| *it.0));
            let wal = [before.file(WAL), moments[0].file(WAL), &[]][nth % 3];
            let cut = after.with(WAL, wal).with(commit_count::FILE, before.file(commit_count::FILE));
            let rows = cut.with_blocks(REDO, torn(0), &[]).with_blocks(REDO, torn(1), before.file(REDO)).start();
            let rows = rows.unwrap_or_else(|error| panic!("{tear:?}: {error}"));
            assert!(rows == before.rows || rows == after.rows, "{tear:?}");
            *if rows == after.rows { &mut stood } else { &mut fell } += 1;
        }
    }
    assert!(stood > 20 && fell > 20, "{stood} {fell}");
}

/// So no number of power cuts in starts can tear one.
#[test]
fn a_start_writes_over_no_block_that_holds_a_commit_and_a_cut_in_it_loses_nothing() {
    let moments = moments();
    let (killed, earlier) = (&moments[COMMITTED], &moments[COMMITTED - 2]);
    let used = killed.blocks_changed_since(&moments[4], REDO);
    for mut found in
        [killed.with(commit_count::FILE, earlier.file(commit_count::FILE)), killed.with_blocks(REDO, [0], &[])]
    {
        for _ in 0..3 {
            let dir = found.damaged(|_| ());
            let started = Killed::now(&dir, &open(dir.path(), 2).unwrap().0);
            let blocks = started.blocks_changed_since(&found, REDO);
            assert!(blocks.len() >= 2 && blocks.iter().all(|block| !used.contains(block)), "{blocks:?} {used:?}");
            assert!(started.file(WAL) == found.file(WAL));
            for (written, bad) in (0..blocks.len()).flat_map(|it| [(it, &[][..]), (it, found.file(REDO))]) {
                for torn in [&blocks[written..], &blocks[..written]] {
                    found
                        .with(REDO, started.with_blocks(REDO, torn.to_vec(), bad).file(REDO))
                        .without(WAL)
                        .assert_starts(torn);
                }
            }
            found = found.with(REDO, started.with_blocks(REDO, blocks[1..].to_vec(), &[]).file(REDO));
        }
    }
}

/// After a failed sync the kernel shows a start blocks that the disk lacks.
#[test]
fn a_start_makes_durable_again_all_that_was_not_counted() {
    let moments = moments();
    let start = |killed: &Killed| {
        let dir = killed.damaged(|_| ());
        Killed::now(&dir, &open(dir.path(), 2).unwrap().0)
    };
    let (before, killed) = (&moments[COMMITTED - 1], &moments[COMMITTED]);
    let uncounted = killed.with(commit_count::FILE, before.file(commit_count::FILE));
    let failed = killed.blocks_changed_since(before, REDO);
    start(&uncounted).without(WAL).with_blocks(REDO, failed, before.file(REDO)).assert_starts("a commit's flush");

    let first = start(&killed.with(REDO, &[0]));
    first.without(WAL).assert_starts("the start has flushed all");
    let failed = first.blocks_changed_since(&first.with(REDO, &[]), REDO);
    start(&killed.with(REDO, first.file(REDO))).without(WAL).with_blocks(REDO, failed, &[]).assert_starts("a start's");
}

#[test]
fn a_commit_that_a_start_has_undone_does_not_come_back_from_the_redo_log() {
    let moments = moments();
    let (before, killed) = (&moments[COMMITTED - 1], &moments[COMMITTED]);
    let dir = killed.with(commit_count::FILE, before.file(commit_count::FILE)).damaged(|_| ());
    database::undo::LastCommit::if_undoable(dir.path()).unwrap().unwrap().undo().unwrap();
    let db = Database::unlock(database::connect(dir.path()).unwrap(), &KEY).unwrap();
    let mender = Mender::register(dir.path(), &db).unwrap();
    drop((db, mender));
    before.assert_whole(&dir, ());
}

#[test]
fn a_wal_that_gives_nothing_back_while_the_store_runs_costs_nothing() {
    let (dir, mut store, _) = filled(20);
    let (rows, wal) = (all_rows(&store), database::open_private(&dir.path().join(WAL)).unwrap());
    for table in ["inbox", "sent", "totals"] {
        wal.set_len(0).unwrap();
        store.empty_cache();
        database::check_structure(&store.db, table).unwrap();
    }
    wal.set_len(0).unwrap();
    store.checkpoint().unwrap();
    assert_eq!(all_rows(&store), rows);
}

#[test]
fn if_the_only_copy_of_a_commit_is_gone_it_says_so_and_a_repair_keeps_those_before() {
    let moments = moments();
    let last_flush = moments[COMMITTED].blocks_changed_since(&moments[COMMITTED - 1], REDO);
    let lose = |killed: &Killed| killed.without(WAL).with_blocks(REDO, last_flush[..2].iter().copied(), &[]);
    lose(&moments[COPIED]).assert_starts("the database has it");
    let dir = lose(&moments[COMMITTED]).damaged(|_| ());
    assert!(open(dir.path(), 2).is_err_and(|error| error.is_damage()));
    assert!(repair(dir.path(), OWNER, &KEY, false).unwrap_err().is_damage());
    assert_eq!(repair(dir.path(), OWNER, &KEY, true).unwrap().written_off.commits, 1);
    assert_eq!(uncollected(&open(dir.path(), 2).unwrap().1), [0, 1, 2, 3, 4]);
}

#[test]
fn a_checkpoint_that_was_cut_off_needs_either_log_and_is_never_taken_for_whole() {
    let moments = moments();
    let (before, after) = (&moments[COMMITTED], &moments[COPIED]);
    let pages = after.blocks_changed_since(before, database::FILE);
    for copied in 0..pages.len() {
        let cut = after.with_blocks(database::FILE, pages[copied..].iter().copied(), before.file(database::FILE));
        cut.without(WAL).assert_starts(copied);
        cut.without(REDO).assert_starts(copied);
        let bare = cut.without(WAL).without(REDO);
        assert!(bare.is_refused() || bare.start().unwrap() == after.rows, "{copied}");
    }
}

#[test]
fn old_logs_and_an_old_count_are_never_laid_over_a_newer_database() {
    let moments = moments();
    for (then, earlier) in moments[..COMMITTED].iter().enumerate() {
        let now = moments[COPIED].without(VERSIONS_FILE);
        let mixed = [WAL, REDO, commit_count::FILE].iter().fold(now, |it, name| it.with(name, earlier.file(name)));
        assert!(mixed.is_refused(), "{then}");
    }
}

#[test]
fn a_wal_that_is_later_than_all_that_the_other_files_know_of_is_kept() {
    let moments = moments();
    for (then, earlier) in moments[..COMMITTED].iter().enumerate() {
        let uncounted = moments[COMMITTED].with(commit_count::FILE, earlier.file(commit_count::FILE));
        uncounted.without(REDO).assert_starts(then);
        uncounted.with(REDO, earlier.file(REDO)).assert_starts(then);
    }
}

#[test]
fn a_store_whose_redo_log_is_gone_goes_on_as_after_a_restore_however_often_its_start_is_cut_off() {
    let (dir, store, _) = filled(20);
    drop(store);
    let is_old = || open(dir.path(), 2).unwrap().1.header.epoch_state == EpochState::Old;
    assert!(!is_old());
    fs::remove_file(dir.path().join(REDO)).unwrap();
    assert!(is_old() && is_old());
}

#[test]
fn neither_an_empty_file_nor_a_repair_hides_that_the_redo_log_is_gone() {
    let losses: [fn(std::path::PathBuf) -> std::io::Result<()>; 3] =
        [|_| Ok(()), fs::remove_file, |redo| fs::write(redo, [])];
    for ((nth, lose), is_repaired) in losses.iter().enumerate().flat_map(|it| [(it, false), (it, true)]) {
        let (dir, store, _) = filled(20);
        drop(store);
        lose(dir.path().join(REDO)).unwrap();
        is_repaired.then(|| repair(dir.path(), OWNER, &KEY, false).unwrap());
        let is_old = open(dir.path(), 2).unwrap().1.header.epoch_state == EpochState::Old;
        assert_eq!(is_old, nth > 0, "{nth} {is_repaired}");
    }
}

#[test]
fn a_redo_log_that_the_store_has_emptied_itself_is_not_gone() {
    let (dir, mut store, _) = filled(20);
    store.checkpoint().unwrap();
    store.db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    drop(store);
    assert!(dir.path().join(REDO).metadata().unwrap().len() < PAGE_BYTES as u64);
    assert_ne!(open(dir.path(), 2).unwrap().1.header.epoch_state, EpochState::Old);
}

#[test]
fn a_members_parity_mends_any_two_pages_though_commits_ran_beside_each_update() {
    let open = |dir: &Path| Store::open_replica(dir, OWNER, &KEY, (1, true), LIMITS).map(|(store, _)| store);
    let dir = tempfile::tempdir().unwrap();
    let mut store = open(dir.path()).unwrap();
    set_members(&mut store, &[1, 2]);
    let mut syncer = store.syncer().unwrap();
    for round in 0..20 {
        std::thread::scope(|scope| {
            let syncing = scope.spawn(|| (0..5).try_for_each(|_| syncer.sync().and_then(|()| syncer.checkpoint())));
            for nth in (0..).take_while(|nth| *nth < 20 || !syncing.is_finished()) {
                let mut commit = store.begin().unwrap();
                commit.edit_notes(&[(format!("{round} {}", nth % 50), Some(noise(&nth.to_string(), 100)))]).unwrap();
                commit.finish().unwrap();
                (nth % 17 == round).then(|| store.checkpoint().unwrap());
            }
            syncing.join().unwrap().unwrap();
        });
        syncer.sync().unwrap();
        let killed = Killed::now(&dir, &store);
        let pages = killed.file(database::FILE).len() / PAGE_BYTES;
        let bad = noise(&round.to_string(), 2).into_iter().map(|draw| usize::from(draw) % pages);
        let cut = killed.without(WAL).with_blocks(database::FILE, bad, &[]).damaged(|_| ());
        database::redo::restore(cut.path()).and_then(|()| database::parity::mend(cut.path())).unwrap();
        assert_eq!(all_rows(&open(cut.path()).unwrap()), killed.rows, "{round}");
    }
}

#[test]
fn dropped_writes_and_an_old_database_take_no_row_back_though_versions_is_lost() {
    let (dir, mut store, sent) = filled(200);
    store.checkpoint().unwrap();
    let old = Killed::now(&dir, &store);
    apply(&mut store, sent[..100].iter().map(|&id| settle(id)));
    store.checkpoint().unwrap();
    store.commit_nothing().unwrap();
    let killed = Killed::now(&dir, &store);
    let pages = killed.blocks_changed_since(&old, database::FILE);
    for versions in [&[][..], old.file(VERSIONS_FILE)] {
        let cut = killed.with(VERSIONS_FILE, versions);
        cut.assert_starts("no page is old");
        for dropped in pages[2..].windows(2).chain([&pages[..]]) {
            let dir =
                cut.with_blocks(database::FILE, dropped.iter().copied(), old.file(database::FILE)).damaged(|_| ());
            let refusal = open(dir.path(), 2).map(drop).unwrap_err().to_string();
            assert!(refusal.contains("lack confirmed writes"), "{dropped:?}: {refusal}");
            assert!(Store::open_replica(dir.path(), OWNER, &KEY, (1, true), LIMITS).is_err_and(|it| it.is_damage()));
            assert!(repair(dir.path(), OWNER, &KEY, false).unwrap_err().is_damage());
        }
    }
}

#[test]
fn a_checkpoint_that_went_ahead_of_the_parity_is_no_sign_of_old_pages() {
    let (dir, mut store, _) = filled(20);
    store.checkpoint().unwrap();
    for seq in 2..5 {
        apply(&mut store, [deliver(seq)]);
        store.db.checkpoint().unwrap();
        Killed::now(&dir, &store).without(VERSIONS_FILE).assert_starts(seq);
    }
}

#[test]
fn the_redo_log_of_another_database_is_ignored() {
    let (dir, store, _) = filled(20);
    Killed::now(&dir, &store).with(REDO, moments()[COMMITTED].file(REDO)).assert_starts(());
}

#[test]
fn a_member_goes_back_no_further_than_its_last_sync_whatever_becomes_of_its_wal() {
    let open = |dir: &Path| Store::open_replica(dir, OWNER, &KEY, (1, true), LIMITS).map(|(store, _)| store);
    let dir = tempfile::tempdir().unwrap();
    let mut store = open(dir.path()).unwrap();
    set_members(&mut store, &[1, 2]);
    let mut syncer = store.syncer().unwrap();
    let mut commit = |name: u64| {
        let mut commit = store.begin().unwrap();
        commit.edit_notes(&[(name.to_string(), Some(vec![1]))]).unwrap();
        commit.finish().unwrap();
        Killed::now(&dir, &store)
    };
    for synced in [1, 3, 5] {
        commit(synced);
        syncer.sync().and_then(|()| syncer.checkpoint()).unwrap();
        let killed = commit(synced + 1);
        let kept = |killed: &Killed| open(killed.damaged(|_| ()).path()).unwrap().totals.documents;
        assert_eq!((kept(&killed), kept(&killed.without(WAL))), (synced + 1, synced));
        for block in 0..killed.file(WAL).len().div_ceil(PAGE_BYTES) {
            assert!(kept(&killed.with_blocks(WAL, [block], &[])) >= synced, "{block}");
        }
    }
}

#[test]
fn a_repair_goes_on_from_an_old_copy_of_the_database_alone_and_only_if_it_may_lose_mail() {
    for is_from_before_a_repair in [false, true] {
        let (dir, mut store, sent) = filled(200);
        store.checkpoint().unwrap();
        let old = Killed::now(&dir, &store);
        if is_from_before_a_repair {
            drop(store);
            repair(dir.path(), OWNER, &KEY, false).unwrap();
            store = open(dir.path(), 2).unwrap().0;
        }
        apply(&mut store, sent[..100].iter().map(|&id| settle(id)));
        accept_new(&mut store, 200..230);
        store.checkpoint().unwrap();
        apply(&mut store, [deliver(20)]);
        let dir = Killed::now(&dir, &store).with(database::FILE, old.file(database::FILE)).damaged(|_| ());
        assert!(repair(dir.path(), OWNER, &KEY, false).unwrap_err().is_damage());
        assert!(repair(dir.path(), OWNER, &KEY, true).unwrap().written_off.commits > 0);
        let (mut store, stored) = open(dir.path(), 3).unwrap();
        assert_eq!((stored.header.epoch_state, uncollected(&stored).len()), (EpochState::Old, 20));
        assert!(sent[100..].iter().all(|&id| is_intact(&mut store, id)));
    }
}
