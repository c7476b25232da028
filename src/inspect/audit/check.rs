//! Checks one export, with no office and no network.

use super::comparison::Marks;
use super::doubt::Doubt;
use super::format::{Day, FORMAT, Footer, Header, Mark, Period, less_gap};
use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use splitmesh_api::{AuditCoverage, AuditEntry};
use splitmesh_flow::Ledger;
use splitmesh_protocol::MessageId;
use splitmesh_roster::{OfficeEntry, OfficeId, PublicKey, Roster};
use splitmesh_sharing::{Shape, SharingKind};
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

/// Several times the longest ledger.
const MAX_LINE: u64 = 1 << 20;

#[derive(Serialize)]
pub struct Checked {
    pub office: Option<String>,
    #[serde(flatten)]
    pub period: Period,
    pub made_on: Option<Day>,
    #[serde(skip)]
    pub coverage: Option<AuditCoverage>,
    /// Those of rescues too.
    pub ledgers: u64,
    pub rescues: u64,
    /// The ledgers of short sharings, by their codec.
    pub short: u64,
    pub signature: Signature,
    #[serde(skip)]
    pub breaches: Vec<Breach>,
    /// One for each ledger that its office could not read.
    #[serde(skip)]
    pub damaged: Vec<Doubt>,
    #[serde(skip)]
    pub marks: Marks,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Signature {
    Good,
    /// By a key that the office no longer has, so its thief could have made it.
    RevokedKey,
    Missing,
    Bad,
}

#[derive(Serialize)]
pub struct Breach {
    pub id: String,
    pub reason: String,
}

pub fn check(path: &Path, roster: &Roster) -> Result<Checked> {
    let mut source = BufReader::new(File::open(path)?);
    // Mail programs and editors change line ends, so those are not signed.
    let mut next_line = || {
        let mut line = Vec::new();
        source.by_ref().take(MAX_LINE).read_until(b'\n', &mut line).map(|_| line.trim_ascii_end().to_vec())
    };
    let first = next_line()?;
    let header: Header = serde_json::from_slice(&first).map_err(|_| anyhow!("it is not an audit export"))?;
    ensure!(header.splitmesh_audit <= FORMAT, "it is in format {}; use a newer splitmesh", header.splitmesh_audit);
    ensure!(header.network == roster.network().to_string(), "it comes from another network than the roster");
    let office = header.office.map(|id| roster.office(id).context("the roster lacks its office; use a newer roster"));
    let office = office.transpose()?;

    let (mut hasher, mut ledgers, mut rescues, mut breaches) = (blake3::Hasher::new(), 0, 0, Vec::new());
    // Version 0.6 took `made_on` from the machine's clock.
    let (mut coverage, made_on) = (header.coverage, header.as_of.as_ref().map(Day::of).or(header.made_on));
    let mut marks = Marks::new(header.office, header.as_of);
    let (mut damaged, mut short) = (Vec::new(), 0);
    hasher.update(&first);
    let footer: Footer = loop {
        let line = next_line()?;
        ensure!(!line.is_empty(), "it is cut short; export it again");
        if let Ok(footer) = serde_json::from_slice(&line) {
            break footer;
        }
        hasher.update(&line);
        if let Ok(mark) = serde_json::from_slice(&line) {
            if let Mark::Lost(loss) = &mark
                && !header.period.ends_before(loss)
            {
                coverage = coverage.map(|coverage| less_gap(coverage, &loss.gap));
            }
            marks.add(mark)?;
            continue;
        }
        ledgers += 1;
        let entry: AuditEntry = serde_json::from_slice(&line).with_context(|| format!("line {}", ledgers + 1))?;
        rescues += entry.rescues.len() as u64;
        let shapes = entry.shape.iter().chain(entry.rescues.iter().map(|rescue| &rescue.shape));
        short += shapes.filter(|shape| shape.kind() == SharingKind::Short).count() as u64;
        if entry.ledger.is_none() || entry.shape.is_none() {
            let days = Period { from: Some(Day::at(entry.accepted_at)), until: entry.keyed_by.map(Day::at) };
            damaged.push(Doubt::of_damaged(&entry.id, days));
        }
        breaches.extend(judge(entry, header.office, roster));
    };
    ensure!(footer.ledgers == ledgers, "it should hold {} ledgers, and holds {ledgers}", footer.ledgers);
    let goes_on = source.bytes().find(|byte| !byte.as_ref().is_ok_and(u8::is_ascii_whitespace)).transpose()?.is_some();
    ensure!(!goes_on, "it goes on after its last line; keep each export in a file of its own");

    let mut signature = [0; 64];
    let is_whole = hex::decode_to_slice(footer.signature.unwrap_or_default(), &mut signature).is_ok();
    let is_by = |key: &PublicKey| is_whole && key.signed_export(roster.network(), hasher.finalize().into(), signature);
    let signature = office.map_or(Signature::Missing, |office| signer_among(office, is_by));
    Ok(Checked {
        office: office.map(|office| office.name.clone()),
        period: header.period,
        made_on,
        coverage,
        ledgers: ledgers + rescues,
        rescues,
        short,
        signature,
        breaches,
        damaged,
        marks,
    })
}

fn signer_among(office: &OfficeEntry, is_by: impl Fn(&PublicKey) -> bool) -> Signature {
    match is_by(&office.key) {
        true if office.revoked => Signature::RevokedKey,
        true => Signature::Good,
        false if office.former_keys.iter().any(is_by) => Signature::RevokedKey,
        false => Signature::Bad,
    }
}

/// The office's own figure for the exposure is not used.
fn judge(entry: AuditEntry, exporter: Option<OfficeId>, roster: &Roster) -> Vec<Breach> {
    let id = match judge_id(&entry.id, exporter, roster) {
        Ok(id) => id,
        Err(reason) => return vec![Breach { id: entry.id, reason: reason.to_string() }],
    };
    let rescues = entry.rescues.into_iter().map(|rescue| Some((rescue.ledger, rescue.shape)));
    let breach = |(rescue, sharing): (usize, Option<_>)| {
        let reason = judge_sharing(sharing?, roster).err()?.to_string();
        Some(Breach { id: id.name_of_rescue(rescue), reason })
    };
    [entry.ledger.zip(entry.shape)].into_iter().chain(rescues).enumerate().filter_map(breach).collect()
}

fn judge_id(id: &str, exporter: Option<OfficeId>, roster: &Roster) -> Result<MessageId> {
    let id: MessageId = id.parse().map_err(|_| anyhow!("its id is malformed"))?;
    ensure!(exporter.is_none_or(|exporter| exporter == id.from), "it is not from the office that exported it");
    let both_listed = roster.office(id.from).is_some() && roster.office(id.to).is_some();
    ensure!(both_listed, "the roster does not list its sender or recipient; use a newer roster");
    Ok(id)
}

fn judge_sharing((ledger, shape): (Ledger, Shape), roster: &Roster) -> Result<()> {
    let fits = (shape.n, shape.z, shape.k) == (ledger.n(), ledger.z(), ledger.k());
    ensure!(fits, "the message was shared with another n, z or k than its ledger's");
    let is_allowed = shape.kind() == SharingKind::Full || roster.has_allowed_short();
    ensure!(is_allowed, "it went in short shares, which no charter in this roster allows");
    ledger.check(roster.rules())?;
    Ok(())
}
