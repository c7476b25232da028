//! `splitmesh fleet`: every office's last report to this one.

mod relays;

use crate::client::{Client, OfficeDir};
use crate::output::{self, count, plain, say};
use anyhow::Result;
use indicatif::{HumanBytes, HumanDuration};
use serde_json::json;
use splitmesh_api::{Fleet, FleetOffice, Trouble};
use std::process::ExitCode;
use std::time::Duration;

const HEADINGS: [&str; 9] =
    ["last contact", "version", "undelivered", "uncollected", "safe plan", "margin", "disk free", "trouble", "office"];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeDir,
    /// Show which relays lose, delay or spoil shares
    #[arg(long)]
    relays: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let fleet: Fleet = Client::open(&args.office.dir)?.get("fleet", &[])?;
    match (args.relays, args.json) {
        (true, true) => output::json(&json!({ "relays": fleet.relays }))?,
        (true, false) => relays::show(&fleet.relays)?,
        (false, true) => output::json(&json!({ "offices": fleet.offices }))?,
        (false, false) => show_offices(&fleet)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn table<const N: usize>(headings: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = std::iter::once(headings.map(String::from)).chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|at| rows.iter().map(|row| row[at].len()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let padded: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        padded.trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

fn show_offices(fleet: &Fleet) -> Result<()> {
    // Those in trouble come last, where a long table leaves them in sight.
    let mut offices: Vec<_> = fleet.offices.iter().filter(|office| !office.revoked).collect();
    offices.sort_by_cached_key(|office| (office.trouble.is_some(), office.name.to_lowercase()));
    say!("{}", table(HEADINGS, offices.iter().map(|office| cells(office))));
    if let Some(least) = offices.iter().filter(|it| it.trouble.is_none()).filter_map(|it| it.operators_to_spare).min() {
        say!("The margin is how many more operators can fail before an office's mail stops. The least is {least}.");
    }
    let troubled = offices.iter().filter(|office| office.trouble.is_some()).count();
    say!("{}, {troubled} in trouble.", count(offices.len(), "office"));
    Ok(())
}

fn describe(trouble: Trouble) -> &'static str {
    match trouble {
        Trouble::NeverHeard => "never heard",
        Trouble::Silent => "silent",
        Trouble::DiskFull => "disk full",
        Trouble::DiskFailing => "disk failing",
        Trouble::NoSafePlan => "no safe plan",
        Trouble::BudgetSpent => "budget spent",
    }
}

/// The name comes last, since no width suits every script.
fn cells(office: &FleetOffice) -> [String; 9] {
    let cells = [
        office.silent_s.map(|seconds| format!("{:#} ago", HumanDuration(Duration::from_secs(seconds)))),
        office.version.clone(),
        office.undelivered.map(|messages| messages.to_string()),
        office.uncollected.map(|messages| messages.to_string()),
        office.safe_plan.map(|is_safe| if is_safe { "yes" } else { "no" }.into()),
        office.operators_to_spare.map(|operators| operators.to_string()),
        office.disk_free_bytes.map(|bytes| HumanBytes(bytes).to_string()),
        office.trouble.map(|trouble| describe(trouble).into()),
        Some(plain(&office.name)),
    ];
    cells.map(|cell| cell.unwrap_or_else(|| "-".into()))
}
