//! What a healthy store keeps, refuses and forgets.

use super::*;

fn ids(verdict: std::result::Result<Vec<Admission>, Refusal>) -> Vec<(bool, MessageId)> {
    let id = |admission| match admission {
        Admission::New(outgoing) => (true, outgoing.id),
        Admission::Repeat(id) => (false, id),
    };
    verdict.unwrap().into_iter().map(id).collect()
}

#[test]
fn a_restart_finds_everything_in_order_and_the_clock_running_on() {
    let (dir, mut store, sent) = filled(30);
    apply(&mut store, [settle(sent[0]), Write::Progress { id: sent[1], progress: Progress::Delivered }]);
    let stopped_at = store.totals().running_time;
    drop(store);

    let (mut store, stored) = open(dir.path(), 2).unwrap();
    assert_eq!(stored.outbox.iter().map(|outgoing| outgoing.id).collect::<Vec<_>>(), sent[1..]);
    assert!(stored.outbox.iter().all(|outgoing| outgoing.keyed && is_intact(&store, outgoing.id)));
    assert!(matches!(stored.outbox[0].progress, Progress::Delivered));
    assert_eq!(stored.inbox.iter().map(|(id, _)| id.seq).collect::<Vec<_>>(), [0, 1, 2]);
    assert_eq!(stored.records.iter().map(|(_, value)| value[0]).collect::<Vec<_>>(), [2]);
    assert!(stopped_at > Duration::ZERO && store.clock().now() >= stopped_at);
    let next = &accept_new(&mut store, [30])[0];
    assert_eq!((next.id.run, next.id.seq, next.order), (RunId(2), 0, 31));
}

#[test]
fn a_commit_that_is_dropped_leaves_no_gap_in_the_numbers_and_no_bytes() {
    let (dir, mut store) = fresh();
    assert!(store.begin().unwrap().accept(&[draft(5)], None).unwrap().is_ok());
    erase_all(&mut store);
    assert!(!is_on_disk(dir.path(), &content(5).body));
    assert_eq!(accept_new(&mut store, [5])[0].id.seq, 0);
}

#[test]
fn an_idempotency_key_outlives_a_restart_and_a_day_after_settling() {
    let (dir, mut store) = fresh();
    let first = ids(accept(&mut store, &[draft(0), draft(0), draft(1)]));
    assert_eq!(first[..2], [(true, first[0].1), (false, first[0].1)]);
    apply(&mut store, [settle(first[0].1)]);
    drop(store);

    let mut store = open(dir.path(), 2).unwrap().0;
    let other_bytes = Draft { retry: Some(RetryKey::new(&0u64.to_be_bytes(), b"other")), ..draft(0) };
    assert_eq!(accept(&mut store, &[draft(7), other_bytes]).err(), Some(Refusal::KeyConflict(1)));
    assert_eq!(accept(&mut store, &[Draft { to: OfficeId(3), ..draft(0) }]).err(), Some(Refusal::KeyConflict(0)));
    while store.prune(DAY - Duration::from_secs(1)).unwrap() {}
    assert_eq!(ids(accept(&mut store, &[draft(0)])), [(false, first[0].1)]);

    while store.prune(DAY + HOUR).unwrap() {}
    let later = ids(accept(&mut store, &[draft(0), draft(1), draft(7)]));
    assert_eq!(later.iter().map(|(is_new, _)| *is_new).collect::<Vec<_>>(), [true, false, true]);
}

#[test]
fn one_recipient_cannot_fill_the_outbox_and_a_batch_is_all_or_none() {
    let (_dir, mut store) = fresh();
    store.limits = Limits { messages: 5, messages_per_recipient: 3, ..LIMITS };
    let to_other = |n| Draft { to: OfficeId(3), ..draft(n) };
    let sent = accept_new(&mut store, 0..2);
    assert_eq!(accept(&mut store, &[draft(2), draft(3)]).err(), Some(Refusal::RecipientFull(PEER)));
    assert_eq!(store.totals().outbox_messages, 2);
    assert!(accept(&mut store, &[draft(2), to_other(10), to_other(11)]).is_ok());
    assert_eq!(accept(&mut store, &[to_other(12)]).err(), Some(Refusal::OutboxFull));
    assert!(!ids(accept(&mut store, &[draft(1)]))[0].0, "a repeat needs no room");
    apply(&mut store, [settle(sent[0].id)]);
    assert_eq!(accept_new(&mut store, [3])[0].id.seq, 3);

    store.limits = Limits { bytes: store.totals().outbox_bytes + 10, ..LIMITS };
    assert_eq!(accept(&mut store, &[draft(4)]).err(), Some(Refusal::OutboxFull));
    store.limits = Limits { bytes_per_recipient: 10, ..LIMITS };
    assert_eq!(accept(&mut store, &[draft(4)]).err(), Some(Refusal::RecipientFull(PEER)));
}

#[test]
fn a_second_ledger_is_never_stored() {
    let (_dir, mut store, sent) = filled(1);
    assert!(store.begin().unwrap().apply(&key(sent[0])).is_err());
}

#[test]
fn collecting_erases_bodies_names_and_keys_even_across_a_crash() {
    let (dir, mut store, sent) = filled(20);
    let secrets = |n: u64| [content(n).body.to_vec(), format!("secret-{n}.txt").into_bytes()];
    let doomed = [&secrets(3)[..], &secrets(4), &secrets(1000), &[key_bytes(sent[3]), key_bytes(sent[4])]].concat();
    assert!(doomed.iter().all(|secret| is_on_disk(dir.path(), secret)));

    apply(&mut store, [settle(sent[3])]);
    assert_eq!(collect(&mut store, &[incoming(0), incoming(0), incoming(77)]), 1);
    erase_all(&mut store);
    apply(&mut store, [settle(sent[4])]);
    drop(store);
    let mut store = open(dir.path(), 2).unwrap().0;
    erase_all(&mut store);

    assert!(!doomed.iter().any(|secret| is_on_disk(dir.path(), secret)));
    assert_eq!(sent.iter().filter(|&&id| is_intact(&store, id)).count(), 18);
    let reader = store.reader().unwrap();
    assert!(reader.ledger(&reader.sent(sent[3]).unwrap().unwrap()).unwrap().is_some());
}

#[test]
fn a_read_that_races_with_collecting_gets_nothing_rather_than_other_bytes() {
    let (_dir, mut store) = fresh();
    apply(&mut store, [deliver(0)]);
    let reader = store.reader().unwrap();
    let row = reader.in_inbox(incoming(0)).unwrap().unwrap();
    assert!(!row.is_redelivered(RunId(1)) && row.is_redelivered(RunId(2)));
    collect(&mut store, &[incoming(0)]);
    apply(&mut store, [deliver(9)]);
    assert_eq!(reader.body(&row).unwrap(), None);
}

#[test]
fn checkpoints_keep_the_log_short() {
    let (dir, mut store) = fresh();
    for seq in 0..400 {
        apply(&mut store, [deliver(seq)]);
        if store.is_checkpoint_due() {
            store.checkpoint();
        }
    }
    assert!(dir.path().join(database::LOG_FILE).metadata().unwrap().len() < 300 << 10);
}

#[test]
fn a_body_of_many_chunks_reads_back_whole() {
    let (_dir, mut store) = fresh();
    for len in [(1 << 20) - 16, 1 << 20, 1_300_001] {
        let content = Content { body: noise("large", len).into(), ..content(0) };
        let sent = accept_all(&mut store, vec![Draft { content: content.clone(), retry: None, ..draft(0) }]);
        assert!(store.load(sent[0].id).unwrap().0 == content);
    }
}

#[test]
fn sent_messages_are_listed_in_order_whether_settled_or_not() {
    let (_dir, mut store, sent) = filled(6);
    apply(&mut store, [settle(sent[1]), settle(sent[4])]);
    let reader = store.reader().unwrap();
    let list =
        |filter, limit| reader.list_sent(filter, limit).unwrap().iter().map(|row| row.id.seq).collect::<Vec<_>>();
    assert_eq!(list(Filter::default(), 9), [0, 1, 2, 3, 4, 5]);
    assert_eq!(list(Filter { newest_first: true, after: Some(6), ..Filter::default() }, 2), [4, 3]);
    assert_eq!(list(Filter { stage: Some(Stage::Collected), to: Some(PEER), ..Filter::default() }, 9), [1, 4]);
    assert!(list(Filter { to: Some(ME), ..Filter::default() }, 9).is_empty());
}
