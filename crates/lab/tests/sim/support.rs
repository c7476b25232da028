use splitmesh_flow::Policy;
use splitmesh_lab::check::{Promise, check};
use splitmesh_lab::sim::{Options, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node, Target, Workload};
use splitmesh_protocol::store::Progress;
use splitmesh_protocol::wire::{Body, Control, Frame};
use std::time::Duration;

pub const SENDER: usize = 0;
pub const RECIPIENT: usize = 1;

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn minutes(count: u64) -> Duration {
    seconds(60 * count)
}

pub fn office(office: usize) -> Target {
    Target::Node(Node::Office(office))
}

pub fn up(workload: &Workload) -> Sim {
    let mut sim = Sim::new(workload, Options::new(1)).unwrap();
    sim.bring_up();
    sim
}

/// 72 relays of 12 operators, under the real policy.
pub fn network(offices: usize) -> Sim {
    up(&uniform_workload(12, 72, offices))
}

/// Six relays under a small policy, for tests that are not about plans.
pub fn small_network(offices: usize) -> Sim {
    let mut options = Options::new(1);
    options.deployment.policy = Policy { spies: 1, jammers: 1 };
    let mut sim = Sim::new(&uniform_workload(3, 6, offices), options).unwrap();
    sim.bring_up();
    sim
}

pub fn act(sim: &mut Sim, actions: impl IntoIterator<Item = Action>) {
    actions.into_iter().for_each(|action| sim.act(action).unwrap());
}

pub fn restart(sim: &mut Sim, which: usize) {
    act(sim, [Action::Kill(office(which)), Action::Start(office(which))]);
}

pub fn send_many(sim: &mut Sim, count: usize, bytes: usize) -> Vec<usize> {
    (0..count).map(|_| sim.send(SENDER, RECIPIENT, bytes)).collect()
}

/// Gets one message through, so that the pair is past its first contact.
pub fn introduce(sim: &mut Sim) -> usize {
    let row = sim.send(SENDER, RECIPIENT, 10);
    assert!(sim.settle(minutes(1)));
    row
}

pub fn rows_read(sim: &Sim) -> Vec<usize> {
    sim.readings().map(|(row, _)| row).collect()
}

pub fn count_of(sim: &Sim, mark: &str) -> u64 {
    sim.counts().get(mark).copied().unwrap_or(0)
}

/// Lets no message of `SENDER` get its last share, however often that is sent.
pub fn keep_one_share_short(sim: &mut Sim) {
    sim.set_filter(Some(Box::new(|_, frame| {
        let Frame::Deliver { from, body, .. } = frame else { return true };
        let Ok(Body::Shares(shares)) = Body::parse(body) else { return true };
        from.0 as usize != SENDER || usize::from(shares.index) + 1 < shares.manifest().unwrap().train.shape().needed()
    })));
}

/// Lets through only those control frames from one office to the other that `passes`.
pub fn filter_control(sim: &mut Sim, from: usize, to: usize, passes: impl Fn(Control) -> bool + Send + Sync + 'static) {
    let key = sim.key_between(from, to).unwrap();
    sim.set_filter(Some(Box::new(move |_, frame| {
        let Frame::Deliver { body, .. } = frame else { return true };
        let Ok(Body::Control(sealed)) = Body::parse(body) else { return true };
        sealed.open(&key).is_none_or(|control| passes(control.unwrap()))
    })));
}

#[track_caller]
pub fn assert_read_within(sim: &mut Sim, row: usize, limit: Duration) {
    sim.run_until(limit + minutes(10), |sim| sim.wait_of(row).is_some());
    assert!(sim.wait_of(row).is_some_and(|wait| wait <= limit), "{:?}, {:?}", sim.wait_of(row), sim.activity(row));
}

/// By the simulator's checker, and by the lab's own check of the record.
#[track_caller]
pub fn assert_no_breach(sim: &mut Sim) {
    let mut breaches = sim.breaches().to_vec();
    breaches.extend(check(sim.workload(), &sim.record()).breaches);
    assert!(breaches.is_empty(), "{breaches:#?}");
}

/// The same on a [`small_network`]. The lab's check judges plans by the real policy, so it is held to the other promises.
#[track_caller]
pub fn assert_no_breach_of_small_policy(sim: &mut Sim) {
    let mut breaches = check(sim.workload(), &sim.record()).breaches;
    breaches.retain(|breach| ![Promise::Secrecy, Promise::NeverWeaker].contains(&breach.promise));
    breaches.extend_from_slice(sim.breaches());
    assert!(breaches.is_empty(), "{breaches:#?}");
}

/// Every row so far is read once, in order, and its sender learns of it.
#[track_caller]
pub fn assert_all_delivered(sim: &mut Sim, within: Duration) {
    let settled = sim.settle(within);
    let rows = 0..sim.workload().traffic.len();
    let late = rows.clone().find(|&row| sim.progress(row) != Some(Progress::Collected));
    assert!(settled && late.is_none(), "{:?}", late.map(|row| (row, sim.progress(row), sim.activity(row))));
    assert_eq!(sim.readings().len(), rows.len());
    assert_no_breach(sim);
}
