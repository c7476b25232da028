//! A record as a folder of CSV files.

use super::{NodeUse, Observed, Received, Record, RelayRef, Sent, Sha256, ShareBytes, Sharing, SharingRef};
use crate::table::{self, amount, flag, parse, word};
use crate::tap::{Sample, Spending, StockEvent, StockId, StockRow};
use anyhow::{Context, Result};
use hex::FromHex;
use splitmesh_protocol::Incarnation;
use splitmesh_roster::OfficeId;
use std::collections::HashMap;
use std::fs;
use std::path::Path;

const SENT: [&str; 5] = ["row", "id", "sha256", "accepted_ms", "state"];
const RECEIVED: [&str; 5] = ["office", "from", "id", "sha256", "at_ms"];
const MAYBE_DELIVERED: [&str; 1] = ["maybe_delivered"];
const REDELIVERED: [&str; 1] = ["redelivered"];
const OBSERVED: [&str; 6] = ["relay", "id", "sharing", "index", "z", "k"];
const SHARINGS: [&str; 3] = ["id", "sharing", "n"];
const RESCUES: [&str; 2] = ["id", "of"];
const SHORT: [&str; 2] = ["id", "sharing"];
const SHARES: [&str; 7] = ["id", "sharing", "index", "stripe", "stocked", "digest", "head"];
const STOCK: [&str; 8] = ["relay", "from", "to", "incarnation", "start", "columns", "row", "head"];
const SPENT: [&str; 8] = ["id", "sharing", "n", "z", "k", "start", "columns", "rows"];
const SAMPLES: [&str; 2] = ["kind", "bytes"];
const NODES: [&str; 6] = ["name", "cpu_s", "peak_rss_mb", "up_bytes", "down_bytes", "jammed"];
const SYNCS: [&str; 1] = ["syncs"];

impl Record {
    pub fn write(&self, dir: &Path) -> Result<()> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let ms = |ms: f64| format!("{ms:.3}");
        let sent = self
            .sent
            .iter()
            .map(|s| (s.row, &s.id, hex::encode(s.sha256), s.accepted_ms.map(ms), s.state, s.maybe_delivered));
        table::write(&dir.join("sent.csv"), &[&SENT[..], &MAYBE_DELIVERED].concat(), sent)?;
        let received = self
            .received
            .iter()
            .map(|r| (&r.office, &r.from, &r.id, hex::encode(r.sha256), ms(r.at_ms), r.redelivered));
        table::write(&dir.join("received.csv"), &[&RECEIVED[..], &REDELIVERED].concat(), received)?;
        table::write(&dir.join("nodes.csv"), &[&NODES[..], &SYNCS].concat(), &self.nodes)?;
        write_observed(&self.observed, dir)?;
        Ok(fs::write(dir.join("run.json"), serde_json::to_string_pretty(&self.run)?)?)
    }

    pub fn read(dir: &Path) -> Result<Self> {
        let mut record = Self { observed: read_observed(dir)?, ..Self::default() };
        table::read_with(
            &dir.join("sent.csv"),
            SENT,
            MAYBE_DELIVERED,
            |[row, id, sha256, accepted_ms, state], [mark]| {
                record.sent.push(Sent {
                    row: parse("row", row)?,
                    id: id.to_owned(),
                    sha256: digest(sha256)?,
                    accepted_ms: (!accepted_ms.is_empty()).then(|| amount("accepted_ms", accepted_ms)).transpose()?,
                    state: word("state", state)?,
                    maybe_delivered: flag("maybe_delivered", mark)?,
                });
                Ok(())
            },
        )?;
        table::read_with(
            &dir.join("received.csv"),
            RECEIVED,
            REDELIVERED,
            |[office, from, id, sha256, at_ms], [mark]| {
                let [office, from, id] = [office, from, id].map(str::to_owned);
                record.received.push(Received {
                    office,
                    from,
                    id,
                    sha256: digest(sha256)?,
                    at_ms: amount("at_ms", at_ms)?,
                    redelivered: flag("redelivered", mark)?,
                });
                Ok(())
            },
        )?;
        table::read_with(&dir.join("nodes.csv"), NODES, SYNCS, |fields, [syncs]| {
            let [name, cpu_s, peak_rss_mb, up_bytes, down_bytes, jammed] = fields;
            record.nodes.push(NodeUse {
                name: name.to_owned(),
                cpu_s: amount("cpu_s", cpu_s)?,
                peak_rss_mb: amount("peak_rss_mb", peak_rss_mb)?,
                up_bytes: parse("up_bytes", up_bytes)?,
                down_bytes: parse("down_bytes", down_bytes)?,
                jammed: parse("jammed", jammed)?,
                syncs: if syncs.is_empty() { 0 } else { parse("syncs", syncs)? },
            });
            Ok(())
        })?;
        let facts = dir.join("run.json");
        if facts.exists() {
            record.run = serde_json::from_slice(&fs::read(&facts)?).with_context(|| facts.display().to_string())?;
        }
        Ok(record)
    }
}

fn digest(text: &str) -> Result<Sha256> {
    Sha256::from_hex(text).with_context(|| format!("sha256 is {text:?}, not 64 hex digits"))
}

fn write_observed(observed: &Observed, dir: &Path) -> Result<()> {
    let rows = observed.sightings().iter().map(|seen| {
        let Sharing { id, sharing, z, k, .. } = &observed.sharings()[seen.sharing.0 as usize];
        (&observed.relays()[usize::from(seen.relay.0)], id, sharing, seen.index, z, k)
    });
    table::write(&dir.join("observed.csv"), &OBSERVED, rows)?;
    let shares = observed.share_bytes().iter().map(|bytes| {
        let Sharing { id, sharing, .. } = &observed.sharings()[bytes.sharing.0 as usize];
        (id, sharing, bytes.index, bytes.stripe, bytes.stocked, bytes.digest, bytes.head.map(hex::encode))
    });
    table::write(&dir.join("shares.csv"), &SHARES, shares)?;
    table::write(&dir.join("rescues.csv"), &RESCUES, observed.rescues())?;
    table::write(&dir.join("short.csv"), &SHORT, observed.short())?;
    write_stock(observed, dir)?;
    let samples = observed.samples().iter().map(|sample| (sample.kind, hex::encode(&sample.bytes)));
    table::write(&dir.join("samples.csv"), &SAMPLES, samples)?;
    let widths = observed.sharings().iter().filter_map(|each| Some((&each.id, &each.sharing, each.n?)));
    table::write(&dir.join("sharings.csv"), &SHARINGS, widths)
}

fn read_observed(dir: &Path) -> Result<Observed> {
    let mut observed = Observed::default();
    let mut last = Sharing { id: String::new(), sharing: String::new(), z: 0, k: 0, n: None };
    let mut last_ref = None;
    table::read(&dir.join("observed.csv"), OBSERVED, |[relay, id, sharing, index, z, k]| {
        let (z, k) = (parse("z", z)?, parse("k", k)?);
        // Rows of one message usually come together, which saves a look-up on all but the first.
        if (id, sharing, z, k) != (&last.id, &last.sharing, last.z, last.k) {
            id.clone_into(&mut last.id);
            sharing.clone_into(&mut last.sharing);
            (last.z, last.k, last_ref) = (z, k, None);
        }
        let sharing = *last_ref.get_or_insert_with(|| observed.sharing(&last));
        let relay = observed.relay(relay)?;
        observed.see(sharing, relay, parse("index", index)?);
        Ok(())
    })?;
    if dir.join("sharings.csv").exists() {
        let mut widths = HashMap::new();
        table::read(&dir.join("sharings.csv"), SHARINGS, |[id, sharing, n]| {
            widths.insert((id.to_owned(), sharing.to_owned()), parse("n", n)?);
            Ok(())
        })?;
        observed.set_widths(|each| widths.get(&(each.id.clone(), each.sharing.clone())).copied());
    }
    if dir.join("rescues.csv").exists() {
        table::read(&dir.join("rescues.csv"), RESCUES, |[id, of]| {
            observed.note_rescue(id, of);
            Ok(())
        })?;
    }
    if dir.join("short.csv").exists() {
        table::read(&dir.join("short.csv"), SHORT, |[id, sharing]| {
            observed.note_short(id, sharing);
            Ok(())
        })?;
    }
    if dir.join("shares.csv").exists() {
        read_share_bytes(&dir.join("shares.csv"), &mut observed)?;
    }
    if dir.join("stock.csv").exists() {
        read_stock(dir, &mut observed)?;
    }
    if dir.join("samples.csv").exists() {
        table::read(&dir.join("samples.csv"), SAMPLES, |[kind, bytes]| {
            observed.add_sample(Sample { kind: word("kind", kind)?, bytes: hex::decode(bytes).context("bytes")? });
            Ok(())
        })?;
    }
    Ok(observed)
}

fn read_share_bytes(path: &Path, observed: &mut Observed) -> Result<()> {
    let sharings = observed.sharings().to_vec();
    let names = sharings.iter().map(|each| (each.id.as_str(), each.sharing.as_str()));
    let known: HashMap<_, _> = names.zip((0..).map(SharingRef)).collect();
    table::read(path, SHARES, |[id, sharing, index, stripe, stocked, digest, head]| {
        observed.see_bytes(ShareBytes {
            sharing: *known.get(&(id, sharing)).context("observed.csv has no such sharing")?,
            index: parse("index", index)?,
            stripe: parse("stripe", stripe)?,
            stocked: parse("stocked", stocked)?,
            digest: parse("digest", digest)?,
            head: first_bytes(head)?,
        });
        Ok(())
    })
}

fn first_bytes(text: &str) -> Result<Option<[u8; 8]>> {
    (!text.is_empty()).then(|| FromHex::from_hex(text)).transpose().context("head")
}

fn write_stock(observed: &Observed, dir: &Path) -> Result<()> {
    let rows = observed.stock().rows.iter().map(|&(StockRow { stock, start, columns, row, head }, relay)| {
        let (relay, incarnation) = (&observed.relays()[usize::from(relay.0)], format!("{:016x}", stock.incarnation.0));
        (relay, stock.from.0, stock.to.0, incarnation, start, columns, row, head.map(hex::encode))
    });
    table::write(&dir.join("stock.csv"), &STOCK, rows)?;
    let spent = observed.stock().spendings.iter().map(|Spending { id, sharing, n, z, k, start, columns, rows }| {
        let rows: Vec<_> = rows.iter().map(u16::to_string).collect();
        (id.to_string(), format!("{:016x}", sharing.0), n, z, k, start, columns, rows.join(" "))
    });
    table::write(&dir.join("spent.csv"), &SPENT, spent)
}

fn read_stock(dir: &Path, observed: &mut Observed) -> Result<()> {
    let incarnation = |text: &str| u64::from_str_radix(text, 16).map(Incarnation).context("an incarnation");
    table::read(&dir.join("stock.csv"), STOCK, |[relay, from, to, name, start, columns, row, head]| {
        let (from, to) = (OfficeId(parse("from", from)?), OfficeId(parse("to", to)?));
        let seen = StockRow {
            stock: StockId { from, to, incarnation: incarnation(name)? },
            start: parse("start", start)?,
            columns: parse("columns", columns)?,
            row: parse("row", row)?,
            head: first_bytes(head)?,
        };
        let relay = observed.relay(relay)?;
        observed.note_stock(relay, StockEvent::Seen(seen));
        Ok(())
    })?;
    table::read(&dir.join("spent.csv"), SPENT, |[id, sharing, n, z, k, start, columns, rows]| {
        let spending = Spending {
            id: parse("id", id)?,
            sharing: incarnation(sharing)?,
            n: parse("n", n)?,
            z: parse("z", z)?,
            k: parse("k", k)?,
            start: parse("start", start)?,
            columns: parse("columns", columns)?,
            rows: rows.split_whitespace().map(|row| parse("a row", row)).collect::<Result<_>>()?,
        };
        observed.note_stock(RelayRef(0), StockEvent::Spent(spending));
        Ok(())
    })
}
