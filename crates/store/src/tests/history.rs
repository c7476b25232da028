//! Packing changes nothing that can be read, and forgetting keeps the files level.

use super::*;
use crate::history::{Block, SPAN, Settled};
use splitmesh_flow::{Lane, Ledger, OperatorId, Slot};

const DAYS: usize = 20;
const SKIPPED: Verdict = Verdict::Forgotten;

fn draw(label: &str, n: u64) -> u64 {
    u64::from_le_bytes(noise(&format!("{label} {n}"), 8).try_into().unwrap())
}

/// A plan of its own for each message, between offices that share only some of 600 relays.
fn varied_key(outgoing: &Outgoing) -> Command {
    static FOUNDED: LazyLock<Founded> =
        LazyLock::new(|| Founded::new(&Blueprint::uniform(12, 600, 0), Keys::Seeded(1)).unwrap());
    let (id, rules, seed) = (outgoing.id, FOUNDED.roster.rules(), outgoing.order);
    let ends = |office: OfficeId| -> Vec<End> {
        let relays = FOUNDED.roster.relays().zip(noise(&format!("links {office:?}"), 600));
        let linked = relays.filter(|&(_, draw)| draw < 100);
        linked.map(|((slot, _), draw)| End { slot, mbit_s: 100, site: 0, delay_ms: u16::from(draw % 4) }).collect()
    };
    let payload_len = 4096 << (seed % 4);
    let request = Request { rules, sender: &ends(ME), recipient: &ends(id.to), payload_len, kbit_s: None, seed };
    let ledger = Planner::default().plan(&request).unwrap();
    let shape = Shape::new(ledger.n(), ledger.z(), ledger.k(), payload_len).unwrap();
    let (exposure, sharing) = (ledger.exposure(rules), Incarnation(draw("sharing", seed)));
    let keying =
        Keying { sharing, rescue: 0, patch_key: None, shape, ledger: Arc::new(ledger), key: Key::from_bytes(vec![1]) };
    Command::Key { keyings: vec![(id, keying)], exposure }
}

fn send(store: &mut Store, count: u64, recipients: u64) -> Vec<Outgoing> {
    let to = |n| OfficeId(2 + (draw("to", n) % recipients) as u32);
    let first = store.totals().header.accepted;
    accept_all(store, (first..first + count).map(|n| Draft { to: to(n), ..draft(n) }).collect())
}

/// Sends, keys and settles.
fn carry(store: &mut Store, count: u64) -> Vec<MessageId> {
    let ids: Vec<_> = send(store, count, 20).iter().map(|outgoing| outgoing.id).collect();
    apply(store, ids.iter().flat_map(|&id| [key(id), settle(id)]));
    ids
}

/// As version 0.4 left it: the first 1,100 are all kept, since they settled late, and later ones are gone with no mark.
#[test]
fn an_upgrade_marks_what_was_forgotten_without_a_mark_and_nothing_else() {
    let (_dir, mut store) = fresh();
    let mark = |store: &Store| {
        store.db.change("DELETE FROM expiries WHERE what = ?", [crate::upkeep::prune::Expiring::Gone as u8]).unwrap();
        crate::upgrade::forgotten::mark(&store.db, &mut store.totals()).unwrap();
        store.reader().unwrap().forgotten_until().unwrap()
    };
    (store.limits.outbox.messages, store.limits.outbox.messages_per_recipient) = (2000, 2000);
    let late = send(&mut store, 1100, 20);
    let (early, settled_at) = (carry(&mut store, 200), store.now());
    pass(&mut store, 13 * HOUR);
    assert_eq!(mark(&store), None);

    pass(&mut store, 3 * DAY);
    apply(&mut store, late.iter().map(|message| settle(message.id)));
    pass(&mut store, 13 * HOUR);
    assert!(!is_known(&store, early[199]) && late.iter().all(|message| is_known(&store, message.id)));
    assert!(mark(&store).is_some_and(|until| (settled_at..store.now()).contains(&until)));
}

fn is_known(store: &Store, id: MessageId) -> bool {
    store.reader().unwrap().sent(id).unwrap().is_some()
}

/// Every filter, in pages, and every id, against the whole listing.
fn assert_all_is_found(store: &Store, all: &[Settled]) {
    let reader = store.reader().unwrap();
    for message in all {
        assert_eq!(reader.sent(message.row.id).unwrap().map(|row| row.order), Some(message.row.order));
        assert!(reader.sent(MessageId { seq: message.row.id.seq + 10_000, ..message.row.id }).unwrap().is_none());
    }
    let stages = [None, Some(Stage::Pending), Some(Stage::Delivered), Some(Stage::Collected), Some(Stage::Failed)];
    for (stage, to) in stages.into_iter().flat_map(|stage| [None, Some(PEER), Some(ME)].map(|to| (stage, to))) {
        let rows = all.iter().map(|message| &message.row);
        let rows =
            rows.filter(|row| stage.is_none_or(|s| s == row.progress.into()) && to.is_none_or(|to| to == row.id.to));
        let mut expected: Vec<_> = rows.map(|row| row.order).collect();
        for newest_first in [false, true] {
            let mut listed: Vec<u64> = Vec::new();
            for _ in 0..=expected.len() / 50 {
                let filter = Filter { stage, to, after: listed.last().copied(), newest_first, ..Filter::default() };
                listed.extend(reader.list_sent(filter, 50).unwrap().iter().map(|row| row.order));
            }
            assert_eq!(listed, expected, "{stage:?} {to:?} {newest_first}");
            expected.reverse();
        }
    }
}

#[test]
fn packing_changes_no_state_exposure_ledger_listing_or_key() {
    let (dir, mut store) = fresh();
    let mut waiting = Vec::new();
    for round in 0..9 {
        if round % 3 == 2 {
            drop(store);
            store = open(dir.path(), draw("run", round)).unwrap().0;
        }
        let sent = send(&mut store, 90, 7);
        apply(&mut store, sent.iter().filter(|outgoing| outgoing.order % 17 != 0).map(varied_key));
        waiting.extend(sent);
        let ends = [
            &[Verdict::Collected][..],
            &[Verdict::Collected],
            &[Verdict::Collected],
            &[Verdict::Delivered, SKIPPED],
            &[SKIPPED],
        ];
        let settling =
            waiting.extract_if(.., |outgoing| !draw("settles", outgoing.order * 9 + round).is_multiple_of(4));
        let settling = settling
            .flat_map(|Outgoing { id, order, .. }| ends[order as usize % 5].iter().map(move |&end| verdict(id, end)));
        apply(&mut store, settling.collect::<Vec<_>>());

        let before = everything(&store);
        pass(&mut store, 2 * HOUR);
        assert_eq!(everything(&store), before);
        assert_eq!(before.len() as u64, 90 * (round + 1));
        assert_all_is_found(&store, &before);
    }
    assert!(count(&store, "history") >= 6 && count(&store, UNPACKED) > 0 && store.totals().header.outbox_messages > 0);
    for Settled { row, .. } in everything(&store) {
        let again = Draft { to: row.id.to, ..draft(row.order - 1) };
        assert!(matches!(accept(&mut store, &[again]).unwrap()[..], [Admission::Repeat(id)] if id == row.id));
    }
}

#[test]
fn a_block_keeps_odd_ledgers_and_extreme_numbers_exactly() {
    let (_dir, mut store) = fresh();
    carry(&mut store, 12);
    let mut messages = everything(&store);
    let slot = |operator, index| Slot { operator: OperatorId(operator), index };
    let lane = |first, second| Lane { first, second };
    let odd_lanes = [
        vec![],
        vec![lane(slot(900, 1), Some(slot(65_535, 0))), lane(slot(900, 0), Some(slot(900, 2)))],
        vec![lane(slot(900, 1), None), lane(slot(900, 1), None)],
        vec![lane(slot(900, 3), None)],
        vec![lane(slot(1, 0), None)],
    ];
    for (message, lanes) in messages.iter_mut().zip(odd_lanes) {
        let (stored, ledger) = (&mut message.ledgers[0], Ledger::propose(u16::MAX, 0, 7, lanes, |_| 3));
        stored.shape = Shape { codec: 9, n: ledger.n(), z: u16::MAX, k: 0, share_len: u32::MAX };
        message.row.exposure = Some(ledger.exposure(&Default::default()));
        stored.ledger = ledger;
    }
    messages[6].ledgers.clear();
    messages[7].row.exposure.as_mut().unwrap().by_operator[0].1 += 1;
    messages[8].row.accepted_at = u64::MAX;
    messages[9].row.id = MessageId { to: OfficeId(u32::MAX), seq: 1 << 63, ..messages[9].row.id };
    messages[9].ledgers[0].id = messages[9].row.id;
    assert_eq!(Block::pack(0, &messages).unpack().unwrap(), messages);
}

#[test]
fn a_command_that_comes_again_after_packing_changes_nothing() {
    let (_dir, mut store) = fresh();
    let sent = carry(&mut store, SPAN);
    assert!(store.has_spans_to_pack());
    pass(&mut store, Duration::ZERO);
    assert_eq!(count(&store, "history"), 1);
    let before = everything(&store);
    apply(&mut store, [verdict(sent[5], SKIPPED)]);
    assert_eq!(everything(&store), before);
}

#[test]
fn a_late_settler_and_its_neighbours_each_get_their_own_time() {
    let (_dir, mut store) = fresh();
    let late = accept_new(&mut store, [0])[0].id;
    let early = carry(&mut store, SPAN)[0];
    pass(&mut store, 2 * DAY);
    apply(&mut store, [settle(late)]);
    pass(&mut store, DAY - HOUR);
    assert!(is_known(&store, early) && count(&store, "keys") == 1 && count(&store, UNPACKED) == 0);
    pass(&mut store, 3 * HOUR);
    assert!(!is_known(&store, early) && is_known(&store, late) && count(&store, "keys") == 0);
    pass(&mut store, 2 * DAY);
    assert!(["history", "history_index", "runs"].iter().all(|table| count(&store, table) == 0));
    let forgotten_until = store.reader().unwrap().forgotten_until().unwrap().unwrap();
    assert!((2 * DAY..=2 * DAY + HOUR).contains(&forgotten_until), "{forgotten_until:?}");
    assert_eq!(count(&store, "expiries"), 1, "only the mark of what is gone");
}

/// 500 messages every six hours. Gives the size of all files at the end of each day.
fn run_for(days: usize, dir: &Path, store: &mut Store) -> Vec<u64> {
    // Equal ledgers would pack to almost nothing, so no block has one twice.
    let plans: Vec<_> = send(&mut fresh().1, SPAN, 3000).iter().map(varied_key).collect();
    let key = |&Outgoing { id, order, .. }: &Outgoing| {
        let Command::Key { keyings, exposure } = &plans[(order % SPAN) as usize] else { unreachable!() };
        let keying =
            Keying { key: Key::from_bytes(key_bytes(id)), ledger: keyings[0].1.ledger.clone(), ..keyings[0].1.clone() };
        Command::Key { keyings: vec![(id, keying)], exposure: exposure.clone() }
    };
    let mut day = || {
        for _ in 0..4 {
            let sent = send(store, 500, 20);
            apply(store, sent.iter().flat_map(|outgoing| [key(outgoing), settle(outgoing.id)]));
            pass(store, 6 * HOUR);
        }
        erase_all(store);
        store.db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
        [database::FILE, bodies::FILE].map(|file| dir.join(file).metadata().unwrap().len())
    };
    let sizes: Vec<_> = (0..days).map(|_| day()).collect();
    assert!(sizes[days - 1][1] <= sizes[0][1] + sizes[0][1] / 50, "the bodies grew: {sizes:?}");
    sizes.into_iter().map(|[database, _]| database).collect()
}

/// The last ten days together must add less than a fifth of what the third day did.
fn assert_levels_off(sizes: &[u64]) {
    assert!((sizes[DAYS - 1] - sizes[DAYS - 11]) * 5 < sizes[2] - sizes[1], "{sizes:?}");
}

#[test]
fn the_files_stop_growing_once_retention_is_reached() {
    let (dir, mut store) = fresh();
    assert_levels_off(&run_for(DAYS, dir.path(), &mut store));
    assert_eq!(everything(&store).len(), 12 * 500, "exactly three days are kept");
    assert_eq!(store.reader().unwrap().history_use().unwrap().forgotten_early, 0);
}

#[test]
fn the_limit_on_size_shortens_retention_says_so_and_spares_the_last_day() {
    let (dir, mut store) = fresh();
    store.limits = Limits { retention: 90 * DAY, history_bytes: 1 << 20, ..LIMITS };
    assert_levels_off(&run_for(DAYS, dir.path(), &mut store));
    let (used, kept) = (store.reader().unwrap().history_use().unwrap(), everything(&store));
    assert!((900 << 10..=1 << 20).contains(&used.bytes), "{}", used.bytes);
    assert_eq!(used.forgotten_early + kept.len() as u64, DAYS as u64 * 2000);
    assert_eq!(kept[0].row.order, used.forgotten_early + 1, "the oldest go first");

    store.limits.history_bytes = 1;
    pass(&mut store, HOUR / 2);
    assert!(everything(&store).len() == 2000 && count(&store, "keys") == 2000);
}

#[test]
fn a_settled_message_takes_little_more_than_its_lanes() {
    let (_dir, mut store) = fresh();
    let sent = send(&mut store, SPAN, 3000);
    apply(&mut store, sent.iter().flat_map(|outgoing| [varied_key(outgoing), settle(outgoing.id)]));
    let messages = everything(&store);
    let lanes = messages.iter().flat_map(|message| message.ledgers[0].ledger.lanes());
    let slots = lanes.flat_map(|lane| lane.slots()).count();
    let bytes = store.db.cipher.seal(&Block::pack(0, &messages)).len();
    assert!(bytes < slots * 5 / 4 + 25 * messages.len(), "{bytes} bytes for {slots} slots");
}

#[test]
fn a_damaged_block_or_key_is_reported_holds_up_no_others_and_expires() {
    let (_dir, mut store) = fresh();
    let sent = carry(&mut store, 2 * SPAN);
    pass(&mut store, Duration::ZERO);
    let spoil = "UPDATE history SET row = CAST(row || x'00' AS BLOB) WHERE span = 0;
                 UPDATE keys SET row = (SELECT row FROM keys WHERE ord = 201) WHERE ord = 200";
    store.db.execute_batch(spoil).unwrap();
    assert!(matches!(store.reader().unwrap().sent(sent[3]), Err(Error::Lost(_))));
    assert!(is_known(&store, sent[200]));
    for n in [3, 199] {
        let again = Draft { to: sent[n].to, ..draft(n as u64) };
        assert!(matches!(store.begin().unwrap().apply(&Command::Accept(vec![again])), Err(Error::Lost(_))));
    }
    pass(&mut store, 4 * DAY);
    assert!(count(&store, "history") == 0 && count(&store, "keys") == 0 && !is_known(&store, sent[3]));
}

#[test]
#[ignore = "gives the figures of docs/store.md"]
fn bytes_of_a_hubs_history() {
    let (_dir, mut store) = fresh();
    let report = |store: &Store, what| println!("{what}: {}", store.db.bytes_in_use().unwrap() / (100 * SPAN));
    for _ in 0..100 {
        let sent = send(&mut store, SPAN, 3000);
        apply(&mut store, sent.iter().flat_map(|outgoing| [varied_key(outgoing), settle(outgoing.id)]));
    }
    report(&store, "settled");
    pass(&mut store, 13 * HOUR);
    report(&store, "packed");
    pass(&mut store, DAY);
    report(&store, "without keys");
    let shares = everything(&store).into_iter().map(|message| u64::from(message.ledgers[0].shape.n));
    println!("shares: {}", shares.sum::<u64>() / (100 * SPAN));
}

/// Members pack at different times, and must agree on whether a key is a repeat.
#[test]
fn a_key_expires_at_the_same_time_whether_or_not_its_message_is_packed() {
    let answers = [false, true].map(|packs| {
        let (_dir, mut store) = fresh();
        let ids: Vec<_> = accept_new(&mut store, 0..127).iter().map(|message| message.id).collect();
        let mut commit = store.begin().unwrap();
        commit.now = HOUR + Duration::from_millis(500);
        ids.iter().for_each(|id| drop(commit.apply(&settle(*id)).unwrap()));
        commit.finish().unwrap();
        while packs && store.prune(2 * HOUR).unwrap() {}
        assert_eq!(count(&store, UNPACKED) == 0, packs);
        [25, 26].map(|hours| keys::first_use(&store.db, draft(0).retry.unwrap().key, hours * HOUR).unwrap().is_some())
    });
    assert_eq!(answers, [[true, false]; 2]);
}

/// Takes a backup's bytes, and calls a function before each write.
struct Watched<F>(Vec<u8>, F);

impl<F: FnMut()> std::io::Write for Watched<F> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.1();
        self.0.write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn history_tables(db: &rusqlite::Connection) -> Vec<Vec<rusqlite::types::Value>> {
    let rows_of = |table| {
        let mut select = db.prepare(&format!("SELECT '{table}', * FROM {table} ORDER BY 2, 3, 4")).unwrap();
        let width = select.column_count();
        let rows = select.query_map([], |row| (0..width).map(|at| row.get(at)).collect());
        rows.unwrap().map(|row| row.unwrap()).collect::<Vec<_>>()
    };
    ["history", "history_index", "keys", "expiries", "runs"].into_iter().flat_map(rows_of).collect()
}

#[test]
fn history_is_copied_while_it_changes_and_holds_back_neither_the_log_nor_erasing() {
    let (_dir, mut store) = fresh();
    let half_a_day = |store: &mut Store| {
        carry(store, 200);
        pass(store, DAY / 2);
    };
    (0..8).for_each(|_| half_a_day(&mut store));
    let (backups, mut changes) = (store.backups(), 0);
    let change_while_nothing_is_held = || {
        let (frames, copied): (u64, u64) =
            store.db.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| Ok((row.get(1)?, row.get(2)?))).unwrap();
        if frames == copied && !store.pins().is_locked() && changes < 4 {
            half_a_day(&mut store);
            changes += 1;
        }
    };
    let mut backup = Watched(Vec::new(), change_while_nothing_is_held);
    backups.write(&mut backup).unwrap();
    let (backup, copy) = (backup.0, tempfile::tempdir().unwrap());
    assert_eq!(changes, 4);
    restore(&backup[..], copy.path(), OWNER, &KEY, None).unwrap();
    let restored = open(copy.path(), 2).unwrap().0;
    // A restore makes the runs again, and they then leave out what has expired. A snapshot keeps them as they come.
    let rows = Vec::from_iter(everything(&store).into_iter().map(|message| message.row));
    let but_runs = |db| {
        let mut rows = history_tables(db);
        rows.retain(|row| !matches!(&row[0], rusqlite::types::Value::Text(table) if table == "runs"));
        rows
    };
    assert!(but_runs(&restored.db) == but_runs(&store.db));
    let packed = rows.iter().filter(|row| crate::history::by_order(&store.db, row.order).unwrap().is_some());
    let orders = Vec::from_iter(packed.map(|row| row.order));
    let run = (rows[0].id.incarnation.0 as i64, *orders.iter().min().unwrap(), *orders.iter().max().unwrap());
    assert_eq!(restored.db.query_one("SELECT * FROM runs", [], |row| row.try_into()).ok(), Some(run));
    let as_it_comes = tempfile::tempdir().unwrap();
    let (_, unpacked, _) = crate::backup::unpack(&backup[..], as_it_comes.path()).unwrap();
    assert!(history_tables(&unpacked) == history_tables(&store.db));
    assert_eq!(everything(&restored), everything(&store));
}

#[test]
fn a_backup_that_is_not_read_fails_before_its_list_of_changes_grows_large() {
    let watchers = crate::history::Watchers::default();
    let (watcher, row) = (watchers.watch(), crate::history::RowKey::new(crate::history::Table::Keys, &[1]));
    drop(watchers.before_commit(&[row; 3]));
    assert_eq!(watcher.take(|| Ok(())).unwrap().len(), 3);
    (0..1100).for_each(|_| drop(watchers.before_commit(&[row; 1000])));
    assert!(watcher.take(|| Ok(())).unwrap_err().to_string().contains("changed faster"));
}

#[test]
fn a_span_that_found_no_place_among_those_that_wait_is_packed_by_the_sweep() {
    let (_dir, mut store) = fresh();
    pass(&mut store, Duration::ZERO);
    (1_000..11_000).for_each(|span| store.packing.add_complete(span));
    let sent = accept_new(&mut store, 0..SPAN - 1);
    apply(&mut store, sent.iter().map(|message| settle(message.id)));
    pass(&mut store, Duration::ZERO);
    assert_eq!(count(&store, UNPACKED), SPAN - 1);
    pass(&mut store, HOUR);
    assert_eq!(count(&store, UNPACKED), 0);
}
