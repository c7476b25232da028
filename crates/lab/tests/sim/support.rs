use splitmesh_lab::check::check;
use splitmesh_lab::sim::{Options, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node, Target, Workload};
use splitmesh_protocol::Progress;
use splitmesh_protocol::wire::{Frame, ShareHeader};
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

/// The share in a frame that a relay hands to an office.
pub fn delivered_share(frame: &Frame) -> Option<ShareHeader> {
    match frame {
        Frame::Deliver { body, .. } => ShareHeader::peek(body),
        _ => None,
    }
}

/// Lets no message of `SENDER` get its last share, however often that is sent.
pub fn keep_one_share_short(sim: &mut Sim) {
    sim.set_filter(Some(Box::new(|_, frame| match (frame, delivered_share(frame)) {
        (Frame::Deliver { from, .. }, Some(share)) if from.0 as usize == SENDER => {
            usize::from(share.index) + 1 < share.shape.needed()
        }
        _ => true,
    })));
}

/// By the simulator's checker, and by the lab's own check of the record.
#[track_caller]
pub fn assert_no_breach(sim: &mut Sim) {
    let mut breaches = sim.breaches().to_vec();
    breaches.extend(check(sim.workload(), &sim.record()).breaches);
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
