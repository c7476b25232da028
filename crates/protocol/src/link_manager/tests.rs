pub mod mesh;

use super::LinkManager;
use crate::Time;
use crate::wire::{Frame, Refusal};
use mesh::{Mesh, RELAYS, TICK};
use splitmesh_roster::{Card, OfficeId, Update};

const JAMMERS: std::ops::Range<usize> = 0..6;
const SECOND: Time = Time::from_secs(1);

fn settled() -> Mesh {
    let mut mesh = Mesh::new();
    mesh.start_and_settle(OfficeId(0));
    mesh
}

fn links(mesh: &Mesh) -> &LinkManager {
    &mesh.processes[0].links
}

/// The jammers send a pong every tick, so that one is always there for the next ping.
fn run_with_early_pongs(mesh: &mut Mesh, time: Time, roster_digest: u64, check: impl Fn(&LinkManager)) {
    for _ in 0..time.as_millis() / TICK.as_millis() {
        JAMMERS.for_each(|relay| {
            mesh.invent(
                relay,
                0,
                &Frame::Pong {
                    roster_digest,
                    clock_ms: None,
                    edition: mesh.network.roster.edition(),
                    is_unconfirmed: None,
                    lead: None,
                    lead_showing: None,
                    caveats: None,
                    unlisted_anchors: None,
                },
            )
        });
        mesh.run_for(TICK);
        check(links(mesh));
    }
}

fn new_card(mesh: &Mesh) -> Update {
    let card = Card { site: "elsewhere".into(), links: None, blocked: None };
    links(mesh).roster().sign_card(&mesh.network.offices[0], card).unwrap()
}

#[test]
fn early_pongs_bring_no_site_nearer() {
    let mut mesh = settled();
    let (digest, before) = (links(&mesh).roster().digest(), links(&mesh).report().site_delays.clone());
    run_with_early_pongs(&mut mesh, SECOND * 2, digest, |_| {});
    let slots: Vec<_> = JAMMERS.map(|relay| mesh.slot(relay)).collect();
    slots.into_iter().for_each(|slot| mesh.processes[0].links.ping(mesh.now, slot));
    run_with_early_pongs(&mut mesh, SECOND, digest, |links| assert_eq!(links.report().site_delays, before));
    let is_proven = |mesh: &Mesh, relay| links(mesh).table.get(mesh.slot(relay)).unwrap().proven_round_trip().is_some();
    for _ in 0..2 {
        let slots: Vec<_> = (0..RELAYS).map(|relay| mesh.slot(relay)).collect();
        slots.into_iter().for_each(|slot| mesh.processes[0].links.ping(mesh.now, slot));
        run_with_early_pongs(&mut mesh, SECOND, digest, |_| {});
    }
    assert!((0..RELAYS).all(|relay| is_proven(&mesh, relay) != JAMMERS.contains(&relay)));
}

#[test]
fn early_pongs_convict_no_honest_relay_while_the_access_link_is_full() {
    let mut mesh = settled();
    let digest = links(&mesh).roster().digest();
    mesh.processes[0].delay = SECOND;
    run_with_early_pongs(&mut mesh, SECOND * 2, digest, |_| {});
    let slots: Vec<_> = (0..RELAYS).rev().map(|relay| mesh.slot(relay)).collect();
    slots.into_iter().for_each(|slot| mesh.processes[0].links.ping(mesh.now, slot));
    run_with_early_pongs(&mut mesh, SECOND * 5, digest, |links| assert_eq!(links.ends().len(), RELAYS));
}

#[test]
fn the_roster_is_confirmed_at_a_start_and_a_round_trip_after_an_update() {
    let mut mesh = Mesh::new();
    mesh.start(OfficeId(0));
    assert!(!links(&mesh).roster_is_confirmed());
    mesh.time_until(|mesh| links(mesh).is_usable());
    let promptly = mesh.processes[0].delay * 2 + TICK * 2;
    assert!(mesh.time_until(|mesh| links(mesh).roster_is_confirmed()) <= promptly);
    // Until the pings of the start are over.
    mesh.run_for(SECOND * 601);

    let update = new_card(&mesh);
    mesh.processes[0].links.submit_update(mesh.now, &update).unwrap();
    assert!(!links(&mesh).roster_is_confirmed());
    assert!(mesh.time_until(|mesh| links(mesh).roster_is_confirmed()) <= promptly);
}

#[test]
fn jammers_alone_confirm_no_roster() {
    let mut mesh = settled();
    let update = new_card(&mesh);
    mesh.processes[0].delay = SECOND;
    mesh.processes[0].links.submit_update(mesh.now, &update).unwrap();
    let digest = links(&mesh).roster().digest();
    run_with_early_pongs(&mut mesh, SECOND * 3 / 2, digest, |links| assert!(!links.roster_is_confirmed()));
    mesh.time_until(|mesh| links(mesh).roster_is_confirmed());
}

#[test]
fn a_refusal_counts_only_from_more_relays_than_there_are_jammers() {
    for (refusers, expected) in [(6, None), (7, Some(Refusal::Revoked))] {
        let mut mesh = settled();
        (0..refusers).for_each(|relay| mesh.invent(relay, 0, &Frame::Refused(Refusal::Revoked)));
        mesh.run_for(SECOND);
        assert_eq!(links(&mesh).refused(), None);
        mesh.processes[0].is_cut_off = true;
        mesh.time_until(|mesh| links(mesh).ends().is_empty());
        assert_eq!(links(&mesh).refused(), expected);
    }
}

fn pings_since(mesh: &Mesh, first: usize) -> usize {
    mesh.overheard[first..].iter().filter(|(_, frame)| matches!(Frame::parse(frame), Ok(Frame::Ping { .. }))).count()
}

/// Twice a second, shares seem lost on every link. Returns the fewest links that were live.
fn run_with_late_mail(mesh: &mut Mesh, seconds: usize) -> usize {
    let slots: Vec<_> = (0..RELAYS).map(|relay| mesh.slot(relay)).collect();
    let turn = |_| {
        mesh.processes[0].links.probe(mesh.now, slots.clone());
        mesh.processes[0].links.sweep(mesh.now);
        mesh.run_for(SECOND / 2);
        links(mesh).ends().len()
    };
    (0..seconds * 2).map(turn).min().unwrap()
}

#[test]
fn mail_that_stays_late_costs_few_pings_and_a_dead_relay_is_still_found() {
    let mut mesh = settled();
    let first = mesh.overheard.len();
    assert_eq!(run_with_late_mail(&mut mesh, 30), RELAYS);
    assert!(pings_since(&mesh, first) < RELAYS * 2, "{}", pings_since(&mesh, first));
    mesh.lateness[7] = SECOND * 1000;
    assert_eq!(run_with_late_mail(&mut mesh, 90), RELAYS - 1);
}

#[test]
fn when_every_relay_is_seconds_late_none_is_given_up_for_long() {
    let mut mesh = settled();
    mesh.lateness.fill(SECOND * 6);
    run_with_late_mail(&mut mesh, 60);
    let first = mesh.overheard.len();
    assert_eq!(run_with_late_mail(&mut mesh, 40), RELAYS);
    assert!(pings_since(&mesh, first) < RELAYS * 4, "{}", pings_since(&mesh, first));
}

#[test]
fn a_few_late_operators_stay_out_of_plans_quietly_until_they_are_prompt_or_needed() {
    for is_needed in [false, true] {
        let mut mesh = settled();
        let late: Vec<_> = (0..RELAYS).filter(|relay| mesh.slot(*relay).operator.0 < 2).collect();
        late.iter().for_each(|relay| mesh.lateness[*relay] = SECOND * 3 / 4);
        run_with_late_mail(&mut mesh, 20);
        let first = mesh.overheard.len();
        run_with_late_mail(&mut mesh, 30);
        assert_eq!(links(&mesh).ends().len(), RELAYS - late.len());
        assert!(late.iter().all(|relay| links(&mesh).is_live(mesh.slot(*relay))));
        assert!(pings_since(&mesh, first) < RELAYS * 2, "{}", pings_since(&mesh, first));
        if is_needed {
            let asked = mesh.slot(late[0]);
            mesh.processes[0].links.request(mesh.now, OfficeId(1), vec![asked]);
            mesh.run_for(SECOND / 5);
            assert!(links(&mesh).report().has(asked));
            mesh.processes[0].links.be_eager(mesh.now);
        } else {
            mesh.lateness.fill(Time::ZERO);
        }
        let took = mesh.time_until(|mesh| links(mesh).ends().len() == RELAYS);
        assert!(took < SECOND * if is_needed { 1 } else { 40 }, "{took:?}");
    }
}
