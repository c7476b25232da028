//! Writes a running office's ledgers, and signs them with its key.

use super::comparison::LastKeyed;
use super::doubt::Doubt;
use super::format::{Day, FORMAT, Footer, Header, Loss, Mark, Period, less_gap};
use crate::client::Client;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitmesh_api::{AuditCoverage, AuditEntry, AuditGap, AuditReceived};
use splitmesh_node::folder::Folder;
use std::io::{BufWriter, Write};
use std::path::Path;

const PAGE: (&str, &str) = ("limit", "1000");
const WITH_GAPS: (&str, &str) = ("gaps", "true");

#[derive(Deserialize)]
struct Page {
    ledgers: Vec<serde_json::Value>,
}

/// Returns the number of ledgers.
pub fn export(dir: &Path, period: Period, out: impl Write) -> Result<u64> {
    period.validate()?;
    let (client, folder) = (Client::open(dir)?, Folder::at(dir));
    let (identity, roster) = (folder.identity()?, folder.roster()?);
    let own = roster.office_ever_with(identity.public());
    let (office, _) = own.context("the roster no longer lists this office's key")?;
    let read_coverage = || client.get::<AuditCoverage>("audit/coverage", &[]);
    let mut coverage = read_coverage()?;
    let AuditReceived { as_of, received } = client.get("audit/received", &[])?;
    let mut page: Page = client.get("audit", &[PAGE, WITH_GAPS])?;

    let mut lines = Lines { out: BufWriter::new(out), hasher: blake3::Hasher::new() };
    let network = roster.network();
    let (office, made_on) = (Some(office), Day::of(&as_of));
    let (splitmesh_audit, network_id) = (FORMAT, network.to_string());
    let as_of = Some(as_of);
    lines.write(&Header {
        splitmesh_audit,
        network: network_id,
        office,
        period,
        made_on: Some(made_on),
        coverage: Some(coverage),
        as_of,
    })?;
    let (mut ledgers, mut last_keyed, mut last_accepted) = (0, LastKeyed::default(), None);
    while let Some(last) = page.ledgers.last() {
        let cursor = String::deserialize(&last["cursor"])?;
        for item in page.ledgers {
            if item.get("lost_until").is_some() {
                let loss = Loss { gap: AuditGap::deserialize(item)?, lost_from: last_accepted };
                if !period.ends_before(&loss) {
                    coverage = less_gap(coverage, &loss.gap);
                }
                lines.write(&Mark::Lost(loss))?;
                continue;
            }
            let entry = AuditEntry::deserialize(item)?;
            last_keyed.add(&entry.id)?;
            last_accepted = (entry.keyed_by.is_some() && !entry.may_be_dated_ahead).then_some(entry.accepted_at);
            if period.takes(&entry) {
                lines.write(&entry)?;
                ledgers += 1;
            }
        }
        page = client.get("audit", &[PAGE, WITH_GAPS, ("after", &cursor)])?;
    }
    last_keyed.ids().try_for_each(|id| lines.write(&Mark::Keyed(id.to_string())))?;
    for arrival in received.into_iter().filter(|arrival| period.has_begun_by(arrival.at_ms / 1000)) {
        lines.write(&Mark::Received(arrival))?;
    }
    match Doubt::if_incomplete(period, coverage).or_else(|| Doubt::if_unfinished(period, made_on)) {
        Some(doubt) => remark!("splitmesh: this export will not pass an audit: {}", doubt.reason),
        None => {
            let is_still_whole = Doubt::if_incomplete(period, read_coverage()?).is_none();
            ensure!(is_still_whole, "the office forgot ledgers of the period meanwhile");
        }
    }
    let signature = identity.sign_export(network, lines.hasher.finalize().into());
    lines.write(&Footer { ledgers, signature: Some(hex::encode(signature)) })?;
    lines.out.flush()?;
    Ok(ledgers)
}

struct Lines<W> {
    out: W,
    hasher: blake3::Hasher,
}

impl<W: Write> Lines<W> {
    fn write(&mut self, value: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(value)?;
        self.hasher.update(line.as_bytes());
        Ok(writeln!(self.out, "{line}")?)
    }
}
