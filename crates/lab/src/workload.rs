//! A network, its traffic and its faults. Regions, operators, relays and offices are named by their place in a list.

mod read;
mod write;

use serde::{Deserialize, Serialize};
use splitmesh_group::Spread;

const HUB_MBIT_S: f64 = 100.0;
/// A hub's link is at least this many times the median office's, so that fast links everywhere make no hubs.
const HUB_OVER_MEDIAN: f64 = 4.0;
/// So few offices can all link to every relay.
const FEW_OFFICES: usize = 8;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Workload {
    pub regions: Vec<String>,
    /// One way, by region and region.
    pub delays_ms: Vec<Vec<f64>>,
    pub operators: Vec<Operator>,
    /// Those of `relays.csv`, and then those that join.
    pub relays: Vec<Relay>,
    pub offices: Vec<Office>,
    /// The names of those that the traffic uses.
    pub channels: Vec<String>,
    pub traffic: Vec<Message>,
    pub faults: Vec<Fault>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Operator {
    pub name: String,
    /// Itself, unless `owners.csv` says otherwise.
    pub owner: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Relay {
    pub name: String,
    pub operator: usize,
    pub region: usize,
    pub mbit_s: f64,
    /// Its slot at its operator. One that joins takes over from one that has left, if there is one.
    pub slot: u16,
    pub joins_later: bool,
    pub claims: Claims,
}

/// What a relay says of itself when it enrols, in place of the truth.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Claims {
    pub site: Option<String>,
    pub mbit_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Office {
    pub name: String,
    pub region: usize,
    pub up_mbit_s: f64,
    pub down_mbit_s: f64,
    pub delay_ms: f64,
    pub blocked_operators: Vec<usize>,
    /// 1 is a plain office.
    pub members: u16,
    /// How many members may be lost at once. By default, the most that their number allows.
    pub tolerates: Option<u8>,
    pub sites: Sites,
    pub mailbox: Option<usize>,
}

/// Where an office's members stand, and what lies between them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sites {
    pub zones: Option<u16>,
    /// One way.
    pub zone_delay_ms: f64,
    /// Of each member, each way, to and from all the others together.
    pub member_mbit_s: Option<f64>,
}

impl Office {
    /// Members count from 0 and zones from 1. They are dealt in runs, as 1 1 2 2 3 3.
    pub fn zone_of(&self, member: u16) -> Option<u16> {
        self.sites.zones.map(|zones| member * zones / self.members + 1)
    }

    /// What its members come to, once all have joined.
    pub fn spread(&self) -> Spread {
        let sizes = self.sites.zones.map(|zones| (1..=zones).map(|zone| self.members_in(zone).len()).collect());
        Spread::over(&sizes.unwrap_or(vec![1; self.members.into()]), self.tolerates.unwrap_or(2))
    }

    pub fn members_in(&self, zone: u16) -> Vec<u16> {
        (0..self.members).filter(|&member| self.zone_of(member) == Some(zone)).collect()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Message {
    pub at_ms: f64,
    pub from: usize,
    pub to: usize,
    pub bytes: usize,
    /// `None` is the default channel.
    pub channel: Option<usize>,
    pub priority: Priority,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    Urgent,
    #[default]
    Normal,
    Bulk,
}

impl Priority {
    pub fn name(self) -> &'static str {
        match self {
            Self::Urgent => "urgent",
            Self::Normal => "normal",
            Self::Bulk => "bulk",
        }
    }
}

/// Sender, recipient, channel and priority: messages that agree in all four are delivered in send order.
pub type Stream = (usize, usize, Option<usize>, Priority);

impl Message {
    pub fn stream(&self) -> Stream {
        (self.from, self.to, self.channel, self.priority)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    pub at_ms: f64,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Jam {
        relay: usize,
        jam: Jam,
    },
    Honest {
        relay: usize,
    },
    Leave {
        relay: usize,
    },
    Join {
        relay: usize,
    },
    Kill(Target),
    /// A clean stop, as by SIGTERM.
    Stop(Target),
    Start(Target),
    Pause(Target),
    Resume(Target),
    Cut(Target),
    Heal(Target),
    Snapshot {
        office: usize,
    },
    Restore {
        office: usize,
    },
    Wipe {
        office: usize,
    },
    Skew {
        office: usize,
        ms: i64,
    },
    /// From now on the office cannot reach these operators, one bit each, besides those that it never could.
    Block {
        office: usize,
        operators: u64,
    },
    /// To one member of an office, counted from 0, and not to the office.
    OnMember {
        office: usize,
        member: u16,
        fault: ProcessFault,
    },
}

/// What can be done to one process and its disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ProcessFault {
    Kill,
    Stop,
    Start,
    Pause,
    Resume,
    Cut,
    Heal,
    Snapshot,
    Restore,
    Wipe,
    Skew { ms: i64 },
}

impl Action {
    /// What it does to each process of a target, if it is such an action.
    pub fn on_processes(self) -> Option<(Target, ProcessFault)> {
        let whole = |office| Target::Node(Node::Office(office));
        Some(match self {
            Self::Kill(target) => (target, ProcessFault::Kill),
            Self::Stop(target) => (target, ProcessFault::Stop),
            Self::Start(target) => (target, ProcessFault::Start),
            Self::Pause(target) => (target, ProcessFault::Pause),
            Self::Resume(target) => (target, ProcessFault::Resume),
            Self::Cut(target) => (target, ProcessFault::Cut),
            Self::Heal(target) => (target, ProcessFault::Heal),
            Self::Snapshot { office } => (whole(office), ProcessFault::Snapshot),
            Self::Restore { office } => (whole(office), ProcessFault::Restore),
            Self::Wipe { office } => (whole(office), ProcessFault::Wipe),
            Self::Skew { office, ms } => (whole(office), ProcessFault::Skew { ms }),
            _ => return None,
        })
    }
}

/// Whether the bits of an [`Action::Block`] name this operator.
pub fn is_among(operators: u64, operator: usize) -> bool {
    operator < u64::BITS as usize && operators >> operator & 1 == 1
}

/// One way for a relay to misbehave.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Jam {
    Drop {
        fraction: f64,
    },
    Alter {
        fraction: f64,
    },
    Hold {
        ms: u64,
    },
    Replay,
    Forge,
    Misroute,
    /// Answers pings before they come, to pass for the nearest relay.
    EarlyPong,
    /// Drops this fraction of control frames, and no share.
    DropControl {
        fraction: f64,
    },
    /// Drops receipts, and holds answers for as long as it can without the ask being sent again.
    Stall,
    /// Confines what it does to frames to those between these two offices.
    Pick {
        offices: [usize; 2],
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Node(Node),
    /// Stands for all its relays.
    Operator(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    Relay(usize),
    Office(usize),
}

/// A relay, a plain office, or one member of an office.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Process {
    pub node: Node,
    /// From 0.
    pub member: u16,
}

impl From<Node> for Process {
    fn from(node: Node) -> Self {
        Self { node, member: 0 }
    }
}

impl Workload {
    pub fn processes_of(&self, node: Node) -> impl Iterator<Item = Process> + use<> {
        let members = if let Node::Office(office) = node { self.offices[office].members } else { 1 };
        (0..members).map(move |member| Process { node, member })
    }

    pub fn processes(&self) -> impl Iterator<Item = Process> {
        self.nodes().flat_map(|node| self.processes_of(node))
    }

    pub fn is_member(&self, process: Process) -> bool {
        self.processes_of(process.node).nth(1).is_some()
    }

    /// `hq`, or `hq#2` for its second member.
    pub fn name_of_process(&self, process: Process) -> String {
        let name = self.name_of(process.node);
        if self.is_member(process) { format!("{name}#{}", process.member + 1) } else { name.to_owned() }
    }

    /// Every relay, also those yet to join, and then every office.
    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.relays.len()).map(Node::Relay).chain((0..self.offices.len()).map(Node::Office))
    }

    /// A node's place in [`Self::nodes`].
    pub fn place_of(&self, node: Node) -> usize {
        match node {
            Node::Relay(relay) => relay,
            Node::Office(office) => self.relays.len() + office,
        }
    }

    pub fn name_of(&self, node: Node) -> &str {
        match node {
            Node::Relay(relay) => &self.relays[relay].name,
            Node::Office(office) => &self.offices[office].name,
        }
    }

    /// The name of the office's mailbox.
    pub fn mailbox_of(&self, office: usize) -> Option<String> {
        self.offices[office].mailbox.map(|mailbox| self.offices[mailbox].name.clone())
    }

    pub fn channel_of(&self, message: &Message) -> Option<&str> {
        message.channel.map(|channel| self.channels[channel].as_str())
    }

    /// The nodes that a target stands for, with relays that have left or are yet to join.
    pub fn nodes_of(&self, target: Target) -> Vec<Node> {
        match target {
            Target::Node(node) => vec![node],
            Target::Operator(operator) => {
                (0..self.relays.len()).filter(|&r| self.relays[r].operator == operator).map(Node::Relay).collect()
            }
        }
    }

    /// The processes that an action falls on, and what it does to each. `None` for a relay's own actions.
    pub fn processes_struck_by(&self, action: Action) -> Option<(Vec<Process>, ProcessFault)> {
        if let Action::OnMember { office, member, fault } = action {
            return Some((vec![Process { node: Node::Office(office), member }], fault));
        }
        let (target, fault) = action.on_processes()?;
        Some((self.nodes_of(target).into_iter().flat_map(|node| self.processes_of(node)).collect(), fault))
    }

    /// For each office, whether a deployment would set it up as a hub. That follows from links, never from traffic.
    pub fn hubs(&self) -> Vec<bool> {
        let rates: Vec<_> = self.offices.iter().map(|office| office.up_mbit_s.min(office.down_mbit_s)).collect();
        let mut sorted = rates.clone();
        sorted.sort_by(f64::total_cmp);
        let stands_out = |rate: f64| rates.len() <= FEW_OFFICES || rate >= HUB_OVER_MEDIAN * sorted[rates.len() / 2];
        rates.iter().map(|&rate| rate >= HUB_MBIT_S && stands_out(rate)).collect()
    }

    pub fn cuts_or_blocks(&self) -> bool {
        use Action::{Block, Cut, OnMember};
        let silences = |action| matches!(action, Cut(_) | Block { .. } | OnMember { fault: ProcessFault::Cut, .. });
        self.faults.iter().any(|fault| silences(fault.action))
            || self.offices.iter().any(|office| !office.blocked_operators.is_empty())
    }

    /// When the last message is due, or the last fault if that is later.
    pub fn last_event_ms(&self) -> f64 {
        self.last_due_ms().max(self.faults.last().map_or(0.0, |fault| fault.at_ms))
    }

    pub fn last_due_ms(&self) -> f64 {
        self.traffic.last().map_or(0.0, |message| message.at_ms)
    }
}

#[cfg(test)]
pub(crate) mod tests;
