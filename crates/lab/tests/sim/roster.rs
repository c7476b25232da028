//! Changes to the roster reach everyone, and nobody sends under rules that the relays know to be old.

use crate::support::*;
use splitmesh_lab::sim::{Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node, Target};
use splitmesh_planted::{Bug, plant};
use splitmesh_protocol::wire::{Body, Frame};
use splitmesh_roster::{Card, Choice, Identity, OfficeEntry, OfficeId, Signer, Undoing, Update};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

const PUBLISHER: usize = 2;
const RELAYS: usize = 72;

/// For each message, its `z` and the shares that operators 0 and 1 have seen.
type Seen = Arc<Mutex<BTreeMap<u64, (u16, BTreeSet<u16>)>>>;

/// The jammers answer no `Sync` and take no update, so they go on vouching for the old rules.
fn watch_merged_owner(sim: &mut Sim, jammers: Vec<usize>) -> Seen {
    let seen = Seen::default();
    let log = seen.clone();
    sim.set_filter(Some(Box::new(move |node, frame| match (node, frame) {
        (Node::Relay(relay), Frame::Sync { .. } | Frame::Update(_)) => !jammers.contains(&relay),
        (Node::Relay(relay), Frame::Forward { body, .. }) if relay % 12 < 2 => {
            if let Ok(Body::Shares(shares)) = Body::parse(body) {
                let (manifest, mut log) = (shares.manifest().unwrap(), log.lock().unwrap());
                for seq in &manifest.seqs {
                    log.entry(*seq).or_insert((manifest.train.shape().z, BTreeSet::new())).1.insert(shares.index);
                }
            }
            true
        }
        _ => true,
    })));
    seen
}

fn merge(sim: &mut Sim) {
    let update = sim.merge_owners(0, 1).unwrap();
    assert!(sim.hand_over(Node::Office(PUBLISHER), &update));
    sim.run_for(seconds(30));
}

#[track_caller]
fn assert_delivered_under_the_cap(sim: &mut Sim, seen: &Seen) {
    assert_all_delivered(sim, minutes(1));
    let seen = seen.lock().unwrap();
    assert!(seen.len() >= 20);
    let over: Vec<_> = seen.values().filter(|(z, shares)| shares.len() + 26 > usize::from(*z)).collect();
    assert!(over.is_empty(), "{} messages are over the cap, such as {:?}", over.len(), over[0]);
}

#[test]
fn an_office_that_was_off_or_cut_off_during_a_merger_keys_under_the_new_rules() {
    let sender = office(SENDER);
    let absences = [
        (Action::Stop(sender), Action::Start(sender)),
        (Action::Cut(sender), Action::Heal(sender)),
        (Action::Pause(sender), Action::Resume(sender)),
    ];
    for (leave, come_back) in absences {
        let mut sim = network(3);
        introduce(&mut sim);
        let seen = watch_merged_owner(&mut sim, (0..6).collect());
        act(&mut sim, [leave]);
        merge(&mut sim);
        send_many(&mut sim, 20, 4_000);
        act(&mut sim, [come_back]);
        assert_delivered_under_the_cap(&mut sim, &seen);
    }
}

#[test]
fn jammers_who_ignore_syncs_hold_back_no_merger_from_an_office_that_starts() {
    let mut sim = network(3);
    introduce(&mut sim);
    act(&mut sim, [Action::Stop(office(SENDER))]);
    merge(&mut sim);
    let seen = watch_merged_owner(&mut sim, (0..6).collect());
    send_many(&mut sim, 20, 4_000);
    act(&mut sim, [Action::Start(office(SENDER))]);
    assert_delivered_under_the_cap(&mut sim, &seen);
}

#[test]
fn relays_that_missed_a_merger_vouch_for_nobody_until_they_have_caught_up() {
    let mut sim = network(3);
    introduce(&mut sim);
    let absent = [Target::Operator(2), Target::Operator(3), office(SENDER)];
    act(&mut sim, absent.map(Action::Stop));
    merge(&mut sim);
    // The twelve that come back get no update, and the sender gets none for a while.
    sim.set_filter(Some(Box::new(|_, frame| !matches!(frame, Frame::Update(_)))));
    let rows = send_many(&mut sim, 20, 4_000);
    act(&mut sim, absent.map(Action::Start));
    sim.run_for(seconds(20));
    let status = sim.status(SENDER).unwrap();
    assert_eq!((status.links_up, status.rules_confirmed, status.counters.messages_keyed), (RELAYS, false, 0));
    assert!(rows.iter().all(|row| sim.id(*row).is_some()), "sends are accepted meanwhile");
    let seen = watch_merged_owner(&mut sim, Vec::new());
    assert_delivered_under_the_cap(&mut sim, &seen);
}

#[test]
fn an_office_that_stays_online_but_is_handed_no_update_stops_sending() {
    let mut sim = network(3);
    introduce(&mut sim);
    sim.set_filter(Some(Box::new(|node, frame| match (node, frame) {
        (Node::Relay(relay), Frame::Update(_)) => relay >= 6,
        (Node::Office(SENDER), Frame::Update(_)) => false,
        _ => true,
    })));
    merge(&mut sim);
    sim.run_for(seconds(40));
    send_many(&mut sim, 20, 4_000);
    sim.run_for(seconds(5));
    assert_eq!(sim.status(SENDER).unwrap().counters.messages_keyed, 1);
    let seen = watch_merged_owner(&mut sim, (0..6).collect());
    assert_delivered_under_the_cap(&mut sim, &seen);
}

#[test]
fn nothing_goes_to_a_key_that_was_revoked_while_its_sender_was_off() {
    let mut sim = network(3);
    introduce(&mut sim);
    act(&mut sim, [Action::Stop(office(SENDER))]);
    let update = sim.revoke(RECIPIENT).unwrap();
    assert!(sim.hand_over(Node::Office(PUBLISHER), &update));
    sim.run_for(seconds(30));
    watch_merged_owner(&mut sim, (0..6).collect());
    sim.send(SENDER, RECIPIENT, 4_000);
    act(&mut sim, [Action::Start(office(SENDER))]);
    sim.run_for(seconds(30));
    let status = sim.status(SENDER).unwrap();
    assert_eq!((status.rules_confirmed, status.counters.sent_bytes.first_wave), (true, 0));
}

#[test]
fn the_checker_counts_what_an_office_exposes_under_rules_that_it_should_have_heard_of() {
    for (is_revocation, expected) in [(false, "whose cap is 32"), (true, "that is long revoked")] {
        let mut sim = network(3);
        introduce(&mut sim);
        act(&mut sim, [Action::Stop(office(SENDER))]);
        let update = if is_revocation { sim.revoke(RECIPIENT) } else { sim.merge_owners(0, 1) };
        assert!(sim.hand_over(Node::Office(PUBLISHER), &update.unwrap()));
        sim.run_for(seconds(30));
        sim.set_filter(Some(Box::new(|_, frame| !matches!(frame, Frame::Update(_)))));
        plant(Some(Bug::RulesNeedNoWitness));
        sim.send(SENDER, RECIPIENT, 4_000);
        act(&mut sim, [Action::Start(office(SENDER))]);
        sim.run_for(seconds(10));
        plant(None);
        let breaches = sim.breaches();
        assert!(breaches.iter().any(|breach| breach.detail.contains(expected)), "{breaches:?}");
    }
}

/// As `delegate import` signs them.
fn import(sim: &Sim, count: u32) -> Vec<Update> {
    let network = sim.founded();
    let entry = |id: u32| {
        let seed = std::array::from_fn(|at| id.to_le_bytes()[at % 4]);
        (OfficeId(id), OfficeEntry::new(format!("imported-{id}"), Identity::from_seed(seed).public(), Card::default()))
    };
    let first = network.roster.next_office_id().0;
    network.roster.sign_offices(&network.delegate, (first..first + count).map(entry).collect()).unwrap()
}

#[test]
fn an_import_of_30_000_offices_spreads_from_one_office_within_a_minute() {
    let mut sim = small_network(3);
    let updates = import(&sim, 30_000);
    // It has no link yet, so it pushes nothing.
    restart(&mut sim, PUBLISHER);
    assert!(updates.iter().all(|update| sim.hand_over(Node::Office(PUBLISHER), update)));
    assert!(!sim.status(PUBLISHER).unwrap().roster_published);

    let digest = sim.roster_of(Node::Office(PUBLISHER)).unwrap().digest();
    let nodes: Vec<Node> = sim.workload().nodes().collect();
    let all_have_it = |sim: &Sim| nodes.iter().all(|node| sim.roster_of(*node).unwrap().has_same_lists(digest));
    assert!(sim.run_until(minutes(1), all_have_it));
    assert!(sim.run_until(seconds(20), |sim| sim.status(PUBLISHER).unwrap().roster_published));
    let fetched = sim.pipes(Node::Office(SENDER)).1.bytes as usize;
    let size: usize = updates.into_iter().map(|update| Frame::Update(Box::new(update)).encode().len()).sum();
    assert!(fetched < size * 3 / 2, "an office fetched {fetched} bytes for {size}");
    introduce(&mut sim);
}

/// Makes the fourth office the anchor in the sender's place, for the far side of a split.
fn far_anchor(sim: &mut Sim) -> Target {
    let naming = sim.founded().roster.sign_anchor(&sim.founded().delegate, OfficeId(3), None).unwrap();
    assert!(naming.iter().all(|update| sim.hand_over(Node::Office(3), update)));
    sim.run_for(seconds(20));
    office(3)
}

#[test]
fn the_side_of_a_split_that_may_lack_a_published_change_keys_nothing_and_publishes_nothing() {
    for (leave, come_back) in [(Action::Cut as fn(_) -> _, Action::Heal as fn(_) -> _), (Action::Kill, Action::Start)] {
        let mut sim = network(4);
        introduce(&mut sim);
        let anchor = far_anchor(&mut sim);
        // The seven operators that are left allow a safe plan, and the five with six jammers could have published.
        let far_side = || (7..12).map(Target::Operator).chain([anchor]);
        act(&mut sim, far_side().map(leave));
        sim.run_for(seconds(35));
        let update = sim.revoke(PUBLISHER).unwrap();
        assert!(sim.hand_over(Node::Office(RECIPIENT), &update));
        send_many(&mut sim, 20, 4_000);
        sim.run_for(minutes(2));
        let status = sim.status(SENDER).unwrap();
        assert_eq!((status.rules_confirmed, status.counters.messages_keyed), (false, 1));
        assert!(!sim.status(RECIPIENT).unwrap().roster_published);

        act(&mut sim, far_side().map(come_back));
        assert_all_delivered(&mut sim, minutes(2));
        assert!(sim.run_until(minutes(1), |sim| sim.status(RECIPIENT).unwrap().roster_published));
    }
}

#[test]
fn six_silent_relays_and_an_operators_outage_leave_the_rules_confirmed_throughout() {
    let mut sim = network(3);
    introduce(&mut sim);
    let jammers = [1, 13, 25, 37, 49, 61].map(|relay| Target::Node(Node::Relay(relay)));
    act(&mut sim, jammers.into_iter().chain([Target::Operator(0)]).map(Action::Cut));
    assert!(!sim.run_until(minutes(3), |sim| !sim.status(SENDER).unwrap().rules_confirmed));
    let update = sim.revoke(PUBLISHER).unwrap();
    assert!(sim.hand_over(Node::Office(SENDER), &update));
    assert!(sim.run_until(seconds(5), |sim| sim.status(SENDER).unwrap().roster_published));
}

/// Of each operator's ten relays, so many are in a region that is cut off. So is the anchor, if `has_anchor`.
fn cut_through_the_operators(far: usize, has_anchor: bool) -> (Sim, impl Iterator<Item = Target>) {
    let mut sim = up(&uniform_workload(12, 120, 4));
    introduce(&mut sim);
    let anchor = has_anchor.then(|| far_anchor(&mut sim));
    let region = (0..12 * far).map(|relay| Target::Node(Node::Relay(relay))).chain(anchor);
    act(&mut sim, region.clone().map(Action::Cut));
    (sim, region)
}

#[test]
fn the_smaller_side_of_a_cut_through_every_operator_keys_nothing_and_publishes_nothing() {
    for far in [5, 6] {
        let (mut sim, region) = cut_through_the_operators(far, true);
        sim.run_for(seconds(35));
        let update = sim.revoke(PUBLISHER).unwrap();
        assert!(sim.hand_over(Node::Office(RECIPIENT), &update));
        send_many(&mut sim, 20, 4_000);
        sim.run_for(minutes(2));
        let status = sim.status(SENDER).unwrap();
        assert_eq!((status.rules_confirmed, status.counters.messages_keyed), (false, 1));
        assert!(!sim.status(RECIPIENT).unwrap().roster_published);

        act(&mut sim, region.map(Action::Heal));
        assert_all_delivered(&mut sim, minutes(2));
        assert!(sim.run_until(minutes(1), |sim| sim.status(RECIPIENT).unwrap().roster_published));
    }
}

#[test]
fn the_smaller_side_of_a_cut_that_nobody_has_noticed_yet_publishes_nothing() {
    let (mut sim, _) = cut_through_the_operators(6, false);
    let update = sim.revoke(PUBLISHER).unwrap();
    assert!(sim.hand_over(Node::Office(RECIPIENT), &update));
    assert!(!sim.run_until(minutes(1), |sim| sim.status(RECIPIENT).unwrap().roster_published));
}

/// With the anchor on the far side, that alone would keep the change unpublished.
#[test]
fn the_smaller_side_of_a_split_publishes_nothing_though_it_has_the_anchor() {
    let without_five_operators = |leave: fn(Target) -> Action| {
        let mut sim = network(3);
        introduce(&mut sim);
        act(&mut sim, (7..12).map(Target::Operator).map(leave));
        sim
    };
    let through_all = [5, 6].map(|far| cut_through_the_operators(far, false).0);
    for mut sim in through_all.into_iter().chain([Action::Cut, Action::Kill].map(without_five_operators)) {
        sim.run_for(seconds(35));
        let update = sim.revoke(PUBLISHER).unwrap();
        assert!(sim.hand_over(Node::Office(RECIPIENT), &update));
        assert!(!sim.run_until(minutes(2), |sim| sim.status(RECIPIENT).unwrap().roster_published));
    }
}

#[test]
fn the_larger_side_of_a_cut_through_every_operator_goes_on() {
    let (mut sim, _) = cut_through_the_operators(4, false);
    sim.run_for(minutes(1));
    assert!(!sim.run_until(minutes(2), |sim| !sim.status(SENDER).unwrap().rules_confirmed));
    let update = sim.revoke(PUBLISHER).unwrap();
    assert!(sim.hand_over(Node::Office(SENDER), &update));
    assert!(sim.run_until(seconds(5), |sim| sim.status(SENDER).unwrap().roster_published));
}

#[test]
fn online_offices_hear_of_a_merger_and_a_revocation_without_waiting_for_a_ping() {
    let mut sim = network(12);
    sim.run_for(minutes(1));
    for is_revocation in [false, true] {
        let update = if is_revocation { sim.revoke(11) } else { sim.merge_owners(0, 1) };
        assert!(sim.hand_over(Node::Office(PUBLISHER), &update.unwrap()));
        assert!(sim.run_until(seconds(5), |sim| sim.status(PUBLISHER).unwrap().roster_published));
        sim.run_for(ms(100));
        let edition = sim.roster_of(Node::Office(PUBLISHER)).unwrap().edition();
        let lagging = (0..11).filter(|office| !sim.roster_of(Node::Office(*office)).unwrap().covers(edition));
        assert_eq!(lagging.count(), 0);
    }
}

#[test]
fn a_thief_of_the_exporting_office_drops_no_revocation_by_closing_early() {
    let (mut sim, exporter, seized) = (network(4), SENDER, OfficeId(3));
    let publish = |sim: &mut Sim, office, updates: &[Update]| {
        assert!(updates.iter().all(|update| sim.hand_over(Node::Office(office), update)));
        assert!(sim.run_until(minutes(2), |sim| sim.status(office).unwrap().roster_published));
    };
    // The duty goes to an office that never runs again, so no anchor acts.
    let mut agency = sim.founded().clone();
    act(&mut sim, [Action::Kill(office(3))]);
    let naming = agency.roster.sign_anchor(&agency.delegate, seized, Some(&[])).unwrap();
    agency.roster.apply_all(&naming).unwrap();
    publish(&mut sim, RECIPIENT, &naming);
    sim.run_for(minutes(1));

    let mut root = agency.clone();
    let rotation = root.rotate_delegate(Undoing::default()).unwrap();
    let closings = root.roster.closings_due(&rotation, &root.offices[exporter]);
    assert_eq!(closings.len(), 2);
    let absent = [office(exporter), Target::Operator(0), Target::Operator(1)];
    act(&mut sim, absent.map(Action::Kill));
    let revocation = [agency.revoke(seized).unwrap()];
    publish(&mut sim, RECIPIENT, &revocation);

    // Two operators hear from the thief first. All others are offered its closings before the pages, and after.
    act(&mut sim, absent.map(Action::Start));
    let nodes = || (0..72).map(Node::Relay).chain((0..3).map(Node::Office));
    for node in nodes() {
        for update in [&rotation[..1], &closings, &rotation[1..], &closings].concat() {
            assert!(sim.hand_over(node, &update));
        }
    }
    let holders = |sim: &Sim| nodes().filter(|it| sim.roster_of(*it).unwrap().office(seized).unwrap().revoked).count();
    assert_eq!(holders(&sim), 60 + 2, "the seized key is in force again");
    assert!(!sim.run_until(minutes(3), |sim| holders(sim) < 60 + 2), "a holder has dropped it");
    assert_eq!(holders(&sim), 72 + 3, "the publisher's proof has not passed the closing");
    assert!(sim.status(RECIPIENT).unwrap().rules_confirmed && sim.status(exporter).unwrap().rules_confirmed);

    root.roster.apply_all(&revocation).unwrap();
    publish(&mut sim, RECIPIENT, &root.roster.sign_adoptions(&root.delegate, Choice::default()).unwrap());
    sim.run_for(minutes(3));
    assert_eq!(holders(&sim), 72 + 3);
    assert!(nodes().all(|node| !sim.roster_of(node).unwrap().awaits_take_over(Signer::Delegate)));
}

/// With the anchor off, the old key's revocation reaches these relays before an office's closing, and all other nodes after it.
fn cross_a_closing(sim: &mut Sim, is_holder: fn(usize) -> bool) {
    let (mut old, mut root, seized) = (sim.founded().clone(), sim.founded().clone(), OfficeId(3));
    act(sim, [SENDER, 3].map(office).map(Action::Kill));
    let rotation = root.rotate_delegate(Undoing::default()).unwrap();
    let (closings, revocation) = (root.roster.closings_due(&rotation, &root.offices[0]), old.revoke(seized).unwrap());
    for node in nodes_that_stay_on() {
        let early = matches!(node, Node::Relay(relay) if is_holder(relay)).then_some(&revocation);
        assert!(rotation.iter().chain(early).chain(&closings).all(|update| sim.hand_over(node, update)));
    }
}

fn nodes_that_stay_on() -> impl Iterator<Item = Node> {
    (0..RELAYS).map(Node::Relay).chain([RECIPIENT, PUBLISHER].map(Node::Office))
}

/// How many of the nodes hold that revocation once `troubles` have lasted for a while.
fn holders_after(sim: &mut Sim, troubles: &[Action]) -> usize {
    act(sim, troubles.iter().copied());
    sim.run_for(minutes(2));
    nodes_that_stay_on()
        .filter(|it| sim.roster_of(*it).is_some_and(|it| it.office(OfficeId(3)).unwrap().revoked))
        .count()
}

#[test]
fn a_closing_that_half_of_the_relays_refuse_stops_no_mail() {
    let halves: [fn(usize) -> bool; 4] = [|it| it % 12 < 6, |it| it % 12 < 5, |it| it % 12 < 10, |it| it < 36];
    for (nth, is_holder) in halves.into_iter().enumerate() {
        let mut sim = network(4);
        cross_a_closing(&mut sim, is_holder);
        let holders = holders_after(&mut sim, &[]);
        for _ in 0..120 {
            sim.run_for(seconds(1));
            assert!(sim.status(PUBLISHER).unwrap().rules_confirmed, "mail waits in case {nth}, with {holders} holders");
        }
        let row = sim.send(PUBLISHER, RECIPIENT, 4_000);
        assert_read_within(&mut sim, row, seconds(5));
    }
}

#[test]
fn a_retired_key_gets_past_no_closing_that_a_quorum_holds() {
    let restarting = || (4..12).map(Target::Operator).chain([office(RECIPIENT)]);
    let restarts = Vec::from_iter(restarting().map(Action::Kill).chain(restarting().map(Action::Start)));
    let outage = Vec::from_iter((6..12).map(Target::Operator).map(Action::Cut));
    for troubles in [Vec::new(), restarts, outage] {
        let mut sim = network(4);
        cross_a_closing(&mut sim, |relay| relay % 12 < 4);
        assert_eq!(holders_after(&mut sim, &troubles), 24);
    }
}

#[test]
fn the_last_words_of_refusers_that_an_outage_took_undo_no_closing_that_a_quorum_holds() {
    for before_outage in [2, 5, 10].map(seconds) {
        let mut sim = network(4);
        cross_a_closing(&mut sim, |relay| relay % 12 < 4);
        sim.run_for(before_outage);
        let outage = [1, 2, 3, 11].map(Target::Operator).map(Action::Cut);
        assert_eq!(holders_after(&mut sim, &outage), 24, "after {before_outage:?}");
    }
}
