//! The old history, which a snapshot leaves out.

use super::*;
use crate::history::SPAN;

/// It stays uncollected, so its span is never old.
const STRAGGLER: usize = 300;

/// Spans 0, 1, 3, 4 and 5 are old. The mail from 800 on has settled within a day.
fn aged() -> (TempDir, Store, Vec<MessageId>) {
    let (dir, mut store, sent) = filled(950);
    apply(&mut store, sent[..800].iter().filter(|&&id| id != sent[STRAGGLER]).map(|&id| settle(id)));
    pass(&mut store, 26 * HOUR);
    apply(&mut store, sent[800..940].iter().map(|&id| settle(id)));
    pass(&mut store, 13 * HOUR);
    (dir, store, sent)
}

fn as_member(dir: &TempDir) -> Store {
    Store::open_replica(dir.path(), OWNER, &KEY, (1, true), LIMITS).unwrap().0
}

fn take_snapshot(source: &Store, dir: &TempDir) -> Store {
    let mut snapshot = Vec::new();
    source.backups().write_snapshot(&mut snapshot).unwrap();
    Snapshot::receive(dir.path(), &KEY, &snapshot[..]).unwrap().accept(None).unwrap();
    as_member(dir)
}

fn new_member(source: &Store) -> (TempDir, Store) {
    let dir = tempfile::tempdir().unwrap();
    let store = take_snapshot(source, &dir);
    (dir, store)
}

/// Says whether there was any to fetch.
fn fetch_some(taker: &mut Store, source: &Reader) -> bool {
    let Some(spans) = taker.reader().unwrap().history_to_fetch().unwrap() else { return false };
    taker.take_history(spans.clone(), source.offer_history(spans).unwrap()).unwrap();
    true
}

fn fetch_all(taker: &mut Store, source: &Reader) {
    while fetch_some(taker, source) {}
}

/// How many questions it leaves to another member. All its other answers must be the source's.
fn unanswered(taker: &Store, source: &Store, sent: &[MessageId]) -> usize {
    let (taker, source, mut count) = (taker.reader().unwrap(), source.reader().unwrap(), 0);
    let mut ask = |question: &dyn Fn(&Reader) -> Result<Vec<SentRow>>| match question(&taker) {
        Err(Error::Unavailable(_)) => count += 1,
        answer => {
            let fates = |rows: Vec<SentRow>| Vec::from_iter(rows.iter().map(|row| (row.id, row.progress)));
            assert_eq!(fates(answer.unwrap()), fates(question(&source).unwrap()));
        }
    };
    for id in sent.iter().copied().step_by(20).chain([MessageId { seq: 9999, ..sent[0] }]) {
        ask(&|reader| reader.sent(id).map(Vec::from_iter));
    }
    let afters = [126, 127, 128, 255, 256, 383, 384, 767, 768, 900].map(Some).into_iter().chain([None]);
    for (after, newest_first) in afters.flat_map(|after| [(after, false), (after, true)]) {
        for (limit, to, stage) in [(1, None, None), (129, Some(PEER), None), (5, None, Some(Stage::Pending))] {
            ask(&|reader| reader.list_sent(Filter { after, newest_first, to, stage, ..Filter::default() }, limit));
        }
    }
    count
}

#[test]
fn a_member_that_lacks_old_history_answers_rightly_or_not_at_all() {
    let (_dir, source, sent) = aged();
    let (dir, mut taker) = new_member(&source);
    assert_eq!(Vec::from_iter(taker.db.lacking().unwrap().iter()), [0..2, 3..6]);
    assert_eq!([count(&taker, "history"), count(&taker, "history_index")], [3, 3 * 5]);
    assert_eq!(refused_repeats(&mut taker, &[&sent[800..], &[sent[STRAGGLER]]].concat()), 0);
    assert!(sent[800..].iter().all(|&id| taker.reader().unwrap().sent(id).unwrap().is_some()));
    let mut left = usize::MAX;
    while taker.reader().unwrap().lacks_history().unwrap() {
        assert!(std::mem::replace(&mut left, unanswered(&taker, &source, &sent)) > left && left > 0);
        assert!(matches!(taker.backups().write(std::io::sink()), Err(Error::Unavailable(_))));
        fetch_some(&mut taker, &source.reader().unwrap());
        drop(taker);
        repair(dir.path(), OWNER, &KEY, false).unwrap();
        taker = as_member(&dir);
    }
    assert_eq!((unanswered(&taker, &source, &sent), taker.reader().unwrap().forgotten_until().unwrap()), (0, None));
    assert_eq!(everything(&taker)[..STRAGGLER], everything(&source)[..STRAGGLER]);
    while taker.prune(taker.now() + LIMITS.retention + DAY).unwrap() {}
    assert_eq!([count(&taker, "history"), count(&taker, "history_index")], [0, 0]);
}

#[test]
fn a_member_passes_on_what_it_lacks_and_offers_none_of_it() {
    let (_dir, source, sent) = aged();
    let (_second_dir, mut second) = new_member(&source);
    fetch_some(&mut second, &source.reader().unwrap());
    let ((_third_dir, mut third), second) = (new_member(&second), second.reader().unwrap());
    assert_eq!([0..1, 4..6].map(|spans| second.offer_history(spans.clone()).unwrap().speaks_for(spans)), [false, true]);
    assert!(!second.is_history_sound(0).unwrap());
    fetch_all(&mut third, &source.reader().unwrap());
    assert_eq!(unanswered(&third, &source, &sent), 0);
}

#[test]
fn history_that_is_forgotten_before_it_is_fetched_is_marked_so() {
    let (_dir, mut source, sent) = aged();
    let (_taker_dir, mut taker) = new_member(&source);
    pass(&mut source, 2 * DAY);
    fetch_all(&mut taker, &source.reader().unwrap());
    let [own, theirs] = [&taker, &source].map(|store| store.reader().unwrap().forgotten_until().unwrap());
    assert!(own.is_some() && own == theirs && taker.reader().unwrap().sent(sent[0]).unwrap().is_none());
    assert!(taker.reader().unwrap().sent(sent[500]).unwrap().is_none());
}

#[test]
fn a_member_keeps_its_own_old_history_until_it_has_a_sound_copy() {
    let (_dir, source, sent) = aged();
    let (dir, mut taker) = new_member(&source);
    fetch_all(&mut taker, &source.reader().unwrap());
    source.db.change("UPDATE history SET row = x'' WHERE span = 1", []).unwrap();
    // A second snapshot must not put the first in its place.
    for _ in 0..2 {
        drop(taker);
        taker = take_snapshot(&source, &dir);
    }
    while let Some(spans) = taker.reader().unwrap().history_to_fetch().unwrap() {
        let mut offer = Offer::default();
        [&source, &taker].iter().for_each(|it| offer.add(it.reader().unwrap().offer_history(spans.clone()).unwrap()));
        taker.take_history(spans, offer).unwrap();
    }
    assert!(taker.reader().unwrap().sent(sent[200]).unwrap().is_some());
    assert!(!dir.path().join(rebuild::FORMER).exists());
}

#[test]
fn old_history_that_nobody_has_reads_as_lost() {
    let (_dir, source, sent) = aged();
    let unknown = MessageId { seq: 9999, ..sent[0] };
    source.db.change("UPDATE history SET row = x'' WHERE span = 1", []).unwrap();
    let ((_member_dir, mut member), (alone_dir, _)) = (new_member(&source), new_member(&source));
    fetch_all(&mut member, &source.reader().unwrap());
    for (store, knows_ids) in [(member, true), (open(alone_dir.path(), 2).unwrap().0, false)] {
        let reader = store.reader().unwrap();
        assert!(matches!(reader.sent(sent[200]), Err(Error::Lost(_))));
        assert!(matches!(reader.list_sent(Filter { needs_all: true, ..Filter::default() }, 999), Err(Error::Lost(_))));
        assert_eq!(reader.sent(unknown).is_ok(), knows_ids);
    }
}

/// As if it had sent so many more spans two days ago, to 3,000 offices.
fn lengthen(store: &mut Store, spans: u64) {
    let (mut messages, mut commit) = (everything(&aged().1)[..SPAN as usize].to_vec(), store.begin().unwrap());
    let first = commit.totals.header.accepted / SPAN + 1;
    for span in first..first + spans {
        for (message, order) in messages.iter_mut().zip(crate::history::orders(span)) {
            let id = MessageId { to: OfficeId((order * 7919 % 3000) as _), seq: order / 3000, ..message.row.id };
            (message.row.id, message.row.order) = (id, order);
            let db = &commit.store.db;
            db.add_to_index([db.cipher.recipient_column(id.to), order as i64, id.seq as i64]).unwrap();
        }
        commit.store.db.put_block(span, &messages).unwrap();
        commit.execute("INSERT INTO expiries VALUES (?, 1, ?)", (prune::Expiring::Messages as u8, span)).unwrap();
    }
    commit.totals.packed += (first + spans) * SPAN - commit.totals.header.accepted;
    commit.totals.header.accepted = (first + spans) * SPAN;
    commit.finish().unwrap();
    store.checkpoint().unwrap();
}

#[test]
#[ignore = "gives the figures of journal/history-later.md"]
fn time_until_a_new_member_has_its_store() {
    let (_dir, mut source, _) = aged();
    for more in [0, 2_000, 6_000, 24_000] {
        lengthen(&mut source, more);
        let (start, mut whole, dir) = (std::time::Instant::now(), Vec::new(), tempfile::tempdir().unwrap());
        source.backups().write(&mut whole).unwrap();
        Snapshot::receive(dir.path(), &KEY, &whole[..]).unwrap().accept(None).unwrap();
        let (_, with_history) = (as_member(&dir), start.elapsed());
        let (_, without) = (new_member(&source), start.elapsed() - with_history);
        let (messages, bytes) = (source.totals.header.accepted, source.db.bytes_in_use().unwrap());
        println!("{messages} messages, {bytes} bytes: {with_history:?} with the history, and {without:?} without");
    }
}
