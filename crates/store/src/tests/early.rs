//! What is left of a commit whose content was synced beside its flush: the table in journal/syncs-off-the-path.md.

use super::parity::{Killed, all_rows};
use super::*;
use crate::database::LOG_FILE as WAL;
use bodies::FILE as BODIES;
use commit_count::FILE as COUNT;
use std::sync::mpsc;

fn large_delivery() -> Command {
    delivery(incoming(2), Content { body: noise("large", 20_000).into(), ..content(0) })
}

fn apply_early(store: &mut Store, commands: impl IntoIterator<Item = Command>) {
    let mut commit = store.begin().unwrap();
    commands.into_iter().for_each(|command| drop(commit.apply(&command).unwrap()));
    commit.finish_early().unwrap();
}

/// Before and after a commit that has content and frees some, and after its checkpoint.
fn moments(begins_generation: bool) -> [Killed; 3] {
    let (dir, mut store, sent) = filled(20);
    if begins_generation {
        store.checkpoint().unwrap();
    }
    let before = Killed::now(&dir, &store);
    apply_early(&mut store, [settle(sent[0]), large_delivery()]);
    assert!(store.counter.is_some(), "it was not finished early");
    store.wait_for_count();
    let after = Killed::now(&dir, &store);
    store.checkpoint().unwrap();
    [before, after, Killed::now(&dir, &store)]
}

#[test]
fn an_uncounted_commit_stands_only_with_its_content() {
    for [before, after, _] in [false, true].map(moments) {
        let blocks = after.blocks_changed_since(&before, BODIES);
        let uncounted = after.with(COUNT, before.file(COUNT));
        for (torn, wal) in (0..1 << blocks.len()).zip([before.file(WAL), after.file(WAL), &[]].into_iter().cycle()) {
            let torn = Vec::from_iter((0..blocks.len()).filter(|at| torn >> at & 1 == 1).map(|at| blocks[at]));
            let dir = uncounted.with(WAL, wal).with_blocks(BODIES, torn.clone(), &[]).damaged(|_| ());
            let store = open(dir.path(), 2).unwrap().0;
            assert_eq!(&all_rows(&store), if torn.len() <= 1 { &after.rows } else { &before.rows }, "{torn:?}");
            if torn.len() <= 1 {
                assert!(fs::read(dir.path().join(BODIES)).unwrap() == after.file(BODIES), "{torn:?} was not mended");
            }
        }
    }
}

#[test]
fn an_undone_commit_stays_so_whatever_a_cut_leaves_of_that_start() {
    for [before, after, _] in [false, true].map(moments) {
        let cut = after.with(COUNT, before.file(COUNT)).with(BODIES, before.file(BODIES));
        let dir = cut.damaged(|_| ());
        let mut store = open(dir.path(), 2).unwrap().0;
        let started = Killed::now(&dir, &store);
        for name in [WAL, database::redo::FILE] {
            for mixed in [cut.with(name, started.file(name)), started.with(name, cut.file(name))] {
                assert_eq!(mixed.start().unwrap(), before.rows, "{name}");
            }
        }
        apply(&mut store, [large_delivery()]);
        Killed::now(&dir, &store).without(WAL).assert_starts("a later commit");
    }
}

#[test]
fn no_bad_block_of_the_count_changes_which_commit_is_undone() {
    let [before, after, _] = moments(false);
    let torn = after.with(BODIES, before.file(BODIES));
    for block in 0..6 {
        let uncounted = torn.with(COUNT, before.file(COUNT)).with_blocks(COUNT, [block], &[]);
        assert_eq!(uncounted.start().unwrap(), before.rows, "{block}");
        assert_eq!(torn.with_blocks(COUNT, [block], before.file(COUNT)).start().unwrap(), after.rows, "{block}");
    }
}

#[test]
fn bad_content_undoes_no_commit_that_may_have_been_confirmed() {
    let [before, after, copied] = moments(false);
    let cases = [after.with(COUNT, &[]), after.without(COUNT), copied.with(COUNT, before.file(COUNT))];
    for (nth, case) in cases.iter().enumerate() {
        let dir = case.with(BODIES, before.file(BODIES)).damaged(|_| ());
        assert!(open(dir.path(), 2).unwrap().0.db.in_inbox(incoming(2)).unwrap().is_some(), "{nth}");
    }
}

#[test]
fn neither_a_repair_nor_a_new_key_keeps_a_torn_commit() {
    for [before, after, _] in [false, true].map(moments) {
        for way in ["repair", "repair --lose-mail", "key adopt"] {
            let dir = after.with(COUNT, before.file(COUNT)).with(BODIES, before.file(BODIES)).damaged(|_| ());
            if way == "key adopt" {
                rekey(dir.path(), OWNER, &KEY, &KEY).unwrap();
            } else {
                let repaired = repair(dir.path(), OWNER, &KEY, way != "repair").unwrap();
                assert_eq!(repaired.written_off, crate::WrittenOff::default(), "{way}");
            }
            assert!(open(dir.path(), 2).unwrap().0.db.in_inbox(incoming(2)).unwrap().is_none(), "{way}");
        }
    }
}

#[test]
fn nothing_is_told_or_erased_before_the_count() {
    let (dir, mut store, sent) = filled(20);
    apply_early(&mut store, [deliver(2)]);
    store.wait_for_count();
    let (kept, (go, wait), (tell, told)) = (ciphertexts(&store, sent[0]), mpsc::channel(), mpsc::channel());
    let freed = store.db.sent(sent[0]).unwrap().unwrap().stored_bytes().collect();
    store.counter.as_mut().unwrap().count(move || wait.recv().unwrap(), freed);
    store.once_counted(move || tell.send(()).unwrap());
    let is_kept = |store: &mut Store| {
        (0..3).for_each(|_| while store.erase().unwrap() {});
        let file = fs::read(dir.path().join(BODIES)).unwrap();
        kept.iter().all(|part| file.windows(part.len()).any(|bytes| bytes == part))
    };
    assert!(is_kept(&mut store) && told.try_recv().is_err());
    go.send(()).unwrap();
    store.wait_for_count();
    assert!(!is_kept(&mut store) && told.try_recv().is_ok());
}
