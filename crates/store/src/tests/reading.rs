//! Finding messages by channel and sender, and reporting damage.

use super::*;
use splitmesh_sharing::Priority;
use std::sync::mpsc;

fn channel(n: u64) -> Option<String> {
    (!n.is_multiple_of(3)).then(|| format!("channel-{}", n % 3))
}

/// Message `n` has order `n + 1`, and comes from office `2 + n % 2` on `channel(n)`.
fn deliver_mixed(store: &mut Store, count: u64) {
    let mixed = |n: u64| {
        let envelope = Envelope { channel: channel(n), position: Some(n / 6), ..Envelope::default() };
        delivery(MessageId { from: OfficeId(2 + n as u32 % 2), ..incoming(n) }, Content { envelope, ..content(n) })
    };
    apply(store, (0..count).map(mixed));
}

fn numbers(rows: Result<Vec<InboxRow>>) -> Vec<u64> {
    rows.unwrap().iter().map(|row| row.message.id.seq).collect()
}

#[test]
fn the_inbox_is_listed_by_channel_and_sender_in_either_order() {
    let (_dir, mut store) = fresh();
    deliver_mixed(&mut store, 18);
    let (reader, all, two) = (store.reader().unwrap(), InboxFilter::default(), [channel(0), channel(2), channel(2)]);
    assert_eq!(numbers(reader.list_inbox(InboxFilter { channels: Some(&two), ..all }, 5)), [0, 2, 3, 5, 6]);
    assert_eq!(numbers(reader.list_inbox(InboxFilter { from: Some(PEER), after: Some(13), ..all }, 5)), [14, 16]);
    let narrow = InboxFilter { channels: Some(&two), from: Some(PEER), after: Some(15), newest_first: true };
    assert_eq!(numbers(reader.list_inbox(narrow, 3)), [12, 8, 6]);
    assert!(numbers(reader.list_inbox(InboxFilter { channels: Some(&[]), ..all }, 3)).is_empty());

    collect(&mut store, &[incoming(0)]);
    assert_eq!(numbers(reader.inbox_heads()), [1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_list_of_one_sender_reads_no_page_of_the_others_mail() {
    let (dir, mut store) = fresh();
    deliver_mixed(&mut store, 60);
    store.db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    let sql = "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size WHERE name = 'inbox'";
    let table: usize = store.db.query_row(sql, [], |row| row.get(0)).unwrap();
    let path = dir.path().join(database::FILE);
    let mut bytes = fs::read(&path).unwrap();
    bytes[table..][..512].fill(0);
    fs::write(path, bytes).unwrap();
    let list = |from| store.reader().unwrap().list_inbox(InboxFilter { from: Some(from), ..Default::default() }, 1);
    assert!(numbers(list(OfficeId(9))).is_empty());
    assert!(list(PEER).is_err(), "a read of the table would have shown");
}

#[test]
fn a_sent_message_keeps_its_channel_and_priority_when_it_is_packed() {
    let (_dir, mut store) = fresh();
    let labelled = |n: u64| {
        let envelope = Envelope { channel: channel(n), priority: Priority::ALL[n as usize % 2], ..Envelope::default() };
        Draft { content: Content { envelope, ..content(n) }, ..draft(n) }
    };
    let sent = accept_all(&mut store, (0..12).map(labelled).collect());
    apply(&mut store, sent[..8].iter().map(|message| key(message.id)));
    let positions = Ranges::from(0..u64::MAX);
    let settle = |message: &Outgoing| Command::Settle {
        queue: message.queue(),
        positions: positions.clone(),
        verdict: Verdict::Collected,
    };
    apply(&mut store, sent.iter().map(settle));
    for unpacked in [12, 0] {
        assert_eq!(count(&store, UNPACKED), unpacked);
        let rows = store.reader().unwrap().list_sent(Filter { channels: Some(&[channel(1)]), ..Filter::default() }, 9);
        let found: Vec<_> = rows.unwrap().iter().map(|row| (row.id.seq, row.priority as u64)).collect();
        assert_eq!(found, [(1, 1), (4, 0), (7, 1), (10, 0)]);
        pass(&mut store, 13 * HOUR);
    }
}

#[test]
fn a_reader_reports_a_damaged_body_and_reads_the_healed_one_through_the_old_row() {
    let (dir, mut store) = fresh();
    apply(&mut store, [deliver(0)]);
    let (report, reports) = mpsc::channel();
    let reader = store.reader().unwrap().reporting_to(move |id| report.send(id).unwrap());
    let row = reader.in_inbox(incoming(0)).unwrap().unwrap();
    fs::write(dir.path().join(bodies::FILE), [0; 8192]).unwrap();
    assert!(matches!(reader.body(&row), Err(Error::Damaged(_))));

    apply(&mut store, reports.try_iter().map(Command::MarkDamaged));
    apply(&mut store, [Command::Heal { id: incoming(0), content: content(1000) }]);
    assert_eq!(reader.body(&row).unwrap().unwrap(), content(1000).body);
}

#[test]
fn a_load_takes_no_message_for_damaged_that_settles_while_it_is_read() {
    let (_dir, mut store) = fresh();
    let large =
        |n| Draft { content: Content { body: noise("large", 1 << 20).into(), ..content(n) }, retry: None, ..draft(n) };
    let (reader, mut queued) = (store.reader().unwrap(), accept_all(&mut store, (0..16).map(large).collect()));
    let request = Load { ticket: 0, queue: queue(queued[0].id), positions: (0..u64::MAX).into(), bytes: usize::MAX };
    std::thread::scope(|scope| {
        // The last of a load's messages are read long after their rows.
        let churning = scope.spawn(|| {
            for n in 16..60 {
                apply(&mut store, [settle(queued.pop().unwrap().id)]);
                queued.extend(accept_all(&mut store, vec![large(n)]));
            }
        });
        while !churning.is_finished() {
            assert_eq!(reader.load(&request).unwrap().damaged, []);
        }
    });
}

#[test]
fn a_new_owner_loads_the_mail_of_the_peers_that_it_gains_and_of_no_others() {
    let (_dir, mut store) = fresh();
    let peer = |n: u64| OfficeId(2 + n as u32 % 5);
    accept_all(&mut store, (0..40).map(|n| Draft { to: peer(n), ..draft(n) }).collect());
    apply(&mut store, (0..40).map(|n| delivery(MessageId { from: peer(n), ..incoming(n / 5) }, content(n))));
    let is_gained = |peer: OfficeId| peer.0.is_multiple_of(2);
    let stored = store.stored_for(&is_gained).unwrap();
    let peers = |queues: Vec<&QueueId>| Vec::from_iter(queues.into_iter().map(|queue| queue.peer.0));
    assert_eq!([peers(stored.outbox.keys().collect()), peers(stored.inbox.keys().collect())], [[2, 4, 6]; 2]);
    assert_eq!([unsettled(&stored).len(), uncollected(&stored).len()], [24; 2]);
}
