//! What the workload's faults did to each office, which is all that can excuse anything.

use crate::record::RunFacts;
use crate::workload::{Action, Node, Target, Workload};
use rustc_hash::FxHashMap;

/// A fault takes effect a little after its time, and a client notes an answer a little after the office gave it.
pub const SLACK_MS: f64 = 2_000.0;

/// At `to_ms` an office forgot all that it had learned since `from_ms`.
#[derive(Clone, Copy)]
struct Rollback {
    from_ms: f64,
    to_ms: f64,
    restored: bool,
}

/// A start of an office after time 0.
#[derive(Clone, Copy)]
pub struct Start {
    pub at_ms: f64,
    /// When the run before it ended.
    pub down_ms: f64,
    /// That run was stopped cleanly, and the disk is as it left it.
    pub clean: bool,
}

#[derive(Clone, Default)]
struct OfficeHistory {
    starts: Vec<Start>,
    rollbacks: Vec<Rollback>,
    snapshot_ms: f64,
    /// Since when, and whether it stopped cleanly.
    down: Option<(f64, bool)>,
    paused: bool,
}

pub struct History {
    offices: Vec<OfficeHistory>,
    /// Whether a share could have been sent and never have reached its first relay.
    pub loses_frames: bool,
}

impl History {
    pub fn of(workload: &Workload, run: &RunFacts) -> Self {
        let mut offices = vec![OfficeHistory::default(); workload.offices.len()];
        for fault in &workload.faults {
            match fault.action {
                Action::Snapshot { office } => offices[office].snapshot_ms = fault.at_ms,
                Action::Restore { office } => offices[office].roll_back(fault.at_ms, true),
                Action::Wipe { office } => offices[office].roll_back(fault.at_ms, false),
                Action::Kill(Target::Node(Node::Office(office))) => offices[office].stop(fault.at_ms, false),
                Action::Stop(Target::Node(Node::Office(office))) => offices[office].stop(fault.at_ms, true),
                Action::Start(Target::Node(Node::Office(office))) => offices[office].start(fault.at_ms),
                Action::Pause(Target::Node(Node::Office(office))) => offices[office].paused = true,
                Action::Resume(Target::Node(Node::Office(office))) => offices[office].paused = false,
                _ => {}
            }
        }
        let places: FxHashMap<_, _> = workload.offices.iter().map(|office| &office.name).zip(0..).collect();
        for (name, at_ms) in &run.unplanned_starts {
            let start = Start { at_ms: *at_ms, down_ms: *at_ms, clean: false };
            places.get(name).into_iter().for_each(|&office: &usize| offices[office].starts.push(start));
        }
        let loses_frames = workload.faults.iter().any(|fault| {
            use Action::{Cut, Kill, Leave, Pause, Restore, Stop, Wipe};
            matches!(fault.action, Leave { .. } | Kill(_) | Stop(_) | Pause(_) | Cut(_) | Restore { .. } | Wipe { .. })
        });
        Self { offices, loses_frames }
    }

    pub fn starts(&self, office: usize) -> &[Start] {
        &self.offices[office].starts
    }

    /// How often the office was wiped or restored between these two times.
    pub fn disks_lost_between(&self, office: usize, earliest_ms: f64, latest_ms: f64) -> usize {
        let window = earliest_ms - SLACK_MS..=latest_ms + SLACK_MS;
        self.offices[office].rollbacks.iter().filter(|rollback| window.contains(&rollback.to_ms)).count()
    }

    /// Whether the office may have forgotten something that it learned between these two times.
    pub fn may_have_forgotten(&self, office: usize, earliest_ms: f64, latest_ms: f64) -> bool {
        let overlaps = |r: &Rollback| r.from_ms <= latest_ms + SLACK_MS && earliest_ms <= r.to_ms + SLACK_MS;
        self.offices[office].rollbacks.iter().any(overlaps)
    }

    /// How often the office went back to a copy that held a message due at `due_ms`.
    pub fn times_restored_with(&self, office: usize, due_ms: f64) -> usize {
        self.offices[office].rollbacks.iter().filter(|r| r.restored && due_ms <= r.from_ms + SLACK_MS).count()
    }

    /// Whether its clients could not reach it when the run ended.
    pub fn ends_down(&self, office: usize) -> bool {
        self.offices[office].down.is_some() || self.offices[office].paused
    }
}

impl OfficeHistory {
    fn stop(&mut self, at_ms: f64, clean: bool) {
        (self.down, self.paused) = (self.down.or(Some((at_ms, clean))), false);
    }

    /// Starting an office that should be running brings it back if it has crashed.
    fn start(&mut self, at_ms: f64) {
        let (down_ms, clean) = self.down.take().unwrap_or((at_ms, false));
        self.starts.push(Start { at_ms, down_ms, clean });
    }

    fn roll_back(&mut self, to_ms: f64, restored: bool) {
        let from_ms = if restored { self.snapshot_ms } else { 0.0 };
        self.rollbacks.push(Rollback { from_ms, to_ms, restored });
        (self.down, self.paused) = (None, false);
        self.start(to_ms);
    }
}
