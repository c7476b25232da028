//! A list finds all that passes its filter, and reads pages for its answer and not for the mail before it.

use super::*;
use splitmesh_protocol::store::{Account, Author, Carriage, Payer};
use splitmesh_sharing::PARCELS;

const RARE: OfficeId = OfficeId(7);

fn account() -> Account {
    Account::of_token(11, 12)
}

fn note(to: OfficeId, channel: Option<&str>, account: Account) -> Draft {
    let content = Content {
        envelope: Envelope { channel: channel.map(Into::into), ..Envelope::default() },
        body: [1][..].into(),
    };
    Draft { to, content, deadline: DAY, retry: None, payer: Payer { account, ..Payer::default() } }
}

/// A row's times take more bytes as they grow, so with a running clock a slow start would add pages.
fn roomy() -> (TempDir, Store) {
    let (dir, mut store) = fresh();
    store.set_clock(Clock::stopped_at(Duration::from_millis(100)));
    (store.limits.outbox.messages, store.limits.outbox.messages_per_recipient) = (1 << 20, 1 << 20);
    (dir, store)
}

fn decide(store: &mut Store, messages: &[Outgoing], verdict: Verdict) {
    let settle = |it: &Outgoing| Command::Settle {
        queue: it.queue(),
        positions: (it.position..it.position + 1).into(),
        verdict,
    };
    apply(store, messages.iter().map(settle));
}

/// By a connection whose cache is empty.
#[expect(unsafe_code, reason = "rusqlite has no wrapper for this count")]
fn pages_read<T>(store: &Store, list: impl FnOnce(&Reader) -> T) -> (T, i32) {
    let reader = store.reader().unwrap();
    let (found, mut misses) = (list(&reader), 0);
    // SAFETY: the connection is open, and both pointers are to integers that outlive the call.
    unsafe {
        use rusqlite::ffi::{SQLITE_DBSTATUS_CACHE_MISS, sqlite3_db_status};
        sqlite3_db_status(reader.db.handle(), SQLITE_DBSTATUS_CACHE_MISS, &raw mut misses, &mut 0, 0);
    }
    (found, misses)
}

#[test]
fn three_sent_messages_are_listed_as_cheaply_behind_many_as_behind_few() {
    let costs = [1024, 8192].map(|others| {
        let (_dir, mut store) = roomy();
        let parcel = note(PEER, Some(PARCELS), Account::default());
        let (common, rare) =
            (accept_all(&mut store, vec![parcel; others]), vec![note(RARE, Some("rare"), account()); 3]);
        let rare = accept_all(&mut store, rare);
        apply(&mut store, rare.iter().map(|it| key(it.id)));
        decide(&mut store, &rare, Verdict::Collected);
        let (channels, all) = ([Some("rare".into())], Filter { with_parcels: true, ..Filter::default() });
        let filters = [
            Filter::default(),
            Filter { to: Some(RARE), ..all },
            Filter { channels: Some(&channels), ..all },
            Filter { authors: Some([account().author(), Author(5)]), ..all },
            Filter { stage: Some(Stage::Collected), ..all },
        ];
        let cost = |store: &Store, filter: Filter| {
            let (found, pages) = pages_read(store, |reader| reader.list_sent(filter, 500).unwrap());
            assert_eq!(found.len(), 3, "{filter:?}");
            pages
        };
        let costs = |store: &Store| {
            filters.map(|filter| cost(store, filter) + cost(store, Filter { newest_first: true, ..filter }))
        };
        pass(&mut store, Duration::ZERO);
        let queued = costs(&store);
        decide(&mut store, &common, Verdict::Forgotten);
        pass(&mut store, 13 * HOUR);
        assert_eq!([count(&store, "sent"), count(&store, "summaries")], [0, 0]);
        [queued, costs(&store)].concat()
    });
    assert!(costs[0].iter().zip(&costs[1]).all(|(few, many)| *many <= few + 12), "{costs:?}");
}

#[test]
fn held_mail_is_listed_without_the_mail_that_waits_before_it() {
    let (_dir, mut store) = roomy();
    let sent = accept_all(&mut store, vec![note(PEER, None, Account::default()); 4095]);
    let hold = |store: &mut Store, at: usize| {
        let mut commit = store.begin().unwrap();
        let mut row = commit.outgoing(sent[at].id).unwrap().unwrap();
        row.message.carriage = Carriage::Held;
        commit.update_outgoing(row).and_then(|()| commit.finish()).unwrap();
    };
    hold(&mut store, 1000);
    pass(&mut store, Duration::ZERO);
    hold(&mut store, 1500);
    decide(&mut store, &[sent[1001], sent[1501]], Verdict::Forgotten);
    let pending = Filter { stage: Some(Stage::Pending), ..Filter::default() };
    let list = |filter| pages_read(&store, |reader| reader.list_sent(filter, 9999).unwrap());
    let ((held, pages), (_, all_pages)) = (list(Filter { is_held: true, ..pending }), list(pending));
    assert_eq!(Vec::from_iter(held.iter().map(|row| row.id)), [sent[1000].id, sent[1500].id]);
    // It must read three spans of the 32: those two, and the last, which has no summary. A fourth would be too many.
    assert!(7 * pages < all_pages, "{pages} of {all_pages}");
}

#[test]
fn upkeep_that_fails_is_not_due_again_at_once_for_its_summaries() {
    let (_dir, mut store) = roomy();
    accept_all(&mut store, vec![note(PEER, None, Account::default()); 1024]);
    assert!(store.has_spans_to_pack());
    store.db.execute_batch("DROP TABLE expiries").unwrap();
    (0..2).for_each(|_| assert!(store.prune(store.now()).is_err()));
    assert!(!store.has_spans_to_pack());
}

#[test]
fn no_filter_misses_a_message_while_stages_change_and_spans_are_packed() {
    let draw = |label: &str, n: u64| u16::from_le_bytes(noise(&format!("{label} {n}"), 2).try_into().unwrap());
    let is_rare = |label, n| draw(label, n) % 200 == 0;
    let (_dir, mut store) = roomy();
    let mixed = |n| {
        let to = if is_rare("to", n) { RARE } else { PEER };
        note(to, is_rare("channel", n).then_some("rare"), if is_rare("by", n) { account() } else { Account::default() })
    };
    let (mut waiting, channels) = (Vec::new(), [Some("rare".into()), Some("unused".into())]);
    for round in 0..4 {
        waiting.extend(accept_all(&mut store, (round * 400..(round + 1) * 400).map(mixed).collect()));
        pass(&mut store, 5 * HOUR);
        assert!(count(&store, "summaries") > 0);
        let ended = Vec::from_iter(waiting.extract_if(.., |it| it.order < round * 300 && it.order % 500 != 9));
        let (failed, collected): (Vec<_>, Vec<_>) = ended.into_iter().partition(|it| is_rare("fails", it.order));
        let delivered = Vec::from_iter(waiting.extract_if(.., |it| is_rare("delivered", it.order + round)));
        apply(&mut store, collected.iter().chain(&delivered).map(|it| key(it.id)));
        decide(&mut store, &failed, Verdict::Forgotten);
        decide(&mut store, &collected, Verdict::Collected);
        decide(&mut store, &delivered, Verdict::Delivered);

        let reader = store.reader().unwrap();
        let all = reader.list_sent(Filter { needs_all: true, ..Filter::default() }, 1 << 20).unwrap();
        assert_eq!(all.len() as u64, (round + 1) * 400);
        let stages = [Stage::Pending, Stage::Delivered, Stage::Collected, Stage::Failed].map(Some);
        for (stage, bits) in stages.into_iter().chain([None]).flat_map(|stage| (0..16).map(move |bits| (stage, bits))) {
            let filter = Filter {
                stage,
                to: (bits & 1 > 0).then_some(RARE),
                channels: (bits & 2 > 0).then_some(&channels),
                authors: (bits & 4 > 0).then_some([Author(5), account().author()]),
                newest_first: bits & 8 > 0,
                ..Filter::default()
            };
            let mut expected = Vec::from_iter(all.iter().filter(|row| filter.passes(row)).map(|row| row.order));
            expected.sort_by_key(|order| if filter.newest_first { !order } else { *order });
            let (mut listed, page) = (Vec::<u64>::new(), expected.len() / 3 + 1);
            for _ in 0..4 {
                let rows = reader.list_sent(Filter { after: listed.last().copied(), ..filter }, page).unwrap();
                listed.extend(rows.iter().map(|row| row.order));
            }
            assert_eq!(listed, expected, "round {round}: {filter:?}");
        }
    }
    assert!(count(&store, "history") > 0);
}

#[test]
fn a_senders_three_messages_are_listed_as_cheaply_behind_many_on_many_channels_as_behind_few() {
    let costs = [300, 3000].map(|others: u64| {
        let (_dir, mut store) = fresh();
        let on_channel = |from, seq: u64| {
            let envelope =
                Envelope { channel: Some((seq % 100).to_string()), position: Some(seq / 100), ..Envelope::default() };
            delivery(MessageId { from, ..incoming(seq) }, Content { envelope, body: [1][..].into() })
        };
        apply(&mut store, (0..others).map(|seq| on_channel(PEER, seq)).chain((0..3).map(|seq| on_channel(RARE, seq))));
        let all = InboxFilter::default();
        let (of_sender, by_sender) =
            pages_read(&store, |it| it.list_inbox(InboxFilter { from: Some(RARE), ..all }, 500));
        let (first, by_part) = pages_read(&store, |it| it.first_in_inbox(all, |from| from == RARE));
        assert_eq!((of_sender.unwrap().len(), first.unwrap().unwrap().message.order), (3, others + 1));
        [by_sender, by_part]
    });
    assert!(costs[0].iter().zip(&costs[1]).all(|(few, many)| *many <= few + 8), "{costs:?}");
}
