//! An observer names the relays that jam and no others, and the delegate bans them.

use crate::support::*;
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_lab::sim::{Options, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Jam, Node, Target, Workload};
use splitmesh_protocol::RelayVerdict;
use splitmesh_protocol::wire::{Body, Findings, Frame, Note, RelayFinding, ShareFaults};
use splitmesh_roster::{Identity, OfficeId, Proposal, PublicKey, Signer, Undoing, Update};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

const THIRD: usize = 2;
/// It has no mail of its own.
const OBSERVER: usize = 3;
const ALL_PAIRS: [(usize, usize); 6] = [(0, 1), (1, 2), (2, 0), (0, 2), (1, 0), (2, 1)];
const DROP: Jam = Jam::Drop { fraction: 1.0 };
const KINDS: [Jam; 6] =
    [DROP, Jam::Alter { fraction: 1.0 }, Jam::Hold { ms: 20_000 }, Jam::Replay, Jam::Forge, Jam::Misroute];

fn slot(relay: usize) -> Slot {
    Slot { operator: OperatorId(relay as u16 % 12), index: relay as u16 / 12 }
}

fn key(sim: &Sim, relay: usize) -> PublicKey {
    sim.founded().roster.relay(slot(relay)).unwrap().key
}

fn observed(workload: &Workload, links: Option<u16>) -> Sim {
    let mut sim = Sim::new(workload, Options::new(1)).unwrap();
    (0..OBSERVER).for_each(|office| sim.configure(office, |config| config.links = links));
    sim.bring_up();
    let naming = sim.founded().roster.sign_observer(&sim.founded().delegate, OfficeId(OBSERVER as u32), true);
    assert!(naming.unwrap().iter().all(|update| sim.hand_over(Node::Office(OBSERVER), update)));
    sim.run_for(seconds(20));
    sim
}

fn usual() -> Sim {
    observed(&uniform_workload(12, 72, 4), None)
}

fn jam(sim: &mut Sim, jams: impl IntoIterator<Item = Jam>) {
    act(sim, jams.into_iter().enumerate().map(|(relay, jam)| Action::Jam { relay, jam }));
}

fn verdict(sim: &Sim, relay: usize) -> RelayVerdict {
    sim.verdicts(OBSERVER).unwrap().remove(&slot(relay)).unwrap_or_default()
}

fn suspects(sim: &Sim) -> BTreeSet<usize> {
    let named = sim.verdicts(OBSERVER).unwrap().into_iter().filter(|(_, verdict)| verdict.is_suspect);
    named.map(|(slot, _)| usize::from(slot.index * 12 + slot.operator.0)).collect()
}

/// Each pair has a message every 5 s. Returns all who were suspects at any time.
fn exchange(sim: &mut Sim, pairs: &[(usize, usize)], time: Duration) -> BTreeSet<usize> {
    let mut named = BTreeSet::new();
    for _ in 0..time.as_secs() / 5 {
        pairs.iter().for_each(|&(from, to)| _ = sim.send(from, to, 4_000));
        sim.run_for(seconds(5));
        named.extend(suspects(sim));
    }
    named
}

#[test]
fn each_kind_is_named_within_five_minutes_and_cleared_once_it_behaves() {
    let mut sim = usual();
    jam(&mut sim, KINDS);
    assert_eq!(exchange(&mut sim, &[(SENDER, RECIPIENT)], minutes(5)), (0..6).collect());
    let [drop, alter, hold, replay, forge, misroute] = std::array::from_fn(|relay| verdict(&sim, relay).faults);
    let counts = [drop.missing, alter.bad + alter.missing, hold.late, replay.bad, forge.bad, misroute.missing];
    assert!(!counts.contains(&0), "{counts:?}");
    assert_eq!(sim.verdicts(OBSERVER).unwrap().len(), 6);

    act(&mut sim, (1..6).map(|relay| Action::Honest { relay }));
    exchange(&mut sim, &[(SENDER, RECIPIENT)], minutes(12));
    assert_eq!(suspects(&sim), [0].into());
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn a_relay_that_spoils_a_third_of_its_frames_is_named_over_thin_links() {
    let mut workload = uniform_workload(12, 72, 4);
    for office in &mut workload.offices[..OBSERVER] {
        (office.up_mbit_s, office.down_mbit_s, office.delay_ms) = (0.384, 1.0, 300.0);
    }
    let mut sim = observed(&workload, None);
    jam(&mut sim, [Jam::Drop { fraction: 0.33 }, Jam::Alter { fraction: 0.33 }]);
    assert_eq!(exchange(&mut sim, &ALL_PAIRS[..3], minutes(5)), [0, 1].into());
}

#[test]
fn the_other_relay_of_a_jammers_lane_is_not_blamed() {
    let mut workload = uniform_workload(12, 144, 4);
    (workload.regions, workload.delays_ms) =
        (vec!["near".into(), "far".into()], vec![vec![5.0, 40.0], vec![40.0, 5.0]]);
    workload.relays[72..].iter_mut().for_each(|relay| relay.region = 1);
    workload.offices[RECIPIENT].region = 1;
    let (mut sim, passed) = (observed(&workload, Some(72)), Arc::new(AtomicUsize::new(0)));
    let counter = passed.clone();
    sim.set_filter(Some(Box::new(move |node, frame| {
        counter.fetch_add(matches!((node, frame), (Node::Relay(..6), Frame::Pass { .. })).into(), Relaxed);
        true
    })));
    jam(&mut sim, KINDS);
    assert_eq!(exchange(&mut sim, &ALL_PAIRS[..3], minutes(5)), (0..6).collect());
    assert!(passed.load(Relaxed) > 100);
    assert_eq!(sim.verdicts(OBSERVER).unwrap().len(), 6);
}

#[test]
fn bad_links_and_outages_make_no_suspect() {
    let (mut sim, mut named) = (usual(), BTreeSet::new());
    let pairs = [(SENDER, OBSERVER), (THIRD, OBSERVER), (SENDER, RECIPIENT), (THIRD, RECIPIENT)];
    let relay = |relay| Target::Node(Node::Relay(relay));
    let block = |offices: [usize; 2], operators| offices.map(|office| Action::Block { office, operators });
    let troubles = [
        (block([OBSERVER, RECIPIENT], 0b11), block([OBSERVER, RECIPIENT], 0)),
        (block([SENDER, THIRD], 0b100), block([SENDER, THIRD], 0)),
        ([Action::Pause(relay(3)), Action::Cut(relay(4))], [Action::Resume(relay(3)), Action::Heal(relay(4))]),
        (
            [Action::Cut(office(OBSERVER)), Action::Kill(relay(5))],
            [Action::Heal(office(OBSERVER)), Action::Start(relay(5))],
        ),
    ];
    for (trouble, cure) in troubles {
        for lasting in [5, 10, 5, 25, 150] {
            act(&mut sim, trouble);
            named.extend(exchange(&mut sim, &pairs, seconds(lasting)));
            act(&mut sim, cure);
            named.extend(exchange(&mut sim, &pairs, seconds(10)));
        }
    }
    sim.set_rates(Node::Office(OBSERVER), 0.1, 0.1);
    sim.send(SENDER, OBSERVER, 500_000);
    named.extend(exchange(&mut sim, &pairs, minutes(3)));
    assert_eq!(named, [].into());
}

#[test]
fn a_stolen_office_frames_nobody() {
    const FRAMED: usize = 9;
    let (mut sim, mut named) = (usual(), BTreeSet::new());
    // The thief alone sends mail, so this is as if it listed shares that it had kept back.
    sim.set_filter(Some(Box::new(|node, frame| {
        !matches!((node, frame), (Node::Relay(FRAMED), Frame::Forward { body, .. }) if matches!(Body::parse(body), Ok(Body::Shares(_))))
    })));
    let faults = ShareFaults { missing: 0, late: u32::MAX, bad: 0 };
    let lie = |relay| RelayFinding {
        slot: slot(relay),
        holder: RelayFinding::holder_with(key(&sim, relay)),
        faults,
        jams: true,
        spoils_mail_of: Some(relay as u32),
    };
    let (lies, to) = (Vec::from_iter((0..20).map(lie)), OfficeId(OBSERVER as u32));
    for round in 0..30 {
        named.extend(exchange(&mut sim, &[(SENDER, RECIPIENT), (SENDER, OBSERVER)], seconds(10)));
        let sent_at = sim.network_time(SENDER).unwrap().as_secs();
        let findings = Findings { sent_at, relays: lies.clone(), member: Some(round) };
        let body = findings.seal(&sim.key_between(SENDER, OBSERVER).unwrap());
        sim.speak_as(SENDER, 0, &Frame::Forward { to, via: None, body: &body }.encode());
        (0..72).for_each(|link| sim.speak_as(SENDER, link, &Frame::Forward { to, via: None, body: &[2; 40] }.encode()));
    }
    let RelayVerdict { faults, witnesses, .. } = verdict(&sim, FRAMED);
    assert!(faults.missing > 0 && faults.bad > 0 && faults.late == u32::MAX, "{faults:?}");
    assert_eq!((named, witnesses), ([].into(), [OfficeId(SENDER as u32)].into()));
}

#[test]
fn a_relay_that_drops_shares_and_spares_echoes_is_named_by_the_mail_of_two_senders() {
    let mut sim = usual();
    sim.set_filter(Some(Box::new(|node, frame| {
        !matches!((node, frame), (Node::Relay(9), Frame::Forward { body, .. }) if matches!(Body::parse(body), Ok(Body::Shares(_))))
    })));
    assert_eq!(exchange(&mut sim, &ALL_PAIRS, minutes(5)), [9].into());
}

/// No share gets through relay 9, and its senders' links end so long after each message. Returns the suspects of five minutes.
fn named_with_short_links(life: Duration, do_pings_pass: bool) -> BTreeSet<usize> {
    let (mut sim, mut named) = (usual(), BTreeSet::new());
    for _ in 0..20 {
        sim.set_filter(Some(Box::new(move |node, frame| match (node, frame) {
            (Node::Relay(9), Frame::Forward { body, .. }) => !matches!(Body::parse(body), Ok(Body::Shares(_))),
            (Node::Relay(9), Frame::Ping) => do_pings_pass,
            _ => true,
        })));
        [SENDER, THIRD].into_iter().for_each(|sender| _ = sim.send(sender, OBSERVER, 200_000));
        sim.run_for(life);
        [SENDER, THIRD].into_iter().for_each(|sender| sim.reset_links(Node::Office(sender), Node::Relay(9)));
        sim.set_filter(None);
        sim.run_for(seconds(15) - life);
        named.extend(suspects(&sim));
    }
    named
}

#[test]
fn a_jammer_that_closes_its_senders_links_within_seconds_is_named() {
    assert_eq!([12, 8, 2].map(|life| named_with_short_links(seconds(life), true)), [[9]; 3].map(BTreeSet::from));
}

#[test]
fn a_relay_whose_senders_links_die_at_the_first_share_is_not_named() {
    assert_eq!([12, 2].map(|life| named_with_short_links(seconds(life), false).len()), [0; 2]);
}

#[test]
fn an_offices_members_convict_together_but_not_on_one_senders_word() {
    let sim = Sim::new(&uniform_workload(12, 72, 4), Options::new(1)).unwrap();
    let (holder, observer) = (RelayFinding::holder_with(key(&sim, 9)), OfficeId(OBSERVER as u32));
    let is_named = |senders: [u32; 2]| {
        let finding = |sender| RelayFinding {
            slot: slot(9),
            holder,
            faults: ShareFaults::default(),
            jams: false,
            spoils_mail_of: Some(sender),
        };
        let reports = senders.map(|sender| (observer, vec![finding(sender)]));
        splitmesh_protocol::verdicts(&sim.founded().roster, observer, reports)[&slot(9)].is_suspect
    };
    assert_eq!([[0, 1], [0, 0]].map(is_named), [true, false]);
}

#[test]
fn both_ends_name_twenty_droppers_and_a_ban_takes_them_out_of_use() {
    let mut sim = observed(&uniform_workload(12, 120, 4), None);
    jam(&mut sim, [DROP; 20]);
    assert_eq!(exchange(&mut sim, &[(SENDER, RECIPIENT)], minutes(5)), (0..20).collect());
    let found = |sim: &Sim| [SENDER, RECIPIENT].map(|office| sim.status(office).unwrap().jammers.len());
    assert_eq!(found(&sim), [20; 2]);

    sim.send(SENDER, RECIPIENT, 2_000_000);
    let ban = sim.founded().roster.sign_bans(&sim.founded().delegate, (0..20).map(|it| key(&sim, it)).collect());
    assert!(sim.hand_over(Node::Office(OBSERVER), &ban.unwrap()));
    sim.run_for(minutes(1));
    assert!(sim.status(OBSERVER).unwrap().roster_published);
    let before = sim.status(SENDER).unwrap();
    exchange(&mut sim, &[(SENDER, RECIPIENT)], minutes(1));
    assert_eq!((before.links_up, found(&sim)), (100, [0; 2]));
    assert_eq!(sim.status(SENDER).unwrap().counters.repairs, before.counters.repairs);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn a_thief_who_bans_every_relay_stops_neither_mail_nor_publishing() {
    let mut sim = usual();
    let ban = sim.founded().roster.sign_bans(&sim.founded().delegate, (0..72).map(|it| key(&sim, it)).collect());
    assert!(sim.hand_over(Node::Office(OBSERVER), &ban.unwrap()));
    assert_eq!(exchange(&mut sim, &[(SENDER, RECIPIENT)], minutes(1)), [].into());
    assert_eq!(sim.status(SENDER).unwrap().links_up, 58);
    let revocation = sim.revoke(THIRD).unwrap();
    sim.hand_over(Node::Office(OBSERVER), &revocation);
    assert!(sim.run_until(minutes(1), |sim| sim.status(OBSERVER).unwrap().roster_published));
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn calm_mail_costs_a_waybill_in_ten_seconds_and_an_idle_office_nothing() {
    let (mut sim, notes) = (usual(), Arc::new(AtomicUsize::new(0)));
    let counter = notes.clone();
    sim.set_filter(Some(Box::new(move |_, frame| {
        if let Frame::Forward { body, .. } = frame
            && let Ok(Body::Waybill(_) | Body::Echo(_) | Body::Findings(_)) = Body::parse(body)
        {
            counter.fetch_add(body.len(), Relaxed);
        }
        true
    })));
    exchange(&mut sim, &[(SENDER, RECIPIENT), (SENDER, THIRD)], minutes(1));
    sim.run_for(seconds(10));
    assert!((1..=6 * 81).contains(&notes.swap(0, Relaxed)));
    jam(&mut sim, KINDS);
    sim.run_for(minutes(15));
    assert_eq!(notes.load(Relaxed), 0);
}

#[test]
fn a_retired_keys_list_lifts_a_ban_only_where_a_quorum_shows_it() {
    let mut sim = usual();
    let (founded, links) = (sim.founded(), |sim: &Sim, office| sim.status(office).unwrap().links_up);
    let mut charter = founded.roster.charter().next();
    let new_key = (Signer::Delegate, Identity::from_seed([9; 32]).public());
    let pages = founded.roster.draft_rotation(&mut charter, new_key, Undoing::default(), None).unwrap();
    let mut proposal = Proposal::new(charter);
    proposal.sign(&founded.root);
    let rotation = [vec![proposal.into_update()], pages].concat();
    let mut signed = founded.roster.clone();
    let [first, second, thiefs] = [&[0][..], &[1, 2], &[]].map(|relays| {
        let list = signed.sign_bans(&founded.delegate, relays.iter().map(|it| key(&sim, *it)).collect()).unwrap();
        signed.apply(&list).unwrap();
        list
    });
    let publish = |sim: &mut Sim, office, updates: &[Update]| {
        assert!(updates.iter().all(|update| sim.hand_over(Node::Office(office), update)));
        sim.run_for(minutes(1));
    };

    // These never hear of a ban, so they take the thief's list. They are twice as many as the jammers.
    let away = [10, 11].map(Target::Operator);
    act(&mut sim, away.map(Action::Cut));
    publish(&mut sim, OBSERVER, &[first]);
    act(&mut sim, [Action::Cut(office(SENDER))]);
    publish(&mut sim, OBSERVER, &[second]);
    publish(&mut sim, OBSERVER, &rotation);
    publish(&mut sim, SENDER, &rotation);
    for relay in (0..72).filter(|relay| relay % 12 >= 10) {
        assert!(rotation.iter().chain([&thiefs]).all(|update| sim.hand_over(Node::Relay(relay), update)));
    }
    act(&mut sim, away.into_iter().chain([office(SENDER)]).map(Action::Heal));
    sim.run_for(minutes(5));
    assert_eq!([SENDER, RECIPIENT, OBSERVER].map(|office| links(&sim, office)), [70; 3]);
}
