//! `splitmesh audit`: exports an office's ledgers, and checks them with no office and no network.

use crate::client::{Client, OfficeDir};
use crate::output::{self, count, say};
use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use splitmesh_node::api::AuditEntry;
use splitmesh_node::folder::Folder;
use splitmesh_protocol::MessageId;
use splitmesh_roster::{Roster, file};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

const FORMAT: u32 = 1;
const PAGE: (&str, &str) = ("limit", "1000");
/// Several times the longest ledger.
const MAX_LINE: u64 = 1 << 20;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write out the ledgers of a running office, as lines of JSON with nothing of the messages' content
    Export {
        #[command(flatten)]
        office: OfficeDir,
        /// The file to create [default: standard output]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Check that no exported ledger lets any coalition see past its cap; exit 1 if one does
    Check {
        /// What `audit export` wrote
        file: PathBuf,
        /// A roster of the network, whose signatures are all verified
        #[arg(long, value_name = "FILE")]
        roster: PathBuf,
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
    },
}

/// The first line of an export.
#[derive(Serialize, Deserialize)]
struct Header {
    splitmesh_audit: u32,
    network: String,
}

/// The last line, so that an export that was cut short does not pass.
#[derive(Serialize, Deserialize)]
struct Footer {
    ledgers: u64,
}

#[derive(Default, Serialize)]
struct Report {
    network: String,
    ledgers: u64,
    breaches: Vec<Breach>,
}

#[derive(Serialize)]
struct Breach {
    id: String,
    reason: String,
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Export { office, out } => {
            let ledgers = match out {
                Some(path) => output::create_file(&path, |file| export(&office.dir, file))?,
                None => export(&office.dir, std::io::stdout())?,
            };
            eprintln!("Exported {}.", count(ledgers, "ledger"));
            Ok(ExitCode::SUCCESS)
        }
        Command::Check { file, roster, json } => {
            let roster = file::import(&roster)?;
            let report = check(&file, &roster).with_context(|| format!("cannot check {}", file.display()))?;
            if json { output::json(&report) } else { show(&report, &roster) }?;
            Ok(if report.breaches.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
        }
    }
}

fn export(dir: &Path, out: impl Write) -> Result<u64> {
    #[derive(Deserialize)]
    struct Page {
        ledgers: Vec<AuditEntry>,
    }
    let client = Client::open(dir)?;
    let header = Header { splitmesh_audit: FORMAT, network: Folder::at(dir).roster()?.network().to_string() };
    let mut page: Page = client.get("audit", &[PAGE])?;
    let mut out = BufWriter::new(out);
    write_line(&mut out, &header)?;
    let mut ledgers = 0;
    while let Some(last) = page.ledgers.last() {
        page.ledgers.iter().try_for_each(|entry| write_line(&mut out, entry))?;
        ledgers += page.ledgers.len() as u64;
        page = client.get("audit", &[PAGE, ("after", &last.cursor)])?;
    }
    write_line(&mut out, &Footer { ledgers })?;
    out.flush()?;
    Ok(ledgers)
}

fn write_line(out: &mut impl Write, value: &impl Serialize) -> Result<()> {
    Ok(writeln!(out, "{}", serde_json::to_string(value)?)?)
}

fn check(path: &Path, roster: &Roster) -> Result<Report> {
    let mut source = BufReader::new(File::open(path)?);
    let mut next_line = || {
        let mut line = Vec::new();
        source.by_ref().take(MAX_LINE).read_until(b'\n', &mut line).map(|_| line)
    };
    let header: Header = serde_json::from_slice(&next_line()?).map_err(|_| anyhow!("it is not an audit export"))?;
    ensure!(header.splitmesh_audit == FORMAT, "it is in format {}; use a newer splitmesh", header.splitmesh_audit);
    let mut report = Report { network: roster.network().to_string(), ..Report::default() };
    ensure!(header.network == report.network, "it comes from another network than the roster");
    loop {
        let line = next_line()?;
        ensure!(!line.is_empty(), "it is cut short; export it again");
        if let Ok(Footer { ledgers }) = serde_json::from_slice(&line) {
            ensure!(ledgers == report.ledgers, "it should hold {ledgers} ledgers, and holds {}", report.ledgers);
            ensure!(next_line()?.is_empty(), "it goes on after its last line; check one export at a time");
            return Ok(report);
        }
        report.ledgers += 1;
        let entry: AuditEntry =
            serde_json::from_slice(&line).with_context(|| format!("line {}", report.ledgers + 1))?;
        let id = entry.id.clone();
        report.breaches.extend(judge(entry, roster).err().map(|reason| Breach { id, reason: reason.to_string() }));
    }
}

/// The office's own figure for the exposure is not used.
fn judge(entry: AuditEntry, roster: &Roster) -> Result<()> {
    let id: MessageId = entry.id.parse().map_err(|_| anyhow!("its id is malformed"))?;
    let both_listed = roster.office(id.from).is_some() && roster.office(id.to).is_some();
    ensure!(both_listed, "the roster does not list its sender or recipient; use a newer roster");
    let (ledger, shape) =
        entry.ledger.zip(entry.shape).context("the office's copy is damaged, so it proves nothing")?;
    let fits = (shape.n, shape.z, shape.k) == (ledger.n(), ledger.z(), ledger.k());
    ensure!(fits, "the message was shared with another n, z or k than its ledger's");
    ledger.check(roster.rules())?;
    Ok(())
}

fn show(report: &Report, roster: &Roster) -> Result<()> {
    say!("network {}, charter version {}", report.network, roster.charter().version);
    for breach in &report.breaches {
        say!("BREACH {}: {}", output::plain(&breach.id), breach.reason);
    }
    say!(
        "{} checked against one operator and {} more relays: {} in breach.",
        count(report.ledgers, "ledger"),
        roster.rules().policy.coalition_relays(),
        report.breaches.len()
    );
    Ok(())
}
