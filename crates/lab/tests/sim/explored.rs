//! Networks and faults drawn from seeds. `splitmesh-lab explore --seeds N --trace` shows what one of them does.

use splitmesh_lab::sim::{Findings, explore_seed, explore_wide_seed};

pub fn explore_clean(seeds: impl IntoIterator<Item = u64>) -> Findings {
    let (seeds, mut total) = (Vec::from_iter(seeds), Findings::default());
    seeds.iter().for_each(|seed| total.add(explore_seed(*seed, false).unwrap()));
    assert!(total.breaches.is_empty(), "{:#?}", total.breaches);
    assert!(!total.are_many_slow(seeds.len()), "{:#?}", total.counts);
    total
}

/// A run that never gets to the rare cases proves nothing about them.
#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_cases() {
    let findings = explore_clean(0..150);
    let rare_cases = [
        "crash between two steps",
        "unsynced writes lost",
        "share sent again",
        "share sent to a copy",
        "shown again, and marked",
        "delivered again after a rollback",
        "shared afresh after a restore",
        "message keyed with stock",
        "command from outside the view",
        "command for a conversation that has moved",
        "failed read",
        "damaged body fetched again",
        "standing_down",
        "muted",
        "inbox_full",
        "healthy pair's wait within half its bound",
        "overdue",
        "deadline",
        "cancelled",
        "failed, maybe delivered",
        "keying_failed",
        "inbox_rolled_back",
        "outbox_rolled_back",
        "recipient_rolled_back",
        "delivered by way of a mailbox",
        "refused by a mailbox",
        "parcel altered by its mailbox",
        "parcel kept back by its mailbox",
        "parcel replayed by its mailbox",
        "sealed mail recalled",
        "settled apart within 3 days",
    ];
    let missed: Vec<_> = rare_cases.into_iter().filter(|case| !findings.counts.contains_key(case)).collect();
    assert!(missed.is_empty(), "{missed:?}");
}

#[test]
fn the_next_seeds_keep_every_promise() {
    explore_clean(150..300);
}

#[test]
fn a_seed_replays_exactly() {
    let summary = |seed| {
        let findings = explore_clean([seed]);
        (findings.events, findings.messages, findings.counts)
    };
    for seed in 0..8 {
        assert_eq!(summary(seed), summary(seed));
        assert_ne!(summary(seed), summary(seed + 1));
    }
}

#[test]
fn wide_seeds_keep_every_promise_and_bound_and_reach_limits() {
    let mut total = Findings::default();
    (0..48).for_each(|seed| total.add(explore_wide_seed(seed, false, &[]).unwrap()));
    assert!(total.breaches.is_empty(), "{:#?}", total.breaches);
    assert!(total.counts.contains_key("cursor forgotten") && !total.limits.is_empty(), "{total:?}");
}

/// Both offices are restored. The recipient's copy never held a message that the sender has since withdrawn.
#[test]
fn delivered_mail_that_a_restored_sender_withdrew_is_not_taken_for_collected() {
    let findings = explore_wide_seed(9_134_406, false, &[]).unwrap();
    assert!(findings.breaches.is_empty(), "{:#?}", findings.breaches);
}

/// Four of nine voters leave, one of them within a second of two others' joining.
#[test]
fn voters_settle_though_one_leaves_just_after_two_have_joined() {
    let findings = explore_wide_seed(7_730_042, false, &[]).unwrap();
    assert!(findings.breaches.is_empty(), "{:#?}", findings.breaches);
}
