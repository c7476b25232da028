//! The checksums of pages, and what lies under SQLite.

use super::*;
use crate::database::pages::{FRAME_BYTES, LOG_HEADER_BYTES, PAGE_BYTES};
use std::os::unix::fs::FileExt;

fn scrub(reader: &Reader) -> Result<()> {
    let mut next = Some(Scrub::default());
    while let Some(from) = next {
        next = reader.check_pages(from)?;
    }
    Ok(())
}

/// With 300 messages in its history, and 100 in its outbox.
fn with_history() -> (TempDir, Store, Vec<MessageId>) {
    let (dir, mut store, sent) = filled(400);
    apply(&mut store, sent[..300].iter().map(|&id| settle(id)));
    pass(&mut store, 13 * HOUR);
    (dir, store, sent)
}

#[test]
fn a_scrub_finds_a_flipped_bit_in_any_page() {
    let (dir, store, _) = with_history();
    let (reader, pages) = (store.reader().unwrap(), pages_of(&store, "history"));
    let mut all = store.db.prepare("SELECT pgoffset FROM dbstat WHERE name != 'sqlite_schema'").unwrap();
    let all = Vec::from_iter(all.query_map([], |row| row.get::<_, usize>(0)).unwrap().map(|page| page.unwrap()));
    assert!(all.len() > 30 && pages.iter().all(|page| all.contains(page)));
    scrub(&reader).unwrap();
    assert!(!store.backups().has_met_damage());
    for (page, draw) in all.into_iter().zip(noise("bits", 9999).chunks(2)) {
        let at = page + usize::from(u16::from_le_bytes([draw[0], draw[1]])) % (PAGE_BYTES - 8);
        change_database(&dir, |bytes| bytes[at] ^= 4);
        assert!(matches!(scrub(&reader), Err(Error::Damaged(_))), "at {at}");
        change_database(&dir, |bytes| bytes[at] ^= 4);
    }
    assert!(store.backups().has_met_damage());
}

#[test]
fn a_sound_page_in_another_place_or_from_another_store_is_damage() {
    let ((dir, store, _), (other_dir, other, _)) = (filled(300), filled(300));
    let ([_, first, second, ..], [_, foreign, ..]) = (&pages_of(&store, "keys")[..], &pages_of(&other, "keys")[..])
    else {
        panic!("the keys fill few pages")
    };
    assert_eq!(first, foreign);
    for (source, page) in [(&dir, *second), (&other_dir, *foreign)] {
        let bytes = fs::read(source.path().join(database::FILE)).unwrap();
        change_database(&dir, |own| own[*first..][..PAGE_BYTES].copy_from_slice(&bytes[page..][..PAGE_BYTES]));
        let read = store.reader().unwrap().db.all::<u64>("SELECT row FROM keys NOT INDEXED", [], "a key");
        assert!(matches!(read, Err(Error::Damaged(_))), "{read:?}");
    }
}

#[test]
fn a_bad_page_in_the_log_is_never_read_and_stays_bad_in_the_database() {
    let (dir, mut store, _) = filled(10);
    store.db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    accept_new(&mut store, [10]);
    let (log, before) = (dir.path().join(database::LOG_FILE), fs::read(dir.path().join(database::FILE)).unwrap());
    let log = database::open_private(&log).unwrap();
    for frame in (LOG_HEADER_BYTES..log.metadata().unwrap().len()).step_by(FRAME_BYTES) {
        log.write_all_at(b"bad", frame + 2000).unwrap();
    }
    fs::write(dir.path().join(database::redo::FILE), b"").unwrap();
    assert!(matches!(store.reader().and_then(|reader| reader.totals()), Err(Error::Damaged(_))));
    assert!(matches!(store.db.checkpoint(), Err(Error::Damaged(_))));
    assert!(fs::read(dir.path().join(database::FILE)).unwrap().starts_with(&before));
    // An office that goes on must not commit behind that page.
    store.checkpoint().unwrap();
    assert_eq!(log.metadata().unwrap().len(), 0);
    assert!(matches!(store.reader().and_then(|reader| reader.totals()), Err(Error::Damaged(_))));
}

/// It copies the log into the database as it closes.
#[test]
fn a_look_with_another_program_harms_nothing() {
    let (dir, store, sent) = filled(30);
    drop(store);
    let other = rusqlite::Connection::open(dir.path().join(database::FILE)).unwrap();
    assert_eq!(other.query_row("SELECT count(*) FROM sent", [], |row| row.get::<_, u64>(0)).unwrap(), 30);
    other.close().unwrap();
    assert!(!dir.path().join(database::LOG_FILE).exists());
    let before = database::file_id(dir.path()).unwrap();
    let mut store = open(dir.path(), 2).unwrap().0;
    assert!(sent.iter().all(|&id| is_intact(&mut store, id)));
    assert_eq!(database::file_id(dir.path()).unwrap(), before, "it needed a repair");
}

#[test]
fn bad_pages_of_history_stop_no_mail_and_no_list() {
    let (dir, mut store, sent) = with_history();
    let trees = ["history", "history_uncollected", "history_index", "runs", "expiries"];
    spoil_pages(&dir, &Vec::from_iter(trees.iter().flat_map(|tree| pages_of(&store, tree))));
    store.empty_cache();
    let more = accept_new(&mut store, 400..600);
    apply(&mut store, more.iter().map(|outgoing| key(outgoing.id)));
    apply(&mut store, sent[300..].iter().map(|&id| settle(id)));
    while store.prune(store.now() + 13 * HOUR).is_ok_and(|has_more| has_more) {}
    assert!(store.backups().has_met_damage());
    apply(&mut store, [deliver(40)]);
    assert_eq!(collect(&mut store, &[incoming(40)]), 1);
    assert!(more.iter().all(|outgoing| is_intact(&mut store, outgoing.id)));
    assert!(store.reader().unwrap().list_sent(Filter::default(), 999).unwrap().len() >= 300);
}

#[test]
fn a_list_gets_past_a_bad_page_that_hides_any_number_of_messages() {
    let (dir, mut store) = fresh();
    let mut commit = store.begin().unwrap();
    commit.header().accepted = 600_000;
    commit.finish().unwrap();
    let id = accept_new(&mut store, [0])[0].id;
    spoil_pages(&dir, &pages_of(&store, "history"));
    let listed = store.reader().unwrap().list_sent(Filter::default(), 9).unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|row| row.id)), [id]);
}

#[test]
fn a_start_repairs_the_live_tables_if_every_row_is_sound() {
    let free_list = |_: &Store| 32_usize;
    let index = |store: &Store| pages_of(store, "sent_by_queue")[0];
    let count_of_fragments = |store: &Store| pages_of(store, "inbox")[0] + 7;
    for (place, is_member) in [&free_list as &dyn Fn(&Store) -> usize, &index, &count_of_fragments]
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        let (dir, store, sent) = filled(30);
        let at = pages_of(&store, "totals").first().map(|_| place(&store)).unwrap();
        drop(store);
        change_database(&dir, |bytes| bytes[at] ^= 0x40);
        if is_member {
            let open = |has_company| Store::open_replica(dir.path(), OWNER, &KEY, (1, has_company), LIMITS);
            // With company it repairs only the first page, which has no row.
            let expected = if at == 32 { Ok(()) } else { Err(true) };
            assert_eq!(open(true).map(drop).map_err(|error| error.is_damage()), expected);
            let store = open(false).unwrap().0;
            scrub(&store.reader().unwrap()).unwrap();
            assert!(!store.backups().has_met_damage());
            continue;
        }
        let (mut store, stored) = open(dir.path(), 2).unwrap();
        assert_eq!((stored.header.epoch_state, uncollected(&stored).len()), (EpochState::New, 3));
        assert!(sent.iter().all(|&id| is_intact(&mut store, id)));
        scrub(&store.reader().unwrap()).unwrap();
    }
}

#[test]
fn a_member_gives_up_no_row_unless_it_is_told_to() {
    let (dir, store, _) = with_history();
    spoil_roots(&dir, store, &["history"]);
    let is_sound = || {
        let store = Store::open_replica(dir.path(), OWNER, &KEY, (1, true), LIMITS).unwrap().0;
        [scrub(&store.reader().unwrap()).is_ok(), !store.backups().has_met_damage()]
    };
    assert_eq!(is_sound(), [false; 2]);
    assert!(Store::open_replica(dir.path(), OWNER, &KEY, (1, true), LIMITS).is_err_and(|error| error.is_damage()));
    repair(dir.path(), OWNER, &KEY, false).unwrap();
    assert_eq!(is_sound(), [true; 2]);
}

#[test]
fn a_repair_keeps_what_an_audit_must_know_of_forgotten_mail() {
    let (dir, mut store, _) = with_history();
    pass(&mut store, LIMITS.retention + DAY);
    let forgotten_until = store.reader().unwrap().forgotten_until().unwrap();
    spoil_roots(&dir, store, &["expiries"]);
    assert!(
        forgotten_until.is_some()
            && open(dir.path(), 2).unwrap().0.reader().unwrap().forgotten_until().unwrap() >= forgotten_until
    );
}

#[test]
#[ignore = "gives the figures of journal/page-checksums.md"]
fn cost_of_checksums() {
    let (dir, mut store) = fresh();
    let time = |what: &str, count: u32, step: &mut dyn FnMut(u32)| {
        let mut rounds = Vec::from_iter((0..5).map(|round| {
            let start = std::time::Instant::now();
            (0..count).for_each(|n| step(round * count + n));
            start.elapsed() / count
        }));
        rounds.sort();
        println!("{what}: {rounds:?}");
    };
    let page = noise("page", PAGE_BYTES);
    time("CRC-32 of a page", 20_000, &mut |_| _ = std::hint::black_box(crc32fast::hash(std::hint::black_box(&page))));
    time("BLAKE3 of a page", 20_000, &mut |_| _ = std::hint::black_box(blake3::keyed_hash(&[1; 32], &page)));
    time("a delivery's commit", 1000, &mut |n| {
        apply(&mut store, [deliver(n.into())]);
        store.is_checkpoint_due().then(|| store.checkpoint().unwrap());
    });
    store.db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    (5000..5100).for_each(|n| drop(apply(&mut store, [deliver(n)])));
    let log = dir.path().join(database::LOG_FILE).metadata().unwrap().len();
    println!("pages that a delivery writes: {}", log as f64 / FRAME_BYTES as f64 / 100.);
    let unchecked = Database::unlock(database::connect(dir.path()).unwrap(), &KEY).unwrap();
    for (what, db) in [("a checked read", &store.reader().unwrap().db), ("an unchecked read", &unchecked)] {
        time(what, 5000, &mut |n| {
            db.release_memory().unwrap();
            assert!(db.in_inbox(incoming(u64::from(n) * 7919 % 5000)).unwrap().is_some());
        });
    }
}

#[test]
fn a_repair_writes_off_only_the_rows_that_are_lost_and_their_tombstones_expire() {
    let (dir, mut store, sent) = filled(300);
    let edits = Vec::from_iter((0..400).map(|n| (format!("mark {n}"), Some(vec![1]))));
    let mut commit = store.begin().unwrap();
    commit.edit_documents(&edits).unwrap();
    commit.finish().unwrap();
    let (pages, mut rows) = (["sent", "documents"].map(|table| pages_of(&store, table)[1]), [0; 2]);
    let entry: Vec<u8> = store.db.query_row("SELECT row FROM inbox WHERE ord = 6", [], |row| row.get(0)).unwrap();
    drop(store);
    change_database(&dir, |bytes| {
        rows = pages.map(|page| cells(bytes, page).0 as u64);
        bytes[position(bytes, &entry).unwrap()] ^= 1;
    });
    spoil_pages(&dir, &pages);
    assert!(open(dir.path(), 2).is_err_and(|error| error.is_damage()));
    assert!(repair(dir.path(), OWNER, &KEY, false).unwrap_err().is_damage());
    let written_off = repair(dir.path(), OWNER, &KEY, true).unwrap().written_off;
    assert_eq!(written_off, WrittenOff { sent: rows[0], received: 1, documents: rows[1], ..Default::default() });

    let (mut store, stored) = open(dir.path(), 2).unwrap();
    let (lost, kept) = sent.split_at(rows[0] as usize);
    assert!(kept.iter().all(|&id| is_intact(&mut store, id)) && refused_repeats(&mut store, &sent) == lost.len());
    assert_eq!((uncollected(&stored).len(), &stored.cursors[0].1.lost), (29, &Ranges::from(5..6)));
    let reader = store.reader().unwrap();
    assert!(lost.iter().all(|&id| matches!(reader.sent(id), Err(Error::Lost(_)))));
    assert!(reader.list_sent(Filter { needs_all: true, ..Filter::default() }, 999).is_err());
    apply(&mut store, kept.iter().map(|&id| settle(id)));
    collect(&mut store, &Vec::from_iter((0..30).map(incoming)));
    pass(&mut store, LIMITS.retention + DAY);
    assert_eq!([count(&store, "sent"), count(&store, "keys"), store.totals.space], [0; 3]);
}
