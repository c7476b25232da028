//! A model of relays that settle their voters, while the network splits and each side changes the fleet as it likes.

use super::*;
use crate::founding::RelaySpec;
use crate::voting::electorate::{Electorate, Voters};
use crate::voting::quorum::UNOPPOSED;
use splitmesh_planted::{Bug, plant};
use std::collections::{BTreeMap, BTreeSet};

const SLOTS: u16 = 9;

struct Node {
    slot: Slot,
    key: PublicKey,
    roster: Roster,
    /// All that it has settled. An old disk takes it back.
    memory: Vec<Voters>,
    /// The third is switched off.
    side: u8,
    /// It is on both sides, and claims every vote.
    is_jammer: bool,
}

struct World {
    net: Founded,
    nodes: Vec<Node>,
    rng: fastrand::Rng,
    settlings: usize,
}

impl World {
    /// A network that was upgraded has no attestation.
    fn new(seed: u64, is_attested: bool) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let sizes = Vec::from_iter((0..rng.u16(3..7)).map(|_| rng.u16(1..7)));
        let mut blueprint = Blueprint::uniform(sizes.len() as u16, SLOTS * sizes.len() as u16, 1);
        blueprint.relays.retain(|relay| relay.slot.index < sizes[usize::from(relay.slot.operator.0)]);
        blueprint.policy.jammers = rng.u16(1..3);
        let mut net = Founded::new(&blueprint, Keys::Seeded(seed)).unwrap();
        net.roster.attestation.take_if(|_| !is_attested);
        let node = |(slot, relay): (Slot, &RelayEntry)| {
            let (roster, memory) = (net.roster.clone(), vec![Voters::of(&net.roster)]);
            Node { slot, key: relay.key, roster, memory, side: 0, is_jammer: false }
        };
        let mut nodes = Vec::from_iter(net.roster.relays().map(node));
        rng.shuffle(&mut nodes);
        nodes.iter_mut().take(blueprint.policy.jammers.into()).for_each(|node| node.is_jammer = true);
        Self { net, nodes, rng, settlings: 0 }
    }

    /// By operator, by age, at random, or hardly at all.
    fn split(&mut self) {
        let (kind, age, by_operator) = (self.rng.u8(..4), self.rng.usize(..self.nodes.len()), self.rng.u16(..));
        for (born, node) in self.nodes.iter_mut().enumerate() {
            let sides = [by_operator >> node.slot.operator.0 & 1 == 1, born < age, self.rng.bool(), false];
            node.side = if self.rng.u8(..10) == 0 { self.rng.u8(..3) } else { sides[usize::from(kind)].into() };
        }
    }

    fn honest(&mut self, side: u8) -> impl Iterator<Item = &mut Node> {
        self.nodes.iter_mut().filter(move |node| node.side == side && !node.is_jammer)
    }

    /// Whether any relay of the side has a quorum, before or after some changes that only this side hears of.
    fn finds_quorum(&mut self, side: u8) -> bool {
        let rosters = BTreeMap::from_iter(self.honest(side).map(|node| (node.roster.digest(), node.roster.clone())));
        let Some(mut roster) = rosters.values().next().cloned() else { return false };
        rosters.values().for_each(|other| _ = roster.apply_all(&other.updates_since(&Versions::default())).unwrap());
        let mut has_found = self.count(side, &roster);
        for _ in 0..self.rng.u8(..4) {
            let kind = self.rng.u8(..8);
            (0..if kind < 6 { 1 << self.rng.u8(..5) } else { 1 }).for_each(|_| self.change(side, kind));
            // A signer's next statement may come with its earlier ones, or a new relay may bring them.
            roster = self.net.roster.clone();
            has_found |= self.count(side, &roster);
        }
        has_found
    }

    fn change(&mut self, side: u8, kind: u8) {
        let roster = &self.net.roster;
        let operators = Vec::from_iter(roster.charter().operators().filter(|(_, it)| !it.removed).map(|(id, _)| id));
        let slot = Slot { operator: *self.rng.choice(&operators).unwrap(), index: self.rng.u16(..SLOTS) };
        let holder = roster.relay(slot).and_then(|relay| self.nodes.iter().find(|node| node.key == relay.key));
        match (kind, holder.map(|node| node.side != side || self.rng.u8(..4) == 0)) {
            (0 | 1 | 4, None) | (2 | 4, Some(true)) => {
                let spec = RelaySpec { slot, ..Blueprint::uniform(1, 1, 0).relays.remove(0) };
                let (key, roster) = (self.net.enrol_relay(&spec).unwrap().0.public(), self.net.roster.clone());
                self.nodes.push(Node { slot, key, roster, memory: Vec::new(), side, is_jammer: false });
            }
            (3 | 5, Some(true)) => {
                let vacancy = roster.sign_vacancy(&self.net.operators[usize::from(slot.operator.0)], slot).unwrap();
                self.net.roster.apply(&vacancy).unwrap();
            }
            (6, _) if operators.len() > 2 => {
                self.net.amend(|charter| charter.operators[usize::from(slot.operator.0)].removed = true).unwrap();
            }
            (7, _) => {
                let jammers = self.nodes.iter().filter(|node| node.is_jammer).count() as u16 + self.rng.u16(..3);
                self.net.amend(|charter| charter.policy.jammers = jammers).unwrap();
            }
            _ => {}
        }
    }

    /// Whether any relay of the side has a quorum under this roster. Some of those that could settle it get to.
    fn count(&mut self, side: u8, roster: &Roster) -> bool {
        self.honest(side).for_each(|node| node.roster = roster.clone());
        let is_there = |node: &&mut Node| (node.side == side || node.is_jammer) && roster.member(&node.key).is_some();
        let there = self.nodes.iter_mut().filter(is_there);
        let mut there = Vec::from_iter(there.map(|node| (Electorate::new(roster, node.memory.last().cloned()), node)));
        let slots = BTreeSet::from_iter(there.iter().map(|(_, node)| node.slot));
        let word = |(electorate, node): &(Electorate, &mut Node)| {
            let lead = electorate.lead(node.slot.operator, |index| slots.contains(&Slot { index, ..node.slot }));
            (node.slot, electorate.is_new(), if node.is_jammer { UNOPPOSED } else { lead })
        };
        let words = Vec::from_iter(there.iter().map(word));
        let settled = there.iter().filter(|(electorate, node)| electorate.is_settled() || node.is_jammer).count();
        let (is_settled_elsewhere, haste) = (settled > roster.rules().policy.jammers.into(), self.rng.f32() * 2.0);
        let mut has_quorum = false;
        for (electorate, node) in there.iter_mut().filter(|(_, node)| !node.is_jammer) {
            let believed = words.iter().filter(|(slot, is_new, lead)| electorate.believes(*slot, *is_new, *lead));
            let claims = believed.map(|(slot, _, lead)| (slot.operator, *lead));
            let is_met = !electorate.is_new() && electorate.quorum().is_met_by(claims);
            has_quorum |= is_met;
            if (is_met || is_settled_elsewhere) && !electorate.is_settled() && self.rng.f32() < haste {
                node.memory.push(Voters::of(roster));
                self.settlings += 1;
            }
        }
        has_quorum
    }

    fn has_two_quorums(&mut self) -> bool {
        (0..8).any(|_| {
            for node in self.nodes.iter_mut().filter(|node| node.memory.len() > 1) {
                node.memory.truncate(self.rng.usize(1..node.memory.len() * 8));
            }
            self.split();
            self.finds_quorum(0) & self.finds_quorum(1)
        })
    }
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(150, |count| count.parse().unwrap())
}

#[test]
fn no_changes_on_either_side_of_any_splits_make_two_quorums() {
    let mut settlings = 0;
    for seed in seeds() {
        let mut world = World::new(seed, false);
        assert!(!world.has_two_quorums(), "seed {seed}");
        settlings += world.settlings;
        assert!(!World::new(seed, true).has_two_quorums(), "seed {seed}, attested");
    }
    assert!(settlings > 3000, "{settlings}");
}

#[test]
fn the_model_finds_two_quorums_if_new_voters_count_at_once() {
    plant(Some(Bug::NewVotersCountAtOnce));
    let caught = (0..40).filter(|seed| World::new(*seed, false).has_two_quorums()).count();
    assert!(caught > 4, "{caught}");
}
