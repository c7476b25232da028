//! A deterministic simulator: the production offices and relays under virtual time, with model disks, links and
//! clients. The same seed replays exactly.

mod ageing;
mod bottleneck;
mod checker;
mod context;
mod disk;
mod events;
mod explore;
mod faults;
mod figures;
mod host;
mod keys;
mod member;
mod members;
mod network;
mod office;
mod pipe;
mod play;
mod processor;
mod relay;
mod request;
mod sockets;
mod splits;
mod thief;
mod users;
mod world;

pub use ageing::{AgeArgs, age};
pub use bottleneck::{Bottleneck, PacketCounts};
pub use context::CrashPoint;
pub use explore::{
    ExploreArgs, Findings, explore, explore_seed, explore_wide_seed, explore_with, has_mailboxes, parse_seeds,
};
pub use members::Seat;
pub use network::{Filter, Impairment};
pub use office::{Answer, MachineFaults, Reader};
pub use pipe::Pipe;
pub use play::{SimArgs, simulate};
pub use thief::Thief;
pub use users::Mail;
pub use world::{Options, Sim};

use crate::workload::{Office, Operator, Relay, Workload};

/// One region, relays dealt to the operators in turn, offices on 20 Mbit/s, and no traffic or faults.
pub fn uniform_workload(operators: usize, relays: usize, offices: usize) -> Workload {
    let relay = |n| Relay {
        name: format!("relay-{n}"),
        operator: n % operators,
        region: 0,
        mbit_s: 1000.0,
        slot: (n / operators) as u16,
        joins_later: false,
        claims: Default::default(),
    };
    let office = |n| Office {
        name: format!("office-{n}"),
        region: 0,
        up_mbit_s: 20.0,
        down_mbit_s: 20.0,
        delay_ms: 5.0,
        blocked_operators: Vec::new(),
        members: 1,
        tolerates: None,
        sites: Default::default(),
        mailbox: None,
    };
    Workload {
        regions: vec!["near".into()],
        delays_ms: vec![vec![5.0]],
        operators: (0..operators).map(|owner| Operator { name: format!("operator-{owner}"), owner }).collect(),
        relays: (0..relays).map(relay).collect(),
        offices: (0..offices).map(office).collect(),
        ..Workload::default()
    }
}
