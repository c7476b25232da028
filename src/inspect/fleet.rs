//! `splitmesh fleet`: every office's last report to this one.

mod relays;

use crate::client::{Client, OfficeDir};
use crate::describe;
use crate::output::{self, count, plain, say};
use anyhow::Result;
use indicatif::{HumanBytes, HumanDuration};
use serde_json::json;
use splitmesh_api::{Fleet, FleetOffice, SettingsState, Trouble, WaitMs};
use std::process::ExitCode;
use std::time::Duration;

const HEADINGS: [&str; 10] = [
    "last contact",
    "version",
    "undelivered",
    "uncollected",
    "p99",
    "safe plan",
    "margin",
    "disk free",
    "trouble",
    "office",
];

const MOST_HELD_UP: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeDir,
    /// Show which relays are down, and which lose, delay or spoil shares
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
        (false, true) => output::json(&json!({ "offices": fleet.offices, "wait_ms": fleet.wait_ms }))?,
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
    show_held_up(&offices)?;
    if let Some(WaitMs { p50, p99, messages }) = fleet.wait_ms {
        let (p50, p99) = (wait_time(p50), wait_time(p99));
        say!("{} delivered in the last hour: p50 {p50}, p99 {p99}.", count(messages, "message"));
    }
    if let down @ 1.. = fleet.relays.iter().filter(|relay| relay.is_down == Some(true)).count() {
        say!("{} down: see --relays.", count(down, "relay"));
    }
    show_settings(fleet)?;
    let troubled = offices.iter().filter(|office| office.trouble.is_some()).count();
    say!("{}, {troubled} in trouble.", count(offices.len(), "office"));
    Ok(())
}

fn show_settings(fleet: &Fleet) -> Result<()> {
    let states = Vec::from_iter(fleet.by_settings().into_iter().map(|(state, names)| match state {
        SettingsState::Applied => format!("{} applied", names.len()),
        _ => format!("{} {} ({})", names.len(), state.to_string().replace('_', " "), plain(&output::some_of(&names))),
    }));
    if !states.is_empty() {
        say!("Settings from headquarters: {}.", states.join(", "));
    }
    Ok(())
}

fn show_held_up(offices: &[&FleetOffice]) -> Result<()> {
    let current = offices.iter().filter(|office| office.is_current());
    let mut held_up = Vec::from_iter(current.flat_map(|office| office.waiting.iter().map(move |mail| (office, mail))));
    held_up.sort_by_key(|(_, mail)| std::cmp::Reverse(mail.waited_s));
    for (office, mail) in held_up.iter().take(MOST_HELD_UP) {
        say!("Held up at {}: {}", plain(&office.name), describe::waiting(mail));
    }
    if let more @ 1.. = held_up.len().saturating_sub(MOST_HELD_UP) {
        say!("{more} more that are held up are in --json.");
    }
    Ok(())
}

fn wait_time(ms: u64) -> String {
    match ms {
        ..1000 => format!("{ms} ms"),
        1000..100_000 => format!("{:.1} s", ms as f64 / 1000.0),
        _ => HumanDuration(Duration::from_millis(ms)).to_string(),
    }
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
fn cells(office: &FleetOffice) -> [String; 10] {
    let cells = [
        office.silent_s.map(|seconds| format!("{:#} ago", HumanDuration(Duration::from_secs(seconds)))),
        office.version.clone(),
        office.undelivered.map(|messages| messages.to_string()),
        office.uncollected.map(|messages| messages.to_string()),
        office.wait_ms.map(|wait| wait_time(wait.p99)),
        office.safe_plan.map(|is_safe| if is_safe { "yes" } else { "no" }.into()),
        office.operators_to_spare.map(|operators| operators.to_string()),
        office.disk_free_bytes.map(|bytes| HumanBytes(bytes).to_string()),
        office.trouble.map(|trouble| describe(trouble).into()),
        Some(plain(&office.name)),
    ];
    cells.map(|cell| cell.unwrap_or_else(|| "-".into()))
}
