//! Each planted bug must be caught, as a breach of its own promise, by seeds that pass without it.

use splitmesh_lab::check::Promise;
use splitmesh_lab::sim::{Findings, explore_seed, has_mailboxes};
use splitmesh_planted::{Bug, plant};

#[track_caller]
fn assert_caught(bug: Bug, promise: Promise) {
    // The seeds that test isolation draw no crashes.
    assert_caught_by((0..150).filter(|seed| seed % 6 != 2), bug, promise);
}

#[track_caller]
fn assert_caught_with_mailboxes(bug: Bug, promise: Promise) {
    assert_caught_by((0..600).filter(|seed| has_mailboxes(*seed)), bug, promise);
}

#[track_caller]
fn assert_caught_by(mut seeds: impl Iterator<Item = u64>, bug: Bug, promise: Promise) {
    plant(Some(bug));
    let breaks_it =
        |&seed: &u64| explore_seed(seed, false).unwrap().breaches.iter().any(|(_, breach)| breach.promise == promise);
    let seed = seeds.find(breaks_it).unwrap_or_else(|| panic!("no seed caught {bug:?}"));
    plant(None);
    assert!(explore_seed(seed, false).unwrap().breaches.is_empty());
}

#[test]
fn accepting_before_the_sync_is_caught() {
    assert_caught(Bug::AcceptBeforeSync, Promise::ExactlyOnce);
}

#[test]
fn unchecked_tags_and_digest_are_caught() {
    assert_caught(Bug::SkipTagsAndDigest, Promise::SameBytes);
}

#[test]
fn a_retry_off_the_ledger_is_caught() {
    assert_caught(Bug::RetryOffLedger, Promise::Secrecy);
}

#[test]
fn a_relay_that_reroutes_is_caught() {
    assert_caught(Bug::RelayReroutes, Promise::Secrecy);
}

#[test]
fn release_out_of_order_is_caught() {
    assert_caught(Bug::ReleaseOutOfOrder, Promise::Order);
}

#[test]
fn a_plan_with_too_few_relays_is_caught() {
    assert_caught(Bug::TooFewRelays, Promise::NeverWeaker);
}

#[test]
fn marking_new_mail_long_after_a_restart_is_caught() {
    assert_caught(Bug::FalseMarks, Promise::ExactlyOnce);
}

#[test]
fn a_repeat_without_its_mark_is_caught() {
    assert_caught(Bug::MissingMarks, Promise::ExactlyOnce);
}

#[test]
fn a_key_used_twice_is_caught() {
    assert_caught(Bug::KeyUsedTwice, Promise::Secrecy);
}

#[test]
fn stock_that_is_spent_twice_is_caught() {
    assert_caught(Bug::StockSpentTwice, Promise::Secrecy);
}

#[test]
fn stock_that_is_left_off_its_messages_ledger_is_caught() {
    assert_caught(Bug::StockOffLedger, Promise::Secrecy);
}

#[test]
fn a_parcel_that_its_mailbox_can_read_is_caught() {
    assert_caught_with_mailboxes(Bug::ParcelInTheClear, Promise::Secrecy);
}

#[test]
fn sealed_mail_that_is_released_ahead_of_its_predecessor_is_caught() {
    assert_caught_with_mailboxes(Bug::IgnorePredecessor, Promise::ExactlyOnce);
}

#[test]
fn taking_a_mailboxs_word_for_a_delivery_is_caught() {
    assert_caught_with_mailboxes(Bug::TrustMailbox, Promise::ExactlyOnce);
}

#[test]
fn pings_beyond_the_budget_are_caught() {
    assert_caught(Bug::PingsAreFree, Promise::Progress);
}

#[test]
fn an_estimate_that_never_comes_back_is_caught() {
    plant(Some(Bug::LagNeverFades));
    let mut total = Findings::default();
    let fails_the_run = (0..150).any(|seed| {
        total.add(explore_seed(seed, false).unwrap());
        total.are_many_slow(150)
    });
    plant(None);
    // The same seeds pass without it, in `explored`.
    assert!(fails_the_run, "{:#?}", total.counts);
}
