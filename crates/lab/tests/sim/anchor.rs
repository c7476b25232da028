//! A quorum or the anchor: mail outlasts any outage that spares the anchor, and no side confirms rules that a
//! published change has replaced. The sender is the anchor.

use crate::support::*;
use splitmesh_flow::Policy;
use splitmesh_lab::sim::{Options, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Jam, Node, Target};
use splitmesh_planted::{Bug, plant};
use splitmesh_protocol::wire::Frame;
use splitmesh_roster::{OfficeId, Undoing, Update};

const ANCHOR: usize = SENDER;
const FIELD: usize = 2;

fn is_confirmed(sim: &Sim, office: usize) -> bool {
    sim.status(office).is_some_and(|status| status.rules_confirmed)
}

fn has_published(sim: &Sim, office: usize) -> bool {
    sim.status(office).is_some_and(|status| status.roster_published)
}

fn publishes(sim: &mut Sim, office: usize, updates: &[Update]) -> bool {
    assert!(updates.iter().all(|update| sim.hand_over(Node::Office(office), update)));
    sim.run_until(seconds(70), |sim| has_published(sim, office))
}

fn relay(relay: usize) -> Target {
    Target::Node(Node::Relay(relay))
}

/// 12 operators of 12 relays. The field office reaches only four of them.
fn anchored_network() -> Sim {
    let mut workload = uniform_workload(12, 144, 5);
    workload.offices[FIELD].blocked_operators = (4..12).collect();
    let mut sim = up(&workload);
    sim.run_for(seconds(20));
    sim
}

fn six_operators() -> impl Iterator<Item = Target> {
    (6..12).map(Target::Operator)
}

#[track_caller]
fn assert_confirmed_throughout(sim: &mut Sim, offices: &[usize], time_s: u64) {
    for _ in 0..time_s * 5 {
        sim.run_for(ms(200));
        assert!(offices.iter().all(|office| is_confirmed(sim, *office)), "a pause at {:?}", sim.now());
    }
}

#[test]
fn six_operators_go_out_for_five_minutes_beside_six_jammers_and_no_office_pauses() {
    for leave in [Action::Kill, Action::Cut, Action::Pause] {
        let mut sim = anchored_network();
        act(&mut sim, (0..6).map(|relay| Action::Jam { relay, jam: Jam::Drop { fraction: 1.0 } }));
        act(&mut sim, six_operators().map(leave));
        assert_confirmed_throughout(&mut sim, &[ANCHOR, RECIPIENT, FIELD], 120);

        // A whole operator restarts, and so does the office that cannot do without it.
        let restarting = [Target::Operator(1), office(FIELD)];
        act(&mut sim, restarting.map(Action::Kill).into_iter().chain(restarting.map(Action::Start)));
        assert_confirmed_throughout(&mut sim, &[ANCHOR, RECIPIENT], 20);
        assert_confirmed_throughout(&mut sim, &[ANCHOR, RECIPIENT, FIELD], 160);
        let row = sim.send(FIELD, RECIPIENT, 4_000);
        assert_read_within(&mut sim, row, seconds(5));
        assert_no_breach(&mut sim);
    }
}

#[test]
fn an_anchor_that_links_to_two_relays_in_five_keeps_offices_confirmed() {
    let mut sim = anchored_network();
    // The others never hear it vouch.
    sim.set_filter(Some(Box::new(|node, frame| {
        !matches!((node, frame), (Node::Relay(relay), Frame::Pong { clock_ms: None, .. }) if relay % 5 >= 2)
    })));
    act(&mut sim, six_operators().map(Action::Cut));
    assert_confirmed_throughout(&mut sim, &[ANCHOR, RECIPIENT, FIELD], 300);
}

#[test]
fn the_margin_counts_operators_with_the_anchor_and_without() {
    let mut sim = anchored_network();
    let mut margin_after = |actions: Vec<Action>| {
        act(&mut sim, actions);
        sim.run_for(minutes(2));
        let margin = sim.status(RECIPIENT).unwrap().margin;
        (margin.operators, margin.operators_without_anchor, margin.anchor_vouches)
    };
    assert_eq!(margin_after(vec![]), (Some(8), Some(4), true));
    assert_eq!(margin_after(vec![Action::Kill(office(ANCHOR))]), (Some(4), Some(4), false));
    assert_eq!(margin_after(vec![Action::Start(office(ANCHOR))]), (Some(8), Some(4), true));
    assert_eq!(margin_after(six_operators().map(Action::Kill).collect()), (Some(2), None, true));
    assert_eq!(margin_after(vec![Action::Kill(office(ANCHOR))]), (None, None, false));
}

#[test]
fn an_anchor_that_falls_silent_is_missed_within_five_minutes_and_counted_on_again() {
    for [leave, come_back] in [[Action::Cut, Action::Heal], [Action::Pause, Action::Resume]] {
        let mut sim = anchored_network();
        let vouches = |sim: &Sim| sim.status(RECIPIENT).unwrap().margin.anchor_vouches;
        assert!(vouches(&sim));
        for (action, expected) in [(leave, false), (come_back, true)] {
            act(&mut sim, [action(office(ANCHOR))]);
            sim.run_for(minutes(5));
            assert_eq!(vouches(&sim), expected);
        }
    }
}

fn side_of_a_revoked_anchor() -> Sim {
    let mut sim = anchored_network();
    // The two sides take turns, so neither hears the other.
    let (near, far) = (|| (0..4).map(Target::Operator), || (4..12).map(Target::Operator));
    act(&mut sim, near().chain([office(ANCHOR)]).map(Action::Cut));
    let revocation = sim.founded().clone().revoke(OfficeId(0)).unwrap();
    assert!(publishes(&mut sim, RECIPIENT, &[revocation]));
    act(&mut sim, far().chain([RECIPIENT, 3, 4].map(office)).map(Action::Kill));
    act(&mut sim, near().chain([office(ANCHOR)]).map(Action::Heal));
    sim.run_for(minutes(3));
    sim
}

#[test]
fn one_file_at_any_office_ends_a_seized_anchors_side() {
    let mut sim = side_of_a_revoked_anchor();
    let revocation = sim.founded().clone().revoke(OfficeId(0)).unwrap();
    assert!(sim.hand_over(Node::Office(FIELD), &revocation));
    sim.run_for(minutes(1));
    let has_heard = |relay| sim.roster_of(Node::Relay(relay)).unwrap().office(OfficeId(0)).unwrap().revoked;
    assert!((0..144).filter(|relay| relay % 12 < 4).all(has_heard) && !is_confirmed(&sim, FIELD));
}

/// To that side it looks like an outage of all the others, which mail is meant to outlast.
#[test]
#[should_panic(expected = "it still writes to the revoked key")]
fn a_seized_anchor_keeps_no_office_on_the_old_rules() {
    let sim = side_of_a_revoked_anchor();
    let has_heard = sim.roster_of(Node::Office(FIELD)).unwrap().office(OfficeId(0)).unwrap().revoked;
    assert!(has_heard || !is_confirmed(&sim, FIELD), "it still writes to the revoked key");
}

#[test]
fn with_no_quorum_the_margin_counts_only_the_operators_that_the_anchor_reaches() {
    let mut workload = uniform_workload(12, 144, 2);
    workload.offices[ANCHOR].blocked_operators = (0..4).collect();
    let mut sim = up(&workload);
    act(&mut sim, six_operators().map(Action::Kill));
    for (margin, next) in [(Some(1), 5), (Some(0), 4), (None, 3)] {
        sim.run_for(minutes(2));
        assert_eq!(sim.status(RECIPIENT).unwrap().margin.operators, margin);
        act(&mut sim, [Action::Kill(Target::Operator(next))]);
    }
}

#[test]
fn an_anchor_that_starts_with_no_quorum_is_silent_until_one_is_back() {
    for is_planted in [false, true] {
        plant(is_planted.then_some(Bug::AnchorTrustsItsDisk));
        let mut sim = anchored_network();
        act(&mut sim, six_operators().map(Action::Kill));
        restart(&mut sim, ANCHOR);
        sim.run_for(minutes(2));
        assert_eq!(is_confirmed(&sim, FIELD), is_planted);
        let why_not = sim.status(RECIPIENT).unwrap().why_not;
        assert!(is_planted || why_not.as_ref().unwrap().contains("6 of 12 operators"), "{why_not:?}");
        act(&mut sim, six_operators().map(Action::Start));
        sim.run_for(minutes(2));
        act(&mut sim, six_operators().map(Action::Kill));
        assert_confirmed_throughout(&mut sim, &[FIELD], 70);
    }
}

/// Its machine, memory and disk are as after a plain restart of its process. So that cannot resume the duty either.
#[test]
fn an_anchor_whose_standby_has_served_meanwhile_confirms_no_old_rules() {
    for resumes in [false, true] {
        let mut sim = anchored_network();
        let (near, far) = (|| (0..4).map(Target::Operator), || (4..12).map(Target::Operator));
        act(&mut sim, near().map(Action::Cut).chain([Action::Kill(office(ANCHOR))]));
        sim.start_twin(ANCHOR);
        let revocation = sim.founded().clone().revoke(OfficeId(4)).unwrap();
        assert!(publishes(&mut sim, RECIPIENT, &[revocation]));
        sim.stop_twin(ANCHOR);
        act(&mut sim, far().chain([RECIPIENT, 3, 4].map(office)).map(Action::Kill));
        plant(resumes.then_some(Bug::AnchorTrustsItsDisk));
        act(&mut sim, near().map(Action::Heal).chain([Action::Start(office(ANCHOR))]));
        sim.run_for(minutes(3));
        assert!(!sim.roster_of(Node::Office(FIELD)).unwrap().office(OfficeId(4)).unwrap().revoked);
        assert_eq!(is_confirmed(&sim, FIELD), resumes);
    }
}

#[test]
fn a_seized_anchor_is_revoked_or_succeeded_without_its_word() {
    for has_successor in [false, true] {
        let mut sim = anchored_network();
        act(&mut sim, [Action::Cut(office(ANCHOR))]);
        let of_another = sim.revoke(4).unwrap();
        assert!(!publishes(&mut sim, RECIPIENT, &[of_another]));
        assert!(sim.status(RECIPIENT).unwrap().why_unpublished.unwrap().contains("not yet the anchor"));
        let of_anchor = sim.revoke(ANCHOR).unwrap();
        assert!(publishes(&mut sim, RECIPIENT, &[of_anchor]));

        act(&mut sim, [Action::Heal(office(ANCHOR))]);
        if has_successor {
            sim.succeed(ANCHOR, false).unwrap();
        }
        sim.run_for(minutes(1));
        act(&mut sim, six_operators().map(Action::Kill));
        sim.run_for(minutes(2));
        assert_eq!(is_confirmed(&sim, FIELD), has_successor);
    }
}

#[test]
fn a_change_of_anchor_counts_only_once_a_quorum_has_shown_it() {
    let mut sim = anchored_network();
    let acting = |sim: &Sim| Vec::from_iter(sim.roster_of(Node::Relay(0)).unwrap().acting_anchors().map(|id| id.0));
    act(&mut sim, six_operators().map(Action::Kill));
    let naming = sim.founded().roster.sign_anchor(&sim.founded().delegate, OfficeId(3), None).unwrap();
    assert!(!publishes(&mut sim, RECIPIENT, &naming));
    assert_confirmed_throughout(&mut sim, &[FIELD], 70);
    assert_eq!(acting(&sim), [0]);

    act(&mut sim, six_operators().map(Action::Start));
    sim.run_for(minutes(2));
    assert_eq!(acting(&sim), [3]);
    act(&mut sim, six_operators().chain([office(ANCHOR)]).map(Action::Kill));
    assert_confirmed_throughout(&mut sim, &[FIELD], 130);
}

#[test]
fn an_anchor_whose_key_a_rotation_suspends_is_awaited_through_restarts_and_a_whole_new_fleet() {
    let mut sim = network(4);
    let mut early = sim.founded().clone();
    sim.succeed(ANCHOR, true).unwrap();
    assert!(sim.run_until(minutes(2), |sim| sim.status(ANCHOR).is_some_and(|it| it.margin.anchor_vouches)));
    act(&mut sim, [Action::Cut(office(ANCHOR))]);
    let rotation = early.rotate_delegate(Undoing::default()).unwrap();
    assert!(!publishes(&mut sim, RECIPIENT, &rotation));

    let all = || (0..72).map(relay).chain([office(RECIPIENT)]);
    act(&mut sim, all().map(Action::Kill).chain(all().map(Action::Start)));
    sim.run_for(seconds(20));
    assert!(!publishes(&mut sim, RECIPIENT, &rotation), "restarts forgot it");
    for relay in 0..72 {
        act(&mut sim, [Action::Leave { relay }]);
        sim.replace(relay).unwrap();
        sim.run_for(seconds(5));
    }
    restart(&mut sim, RECIPIENT);
    sim.run_for(seconds(20));
    assert!(!publishes(&mut sim, RECIPIENT, &rotation), "new relays never heard of it");

    let unlisted = sim.status(RECIPIENT).unwrap().unlisted_anchors;
    let word = early.roster.sign_anchor(&early.delegate, OfficeId(3), Some(&unlisted)).unwrap();
    assert!(publishes(&mut sim, RECIPIENT, &word));
}

#[test]
fn relays_that_replace_a_lost_quorum_publish_nothing_until_the_delegate_attests() {
    let mut sim = anchored_network();
    let lost = || (0..144).filter(|relay| relay % 12 >= 6);
    act(&mut sim, lost().map(|relay| Action::Leave { relay }));
    lost().for_each(|relay| _ = sim.replace(relay).unwrap());
    assert_confirmed_throughout(&mut sim, &[RECIPIENT, FIELD], 90);
    for office in [ANCHOR, RECIPIENT] {
        assert_eq!(sim.status(office).unwrap().margin.operators_without_anchor, None);
    }
    let revocation = sim.revoke(4).unwrap();
    assert!(!publishes(&mut sim, RECIPIENT, &[revocation]));
    assert!(sim.status(RECIPIENT).unwrap().why_unpublished.unwrap().contains("no quorum of the earlier ones"));

    let attestation = sim.founded().roster.sign_attestation(&sim.founded().delegate).unwrap();
    assert!(publishes(&mut sim, RECIPIENT, &[attestation]));
    act(&mut sim, [Action::Kill(office(ANCHOR))]);
    assert_confirmed_throughout(&mut sim, &[RECIPIENT, FIELD], 130);
}

#[test]
fn two_of_nine_relays_are_replaced_at_once_while_the_anchor_is_away() {
    let settles = |gap| {
        let mut options = Options::new(1);
        options.deployment.policy = Policy { spies: 1, jammers: 2 };
        let mut sim = Sim::new(&uniform_workload(3, 9, 2), options).unwrap();
        sim.bring_up();
        sim.run_for(seconds(20));
        act(&mut sim, [Action::Kill(office(ANCHOR))]);
        for relay in [8, 0] {
            act(&mut sim, [Action::Leave { relay }]);
            sim.replace(relay).unwrap();
            sim.run_for(gap);
        }
        sim.run_for(minutes(3));
        is_confirmed(&sim, RECIPIENT)
    };
    assert!(settles(seconds(5)));
    assert!(settles(ms(1)), "they never settle");
}

#[test]
fn every_relay_is_replaced_in_turn_while_the_anchor_is_away() {
    let mut sim = network(4);
    sim.run_for(seconds(20));
    act(&mut sim, [Action::Kill(office(ANCHOR))]);
    for relay in 0..72 {
        act(&mut sim, [Action::Leave { relay }]);
        sim.replace(relay).unwrap();
        assert_confirmed_throughout(&mut sim, &[RECIPIENT], 1);
    }
    assert_confirmed_throughout(&mut sim, &[RECIPIENT], 130);
}

const FIRST_REVOKED: usize = 3;
const SPLITS: usize = 3;

/// Splits a small network several times over. Each side replaces and restarts relays, and one is handed a revocation.
/// Returns how often that was published, unless the other side then went on without it.
fn publications_in_random_splits(seed: u64) -> Option<usize> {
    let (mut rng, mut options) = (fastrand::Rng::with_seed(seed), Options::new(seed));
    options.deployment.policy = Policy { spies: 1, jammers: 1 };
    let mut sim = Sim::new(&uniform_workload(5, 20, FIRST_REVOKED + SPLITS), options).unwrap();
    sim.bring_up();
    sim.run_for(seconds(20));
    let (mut holders, mut publications) = (Vec::from_iter(0..20), 0);
    for revoked in FIRST_REVOKED..FIRST_REVOKED + SPLITS {
        let (far_operators, strays, was_rebuilt) =
            (rng.usize(1..5), rng.u8(..3) * 10, rng.choice([0, 0, 2, 10]).unwrap());
        let sides = Vec::from_iter((0..20).map(|slot| (slot % 5 < far_operators) != (rng.u8(..100) < strays)));
        sim.split(&Vec::from_iter(
            (0..20)
                .filter(|slot| sides[*slot])
                .map(|slot| Node::Relay(holders[slot]))
                .chain([Node::Office(2)].into_iter().chain(rng.bool().then_some(Node::Office(ANCHOR)))),
        ));
        sim.run_for(ms(rng.u64(..30_000)));

        let (rebuilt, mut replaced) = (rng.bool(), Vec::new());
        for slot in 0..20 {
            if sides[slot] != rebuilt && rng.u8(..10) < was_rebuilt {
                let successor = sim.replace_across_split(holders[slot]).unwrap();
                replaced.push(std::mem::replace(&mut holders[slot], successor));
            } else if rng.u8(..5) == 0 {
                act(&mut sim, [Action::Kill(relay(holders[slot])), Action::Start(relay(holders[slot]))]);
            }
            sim.run_for(ms(rng.u64(..2) * rng.u64(..2_000)));
        }
        sim.run_for(seconds(rng.u64(..30)));
        let (revocation, publisher) = (sim.revoke(revoked).unwrap(), rng.usize(1..3));
        if publishes(&mut sim, publisher, &[revocation]) {
            publications += 1;
            sim.run_for(minutes(2));
            let lacks_it = |sim: &Sim, office| {
                !sim.roster_of(Node::Office(office)).unwrap().office(OfficeId(revoked as u32)).unwrap().revoked
            };
            if sim.run_until(seconds(30), |sim| (0..3).any(|office| is_confirmed(sim, office) && lacks_it(sim, office)))
            {
                return None;
            }
        }
        act(&mut sim, replaced.into_iter().map(|old| Action::Kill(relay(old))));
        sim.split(&[]);
        sim.run_for(seconds(90));
    }
    Some(publications)
}

#[test]
fn no_side_of_a_random_split_goes_on_without_a_published_revocation() {
    let seeds = std::env::var("SEEDS").map_or(24, |count| count.parse().unwrap());
    let publications = |seed| publications_in_random_splits(seed).unwrap_or_else(|| panic!("seed {seed} leaks"));
    let published: usize = (0..seeds).map(publications).sum();
    assert!(published as u64 >= seeds / 3, "{published}");
}

#[test]
fn random_splits_catch_new_voters_that_count_at_once_and_publishing_without_the_anchor() {
    for bug in [Bug::NewVotersCountAtOnce, Bug::PublishedWithoutAnchor] {
        plant(Some(bug));
        assert!((0..24).any(|seed| publications_in_random_splits(seed).is_none()), "{bug:?}");
    }
}
