//! Judging offices' applications to enrol, one at a time or a spreadsheet at once.

use super::desk::Desk;
use super::{Report, operator_named, site_name};
use crate::spreadsheet::{self, Column, Row};
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use splitmesh_flow::OperatorId;
use splitmesh_node::settings::OfficeSettings;
use splitmesh_roster::{Card, Member, OfficeEntry, OfficeId, PublicKey, Roster};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::str::FromStr;

const COLUMNS: [Column; 5] = [
    Column { names: &["name", "office", "office name"], required: true },
    Column { names: &["key", "public key", "office key"], required: true },
    Column { names: &["site", "region"], required: false },
    Column { names: &["links"], required: false },
    Column { names: &["blocked", "blocked operators"], required: false },
];

/// A number of links, or `None` for all.
#[derive(Clone, Copy)]
pub struct Links(pub Option<u16>);

impl FromStr for Links {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        if text.eq_ignore_ascii_case("all") {
            return Ok(Self(None));
        }
        let count = text.parse().ok().filter(|count| *count > 0);
        Ok(Self(Some(count.context("expected a number from 1 to 65535, or \"all\"")?)))
    }
}

/// What is left out stays as it is, for an office that is already enrolled.
pub struct Application {
    pub name: String,
    pub key: PublicKey,
    pub site: Option<String>,
    pub links: Option<Links>,
    pub blocked: Option<String>,
}

pub enum Outcome {
    New(OfficeEntry),
    Changed(OfficeId, OfficeEntry),
    Unchanged,
    /// An old spreadsheet must not bring a seized key back.
    Revoked,
}

pub fn enrolled<'a>(roster: &'a Roster, name: &str) -> Option<(OfficeId, &'a OfficeEntry)> {
    let id = roster.office_named(name)?;
    Some((id, roster.enrolled_office(id)?))
}

pub fn assess(roster: &Roster, application: &Application) -> Result<Outcome> {
    let Application { name, key, .. } = application;
    let Some((id, office)) = enrolled(roster, name) else {
        match roster.member(key) {
            Some(Member::Office(id)) => {
                let holder = roster.office(id).map_or("", |office| &office.name);
                bail!("the key of {name:?} is already enrolled as {holder:?}");
            }
            Some(Member::Relay(_)) => bail!("the key of {name:?} is a relay's"),
            None => ensure!(!roster.was_revoked(key), "the key of {name:?} was revoked under another name"),
        }
        let usual = Card { links: OfficeSettings::default().links, ..Card::default() };
        let entry = OfficeEntry::new(name.clone(), *key, card(roster, application, &usual)?);
        entry.validate()?;
        return Ok(Outcome::New(entry));
    };
    if office.former_keys.contains(key) || office.revoked && office.key == *key {
        return Ok(Outcome::Revoked);
    }
    ensure!(
        office.key == *key,
        "{name:?} is enrolled with another key; to replace it, use `splitmesh delegate succeed`"
    );
    let entry = OfficeEntry { card: card(roster, application, &office.card)?, ..office.clone() };
    entry.validate()?;
    Ok(if entry == *office { Outcome::Unchanged } else { Outcome::Changed(id, entry) })
}

fn card(roster: &Roster, application: &Application, old: &Card) -> Result<Card> {
    let blocked = application.blocked.as_deref().map(|names| operators(roster, names)).transpose()?;
    Ok(Card {
        site: application.site.as_deref().map_or_else(|| old.site.clone(), site_name),
        links: application.links.map_or(old.links, |links| links.0),
        blocked: blocked.or_else(|| old.blocked.clone()),
    })
}

/// Names with commas or semicolons between, or spaces if that is the only way to read them.
fn operators(roster: &Roster, names: &str) -> Result<Vec<OperatorId>> {
    let mut ids = BTreeSet::new();
    for part in names.split([',', ';']).map(str::trim).filter(|part| !part.eq_ignore_ascii_case("none")) {
        match roster.charter().operator_named(part) {
            Some(id) => _ = ids.insert(id),
            None => {
                for name in part.split_whitespace() {
                    ids.insert(operator_named(roster.charter(), name)?);
                }
            }
        }
    }
    Ok(ids.into_iter().collect())
}

fn application(row: &Row) -> Result<Application> {
    let text = |column| row.optional(column).map(|_| row.text(column).map(str::to_owned)).transpose();
    let links =
        row.optional("links").map(|cell| cell.parse().or_else(|_| row.whole_number("links").map(Some).map(Links)));
    Ok(Application {
        name: row.text("name")?.to_owned(),
        key: row.text("key")?.parse().context("`key`")?,
        site: text("site")?,
        links: links.transpose()?,
        blocked: text("blocked")?,
    })
}

fn read(roster: &Roster, csv: &Path) -> Result<Vec<(String, Outcome)>> {
    let (mut names, mut keys) = (BTreeMap::new(), BTreeMap::new());
    spreadsheet::read(csv, &COLUMNS, |row| {
        // Noted before anything else can fail, so that a repeat of a bad row is listed in the same run.
        let first_with_name = *names.entry(row.text("name")?.to_lowercase()).or_insert(row.line);
        let first_with_key = *keys.entry(row.text("key")?.to_lowercase()).or_insert(row.line);
        let application = application(row)?;
        ensure!(first_with_name == row.line, "line {first_with_name} has the same name, {:?}", application.name);
        ensure!(first_with_key == row.line, "line {first_with_key} has the same key");
        let outcome = assess(roster, &application)?;
        Ok((application.name, outcome))
    })
}

pub fn run(mut desk: Desk, csv: &Path, dry_run: bool) -> Result<Report> {
    let mut entries = BTreeMap::new();
    let (mut new, mut changed, mut unchanged, mut revoked) = (0, 0, 0, Vec::new());
    for (name, outcome) in read(&desk.roster, csv)? {
        match outcome {
            Outcome::New(entry) => {
                entries.insert(OfficeId(desk.roster.next_office_id().0 + new), entry);
                new += 1;
            }
            Outcome::Changed(id, entry) => {
                entries.insert(id, entry);
                changed += 1;
            }
            Outcome::Unchanged => unchanged += 1,
            Outcome::Revoked => revoked.push(name),
        }
    }
    let json = json!({ "new": new, "changed": changed, "unchanged": unchanged, "revoked": revoked });
    let mut report = Report::new(format!("Offices: {new} new, {changed} changed, {unchanged} unchanged."), json);
    report.lines.extend(revoked.iter().map(|name| format!("Passed over {name}: the key in its row was revoked.")));
    if dry_run {
        report.lines.push("A dry run: nothing was signed.".into());
        return Ok(report);
    }
    desk.record(desk.roster.sign_offices(&desk.identity, entries))?;
    desk.hand_out(report)
}
