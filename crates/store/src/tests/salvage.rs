//! Damage that the parity cannot undo still gives no wrong answer. These copy the log past the parity, which voids it.

use super::*;

const ROW_COUNT_AT: usize = 4;

/// Four messages have settled, and a flipped bit hides the last from each of these trees.
fn with_hidden_row(trees: &[&str]) -> (TempDir, Vec<MessageId>) {
    let (dir, mut store, sent) = filled(4);
    apply(&mut store, sent.iter().map(|&id| settle(id)));
    let roots = Vec::from_iter(trees.iter().map(|tree| pages_of(&store, tree)[0]));
    drop(store);
    change_database(&dir, |bytes| roots.iter().for_each(|root| bytes[root + ROW_COUNT_AT] -= 1));
    (dir, sent)
}

#[test]
fn settled_mail_that_a_bad_page_hides_reads_as_lost_until_it_expires_also_under_a_successor() {
    for trees in [&["sent"][..], &["sent", "sqlite_autoindex_sent_1"]] {
        for has_successor in [false, true] {
            let (dir, sent) = with_hidden_row(trees);
            has_successor.then(|| rekey(dir.path(), OWNER, &KEY, &KEY).unwrap());
            let mut store = open(dir.path(), 2).unwrap().0;
            let reader = store.reader().unwrap();
            assert!(sent[..3].iter().all(|&id| reader.sent(id).unwrap().is_some()));
            assert!(matches!(reader.sent(sent[3]), Err(Error::Lost(_))), "{trees:?}");
            assert!(reader.list_sent(Filter { needs_all: true, ..Filter::default() }, 9).is_err());
            assert_eq!(refused_repeats(&mut store, &sent), 1);
            pass(&mut store, LIMITS.retention + DAY);
            assert_eq!((count(&store, "sent"), reader.sent(sent[3]).unwrap()), (0, None));
        }
    }
}

#[test]
fn a_repair_counts_the_settled_mail_that_is_lost_and_a_member_gives_up_none_by_itself() {
    let (dir, _) = with_hidden_row(&["sent"]);
    assert!(Store::open_replica(dir.path(), OWNER, &KEY, (1, true), LIMITS).is_err_and(|error| error.is_damage()));
    assert_eq!(repair(dir.path(), OWNER, &KEY, false).unwrap(), Repaired { lost_sent: 1, ..Default::default() });
}

#[test]
fn queued_mail_that_is_lost_with_its_index_reads_as_lost() {
    let (dir, store, sent) = filled(10);
    spoil_roots(&dir, store, &["sent", "sqlite_autoindex_sent_1"]);
    assert_eq!(repair(dir.path(), OWNER, &KEY, true).unwrap().written_off.sent, 10);
    let (store, stored) = open(dir.path(), 2).unwrap();
    assert!(sent.iter().all(|&id| matches!(store.reader().unwrap().sent(id), Err(Error::Lost(_)))));
    assert_eq!(uncollected(&stored), [0]);
}

#[test]
fn a_repair_gets_past_any_bad_sector_and_reports_each_message_that_it_loses() {
    let (dir, mut store, sent) = filled(60);
    apply(&mut store, (6..70).map(deliver));
    pages_of(&store, "sent");
    drop(store);
    let pages = dir.path().join(database::FILE).metadata().unwrap().len() as usize / 4096;
    for (sector, draw) in (0..pages * 8).zip(noise("sectors", 9999)) {
        let copy = tempfile::tempdir().unwrap();
        for file in [database::FILE, bodies::FILE, commit_count::FILE] {
            fs::copy(dir.path().join(file), copy.path().join(file)).unwrap();
        }
        let found = if draw % 2 == 0 { vec![0; 512] } else { noise(&sector.to_string(), 512) };
        change_database(&copy, |bytes| bytes[sector * 512..][..512].copy_from_slice(&found));
        let lost =
            repair(copy.path(), OWNER, &KEY, true).unwrap_or_else(|error| panic!("{sector}: {error}")).written_off;
        let (mut store, stored) = open(copy.path(), 2).unwrap();
        let reader = store.reader().unwrap();
        assert!(!sent.iter().any(|&id| matches!(reader.sent(id), Ok(None))), "{sector}");
        let gone = sent.iter().filter(|&&id| reader.sent(id).is_err());
        assert_eq!(gone.count() as u64, lost.sent, "{sector}");
        let reported = stored.cursors[0].1.lost.count();
        assert_eq!((uncollected(&stored).len() as u64 + reported, reported), (70, lost.received), "{sector}");
        assert!(lost.sent <= 30 && lost.received <= 50, "{sector}: more than a page's rows are lost");
        apply(&mut store, [deliver(70)]);
    }
}

#[test]
fn received_mail_that_is_lost_with_its_index_is_reported_and_the_rest_stays() {
    let (dir, mut store) = fresh();
    apply(&mut store, (0..100).map(deliver));
    let pages = [pages_of(&store, "inbox")[1], pages_of(&store, "sqlite_autoindex_inbox_1")[0]];
    drop(store);
    spoil_pages(&dir, &pages);
    let lost = repair(dir.path(), OWNER, &KEY, true).unwrap().written_off.received;
    let stored = open(dir.path(), 2).unwrap().1;
    assert!((1..60).contains(&lost));
    assert_eq!((uncollected(&stored), &stored.cursors[0].1.lost), (Vec::from_iter(lost..100), &Ranges::from(0..lost)));
}

#[test]
fn no_collected_mail_is_reported_lost_with_its_neighbour() {
    let (dir, mut store) = fresh();
    let on_two_channels = |seq: u64| {
        let (channel, position) = (Some(format!("channel-{}", seq % 2)), Some(seq / 2));
        delivery(
            incoming(seq),
            Content { envelope: Envelope { channel, position, ..Envelope::default() }, ..content(seq) },
        )
    };
    apply(&mut store, (0..12).map(on_two_channels));
    collect(&mut store, &[0, 1, 2, 3, 5, 6, 7, 8].map(incoming));
    let entry: Vec<u8> = store.db.query_row("SELECT row FROM inbox WHERE seq = 4", [], |row| row.get(0)).unwrap();
    let page = pages_of(&store, "inbox")[0];
    drop(store);
    change_database(&dir, |bytes| bytes[page + position(&bytes[page..], &entry).unwrap()] ^= 1);
    assert_eq!(repair(dir.path(), OWNER, &KEY, true).unwrap().written_off.received, 1);
    let cursors = open(dir.path(), 2).unwrap().1.cursors;
    assert_eq!(Vec::from_iter(cursors.iter().flat_map(|(_, cursor)| cursor.lost.iter().flatten())), [2]);
}

#[test]
fn bad_interior_pages_cost_no_row_beneath_them_and_bring_back_none_that_is_gone() {
    let (dir, mut store, sent) = filled(900);
    let on_own_channel = |seq: u64| {
        let envelope = Envelope { channel: Some(format!("channel-{seq}")), position: Some(0), ..Envelope::default() };
        delivery(incoming(seq), Content { envelope, ..content(seq) })
    };
    apply(&mut store, (90..400).map(on_own_channel));
    let mut commit = store.begin().unwrap();
    commit.edit_documents(&Vec::from_iter((0..40).map(|n| ("long".repeat(70 * n), Some(vec![1]))))).unwrap();
    commit.finish().unwrap();
    collect(&mut store, &Vec::from_iter((100..300).map(incoming)));
    apply(&mut store, sent[..700].iter().map(|&id| settle(id)));
    pass(&mut store, 13 * HOUR);
    let (rows, _) = (super::parity::all_rows(&store), pages_of(&store, "sent"));
    let interior: Vec<usize> = store.db.numbers("SELECT pgoffset FROM dbstat WHERE pagetype = 'internal'", []).unwrap();
    assert!(interior.len() >= 7 && count(&store, "pragma_freelist_count WHERE freelist_count > 9") == 1);
    drop(store);
    spoil_pages(&dir, &interior);
    assert_eq!(repair(dir.path(), OWNER, &KEY, true).unwrap(), Repaired::default());
    assert_eq!(super::parity::all_rows(&open(dir.path(), 2).unwrap().0)[2..], rows[2..]);
}

#[test]
fn the_rows_of_a_store_outlive_its_first_page_and_its_parity() {
    let first = ["sqlite_schema", "keyring", "totals"];
    for trees in first.chunks(1).chain([&first[..]]) {
        let (dir, mut store, sent) = filled(300);
        apply(&mut store, sent[..260].iter().map(|&id| settle(id)));
        pass(&mut store, 13 * HOUR);
        assert_eq!(count(&store, "pragma_freelist_count WHERE freelist_count > 0"), 1);
        let (rows, header) = (super::parity::all_rows(&store), store.totals.header);
        spoil_roots(&dir, store, trees);
        assert!(open(dir.path(), 2).is_err_and(|error| error.is_damage()));
        assert_eq!(repair(dir.path(), OWNER, &KEY, false).expect("sound rows are given up"), Repaired::default());
        let store = Store::open(dir.path(), OWNER, &KEY, Incarnation(2), LIMITS).unwrap().0;
        assert_eq!((&super::parity::all_rows(&store)[2..], store.totals.header), (&rows[2..], header), "{trees:?}");
    }
}

#[test]
fn no_old_totals_and_no_other_stores_pages_stand_in() {
    let counts = |dir: &TempDir| dir.path().join(commit_count::FILE);
    let (dir, mut store, sent) = filled(10);
    let old = fs::read(counts(&dir)).unwrap();
    // The outbox is then as long as it was.
    accept_new(&mut store, [10]);
    apply(&mut store, [settle(sent[0])]);
    spoil_roots(&dir, store, &["totals"]);
    let before = fs::read(dir.path().join(database::FILE)).unwrap();
    fs::copy(counts(&filled(10).0), counts(&dir)).unwrap();
    assert!(repair(dir.path(), OWNER, &KEY, true).unwrap_err().is_damage());
    assert!(fs::read(dir.path().join(database::FILE)).unwrap() == before);
    fs::write(counts(&dir), old).unwrap();
    assert!(repair(dir.path(), OWNER, &KEY, true).unwrap_err().is_damage());
    assert!(open(dir.path(), 2).is_err_and(|error| error.is_damage()));
}

#[test]
fn a_bad_frame_of_the_log_costs_no_later_commit() {
    let (dir, mut store, _) = filled(40);
    store.checkpoint().unwrap();
    (4..7).for_each(|seq| drop(apply(&mut store, [deliver(seq)])));
    drop(store);
    let log = database::open_private(&dir.path().join(database::LOG_FILE)).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&log, b"bad", 2000).unwrap();
    let repaired = repair(dir.path(), OWNER, &KEY, true).expect("sound commits are given up");
    assert_eq!(repaired, Repaired::default());
    assert_eq!(uncollected(&open(dir.path(), 2).unwrap().1).len(), 7);
}

#[test]
fn keys_that_are_lost_with_one_page_of_their_index_refuse_only_that_pages_range() {
    for leaf in 1..=3 {
        let (dir, store, sent) = filled(900);
        let pages = ["keys", "keys_by_prefix"].map(|tree| pages_of(&store, tree)[leaf]);
        drop(store);
        spoil_pages(&dir, &pages);
        for run in [2, 3] {
            let mut store = open(dir.path(), run).unwrap().0;
            let is_free = |n| store.reader().unwrap().first_use(draft(n).retry.unwrap()).is_ok();
            assert!((900..950).any(is_free), "every new key is refused");
            assert!(refused_repeats(&mut store, &sent) > 0);
            drop(store);
            rekey(dir.path(), OWNER, &KEY, &KEY).unwrap();
        }
    }
}
