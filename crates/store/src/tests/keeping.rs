//! What a healthy store keeps, refuses and forgets.

use super::*;

fn ids(verdict: std::result::Result<Vec<Admission>, Refusal>) -> Vec<(bool, MessageId)> {
    let id = |admission| match admission {
        Admission::New(outgoing, _) => (true, outgoing.id),
        Admission::Repeat(id) => (false, id),
    };
    verdict.unwrap().into_iter().map(id).collect()
}

#[test]
fn a_restart_finds_everything_in_order_and_the_clock_running_on() {
    let (dir, mut store, sent) = filled(30);
    apply(&mut store, [settle(sent[0]), verdict(sent[1], Verdict::Delivered)]);
    let stopped_at = store.totals().running_time;
    drop(store);

    let (mut store, stored) = open(dir.path(), 2).unwrap();
    assert_eq!(unsettled(&stored), (1..30).collect::<Vec<_>>());
    assert!(sent[1..].iter().all(|&id| is_intact(&mut store, id)));
    assert_eq!(stored.outbox[&queue(sent[1])].delivered, Ranges::from(1..2));
    assert_eq!((uncollected(&stored), stored.cursors[0].1.next), (vec![0, 1, 2], 3));
    assert!(stopped_at > Duration::ZERO && store.clock().now() >= stopped_at);
    let next = &accept_new(&mut store, [30])[0];
    assert_eq!((next.id.incarnation, next.id.seq, next.order), (Incarnation(2), 0, 31));
}

#[test]
fn a_commit_that_is_dropped_leaves_no_gap_in_the_numbers_and_no_bytes() {
    let (dir, mut store) = fresh();
    let is_blank = || fs::read(dir.path().join(bodies::FILE)).unwrap().iter().all(|&byte| byte == 0);
    store.begin().unwrap().apply(&Command::Accept((5..105).map(draft).collect())).unwrap();
    assert!(!is_blank());
    erase_all(&mut store);
    assert!(is_blank());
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
    let other_bytes = Draft { retry: Some(retry_key(&0u64.to_be_bytes(), b"other")), ..draft(0) };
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
    store.limits.outbox = store::Limits { messages: 5, messages_per_recipient: 3, ..LIMITS.outbox };
    let to_other = |n| Draft { to: OfficeId(3), ..draft(n) };
    let sent = accept_new(&mut store, 0..2);
    assert_eq!(accept(&mut store, &[draft(2), draft(3)]).err(), Some(Refusal::RecipientFull(PEER, Vec::new())));
    assert_eq!(store.totals().header.outbox_messages, 2);
    assert!(accept(&mut store, &[draft(2), to_other(10), to_other(11)]).is_ok());
    assert_eq!(accept(&mut store, &[to_other(12)]).err(), Some(Refusal::OutboxFull));
    assert!(!ids(accept(&mut store, &[draft(1)]))[0].0, "a repeat needs no room");
    apply(&mut store, [settle(sent[0].id)]);
    assert_eq!(accept_new(&mut store, [3])[0].id.seq, 3);

    store.limits.outbox = store::Limits { bytes: store.totals().header.outbox_bytes + 10, ..LIMITS.outbox };
    assert_eq!(accept(&mut store, &[draft(4)]).err(), Some(Refusal::OutboxFull));
    store.limits.outbox = store::Limits { bytes_per_recipient: 10, ..LIMITS.outbox };
    assert_eq!(accept(&mut store, &[draft(4)]).err(), Some(Refusal::NeverFits));
    store.limits.outbox.bytes_per_recipient = draft(4).content.body.len() as u64;
    assert_eq!(accept(&mut store, &[draft(4)]).err(), Some(Refusal::RecipientFull(PEER, Vec::new())));
}

#[test]
fn only_a_spare_gives_way_and_its_later_loss_is_reported() {
    let (dir, mut store, sent) = filled(3);
    let doomed = ciphertexts(&store, sent[0]);
    apply(&mut store, [verdict(sent[0], Verdict::Delivered), verdict(sent[1], Verdict::Delivered)]);
    apply(&mut store, [Command::Release { ids: vec![sent[0], sent[2]], forgets: false }]);
    apply(&mut store, [Command::Release { ids: vec![sent[1]], forgets: true }]);
    erase_all(&mut store);
    assert!(!doomed.iter().any(|secret| is_on_disk(dir.path(), secret)));
    drop(store);
    rekey(dir.path(), OWNER, &KEY, &KEY).unwrap();
    let mut store = open(dir.path(), 2).unwrap().0;
    assert!(is_intact(&mut store, sent[2]) && store.totals().header.outbox_messages == 2);

    let request = Load { ticket: 0, queue: queue(sent[0]), positions: Ranges::from(0..2), bytes: usize::MAX };
    let loaded = store.load(&request).unwrap();
    assert_eq!((loaded.released, loaded.damaged, loaded.messages.len()), (vec![0], vec![], 0));
    apply(&mut store, [verdict(sent[0], Verdict::Skipped { in_doubt: false }), settle(sent[2])]);
    let progress = |id| store.reader().unwrap().sent(id).unwrap().unwrap().progress;
    assert_eq!(progress(sent[0]), store::Progress::DeliveredButLost);
    assert_eq!(progress(sent[1]), store::Progress::DeliveredAndForgotten);
    assert_eq!(store.totals().header.outbox_bytes, 0);
}

#[test]
fn a_second_ledger_is_never_stored() {
    let (_dir, mut store, sent) = filled(1);
    assert!(store.begin().unwrap().apply(&key(sent[0])).is_err());
}

fn rescue(ids: &[MessageId], rescue: u8) -> Command {
    let Command::Key { mut keyings, exposure } = key_train(ids) else { unreachable!() };
    for (id, keying) in &mut keyings {
        let (ledger, mut lanes) = (&keying.ledger, keying.ledger.lanes().to_vec());
        lanes.rotate_left(rescue.into());
        let ledger = splitmesh_flow::Ledger::propose(ledger.z(), ledger.k(), ledger.first_wave(), lanes, |_| 10).into();
        *keying =
            Keying { rescue, ledger, key: Key::from_bytes(noise(&format!("{id} {rescue}"), 5000)), ..keying.clone() };
    }
    Command::Key { keyings, exposure }
}

#[test]
fn a_rescue_erases_the_last_key_and_keeps_every_ledger() {
    let (dir, mut store, sent) = filled(4);
    let first_key = ciphertexts(&store, sent[1]).pop().unwrap();
    apply(&mut store, [rescue(&sent[1..], 1), rescue(&sent[1..3], 2)]);
    erase_all(&mut store);
    assert!(!is_on_disk(dir.path(), &first_key));
    for out_of_turn in [0, 2, 4] {
        assert!(store.begin().unwrap().apply(&rescue(&sent[1..2], out_of_turn)).is_err());
    }
    let Keying { sharing, shape, ledger, key, .. } = load(&mut store, sent[1]).unwrap().keying.unwrap();
    let (keys, own_key_at) = (Key::from_bytes([key.as_bytes(), b"of the patch"].concat()), 5000);
    let patch = store::PatchKeying { sharing, rescue: 3, shape, ledger: (*ledger).clone(), keys, own_key_at };
    apply(&mut store, [Command::KeyPatch(sent[1], patch.clone())]);
    assert!(store.begin().unwrap().apply(&Command::KeyPatch(sent[1], patch)).is_err());
    drop(store);

    let mut store = open(dir.path(), 2).unwrap().0;
    let keying = load(&mut store, sent[1]).unwrap().keying.unwrap();
    assert!(keying.rescue == 2 && keying.key.as_bytes() == noise(&format!("{} 2", sent[1]), 5000));
    assert_eq!(keying.patch_key.unwrap().as_bytes(), b"of the patch");
    let ledgers = |store: &Store| Vec::from_iter(everything(store).into_iter().map(|message| message.ledgers));
    let unpacked = ledgers(&store);
    assert_eq!(Vec::from_iter(unpacked.iter().map(Vec::len)), [1, 4, 3, 2]);
    assert_eq!(unpacked[1][2].ledger, *keying.ledger);
    apply(&mut store, sent.into_iter().map(settle));
    pass(&mut store, 13 * HOUR);
    assert!(count(&store, "ledgers") == 0 && ledgers(&store) == unpacked);
}

#[test]
fn collecting_erases_bodies_names_and_keys_even_across_a_crash() {
    let (dir, mut store, sent) = filled(20);
    let doomed = [sent[3], sent[4], incoming(0)].map(|id| ciphertexts(&store, id)).concat();
    assert!(doomed.iter().all(|secret| is_on_disk(dir.path(), secret)));

    apply(&mut store, [settle(sent[3])]);
    assert_eq!(collect(&mut store, &[incoming(0), incoming(0), incoming(77)]), 1);
    erase_all(&mut store);
    apply(&mut store, [settle(sent[4])]);
    drop(store);
    let mut store = open(dir.path(), 2).unwrap().0;
    erase_all(&mut store);

    assert!(!doomed.iter().any(|secret| is_on_disk(dir.path(), secret)));
    assert_eq!(sent.iter().filter(|&&id| is_intact(&mut store, id)).count(), 18);
    let reader = store.reader().unwrap();
    assert!(reader.ledgers(&reader.sent(sent[3]).unwrap().unwrap()).unwrap().len() == 1);
}

#[test]
fn a_read_that_races_with_collecting_gets_nothing_rather_than_other_bytes() {
    let (_dir, mut store) = fresh();
    apply(&mut store, [deliver(0)]);
    let reader = store.reader().unwrap();
    let row = reader.in_inbox(incoming(0)).unwrap().unwrap();
    assert!(!row.message.is_redelivered(Incarnation(1)) && row.message.is_redelivered(Incarnation(2)));
    collect(&mut store, &[incoming(0)]);
    apply(&mut store, [deliver(1)]);
    assert_eq!(reader.body(&row).unwrap(), None);
}

#[test]
fn checkpoints_keep_the_log_short() {
    for (has_ballast, most_bytes) in [(true, 1 << 20), (false, 300 << 10)] {
        let (dir, mut store) = fresh();
        store.has_ballast = Some(has_ballast);
        for seq in 0..400 {
            apply(&mut store, [deliver(seq)]);
            if store.is_checkpoint_due() {
                store.checkpoint().unwrap();
            }
        }
        let log = dir.path().join(database::LOG_FILE).metadata().unwrap().len();
        assert!(log < most_bytes, "{log}");
    }
}

#[test]
fn a_body_of_many_chunks_reads_back_whole() {
    let (_dir, mut store) = fresh();
    for len in [0, (1 << 17) - 17, (1 << 17) - 16, (1 << 17) - 15, (1 << 20) - 128, 1_300_001] {
        let content = Content { body: noise("large", len).into(), ..content(0) };
        let sent = accept_all(&mut store, vec![Draft { content: content.clone(), retry: None, ..draft(0) }]);
        let loaded = load(&mut store, sent[0].id).unwrap().content;
        assert!(loaded.body == content.body && loaded.envelope.filename == content.envelope.filename);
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

#[test]
fn a_train_has_one_ledger_until_its_last_message_is_packed() {
    let (_dir, mut store) = fresh();
    let sent: Vec<_> = accept_new(&mut store, 0..10).iter().map(|outgoing| outgoing.id).collect();
    apply(&mut store, [key_train(&sent)]);
    apply(&mut store, sent[..9].iter().copied().map(settle));
    pass(&mut store, 13 * HOUR);
    assert!(count(&store, UNPACKED) == 0 && count(&store, "ledgers") == 1 && is_intact(&mut store, sent[9]));
    apply(&mut store, [settle(sent[9])]);
    pass(&mut store, 13 * HOUR);
    assert_eq!(count(&store, "ledgers"), 0);
    assert!(everything(&store).iter().all(|message| message.ledgers.len() == 1));
}

#[test]
fn a_store_knows_whether_it_is_the_first_a_replacement_or_a_copy() {
    let epoch_state = |dir: &Path| {
        let (mut store, stored) = open(dir, 1).unwrap();
        apply(&mut store, [Command::Start { key: 1, salt: None }]);
        stored.header.epoch_state
    };
    let [first, copy, empty] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    fs::write(first.path().join(FIRST_STORE_MARK), "").unwrap();
    assert_eq!([epoch_state(first.path()), epoch_state(first.path())], [EpochState::First; 2]);
    for file in fs::read_dir(first.path()).unwrap().map(|file| file.unwrap()) {
        assert_ne!(file.file_name(), FIRST_STORE_MARK);
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    assert_eq!([epoch_state(copy.path()), epoch_state(empty.path())], [EpochState::Old, EpochState::New]);
}

#[test]
fn documents_outlive_a_restart_and_are_erased_when_replaced_or_deleted() {
    let edit = |store: &mut Store, stall, edits: &[(&str, Option<&[u8]>)]| {
        let edits: Vec<_> = edits.iter().map(|(name, bytes)| (name.to_string(), bytes.map(<[u8]>::to_vec))).collect();
        let mut commit = store.begin().unwrap();
        commit.stall(stall);
        let refusal = commit.edit_documents(&edits).unwrap();
        commit.finish().unwrap();
        refusal
    };
    let ((dir, mut store), long) = (fresh(), noise("draft", 200_000));
    edit(&mut store, None, &[("draft/1", Some(&long[..999])), ("read/1", Some(b"")), ("draft/1", Some(&long))]);
    drop(store);

    let mut store = open(dir.path(), 2).unwrap().0;
    accept_new(&mut store, 0..3).into_iter().for_each(|sent| drop(apply(&mut store, [settle(sent.id)])));
    erase_all(&mut store);
    let reader = store.reader().unwrap();
    assert_eq!(reader.document_names("draft/").unwrap(), ["draft/1"]);
    assert!(reader.document("draft/1").unwrap() == Some(long) && reader.document("read/1").unwrap() == Some(vec![]));
    assert!(edit(&mut store, Some("full"), &[("read/1", None), ("read/2", Some(b""))]).is_some());
    assert!(edit(&mut store, Some("full"), &[("draft/1", None)]).is_none());
    assert_eq!(reader.document_names("").unwrap(), ["read/1"]);
    erase_all(&mut store);
    assert!(fs::read(dir.path().join(bodies::FILE)).unwrap().iter().all(|&byte| byte == 0));
}

#[test]
fn a_body_for_many_offices_is_stored_once_until_the_last_has_it() {
    let ((dir, mut store), body) = (fresh(), bytes::Bytes::from(noise("bulletin", 200_000)));
    let to_each = |n| Draft {
        to: OfficeId(2 + n as u32),
        content: Content { body: body.clone(), ..content(n) },
        payer: store::Payer { repeats_body: n > 0, ..Default::default() },
        ..draft(n)
    };
    let sent: Vec<_> =
        accept_all(&mut store, (0..20).map(to_each).collect()).iter().map(|message| message.id).collect();
    let parity = (1 + 20) * store::PARITY_BYTES;
    assert!(store.totals().space - parity < 300_000);
    apply(&mut store, sent[..10].iter().copied().map(settle));
    assert!(store.begin().unwrap().apply(&settle(sent[19])).is_ok(), "a commit that is dropped counts for nothing");
    apply(&mut store, sent[10..15].iter().copied().map(settle));
    drop(store);

    rekey(dir.path(), OWNER, &KEY, &KEY).unwrap();
    let mut store = open(dir.path(), 2).unwrap().0;
    assert!(store.totals().space < 300_000);
    apply(&mut store, sent[15..19].iter().copied().map(settle));
    assert_eq!(store.totals().header.outbox_bytes, 200_000);
    erase_all(&mut store);
    assert!(load(&mut store, sent[19]).unwrap().content.body == body);
    apply(&mut store, [settle(sent[19])]);
    erase_all(&mut store);
    assert!(
        store.totals().space == 0 && fs::read(dir.path().join(bodies::FILE)).unwrap().iter().all(|&byte| byte == 0)
    );
}

#[test]
fn a_sound_body_loads_without_its_damaged_key_or_ledger_and_takes_a_rescue() {
    let (_dir, mut store, sent) = filled(2);
    let keyings = [0, 1].map(|nth| store.db.sent(sent[nth]).unwrap().unwrap().keying.unwrap());
    spoil_content(&store, keyings[0].key.unwrap().bytes().start);
    store.db.change("UPDATE ledgers SET row = x'00' WHERE rowid = ?", [keyings[1].ledger]).unwrap();
    for id in sent {
        let message = load(&mut store, id).expect("its body is sound");
        assert!(message.keyed && message.keying.is_none() && message.content.body == content(id.seq).body);
        apply(&mut store, [rescue(&[id], 1)]);
        assert_eq!(load(&mut store, id).unwrap().keying.unwrap().rescue, 1);
    }
}

/// As a member gives it whose clock stood still for a moment.
#[test]
fn an_earlier_reading_of_network_time_does_not_set_the_clock_back() {
    let (_dir, mut store) = fresh();
    let offsets = [DAY, DAY - Duration::from_secs(4)].map(|network_time| {
        apply(&mut store, [Command::SetClock { network_time }]);
        store.totals.header.clock_offset.unwrap()
    });
    assert_eq!(offsets[0], offsets[1]);
}
