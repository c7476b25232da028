//! Mail whose ledger cannot finish it is keyed afresh.

use crate::mailboxes::{MAILBOX, await_held, recipient_away, shift};
use crate::support::*;
use splitmesh_lab::check::{Promise, check};
use splitmesh_lab::sim::{Mail, Options, Reader, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Jam, Node, Target};
use splitmesh_planted::{Bug, plant};
use splitmesh_protocol::Activity;
use splitmesh_protocol::store::{Progress, Reason};
use std::ops::Range;
use std::time::Duration;

type Blow = fn(Target) -> Action;

type Event = fn(&mut Sim);

const BLOWS: [Blow; 3] = [Action::Kill, Action::Pause, Action::Cut];

fn strike(sim: &mut Sim, operators: Range<usize>, blow: Blow) {
    act(sim, operators.map(Target::Operator).map(blow));
}

fn pair() -> Sim {
    let mut sim = up(&uniform_workload(12, 120, 2));
    introduce(&mut sim);
    sim
}

/// They are keyed, and none can arrive until the filter is lifted.
fn under_way(sim: &mut Sim, count: usize, bytes: usize) -> Vec<usize> {
    keep_one_share_short(sim);
    let rows = send_many(sim, count, bytes);
    let is_keyed = |sim: &Sim| sim.unsettled(SENDER).filter(|message| message.keyed).count() == count;
    assert!(sim.run_until(seconds(2), is_keyed));
    rows
}

#[track_caller]
fn assert_rescued_within(sim: &mut Sim, limit: Duration) {
    assert_all_delivered(sim, limit);
    assert!(count_of(sim, "rescue") > 0, "nothing needed a rescue");
}

#[test]
fn mail_under_way_outlasts_the_loss_of_two_operators() {
    for count in [1, 20] {
        let mut sim = up(&uniform_workload(12, 240, 2));
        introduce(&mut sim);
        keep_one_share_short(&mut sim);
        send_many(&mut sim, count, 100_000);
        sim.run_for(seconds(5));
        strike(&mut sim, 0..2, Action::Kill);
        restart(&mut sim, RECIPIENT);
        sim.set_filter(None);
        sim.send(SENDER, RECIPIENT, 1_000);
        assert_rescued_within(&mut sim, seconds(10));
    }
}

#[test]
fn a_rescue_is_made_or_goes_on_whenever_either_office_crashes() {
    for (crashes, after_ms) in [SENDER, RECIPIENT].into_iter().flat_map(|it| [0, 150, 400, 800].map(|at| (it, at))) {
        let mut sim = pair();
        under_way(&mut sim, 3, 400_000);
        strike(&mut sim, 0..4, Action::Kill);
        sim.set_filter(None);
        sim.run_for(ms(after_ms));
        restart(&mut sim, crashes);
        assert_rescued_within(&mut sim, seconds(10));
        assert!(count_of(&sim, "rescue") <= 3, "a stored rescue was not taken up again");
    }
}

#[test]
fn a_rescue_that_is_hit_gets_a_sibling() {
    let mut sim = pair();
    let row = under_way(&mut sim, 1, 300_000)[0];
    for (rescues, operators) in [(1, 0..2), (2, 2..4)] {
        strike(&mut sim, operators, Action::Kill);
        assert!(sim.run_until(seconds(2), |sim| count_of(sim, "rescue") == rescues));
    }
    sim.set_filter(None);
    assert_rescued_within(&mut sim, seconds(5));
    let id = sim.id(row).unwrap();
    assert_eq!(*sim.record().observed.rescues(), [1, 2].map(|nth| (format!("{id}-r{nth}"), id.to_string())).into());
}

#[test]
fn a_rescue_that_waits_for_room_on_the_disk_is_counted_once() {
    let mut sim = pair();
    let row = under_way(&mut sim, 1, 300_000)[0];
    let keyed = sim.status(SENDER).unwrap().counters.messages_keyed;
    sim.set_faults(SENDER, |office| office.outbox_room = Some(0));
    strike(&mut sim, 0..4, Action::Kill);
    assert!(sim.run_until(minutes(1), |sim| sim.activity(row) == Some(Activity::Waiting(Reason::DiskFull))));
    sim.run_for(seconds(10));
    assert_eq!(sim.status(SENDER).unwrap().counters.rescues, 0);
    sim.set_filter(None);
    sim.set_faults(SENDER, |office| office.outbox_room = None);
    assert_rescued_within(&mut sim, minutes(1));
    let counters = sim.status(SENDER).unwrap().counters;
    assert_eq!((counters.rescues, counters.messages_keyed), (1, keyed));
}

#[test]
fn delivered_mail_that_its_recipient_lost_comes_again_though_its_lanes_are_gone() {
    let damage = |sim: &mut Sim, row| sim.damage_in_inbox(sim.id(row).unwrap());
    let losses: [fn(&mut Sim, usize); 2] = [|sim, _| act(sim, [Action::Wipe { office: RECIPIENT }]), damage];
    for lose in losses {
        let mut sim = pair();
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
        let row = sim.send(SENDER, RECIPIENT, 200_000);
        assert!(sim.run_until(seconds(5), |sim| sim.progress(row) == Some(Progress::Delivered)));
        strike(&mut sim, 0..4, Action::Kill);
        lose(&mut sim, row);
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::default());
        assert_rescued_within(&mut sim, seconds(15));
    }
}

#[test]
fn another_member_finishes_the_rescue_of_one_that_dies() {
    for after_ms in [0, 200, 500] {
        let mut sim = up(&uniform_workload(12, 120, 5));
        sim.found_members(SENDER, 3, ms(20));
        sim.run_for(seconds(5));
        keep_one_share_short(&mut sim);
        (1..5).for_each(|to| _ = sim.send(SENDER, to, 500_000));
        assert!(sim.run_until(seconds(5), |sim| sim.unsettled(SENDER).filter(|it| it.keyed).count() == 4));
        strike(&mut sim, 0..4, Action::Kill);
        sim.set_filter(None);
        sim.run_for(ms(after_ms));
        sim.kill_member((SENDER, 0), true);
        sim.drop_from_view((SENDER, 0));
        assert_rescued_within(&mut sim, seconds(10));
    }
}

#[test]
fn a_file_goes_on_from_the_pieces_that_have_arrived() {
    let mut sim = pair();
    sim.send(SENDER, RECIPIENT, (16 << 20) + 5);
    assert!(sim.run_until(minutes(1), |sim| sim.header(RECIPIENT).inbox_pieces >= 2));
    strike(&mut sim, 0..4, Action::Kill);
    assert_rescued_within(&mut sim, seconds(20));
    assert!(count_of(&sim, "rescue") <= 3);
}

#[test]
fn each_leg_by_way_of_a_mailbox_is_rescued() {
    let mut workload = uniform_workload(12, 120, 3);
    workload.offices[RECIPIENT].mailbox = Some(MAILBOX);
    let mut sim = recipient_away(&workload);
    let row = sim.send(SENDER, RECIPIENT, 2_000_000);
    let strike_leg = |sim: &mut Sim, from, operators| {
        let has_left =
            |sim: &Sim| sim.unsettled(from).any(|it| it.stream.is_of_parcels() && it.keyed && it.body_len > 1 << 20);
        assert!((0..60_000).any(|_| sim.run_until(ms(5), has_left)));
        strike(sim, operators, Action::Kill);
    };
    strike_leg(&mut sim, SENDER, 0..2);
    await_held(&mut sim, &[row]);
    shift(&mut sim, RECIPIENT, Duration::ZERO);
    strike_leg(&mut sim, MAILBOX, 2..4);
    assert!(sim.run_until(seconds(10), |sim| sim.wait_of(row).is_some()));
    assert_eq!(count_of(&sim, "rescue"), 2);
    shift(&mut sim, SENDER, seconds(1));
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn with_no_safe_plan_mail_waits_and_arrives_within_five_seconds_of_the_relays_return() {
    for returning in [0..4, 0..1] {
        let mut sim = up(&uniform_workload(12, 54, 2));
        introduce(&mut sim);
        let row = under_way(&mut sim, 1, 100_000)[0];
        strike(&mut sim, 0..4, Action::Kill);
        sim.set_filter(None);
        sim.run_for(minutes(5));
        assert_eq!((sim.activity(row), count_of(&sim, "rescue")), (Some(Activity::Waiting(Reason::NoSafePlan)), 0));
        strike(&mut sim, returning, Action::Start);
        assert_all_delivered(&mut sim, seconds(5));
    }
}

#[test]
fn operators_that_answer_pings_and_drop_shares_are_planned_round() {
    let mut sim = pair();
    let jam = Jam::Drop { fraction: 1.0 };
    act(&mut sim, (0..120).filter(|relay| relay % 12 < 3).map(|relay| Action::Jam { relay, jam }));
    for limit in [seconds(10), seconds(2), seconds(2)] {
        let row = sim.send(SENDER, RECIPIENT, 20_000);
        assert_read_within(&mut sim, row, limit);
    }
    assert_eq!(count_of(&sim, "rescue"), 1);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn six_jammers_that_drop_all_and_come_and_go_set_off_no_rescue() {
    // The smallest fleet has no slack and no reserve.
    for relays in [36, 48, 120] {
        let (mut sim, mut random) = (up(&uniform_workload(12, relays, 2)), fastrand::Rng::with_seed(1));
        introduce(&mut sim);
        let jammers = || (0..6).map(|relay| Target::Node(Node::Relay(relay)));
        for _ in 0..10 {
            act(&mut sim, (0..6).map(|relay| Action::Jam { relay, jam: Jam::Drop { fraction: 1.0 } }));
            send_many(&mut sim, 3, random.usize(..100_000));
            sim.run_for(ms(random.u64(..200)));
            act(&mut sim, jammers().map(Action::Kill));
            sim.run_for(seconds(random.u64(..10)));
            act(&mut sim, jammers().map(Action::Start));
            sim.run_for(seconds(10));
        }
        assert_all_delivered(&mut sim, minutes(2));
        assert_eq!(count_of(&sim, "rescue"), 0, "among {relays} relays");
    }
}

#[test]
fn mail_that_no_plan_brings_is_rescued_ever_more_rarely_and_never_fails() {
    let mut sim = network(2);
    under_way(&mut sim, 1, 100);
    sim.run_for(minutes(30));
    assert!((5..=10).contains(&count_of(&sim, "rescue")), "{:?}", sim.counts());
    sim.set_filter(None);
    assert_all_delivered(&mut sim, seconds(15));
}

#[test]
fn mail_that_no_plan_brings_reads_stalled_and_its_office_warns() {
    let mut sim = network(2);
    let row = under_way(&mut sim, 1, 100)[0];
    sim.run_for(seconds(10));
    assert!(sim.run_until(seconds(50), |sim| sim.activity(row) == Some(Activity::Waiting(Reason::Stalled))));
    assert!(sim.run_until(seconds(5), |sim| count_of(sim, "stalled") > 0));
}

#[test]
fn a_rescue_with_no_room_for_its_key_waits_for_room_or_for_its_lanes() {
    let ends: [Event; 2] =
        [|sim| sim.set_faults(SENDER, |it| it.outbox_room = None), |sim| strike(sim, 0..4, Action::Start)];
    for end in ends {
        let mut sim = pair();
        under_way(&mut sim, 1, 300_000);
        sim.set_faults(SENDER, |office| office.outbox_room = Some(0));
        strike(&mut sim, 0..4, Action::Kill);
        sim.set_filter(None);
        sim.run_for(seconds(20));
        assert!(count_of(&sim, "key without room") > 0 && count_of(&sim, "rescue") == 0);
        end(&mut sim);
        assert_all_delivered(&mut sim, seconds(20));
    }
}

#[test]
fn both_checkers_catch_a_fault_that_is_planted_in_a_rescue() {
    for (bug, promise) in [(Bug::TooFewRelays, Promise::NeverWeaker), (Bug::RetryOffLedger, Promise::Secrecy)] {
        let mut sim = pair();
        under_way(&mut sim, 2, 300_000);
        strike(&mut sim, 0..4, Action::Kill);
        if bug == Bug::RetryOffLedger {
            assert!(sim.run_until(seconds(5), |sim| count_of(sim, "rescue") == 2));
        }
        plant(Some(bug));
        sim.run_for(seconds(3));
        plant(None);
        for breaches in [sim.breaches().to_vec(), check(sim.workload(), &sim.record()).breaches] {
            assert!(breaches.iter().any(|it| it.promise == promise && it.detail.contains("-r1")), "{bug:?}");
        }
    }
}

/// 2 MB over a satellite link, with so many operators killed after so long.
fn thin_link_struck(operators: usize, after: Duration) -> (Sim, usize) {
    let mut workload = uniform_workload(12, 240, 2);
    workload.offices[SENDER].up_mbit_s = 0.384;
    let mut sim = up(&workload);
    introduce(&mut sim);
    act(&mut sim, (6..12).map(|relay| Action::Jam { relay, jam: Jam::Drop { fraction: 1.0 } }));
    let row = sim.send(SENDER, RECIPIENT, 2_000_000);
    sim.run_for(after);
    strike(&mut sim, 0..operators, Action::Kill);
    (sim, row)
}

#[test]
fn a_message_that_has_mostly_arrived_is_sent_only_the_shares_that_it_lacks() {
    let [calm, struck] = [0, 4].map(|operators| {
        let (mut sim, _) = thin_link_struck(operators, seconds(35));
        assert_all_delivered(&mut sim, minutes(1));
        assert_eq!([count_of(&sim, "rescue"), count_of(&sim, "patch")], [u64::from(operators > 0); 2]);
        sim.pipes(Node::Office(SENDER)).0.bytes
    });
    assert!(struck < calm * 5 / 4, "{struck} bytes against {calm}");
}

/// A recipient that is short of disk does that.
fn drop_idle_shares(sim: &mut Sim) {
    sim.set_faults(RECIPIENT, |office| office.inbox_limit = Some(7 << 20));
    act(sim, [Action::Pause(office(SENDER))]);
    assert!(sim.run_until(seconds(20), |sim| sim.status(RECIPIENT).unwrap().counters.evictions > 0));
    act(sim, [Action::Resume(office(SENDER))]);
}

#[test]
fn a_patch_that_is_cut_short_gets_a_sibling_under_another_key() {
    let blows: [(Event, u64); 5] = [
        (|sim| restart(sim, SENDER), 2),
        (|sim| restart(sim, RECIPIENT), 2),
        (|sim| strike(sim, 2..4, Action::Kill), 2),
        (|sim| act(sim, [Action::Wipe { office: RECIPIENT }]), 2),
        (drop_idle_shares, 1),
    ];
    for (case, (blow, patches)) in blows.into_iter().enumerate() {
        let (mut sim, _) = thin_link_struck(2, seconds(2));
        assert!((0..600).any(|_| sim.run_until(ms(200), |sim| count_of(sim, "patch") == 1)));
        blow(&mut sim);
        assert_all_delivered(&mut sim, minutes(2));
        assert_eq!([count_of(&sim, "rescue"), count_of(&sim, "patch")], [2, patches], "case {case}");
    }
}

#[test]
fn a_hub_that_is_short_of_memory_rescues_a_bulletin_to_thin_links() {
    let mut workload = uniform_workload(12, 120, 13);
    workload.offices[1..].iter_mut().for_each(|office| office.down_mbit_s = 1.0);
    let mut sim = up(&workload);
    sim.configure(SENDER, |config| config.memory_bytes = 32 << 20);
    restart(&mut sim, SENDER);
    (1..13).for_each(|to| _ = sim.send(SENDER, to, 3_000_000));
    sim.run_for(seconds(10));
    strike(&mut sim, 0..4, Action::Kill);
    assert_rescued_within(&mut sim, minutes(2));
    assert_eq!(count_of(&sim, "rescue"), count_of(&sim, "patch"));
}

#[test]
#[ignore = "gives the figures of journal/rescues.md"]
fn cost_of_a_rescue_on_a_thin_link() {
    for (operators, after) in [(0, 0), (2, 2), (2, 20), (2, 35), (4, 2), (4, 20), (4, 35), (4, 45)] {
        let (mut sim, row) = thin_link_struck(operators, seconds(after));
        assert_all_delivered(&mut sim, minutes(5));
        let (wait, bytes) = (sim.wait_of(row).unwrap(), sim.pipes(Node::Office(SENDER)).0.bytes);
        println!(
            "{operators} operators after {after} s: {wait:.1?}, {bytes} bytes, {} rescues",
            count_of(&sim, "rescue")
        );
    }
}

/// Steady mail, six jammers, and up to six operators that go in one or two blows. An office may crash as they do.
fn play_outage(seed: u64) -> u64 {
    let mut random = fastrand::Rng::with_seed(fastrand::Rng::with_seed(seed).u64(..));
    let relays = 12 * random.usize(8..=20);
    let mut sim = Sim::new(&uniform_workload(12, relays, 3), Options::new(seed)).unwrap();
    sim.bring_up();
    for relay in random.choose_multiple(0..relays, 6) {
        let jams = [Jam::Drop { fraction: 1.0 }, Jam::Alter { fraction: 1.0 }, Jam::Hold { ms: 3000 }, Jam::Replay];
        act(&mut sim, [Action::Jam { relay, jam: random.choice(jams).unwrap() }]);
    }
    let (first, lost) = (random.usize(..6), random.usize(2..=6));
    let blows = [(20, first..first + lost), (random.usize(20..50), first + lost..first + 6)];
    let crash = random.bool().then(|| (random.usize(20..40), random.usize(..3)));
    for tick in 0..80 {
        let (from, bytes) = (random.usize(..3), 100 << random.u8(..13));
        let mail = Mail { channel: random.bool().then_some(0), ..Mail::default() };
        sim.send_as(from, (from + random.usize(1..3)) % 3, bytes, mail);
        sim.run_for(ms(random.u64(..30)));
        for (_, operators) in blows.iter().filter(|(at, _)| *at == tick) {
            strike(&mut sim, operators.clone(), random.choice(BLOWS).unwrap());
        }
        crash.filter(|(at, _)| *at == tick).into_iter().for_each(|(_, office)| restart(&mut sim, office));
        sim.run_for(ms(85));
    }
    sim.settle(minutes(2));
    let longest = (0..80).map(|row| sim.wait_of(row).unwrap_or(Duration::MAX)).max().unwrap();
    assert!(longest < seconds(10), "seed {seed}: a message waited {longest:?}");
    assert_no_breach(&mut sim);
    count_of(&sim, "rescue")
}

#[test]
fn outages_drawn_at_random_fail_nothing_and_stall_nothing_for_long() {
    let seeds = std::env::var("OUTAGE_SEEDS").map_or(24, |count| count.parse().unwrap());
    assert!((0..seeds).map(play_outage).sum::<u64>() >= seeds);
}
