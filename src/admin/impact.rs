//! Who would lose a safe plan under a draft charter, by the planner that senders use.

use crate::output::count;
use serde::Serialize;
use splitmesh_flow::{End, NoPlan, OperatorId, Planner, Request, Rules};
use splitmesh_protocol::links_per_operator;
use splitmesh_roster::Roster;
use std::collections::{BTreeMap, BTreeSet};

/// Every pair of groups is planned for. Past this many, each group is tried only with itself and the largest.
const MOST_GROUPS_PAIRED: usize = 40;
const NAMES_SHOWN: usize = 8;

/// Offices with the same links and the same blocked operators fare alike.
type Connectivity = (Option<u16>, Vec<OperatorId>);

#[derive(Serialize)]
pub struct Impact {
    /// The relays that the verdict rests on, all taken to be running.
    relays: usize,
    all_pairs_tried: bool,
    losses: Vec<Loss>,
}

#[derive(Serialize)]
struct Loss {
    offices: Vec<String>,
    /// `None`: they could not write even to offices like themselves.
    with: Option<Vec<String>>,
    why: String,
}

struct Fleet {
    rules: Rules,
    ends: Vec<End>,
    planner: Planner,
}

impl Fleet {
    fn of(roster: &Roster) -> Self {
        let banned = roster.banned();
        let relays = roster.relays().filter(|(slot, _)| !banned.contains(slot));
        let ends = relays.map(|(slot, relay)| End { slot, mbit_s: relay.mbit_s, site: 0, delay_ms: 0 });
        Self { rules: roster.rules().clone(), ends: ends.collect(), planner: Planner::default() }
    }

    /// As many of each operator's relays as an office links to. Which ones makes no plan safe or unsafe.
    fn links(&self, (most, blocked): &Connectivity) -> Vec<End> {
        let operators = self.ends.chunk_by(|a, b| a.slot.operator == b.slot.operator);
        let reachable: Vec<_> = operators.filter(|ends| !blocked.contains(&ends[0].slot.operator)).collect();
        let each = links_per_operator(*most, &reachable.iter().map(|ends| ends.len()).collect::<Vec<_>>());
        reachable.into_iter().flat_map(|ends| ends.iter().copied().take(each)).collect()
    }

    fn obstacle(&mut self, from: &Connectivity, to: &Connectivity) -> Option<NoPlan> {
        let (sender, recipient) = (&self.links(from), &self.links(to));
        let request = Request { rules: &self.rules, sender, recipient, payload_len: 4096, kbit_s: None, seed: 0 };
        self.planner.plan(&request).err()
    }
}

pub fn assess(roster: &Roster, next: &Roster) -> Impact {
    let (mut before, mut after) = (Fleet::of(roster), Fleet::of(next));
    let mut lost =
        |a: &Connectivity, b: &Connectivity| after.obstacle(a, b).filter(|_| before.obstacle(a, b).is_none());
    let groups = groups(roster);
    let (mut losses, mut cut_off) = (Vec::new(), BTreeSet::new());
    for (connectivity, offices) in &groups {
        if let Some(why) = lost(connectivity, connectivity) {
            cut_off.insert(connectivity);
            losses.push(Loss { offices: offices.clone(), with: None, why: why.to_string() });
        }
    }
    let others: Vec<_> = groups.iter().filter(|(connectivity, _)| !cut_off.contains(connectivity)).collect();
    let all_pairs_tried = others.len() <= MOST_GROUPS_PAIRED;
    for (at, (connectivity, offices)) in others.iter().enumerate().take(if all_pairs_tried { usize::MAX } else { 1 }) {
        for (peer_connectivity, peers) in &others[at + 1..] {
            if let Some(why) = lost(connectivity, peer_connectivity) {
                losses.push(Loss { offices: offices.clone(), with: Some(peers.clone()), why: why.to_string() });
            }
        }
    }
    Impact { relays: roster.relays().count(), all_pairs_tried, losses }
}

/// The largest first.
fn groups(roster: &Roster) -> Vec<(Connectivity, Vec<String>)> {
    let mut groups: BTreeMap<Connectivity, Vec<String>> = BTreeMap::new();
    for (_, office) in roster.offices().filter(|(_, office)| !office.revoked) {
        let connectivity = (office.card.links, office.card.blocked.clone().unwrap_or_default());
        groups.entry(connectivity).or_default().push(office.name.clone());
    }
    let mut groups: Vec<_> = groups.into_iter().collect();
    groups.sort_by_key(|(_, offices)| std::cmp::Reverse(offices.len()));
    groups
}

impl Impact {
    pub fn lines(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for Loss { offices, with, why } in &self.losses {
            let with = with.as_ref().map_or_else(String::new, |peers| format!(", writing to or from {}", some(peers)));
            lines.extend([format!("WOULD LOSE A SAFE PLAN: {}{with}", some(offices)), format!("  {why}")]);
        }
        if self.losses.is_empty() {
            lines.push(format!(
                "No office would lose a safe plan, with the {} in this file.",
                count(self.relays, "relay")
            ));
        }
        if !self.all_pairs_tried {
            lines.push(
                "Offices differ in too many ways to try all pairs: each was tried with the commonest kind.".into(),
            );
        }
        lines
    }
}

fn some(names: &[String]) -> String {
    match names.split_at_checked(NAMES_SHOWN) {
        Some((shown, rest)) if !rest.is_empty() => {
            format!("{} and {} more (--json lists all)", shown.join(", "), rest.len())
        }
        _ => names.join(", "),
    }
}
