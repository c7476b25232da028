use crate::link_manager::tests::mesh::{EPOCH, EXCESS, FORGED, GOOD, Mesh, RELAYS, REPLAYED, TICK};
use crate::wire::{Assignment, Frame};
use crate::{Incarnation, Time, Warning};
use splitmesh_flow::Lane;
use splitmesh_roster::{OfficeId, Presence, SignedPresence};
use std::time::Duration;

const OFFICE: OfficeId = OfficeId(0);
const FRIEND: OfficeId = OfficeId(1);
const STOLEN: OfficeId = OfficeId(2);
const JAMMERS: std::ops::Range<usize> = 0..6;
const SECOND: Time = Time::from_secs(1);

/// With a process for `OFFICE` and one for `FRIEND`.
fn two_offices() -> (Mesh, usize, usize) {
    let mut mesh = Mesh::new();
    let (office, friend) = (mesh.start_and_settle(OFFICE), mesh.start_and_settle(FRIEND));
    (mesh, office, friend)
}

/// The friend writes through every relay. Returns how many of those frames each of `processes` gets.
fn frames_reaching<const N: usize>(mesh: &mut Mesh, friend: usize, processes: [usize; N]) -> [usize; N] {
    mesh.run_for(SECOND);
    processes.iter().for_each(|process| mesh.processes[*process].got.clear());
    mesh.send_on_each_relay(friend, OFFICE, &[GOOD]);
    mesh.run_for(SECOND);
    processes.map(|process| mesh.processes[process].got.iter().filter(|got| **got == (FRIEND, GOOD, 1)).count())
}

fn stands_down(process: usize) -> impl Fn(&Mesh) -> bool {
    move |mesh| mesh.processes[process].links.is_standing_down()
}

fn is_settled(process: usize) -> impl Fn(&Mesh) -> bool {
    move |mesh| mesh.processes[process].links.is_settled()
}

#[test]
fn an_office_knows_the_time_though_six_relays_lie() {
    let mut mesh = Mesh::new();
    JAMMERS.for_each(|relay| mesh.relays[relay].set_wall_clock(Time::ZERO, Duration::ZERO));
    let office = mesh.start(OFFICE);
    assert_eq!(mesh.processes[office].links.network_time(mesh.now), None);
    mesh.time_until(is_settled(office));
    let time = mesh.processes[office].links.network_time(mesh.now).unwrap();
    assert!(time.abs_diff(EPOCH + mesh.now) < Time::from_millis(100), "{time:?}");
}

#[test]
fn a_copy_stands_down_without_taking_a_frame_and_both_say_why() {
    for delay in [TICK, Time::from_millis(350)] {
        let mut mesh = Mesh::new();
        let (original, friend) = (mesh.start(OFFICE), mesh.start(FRIEND));
        mesh.processes[original].delay = delay;
        mesh.run_for(SECOND * 15);
        let copy = mesh.start(OFFICE);
        for _ in 0..800 {
            JAMMERS.for_each(|relay| {
                mesh.invent(relay, copy, &Frame::Vacancy { after_ms: 0, has_missed_a_start: None, last_start: None })
            });
            mesh.send_on_each_relay(friend, OFFICE, &[GOOD]);
            mesh.run_for(TICK * 5);
            assert!(!mesh.processes[copy].links.is_settled());
        }
        mesh.run_for(SECOND);
        let [original, copy] = [original, copy].map(|process| &mesh.processes[process]);
        assert_eq!((original.got.len(), copy.got.len()), (800 * RELAYS, 0));
        assert!(copy.links.is_standing_down() && original.links.is_settled());
        assert_eq!(original.warnings, [Warning::TwinStarted]);
        assert_eq!(copy.warnings, [Warning::StandingDown]);
    }
}

#[test]
fn a_copy_takes_over_when_its_twin_falls_silent_though_jammers_replay_its_proofs() {
    let (mut mesh, original, friend) = two_offices();
    let copy = mesh.start(OFFICE);
    mesh.run_for(SECOND * 10);
    mesh.processes[original].is_cut_off = true;
    let is_proof = |frame: &Vec<u8>| matches!(Frame::parse(frame), Ok(Frame::Twin { proof: Some(_), .. }));
    let proofs: Vec<Vec<u8>> = mesh.overheard.drain(..).map(|(_, frame)| frame).filter(is_proof).collect();
    for (turn, proof) in proofs.iter().rev().cycle().take(160).enumerate() {
        mesh.invent(turn % JAMMERS.end, copy, &Frame::parse(proof).unwrap());
        mesh.run_for(SECOND / 10);
    }
    assert_eq!(mesh.processes[copy].warnings, [Warning::StandingDown, Warning::TakingOver]);
    assert_eq!(frames_reaching(&mut mesh, friend, [copy]), [RELAYS]);
}

/// A machine that is back at its address resets the old links. One that is not leaves them silent.
#[test]
fn a_restart_after_a_power_cut_waits_only_a_few_round_trips() {
    let few_round_trips = Time::from_millis(350);
    let cases = [(0, true, few_round_trips), (15, false, few_round_trips), (0, false, SECOND * 15)];
    for (seconds_off, resets, most_added) in cases {
        let mut mesh = Mesh::new();
        let (friend, first) = (mesh.start_and_settle(FRIEND), mesh.start(OFFICE));
        let (clean_start, mut last) = (mesh.time_until(is_settled(first)), first);
        for _ in 0..6 {
            mesh.run_for(SECOND);
            mesh.processes[last].is_cut_off = true;
            mesh.run_for(SECOND * seconds_off);
            mesh.processes[last].resets = resets;
            last = mesh.start(OFFICE);
            let restart = mesh.time_until(is_settled(last));
            assert!(restart <= clean_start + most_added, "{restart:?} against {clean_start:?}");
            assert_eq!(frames_reaching(&mut mesh, friend, [last]), [RELAYS]);
        }
    }
}

#[test]
fn no_relay_can_make_an_office_stand_down_or_warn_of_a_twin() {
    let mut mesh = Mesh::new();
    let office = mesh.start(OFFICE);
    for _ in 0..300 {
        mesh.run_for(TICK);
        for (relay, frame) in std::mem::take(&mut mesh.overheard).into_iter().filter(|(at, _)| JAMMERS.contains(at)) {
            match Frame::parse(&frame).unwrap() {
                // Its own question comes back, and a proof under another office's key.
                Frame::Hello { nonce: Some(nonce), .. } => {
                    let presence = Presence { nonce, incarnation: 0, serving_since: Some(0) };
                    let proof = SignedPresence::new(&mesh.network.offices[2], mesh.network.roster.network(), presence);
                    mesh.invent(relay, office, &Frame::Twin { nonce: Some(nonce), proof: Some(Box::new(proof)) });
                }
                own_answer @ Frame::Twin { .. } => mesh.invent(relay, office, &own_answer),
                _ => {}
            }
        }
    }
    assert!(mesh.processes[office].links.is_settled());
    assert_eq!(mesh.processes[office].warnings, []);
}

#[test]
fn of_copies_that_start_together_exactly_one_serves() {
    let mut mesh = Mesh::new();
    let friend = mesh.start_and_settle(FRIEND);
    let copies = [(); 3].map(|()| mesh.start(OFFICE));
    mesh.run_for(SECOND * 40);
    let mut reached = frames_reaching(&mut mesh, friend, copies);
    assert_eq!(reached.map(|frames| frames == 0), copies.map(|copy| stands_down(copy)(&mesh)));
    reached.sort_unstable();
    assert_eq!(reached, [0, 0, RELAYS]);
}

#[test]
fn an_original_that_was_cut_off_wins_its_place_back_unless_it_was_away_for_long() {
    for (seconds_away, original_wins) in [(2, true), (30, true), (100, false)] {
        let (mut mesh, original, friend) = two_offices();
        mesh.processes[original].is_cut_off = true;
        let copy = mesh.start_and_settle(OFFICE);
        mesh.run_for(SECOND * seconds_away);
        mesh.processes[original].is_cut_off = false;
        let (winner, loser) = if original_wins { (original, copy) } else { (copy, original) };
        assert!(mesh.time_until(stands_down(loser)) < SECOND * 2);
        mesh.run_for(SECOND * 30);
        assert_eq!(frames_reaching(&mut mesh, friend, [winner, loser]), [RELAYS, 0]);
    }
}

/// `flood` is called every 10 ms. Returns the useless bytes that reach the office.
fn junk_in(mesh: &mut Mesh, office: usize, seconds: u32, mut flood: impl FnMut(&mut Mesh, usize)) -> usize {
    mesh.processes[office].got.clear();
    for tick in 0..seconds as usize * 100 {
        flood(mesh, tick);
        mesh.run_for(TICK);
        mesh.overheard.clear();
    }
    mesh.processes[office].got.iter().filter(|(_, kind, _)| *kind != GOOD).map(|(.., len)| len).sum()
}

/// It sends 10 Mbit/s, which is 50 MB in all.
#[test]
fn a_stolen_office_gets_little_of_its_flood_through_by_any_lanes() {
    type RelaysOfFrame = fn(usize) -> (usize, Option<usize>);
    let lanes: [RelaysOfFrame; 4] =
        [|_| (9, None), |_| (9, Some(10)), |n| (n, None), |n| (n, Some(n + 1 + n / RELAYS % (RELAYS - 1)))];
    for (kind, lane) in [FORGED, REPLAYED].into_iter().flat_map(|kind| lanes.map(|lane| (kind, lane))) {
        let (mut mesh, office, friend) = two_offices();
        let thief = mesh.start_and_settle(STOLEN);
        let junk = junk_in(&mut mesh, office, 40, |mesh, tick| {
            for (first, second) in (tick * 5..tick * 5 + 5).map(lane) {
                let slot = |relay: usize| mesh.slot(relay % RELAYS);
                mesh.send(thief, Lane { first: slot(first), second: second.map(slot) }, OFFICE, &[kind; 2500]);
            }
        });
        assert!(junk < 8 << 20, "{junk} bytes got through");
        assert_eq!(frames_reaching(&mut mesh, friend, [office]), [RELAYS]);
    }
}

#[test]
fn a_mute_covers_links_that_come_later_and_ends_in_time_or_with_a_new_key() {
    for is_succeeded in [false, true] {
        let mut mesh = Mesh::new();
        let (friend, office) = (mesh.start_and_settle(FRIEND), mesh.start(OFFICE));
        mesh.time_until(|mesh| mesh.processes[office].links.serves());
        assert!(mesh.processes[office].links.ends().len() < RELAYS);
        for first in (0..RELAYS).map(|relay| mesh.slot(relay)).collect::<Vec<_>>() {
            mesh.processes[office].links.note_excess(mesh.now, FRIEND, Lane { first, second: None }, 7_000, EXCESS);
        }
        assert_eq!(frames_reaching(&mut mesh, friend, [office]), [0]);
        assert!(mesh.processes[office].warnings[0].to_string().starts_with("office-1 floods"));
        let friend = if is_succeeded {
            let (identity, succession) = mesh.network.succeed(FRIEND).unwrap();
            mesh.network.offices[1] = identity;
            mesh.relays.iter_mut().for_each(|relay| _ = relay.submit_update(mesh.now, &succession));
            mesh.processes[office].links.submit_update(mesh.now, &succession).unwrap();
            mesh.start_and_settle(FRIEND)
        } else {
            mesh.run_for(SECOND * 6);
            friend
        };
        assert_eq!(frames_reaching(&mut mesh, friend, [office]), [RELAYS]);
    }
}

#[test]
fn jammers_cannot_get_an_honest_office_muted_on_an_honest_lane() {
    for kind in [FORGED, REPLAYED] {
        let (mut mesh, office, friend) = two_offices();
        let body = &[kind; 2500];
        junk_in(&mut mesh, office, 10, |mesh, tick| {
            for jammer in JAMMERS {
                let via = (tick % 2 == 0).then(|| mesh.slot(tick / 2 % RELAYS));
                mesh.invent(jammer, office, &Frame::Deliver { from: FRIEND, via, body });
                mesh.invent_for_relays(jammer, &Frame::Pass { from: FRIEND, to: OFFICE, body });
            }
            // The friend's own repeats are useless too.
            if tick % 100 == 0 {
                mesh.send_on_each_relay(friend, OFFICE, &[REPLAYED; 500]);
            }
        });
        mesh.processes[office].got.clear();
        for (first, second) in (JAMMERS.end..RELAYS).flat_map(|relay| [(relay, None), (relay, Some(relay ^ 1))]) {
            let lane = Lane { first: mesh.slot(first), second: second.map(|relay| mesh.slot(relay)) };
            mesh.send(friend, lane, OFFICE, &[GOOD]);
        }
        mesh.run_for(SECOND);
        let arrived = mesh.processes[office].got.iter().filter(|(_, kind, _)| *kind == GOOD).count();
        assert_eq!(arrived, 2 * (RELAYS - JAMMERS.end));
        assert!(mesh.relays.iter().any(|relay| relay.stats().dropped_muted > 0));
    }
}

#[test]
fn a_jammer_that_forges_in_many_names_through_honest_relays_is_muted_there() {
    let (mut mesh, office, _) = two_offices();
    let mut flood = |mesh: &mut Mesh, tick: usize| {
        let from = OfficeId((tick / 10 % 30) as u32);
        mesh.invent_for_relays(0, &Frame::Pass { from, to: OFFICE, body: &[FORGED; 5000] });
    };
    assert!(junk_in(&mut mesh, office, 2, &mut flood) > 0);
    assert_eq!(junk_in(&mut mesh, office, 10, |mesh, tick| flood(mesh, tick + 200)), 0);
}

/// Once all that has come so far counts.
fn accused(mesh: &mut Mesh, process: usize) -> Vec<(String, u64)> {
    mesh.run_for(SECOND * 10);
    let operators = mesh.processes[process].links.operator_status().into_iter();
    operators.filter(|operator| operator.bad_shares > 0).map(|operator| (operator.name, operator.bad_shares)).collect()
}

#[test]
fn only_the_operator_of_a_jammer_is_accused() {
    let (mut mesh, office, friend) = two_offices();
    mesh.run_for(SECOND * 10);
    assert_eq!(frames_reaching(&mut mesh, friend, [office]), [RELAYS]);
    // It misroutes through other operators, and then blames one of them for its own forgery.
    mesh.invent_for_relays(0, &Frame::Pass { from: FRIEND, to: OFFICE, body: &[FORGED] });
    let stranger = (0..RELAYS).map(|relay| mesh.slot(relay)).find(|slot| slot.operator != mesh.slot(0).operator);
    mesh.invent(0, office, &Frame::Deliver { from: FRIEND, via: stranger, body: &[FORGED] });
    mesh.invent(0, office, &Frame::Deliver { from: FRIEND, via: None, body: &[FORGED] });
    mesh.run_for(SECOND);
    assert!(mesh.processes[office].got.iter().filter(|(_, kind, _)| *kind == FORGED).count() > 6);
    // Its three siblings passed the first on, and it delivered the last.
    assert_eq!(
        accused(&mut mesh, office),
        [(mesh.network.roster.operator_name(mesh.slot(0).operator).unwrap().into(), 4)]
    );
}

#[test]
fn a_sender_that_has_not_heard_of_a_new_key_gets_nobody_accused() {
    let (mut mesh, office, friend) = two_offices();
    for kind in [FORGED, GOOD, FORGED] {
        mesh.send_on_each_relay(friend, OFFICE, &[kind]);
        mesh.run_for(SECOND);
    }
    assert_eq!(accused(&mut mesh, office), []);
}

#[test]
fn frames_of_an_office_that_has_been_succeeded_get_nobody_accused() {
    let (mut mesh, office, friend) = two_offices();
    assert_eq!(frames_reaching(&mut mesh, friend, [office]), [RELAYS]);
    mesh.send_on_each_relay(friend, OFFICE, &[FORGED]);
    let (_, succession) = mesh.network.succeed(FRIEND).unwrap();
    mesh.processes[office].links.submit_update(mesh.now, &succession).unwrap();
    mesh.run_for(SECOND);
    assert!(mesh.processes[office].got.iter().any(|(_, kind, _)| *kind == FORGED));
    assert_eq!(accused(&mut mesh, office), []);
}

#[test]
fn a_successor_of_whom_the_recipient_has_yet_to_hear_gets_nobody_accused() {
    let (mut mesh, office, friend) = two_offices();
    assert_eq!(frames_reaching(&mut mesh, friend, [office]), [RELAYS]);
    mesh.send_on_each_relay(friend, OFFICE, &[FORGED]);
    mesh.run_for(SECOND * 3);
    let (_, succession) = mesh.network.succeed(FRIEND).unwrap();
    mesh.processes[office].links.submit_update(mesh.now, &succession).unwrap();
    assert_eq!(accused(&mut mesh, office), []);
}

fn assign(mesh: &mut Mesh, process: usize, incarnation: u64, assignment: Assignment) {
    mesh.processes[process].links.set_assignment(mesh.now, Incarnation(incarnation), assignment);
}

fn start_member(mesh: &mut Mesh, incarnation: u64, assignment: Assignment) -> usize {
    let process = mesh.start(OFFICE);
    assign(mesh, process, incarnation, assignment);
    mesh.run_for(SECOND * 2);
    process
}

#[test]
fn members_are_not_twins_and_the_later_map_gets_a_senders_frames() {
    let mut mesh = Mesh::new();
    let (friend, friends_shard) = (mesh.start_and_settle(FRIEND), 1 << FRIEND.0);
    let members = [(1, friends_shard), (2, !friends_shard)]
        .map(|(id, shards)| start_member(&mut mesh, 7, Assignment { member: id, map_version: 1, shards }));
    assert_eq!(frames_reaching(&mut mesh, friend, members), [RELAYS, 0]);
    assign(&mut mesh, members[1], 7, Assignment { member: 2, map_version: 2, shards: u64::MAX });
    assert_eq!(frames_reaching(&mut mesh, friend, members), [0, RELAYS]);
    assert!(members.iter().all(|member| mesh.processes[*member].warnings.is_empty()));
}

#[test]
fn a_member_of_another_incarnation_is_a_twin_only_while_it_holds_conversations() {
    let mut mesh = Mesh::new();
    let (friend, straggler) = (
        mesh.start_and_settle(FRIEND),
        start_member(&mut mesh, 7, Assignment { member: 1, map_version: 9, shards: u64::MAX }),
    );
    assign(&mut mesh, straggler, 7, Assignment { member: 1, map_version: 0, shards: 0 });
    mesh.run_for(SECOND);
    let restarted = start_member(&mut mesh, 8, Assignment { member: 2, map_version: 1, shards: u64::MAX });
    assert_eq!(frames_reaching(&mut mesh, friend, [straggler, restarted]), [0, RELAYS]);
    assert!([straggler, restarted].iter().all(|member| mesh.processes[*member].warnings.is_empty()));

    assign(&mut mesh, straggler, 7, Assignment { member: 1, map_version: 10, shards: u64::MAX });
    mesh.run_for(SECOND * 2);
    assert_eq!([straggler, restarted].map(|member| stands_down(member)(&mesh)), [false, true]);
}
