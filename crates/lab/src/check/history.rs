//! What the workload's faults did to each office, which is all that can excuse anything.

use crate::workload::{Action, Node, Target, Workload};

/// A fault takes effect a little after its time, and a client notes an answer a little after the office gave it.
const SLACK_MS: f64 = 2_000.0;

/// At `to_ms` an office forgot all that it had learned since `from_ms`.
#[derive(Clone, Copy)]
struct Rollback {
    from_ms: f64,
    to_ms: f64,
    restored: bool,
}

#[derive(Clone, Default)]
struct OfficeHistory {
    rollbacks: Vec<Rollback>,
    snapshot_ms: f64,
    killed: bool,
    paused: bool,
}

pub struct History {
    offices: Vec<OfficeHistory>,
    /// Whether a share could have been sent and never have reached its first relay.
    pub loses_frames: bool,
}

impl History {
    pub fn of(workload: &Workload) -> Self {
        let mut offices = vec![OfficeHistory::default(); workload.offices.len()];
        for fault in &workload.faults {
            match fault.action {
                Action::Snapshot { office } => offices[office].snapshot_ms = fault.at_ms,
                Action::Restore { office } => offices[office].roll_back(fault.at_ms, true),
                Action::Wipe { office } => offices[office].roll_back(fault.at_ms, false),
                Action::Kill(Target::Node(Node::Office(office))) => {
                    (offices[office].killed, offices[office].paused) = (true, false);
                }
                Action::Start(Target::Node(Node::Office(office))) => offices[office].killed = false,
                Action::Pause(Target::Node(Node::Office(office))) => offices[office].paused = true,
                Action::Resume(Target::Node(Node::Office(office))) => offices[office].paused = false,
                _ => {}
            }
        }
        let loses_frames = workload.faults.iter().any(|fault| {
            use Action::{Cut, Kill, Leave, Pause, Restore, Wipe};
            matches!(fault.action, Leave { .. } | Kill(_) | Pause(_) | Cut(_) | Restore { .. } | Wipe { .. })
        });
        Self { offices, loses_frames }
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
        self.offices[office].killed || self.offices[office].paused
    }
}

impl OfficeHistory {
    fn roll_back(&mut self, to_ms: f64, restored: bool) {
        let from_ms = if restored { self.snapshot_ms } else { 0.0 };
        self.rollbacks.push(Rollback { from_ms, to_ms, restored });
        (self.killed, self.paused) = (false, false);
    }
}
