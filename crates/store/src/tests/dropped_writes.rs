//! A disk confirms a write to the database and drops it, so an older page with a good checksum stays.

use super::*;
use crate::database::pages::PAGE_BYTES;
use std::os::unix::fs::FileExt;

/// Drops the last write of these among the pages that a checkpoint has changed, if there are so many. The file stays open,
/// since closing it would end SQLite's locks.
fn with_stale_pages(nths: &[usize]) -> Option<(TempDir, fs::File, Store, Vec<MessageId>)> {
    let (dir, mut store, mut sent) = filled(20);
    let file = database::open_private(&dir.path().join(database::FILE)).unwrap();
    let checkpointed = |store: &mut Store| {
        store.checkpoint().unwrap();
        // That starts the log afresh.
        store.commit_nothing().unwrap();
        let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
        file.read_exact_at(&mut bytes, 0).map(|()| bytes).unwrap()
    };
    let before = checkpointed(&mut store);
    apply(&mut store, sent.drain(..10).map(settle).chain([deliver(2)]));
    let added = Vec::from_iter(accept_new(&mut store, 20..30).iter().map(|message| message.id));
    apply(&mut store, added.iter().copied().map(key));
    let after = checkpointed(&mut store);
    let pages = (0..).step_by(PAGE_BYTES).zip(before.chunks(PAGE_BYTES).zip(after.chunks(PAGE_BYTES)));
    for &nth in nths {
        let (at, (old, _)) = pages.clone().filter(|(_, (old, new))| old != new).nth(nth)?;
        file.write_all_at(old, at).unwrap();
    }
    Some((dir, file, store, [sent, added].concat()))
}

#[test]
fn no_dropped_write_of_a_page_takes_a_row_back() {
    for restarts in [false, true] {
        let mut cases = 0;
        while let Some((dir, _file, mut store, queued)) = with_stale_pages(&[cases]) {
            if restarts {
                drop(store);
                store = open(dir.path(), 2).unwrap().0;
            }
            let reader = store.reader().unwrap();
            let pending = reader.list_sent(Filter { stage: Some(Stage::Pending), ..Filter::default() }, 99).unwrap();
            assert_eq!(Vec::from_iter(pending.iter().map(|row| row.id)), queued, "page {cases}");
            assert!(queued.iter().all(|id| reader.accepted_under(draft(id.seq).retry.unwrap()).unwrap() == Some(*id)));
            assert!(pending.iter().all(|row| reader.ledgers(row).unwrap().len() == 1));
            assert_eq!(reader.list_inbox(InboxFilter::default(), 99).unwrap().len(), 3);
            database::check(&reader.db, "integrity_check").unwrap();
            cases += 1;
        }
        assert!(cases >= 8, "{cases}");
    }
}

#[test]
fn two_dropped_writes_take_no_row_back_over_a_restart() {
    for (dir, _file, store, queued) in (0..).map_while(|nth| with_stale_pages(&[nth, nth + 1])) {
        drop(store);
        let store = open(dir.path(), 2).unwrap().0;
        let reader = store.reader().unwrap();
        let is_forgotten = |id: &MessageId| matches!(reader.accepted_under(draft(id.seq).retry.unwrap()), Ok(None));
        assert!(!queued.iter().any(is_forgotten), "a key is forgotten");
    }
}

/// It has no parity, so it must know that it has to copy another's. So does a start that reads only part of a database.
#[test]
fn a_member_finds_a_dropped_write_after_a_restart() {
    let mut cases = 0;
    while let Some((dir, _file, store, _)) = with_stale_pages(&[cases]) {
        drop(store);
        fs::remove_file(dir.path().join(database::parity::FILE)).unwrap();
        if let Ok((store, _)) = Store::open_replica(dir.path(), OWNER, &KEY, (1, true), LIMITS) {
            let reader = store.reader().unwrap();
            let is_forgotten = |seq| matches!(reader.accepted_under(draft(seq).retry.unwrap()), Ok(None));
            assert!(!(10..30).any(is_forgotten), "page {cases}");
        }
        cases += 1;
    }
    assert!(cases >= 8, "{cases}");
}

#[test]
fn dropped_writes_beyond_the_parity_take_no_row_back() {
    for (dir, _file, store, queued) in (0..).map_while(|nth| with_stale_pages(&[nth, nth + 1])) {
        drop(store);
        fs::remove_file(dir.path().join(database::parity::FILE)).unwrap();
        let Ok((store, _)) = open(dir.path(), 2) else { continue };
        let reader = store.reader().unwrap();
        let is_forgotten = |id: &MessageId| matches!(reader.accepted_under(draft(id.seq).retry.unwrap()), Ok(None));
        assert!(!queued.iter().any(is_forgotten), "a key is forgotten");
    }
}
