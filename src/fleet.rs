//! `splitmesh fleet`: every office's last report to this one.

use crate::client::{Client, OfficeDir};
use crate::output::{self, count, plain, say};
use anyhow::Result;
use indicatif::{HumanBytes, HumanDuration};
use splitmesh_api::{Fleet, FleetOffice, Trouble};
use std::process::ExitCode;
use std::time::Duration;

const HEADINGS: [&str; 9] =
    ["last contact", "version", "undelivered", "uncollected", "safe plan", "margin", "disk free", "trouble", "office"];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeDir,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let fleet: Fleet = Client::open(&args.office.dir)?.get("fleet", &[])?;
    if args.json {
        output::json(&fleet)?;
        return Ok(ExitCode::SUCCESS);
    }
    // Those in trouble come last, where a long table leaves them in sight.
    let mut offices: Vec<_> = fleet.offices.iter().filter(|office| !office.revoked).collect();
    offices.sort_by_cached_key(|office| (office.trouble.is_some(), office.name.to_lowercase()));
    let rows: Vec<_> =
        std::iter::once(HEADINGS.map(String::from)).chain(offices.iter().map(|office| cells(office))).collect();
    let widths: [usize; 9] = std::array::from_fn(|at| rows.iter().map(|row| row[at].len()).max().unwrap_or(0));
    let line = |row: &[String; 9]| {
        let padded: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        padded.trim_end().to_owned()
    };
    say!("{}", rows.iter().map(line).collect::<Vec<_>>().join("\n"));
    if let Some(least) = offices.iter().filter(|it| it.trouble.is_none()).filter_map(|it| it.operators_to_spare).min() {
        say!("The margin is how many more operators can fail before an office's mail stops. The least is {least}.");
    }
    let troubled = offices.iter().filter(|office| office.trouble.is_some()).count();
    say!("{}, {troubled} in trouble.", count(offices.len(), "office"));
    Ok(ExitCode::SUCCESS)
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
