//! Draws a small network in which every two offices have a safe plan.
//!
//! Most have a small policy, so that a dozen relays are as tight as 36 are under the real one.

use crate::sim::{Options, Sim, uniform_workload};
use crate::workload::Claims;
use anyhow::Result;
use fastrand::Rng;
use splitmesh_flow::Policy;
use std::collections::BTreeMap;

pub struct Fleet {
    pub policy: Policy,
    pub offices: usize,
    pub operators: usize,
    /// As many relays as may jam. In a test of isolation they may have lied about themselves.
    pub jammers: Vec<usize>,
    /// Offices 2 and 3 are then there to be the mailboxes of the first two.
    pub has_mailboxes: bool,
    pub is_wide: bool,
    /// How many relays of each operator every office links to, at the least.
    links_each: usize,
    blocked: Vec<Option<usize>>,
}

impl Fleet {
    /// Whether every pair has enough relays outside its largest owner, given each operator's owner.
    pub fn is_safe_under(&self, owners: &[usize]) -> bool {
        let pair_is_safe = |a: Option<usize>, b: Option<usize>| {
            let mut relays: BTreeMap<usize, usize> = BTreeMap::new();
            for operator in (0..self.operators).filter(|&operator| ![a, b].contains(&Some(operator))) {
                *relays.entry(owners[operator]).or_default() += self.links_each;
            }
            relays.values().sum::<usize>() - relays.values().max().unwrap_or(&0) >= fewest_relays(self.policy)
        };
        self.blocked.iter().all(|&a| self.blocked.iter().all(|&b| pair_is_safe(a, b)))
    }
}

/// Outside the largest owner: the coalition's, the jammers' and one fragment of message.
fn fewest_relays(policy: Policy) -> usize {
    policy.coalition_relays() + usize::from(policy.jammers) + 1
}

pub fn has_mailboxes(seed: u64) -> bool {
    seed % 12 == 11
}

pub fn draw(
    mut options: Options,
    has_mailboxes: bool,
    tests_isolation: bool,
    random: &mut Rng,
) -> Result<(Fleet, Sim)> {
    let policy = if random.u8(..40) == 0 {
        Policy::default()
    } else {
        Policy { spies: random.u16(1..=3), jammers: random.u16(1..=2) }
    };
    let (operators, offices) = (random.usize(2..=6), random.usize(2..=4) + usize::from(tests_isolation));
    let offices = if has_mailboxes { 4 } else { offices };
    let links_each = fewest_relays(policy).div_ceil(operators - 1) + [0, 0, 1, 2, 3][random.usize(..5)];
    let slots_each = links_each + [0, 0, 1, links_each.min(4)][random.usize(..4)];
    let jammers = random.choose_multiple(0..operators * slots_each, policy.jammers.into());
    let (is_wide, blocked) = (options.wide, vec![None; offices]);
    let mut fleet = Fleet { policy, offices, operators, jammers, has_mailboxes, is_wide, links_each, blocked };
    let apart: Vec<usize> = (0..operators).collect();
    for office in 0..offices {
        fleet.blocked[office] = (random.u8(..3) == 0).then(|| random.usize(..operators));
        if !fleet.is_safe_under(&apart) {
            fleet.blocked[office] = None;
        }
    }

    let mut workload = uniform_workload(operators, operators * slots_each, offices);
    workload.regions.push("far".into());
    let far = f64::from(random.u8(5..120));
    workload.delays_ms = vec![vec![2.0, far], vec![far, 2.0]];
    workload.relays.iter_mut().for_each(|relay| relay.region = random.usize(..2));
    for (office, blocked) in workload.offices.iter_mut().zip(&fleet.blocked) {
        let links = [(1000.0, 1000.0, 0.5), (20.0, 20.0, 5.0), (5.0, 20.0, 30.0), (2.0, 8.0, 300.0), (0.4, 0.4, 50.0)];
        (office.up_mbit_s, office.down_mbit_s, office.delay_ms) = links[random.usize(..links.len())];
        (office.region, office.blocked_operators) = (random.usize(..2), blocked.iter().copied().collect());
    }

    if tests_isolation && random.bool() {
        for &relay in &fleet.jammers {
            workload.relays[relay].claims = Claims { site: Some(format!("site-{relay}")), mbit_s: Some(100_000.0) };
        }
    }

    options.any_mailbox = has_mailboxes;
    options.deployment.policy = policy;
    options.deployment.office_links = (links_each * operators) as u16;
    options.deployment.unknown_reach = random.bool();
    let mut sim = Sim::new(&workload, options)?;
    if sim.options.real_stores {
        sim.use_real_stores(std::time::Duration::from_hours(24), None)?;
    }
    for office in 0..offices {
        sim.configure(office, |config| {
            if random.u8(..4) == 0 {
                (config.uplink_kbit_s, config.downlink_kbit_s) = (None, None);
            }
            if random.u8(..4) == 0 {
                // A wait has a bound only if there is room for several of the pair's messages.
                config.memory_bytes = if tests_isolation { 8 << 20 } else { 1 << 20 };
            }
        });
        let (config, setup) = (&sim.office_node(office).config, &workload.offices[office]);
        let rates = (config.uplink_kbit_s, config.downlink_kbit_s);
        sim.checker.trace(format_args!("{setup:?}, declared {rates:?}, {} bytes of memory", config.memory_bytes));
    }
    if has_mailboxes {
        sim.set_mailbox(0, [None, Some(2), Some(3), Some(3)][random.usize(..4)]);
        sim.set_mailbox(1, Some(2));
    }
    sim.checker.trace(format_args!("{policy:?}, {operators} operators of {slots_each}, {:?}", sim.options.deployment));
    if random.u8(..4) == 0 && !tests_isolation {
        sim.start_all()
    } else {
        sim.bring_up()
    }
    Ok((fleet, sim))
}
