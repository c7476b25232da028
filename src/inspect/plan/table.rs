//! A plan, for a person to read.

use super::fleet::Fleet;
use crate::output::{count, plain};
use splitmesh_flow::{End, Lane, Ledger, OperatorId, Rules, wire_bytes};
use splitmesh_sharing::{Shape, SharingKind};
use std::collections::BTreeMap;

pub fn render(fleet: &Fleet, links: &[End], ledger: &Ledger, shape: &Shape, bytes: usize) -> String {
    let lines = [summary(&fleet.rules, ledger, shape, bytes), by_operator(fleet, links, ledger)];
    lines.map(|lines| lines.join("\n")).join("\n\n")
}

fn summary(rules: &Rules, ledger: &Ledger, shape: &Shape, bytes: usize) -> Vec<String> {
    let (first_wave, reserve) = (ledger.first_wave(), ledger.n() - ledger.first_wave());
    let (share_len, needed) = (shape.share_len as usize, shape.needed());
    let uplink = usize::from(first_wave) * wire_bytes(share_len);
    let times =
        if bytes > 0 { format!(", {:.2} times the message", uplink as f64 / bytes as f64) } else { String::new() };
    let outage = match ledger.survives_any_operator(rules) {
        true => "a message in flight survives the loss of any one operator",
        false => "a message in flight may have to wait for an operator that goes silent",
    };
    let (seen, z, relays) = (ledger.exposure(rules).worst_coalition, ledger.z(), rules.policy.coalition_relays());
    let (jammers, spare) = (rules.policy.jammers, usize::from(first_wave) - needed);
    let hidden = match shape.kind() {
        SharingKind::Full => "shares reveal nothing",
        SharingKind::Short => "short shares reveal nothing unless AES-256 is broken",
    };
    vec![
        format!("Shares    {first_wave} sent at once and {reserve} in reserve, of {} each", count(share_len, "byte")),
        format!("Secrecy   z = {z} {hidden}; one operator and {relays} relays see at most {seen}"),
        format!(
            "Decoding  any {needed} rebuild it (k = {}), so {spare} may be lost; jammers can take {jammers}",
            shape.k
        ),
        format!("Outage    {outage}"),
        format!("Uplink    about {uplink} bytes with headers{times}"),
    ]
}

fn by_operator(fleet: &Fleet, links: &[End], ledger: &Ledger) -> Vec<String> {
    let (first_wave, reserve) = ledger.lanes().split_at(ledger.first_wave().into());
    let on_lanes = |lanes: &[Lane]| tally(lanes.iter().flat_map(|lane| lane.operators()));
    let columns = [tally(links.iter().map(|end| end.slot.operator)), on_lanes(first_wave), on_lanes(reserve)];
    let names: Vec<_> = fleet.rules.operators.keys().map(|&id| (id, plain(fleet.operator_name(id)))).collect();
    let width = names.iter().map(|(_, name)| name.chars().count()).max().unwrap_or(0).clamp("operator".len(), 40);
    let row = |name: &str, [relays, links, sent, reserve]: [usize; 4]| {
        format!("{name:<width$}  {relays:>6}  {links:>6}  {sent:>10}  {reserve:>7}")
    };

    let mut lines = vec![format!("{:<width$}  relays  linked  first wave  reserve", "operator")];
    for (id, name) in &names {
        let [links, sent, reserve] = columns.each_ref().map(|column| column.get(id).copied().unwrap_or(0));
        lines.push(row(name, [fleet.rules.slots(*id).into(), links, sent, reserve]));
    }
    let relays = fleet.rules.operators.values().map(|operator| usize::from(operator.slots)).sum();
    lines.push(row("all", [relays, links.len(), first_wave.len(), reserve.len()]));
    lines
}

fn tally(operators: impl Iterator<Item = OperatorId>) -> BTreeMap<OperatorId, usize> {
    let mut counts = BTreeMap::new();
    for operator in operators {
        *counts.entry(operator).or_default() += 1;
    }
    counts
}
