//! What the workload's faults did to each office, which is all that can excuse anything.

use crate::record::RunFacts;
use crate::workload::{Action, Node, Office, ProcessFault, Target, Workload};
use rustc_hash::{FxHashMap, FxHashSet};

/// A fault takes effect a little after its time, and a client notes an answer a little after the office gave it.
pub const SLACK_MS: f64 = 2_000.0;

/// Members whose hosts come back within this time of each other may have been down together.
const SAME_POWER_CUT_MS: f64 = 30_000.0;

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

#[derive(Clone, Copy, PartialEq)]
enum MemberState {
    Running,
    Unreachable,
    Down,
}

#[derive(Clone, Default)]
struct OfficeHistory {
    starts: Vec<Start>,
    rollbacks: Vec<Rollback>,
    snapshot_ms: f64,
    /// Since when, and whether it stopped cleanly.
    down: Option<(f64, bool)>,
    paused: bool,
    members: Vec<MemberState>,
}

pub struct History {
    offices: Vec<OfficeHistory>,
    /// Whether a share could have been sent and never have reached its first relay.
    pub loses_frames: bool,
    /// How many relays ever jammed, if nothing else went wrong.
    pub only_jammers: Option<usize>,
}

impl History {
    pub fn of(workload: &Workload, run: &RunFacts) -> Self {
        let running = |members: u16| vec![MemberState::Running; members.into()];
        let unstruck = |office: &Office| OfficeHistory { members: running(office.members), ..Default::default() };
        let mut offices: Vec<_> = workload.offices.iter().map(unstruck).collect();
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
                Action::OnMember { office, member, fault: struck } => {
                    offices[office].strike(member, struck, fault.at_ms)
                }
                _ => {}
            }
        }
        let places: FxHashMap<_, _> = workload.offices.iter().map(|office| &office.name).zip(0..).collect();
        for (name, at_ms) in &run.unplanned_starts {
            let start = Start { at_ms: *at_ms, down_ms: *at_ms, clean: false };
            places.get(name).into_iter().for_each(|&office: &usize| offices[office].starts.push(start));
        }
        for (place, office) in offices.iter_mut().enumerate().filter(|(_, office)| office.members.len() > 1) {
            let names = workload.processes_of(Node::Office(place)).map(|process| workload.name_of_process(process));
            let times_of = |name| run.unplanned_starts.iter().filter(move |start| start.0 == name).map(|start| start.1);
            office.start_if_most_did(&names.map(|name| times_of(name).collect()).collect::<Vec<_>>());
        }
        let loses_frames = workload.faults.iter().any(|fault| {
            use ProcessFault::{Cut, Kill, Pause, Restore, Stop, Wipe};
            matches!(fault.action, Action::Leave { .. })
                || matches!(
                    workload.processes_struck_by(fault.action),
                    Some((_, Kill | Stop | Pause | Cut | Restore | Wipe))
                )
        });
        let mut jammers = FxHashSet::default();
        let is_calm = workload.faults.iter().all(|fault| match fault.action {
            Action::Jam { relay, .. } | Action::Honest { relay } => {
                jammers.insert(relay);
                true
            }
            _ => false,
        });
        let has_lost_nodes = !run.crashes.is_empty() || !run.unplanned_starts.is_empty() || run.taps_incomplete;
        let is_calm = is_calm && !has_lost_nodes && !run.has_unlisted_faults;
        Self { offices, loses_frames, only_jammers: is_calm.then_some(jammers.len()) }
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
        let office = &self.offices[office];
        office.down.is_some() || office.paused || 2 * office.count(MemberState::Running) <= office.members.len()
    }
}

impl OfficeHistory {
    fn count(&self, state: MemberState) -> usize {
        self.members.iter().filter(|member| **member == state).count()
    }

    /// A member's fault excuses nothing. Only with most members down at once has the office itself stopped.
    fn strike(&mut self, member: u16, fault: ProcessFault, at_ms: f64) {
        let states: &[MemberState] = match fault {
            ProcessFault::Kill | ProcessFault::Stop => &[MemberState::Down],
            ProcessFault::Pause | ProcessFault::Cut => &[MemberState::Unreachable],
            ProcessFault::Start | ProcessFault::Resume | ProcessFault::Heal => &[MemberState::Running],
            ProcessFault::Restore | ProcessFault::Wipe => &[MemberState::Down, MemberState::Running],
            ProcessFault::Snapshot | ProcessFault::Skew { .. } => &[],
        };
        for &state in states {
            self.members[usize::from(member)] = state;
            if 2 * self.count(MemberState::Down) > self.members.len() {
                self.stop(at_ms, false);
            } else if self.down.is_some() && self.count(MemberState::Down) == 0 {
                self.start(at_ms);
            }
        }
    }

    /// `starts` has, for each member, when its host came back.
    fn start_if_most_did(&mut self, starts: &[Vec<f64>]) {
        for &at_ms in starts.iter().flatten() {
            let lately =
                |times: &&Vec<f64>| times.iter().any(|time| (at_ms - SAME_POWER_CUT_MS..=at_ms).contains(time));
            if 2 * starts.iter().filter(lately).count() > starts.len() {
                self.starts.push(Start { at_ms, down_ms: at_ms, clean: false });
            }
        }
    }

    fn stop(&mut self, at_ms: f64, clean: bool) {
        (self.down, self.paused) = (self.down.or(Some((at_ms, clean))), false);
    }

    /// Starting an office that should be running brings it back if it has crashed.
    fn start(&mut self, at_ms: f64) {
        let (down_ms, clean) = self.down.take().unwrap_or((at_ms, false));
        self.starts.push(Start { at_ms, down_ms, clean });
        self.members.fill(MemberState::Running);
    }

    fn roll_back(&mut self, to_ms: f64, restored: bool) {
        let from_ms = if restored { self.snapshot_ms } else { 0.0 };
        self.rollbacks.push(Rollback { from_ms, to_ms, restored });
        (self.down, self.paused) = (None, false);
        self.start(to_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::parse;

    const HQ: usize = 3;

    fn history(faults: &str, unplanned: &[(&str, f64)]) -> History {
        let unplanned_starts = unplanned.iter().map(|&(name, at_ms)| (name.to_owned(), at_ms)).collect();
        History::of(&parse(12, "", faults).unwrap(), &RunFacts { unplanned_starts, ..RunFacts::default() })
    }

    #[test]
    fn one_members_faults_excuse_nothing() {
        let faults = "1,snapshot,hq#2,\n2,wipe,hq#1,\n3,restore,hq#2,\n4,kill,hq#3,\n";
        let history = history(faults, &[("hq#1", 5.0), ("hq#1", 6.0), ("hq#2", 90_000.0)]);
        assert!(history.starts(HQ).is_empty() && !history.ends_down(HQ));
        assert!(!history.may_have_forgotten(HQ, 0.0, 10.0));
    }

    #[test]
    fn an_office_crashes_when_most_of_its_members_do() {
        let killed = "1,kill,hq#1,\n2,kill,hq#2,\n3,start,hq#1,\n";
        let times = |history: History| Vec::from_iter(history.starts(HQ).iter().map(|it| (it.down_ms, it.at_ms)));
        assert!(history(killed, &[]).ends_down(HQ));
        assert_eq!(times(history(&format!("{killed}4,start,hq#2,\n"), &[])), [(2.0, 4.0)]);
        assert_eq!(times(history("", &[("hq#1", 5.0), ("hq#3", 7.0)])), [(7.0, 7.0)]);
    }
}
