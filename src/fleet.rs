//! `splitmesh fleet`: every office's last report to this one.

use crate::client::{Client, OfficeDir};
use crate::output::{self, count, plain, say};
use anyhow::Result;
use indicatif::{HumanBytes, HumanDuration};
use splitmesh_node::api::{Fleet, FleetOffice};
use std::process::ExitCode;
use std::time::Duration;

/// Three reports in a row have not come.
const SILENT_AFTER: Duration = Duration::from_secs(50 * 60);
const HEADINGS: [&str; 8] =
    ["last contact", "version", "undelivered", "uncollected", "safe plan", "disk free", "trouble", "office"];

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
    offices.sort_by_cached_key(|office| (trouble(office).is_some(), office.name.to_lowercase()));
    let rows: Vec<_> =
        std::iter::once(HEADINGS.map(String::from)).chain(offices.iter().map(|office| cells(office))).collect();
    let widths: [usize; 8] = std::array::from_fn(|at| rows.iter().map(|row| row[at].len()).max().unwrap_or(0));
    let line = |row: &[String; 8]| {
        let padded: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        padded.trim_end().to_owned()
    };
    say!("{}", rows.iter().map(line).collect::<Vec<_>>().join("\n"));
    let troubled = offices.iter().filter(|office| trouble(office).is_some()).count();
    say!("{}, {troubled} in trouble.", count(offices.len(), "office"));
    Ok(ExitCode::SUCCESS)
}

fn silence(office: &FleetOffice) -> Option<Duration> {
    Some(humantime::parse_rfc3339(office.last_contact.as_deref()?).ok()?.elapsed().unwrap_or_default())
}

fn trouble(office: &FleetOffice) -> Option<&'static str> {
    match silence(office) {
        None => Some("never heard"),
        Some(silence) if silence > SILENT_AFTER => Some("silent"),
        _ if office.disk_full == Some(true) => Some("disk full"),
        _ if office.disk_failing == Some(true) => Some("disk failing"),
        _ if office.safe_plan == Some(false) => Some("no safe plan"),
        _ => None,
    }
}

/// The name comes last, since no width suits every script.
fn cells(office: &FleetOffice) -> [String; 8] {
    let cells = [
        silence(office).map(|silence| format!("{:#} ago", HumanDuration(silence))),
        office.version.clone(),
        office.undelivered.map(|messages| messages.to_string()),
        office.uncollected.map(|messages| messages.to_string()),
        office.safe_plan.map(|is_safe| if is_safe { "yes" } else { "no" }.into()),
        office.disk_free_bytes.map(|bytes| HumanBytes(bytes).to_string()),
        trouble(office).map(String::from),
        Some(plain(&office.name)),
    ];
    cells.map(|cell| cell.unwrap_or_else(|| "-".into()))
}
