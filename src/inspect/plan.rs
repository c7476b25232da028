//! `splitmesh plan`: the plan that a sender would use over a list of relays. It needs no network.

mod fleet;
mod table;

use crate::exit;
use crate::output::{self, say};
use anyhow::{Context, Result};
use fleet::Fleet;
use serde::Serialize;
use splitmesh_flow::{End, Ledger, NoPlan, Planner, Request, Rules, SharingKind, wire_bytes};
use splitmesh_sharing::{Envelope, MAX_BODY, Shape, payload_len};
use std::path::PathBuf;
use std::process::ExitCode;

const SMALL_MESSAGE: usize = 4000;
/// An ample fleet carries a small message in under five times its size.
const COSTLY: usize = 10 * SMALL_MESSAGE;

#[derive(clap::Args)]
pub struct Args {
    /// A CSV file with the columns name, operator and mbit_s
    #[arg(long, value_name = "CSV")]
    relays: PathBuf,
    /// The message's size, up to 8 MiB
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=MAX_BODY as u64))]
    bytes: u64,
    /// How many relays both offices link to, spread over the operators [default: all]
    #[arg(long, value_name = "L", value_parser = clap::value_parser!(u32).range(1..))]
    links: Option<u32>,
    /// The kind of shares that the network's root has chosen
    #[arg(long, value_name = "full|short", default_value_t)]
    sharing: SharingKind,
    /// Print each share's lane, as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Plan<'a> {
    kind: SharingKind,
    z: u16,
    k: u16,
    shares: Vec<Share<'a>>,
}

#[derive(Serialize)]
struct Share<'a> {
    index: u16,
    lane: Vec<&'a str>,
    reserve: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut fleet = Fleet::read(&args.relays)?;
    fleet.rules.sharing = args.sharing;
    let payload_len = payload_len(&Envelope::default(), args.bytes as usize);
    let links = fleet.links(args.links.map_or(usize::MAX, |links| links as usize));
    let (ledger, shape) = match plan(&fleet.rules, &links, payload_len) {
        Ok(plan) => plan,
        Err(no_plan) => return refuse(&what_is_missing(&fleet, links.len(), &no_plan, payload_len), args.json),
    };
    let checked = ledger.check(&fleet.rules).context("the planner is at fault: please report this")?;
    if args.json {
        output::json(&by_share(&fleet, checked.ledger(), shape.kind()))?;
    } else {
        say!("{}", table::render(&fleet, &links, checked.ledger(), &shape, args.bytes as usize));
    }
    if let Some(cost) = small_message_cost(&fleet.rules, &links).ok().and_then(costly_warning) {
        remark!("splitmesh: warning: {cost}. Add relays at the smaller operators, or raise --links.");
    }
    Ok(ExitCode::SUCCESS)
}

/// The bytes that a 4 KB message puts on its sender's uplink.
pub fn small_message_cost(rules: &Rules, links: &[End]) -> Result<usize, NoPlan> {
    let payload_len = payload_len(&Envelope::default(), SMALL_MESSAGE);
    let (ledger, shape) = plan(rules, links, payload_len)?;
    Ok(usize::from(ledger.first_wave()) * wire_bytes(shape.share_len as usize))
}

pub fn costly_warning(cost: usize) -> Option<String> {
    (cost > COSTLY)
        .then(|| format!("so few relays make a message of 4 KB cost {} KB on each office's link", cost / 1000))
}

fn plan(rules: &Rules, links: &[End], payload_len: usize) -> Result<(Ledger, Shape), NoPlan> {
    let request = Request { rules, sender: links, recipient: links, payload_len, kbit_s: None, seed: 0 };
    let mut planner = Planner::default();
    let (kind, ledger) = match (rules.sharing == SharingKind::Short).then(|| planner.plan_short(&request, 0.0, 1)) {
        Some(Some(ledger)) => (SharingKind::Short, ledger),
        _ => (SharingKind::Full, planner.plan(&request)?),
    };
    let shape = Shape::of_kind(kind, [ledger.n(), ledger.z(), ledger.k()], payload_len);
    Ok((ledger, shape.expect("every plan has a shape")))
}

/// More relays would not help if it is the links that are too few, and the other way round.
fn what_is_missing(fleet: &Fleet, links: usize, no_plan: &NoPlan, payload_len: usize) -> String {
    let plan_with = |links| plan(&fleet.rules, &fleet.links(links), payload_len);
    if let Err(with_all) = plan_with(usize::MAX) {
        return with_all.to_string();
    }
    let enough = (links + 1..).find(|&links| plan_with(links).is_ok()).unwrap_or(links);
    let NoPlan { needed, outside_largest, .. } = no_plan;
    format!(
        "no safe plan: {needed} usable relays must lie outside the largest operator, and with --links {links} only \
         {outside_largest} do. The fleet is large enough: raise --links to at least {enough}"
    )
}

fn refuse(why: &str, json: bool) -> Result<ExitCode> {
    remark!("splitmesh: {why}");
    if json {
        output::json(&serde_json::json!({ "error": "no_safe_plan", "message": why }))?;
    }
    Ok(exit::NO_SAFE_PLAN.into())
}

fn by_share<'a>(fleet: &'a Fleet, ledger: &Ledger, kind: SharingKind) -> Plan<'a> {
    let share = |index| Share {
        index,
        lane: ledger.lane(index).slots().map(|slot| fleet.relay_name(slot)).collect(),
        reserve: index >= ledger.first_wave(),
    };
    Plan { kind, z: ledger.z(), k: ledger.k(), shares: (0..ledger.n()).map(share).collect() }
}
