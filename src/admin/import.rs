//! Judging offices' applications to enrol, one at a time or a spreadsheet at once.

use super::signatory::Signatory;
use super::sites::{NewSites, Sites};
use super::{Report, operator_named};
use crate::spreadsheet::{self, Column, Row};
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use splitmesh_flow::OperatorId;
use splitmesh_node::settings::OfficeSettings;
use splitmesh_roster::names::{Twins, check_new_name, spelling, spelt_out};
use splitmesh_roster::{Card, Member, OfficeEntry, OfficeId, PublicKey, Roster};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::str::FromStr;

const COLUMNS: [Column; 6] = [
    Column { names: &["name", "office", "office name"], required: true },
    Column { names: &["key", "public key", "office key"], required: true },
    Column { names: &["site", "region"], required: false },
    Column { names: &["links"], required: false },
    Column { names: &["blocked", "blocked operators"], required: false },
    Column { names: &["groups"], required: false },
];

/// With Arabic's and Chinese's own.
const LIST_SEPARATORS: [char; 8] = [',', ';', '\n', '،', '؛', '，', '；', '、'];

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
    pub groups: Option<String>,
}

pub enum Outcome {
    New(OfficeEntry),
    Changed(OfficeId, OfficeEntry),
    Unchanged,
    /// An old spreadsheet must not bring a seized key back.
    Revoked,
}

pub fn assess(roster: &Roster, application: &Application, sites: &mut Sites) -> Result<Outcome> {
    let Application { name, key, .. } = application;
    let holder = match roster.member(key) {
        Some(Member::Office(id)) => roster.enrolled_office(id).map(|office| (id, office)),
        Some(Member::Relay(_)) => bail!("the key of {name:?} is a relay's"),
        None => roster.office_ever_with(*key).filter(|(id, office)| office.key == *key && roster.awaits_adoption(*id)),
    };
    let mut namesakes = roster.offices_spelt_like(name).map(|(_, office)| office);
    let Some((id, office)) = holder else {
        if roster.was_revoked(key) {
            let had_key = namesakes.any(|office| office.key == *key || office.former_keys.contains(key));
            let holder = roster.office_ever_with(*key);
            let had_key = had_key || holder.is_none_or(|(_, office)| spelling(&office.name) == spelling(name));
            ensure!(had_key, "the key of {name:?} was revoked under another name");
            return Ok(Outcome::Revoked);
        }
        if let Some(office) = namesakes.next() {
            bail!(
                "{} is enrolled with another key; to replace it, use `splitmesh delegate succeed`, and for another \
                 office, choose a name that reads differently",
                spelt_out(&office.name)
            );
        }
        let usual = Card { links: OfficeSettings::default().links, ..Card::default() };
        let entry = OfficeEntry::new(name.clone(), *key, card(roster, application, &usual, sites)?);
        let entry = OfficeEntry { groups: groups(application, &[])?, ..entry };
        entry.validate()?;
        return Ok(Outcome::New(entry));
    };
    ensure!(spelling(name) == spelling(&office.name), "the key of {name:?} is already enrolled as {:?}", office.name);
    let (card, groups) = (card(roster, application, &office.card, sites)?, groups(application, &office.groups)?);
    let entry = OfficeEntry { card, groups, revoked: false, ..office.clone() };
    entry.validate()?;
    Ok(if entry == *office { Outcome::Unchanged } else { Outcome::Changed(id, entry) })
}

fn card(roster: &Roster, application: &Application, old: &Card, sites: &mut Sites) -> Result<Card> {
    let blocked = application.blocked.as_deref().map(|names| operators(roster, names)).transpose()?;
    Ok(Card {
        site: application.site.as_deref().map_or_else(|| Ok(old.site.clone()), |site| sites.resolve(site))?,
        links: application.links.map_or(old.links, |links| links.0),
        blocked: blocked.or_else(|| old.blocked.clone()),
    })
}

/// The names in a cell that lists some.
fn listed(cell: &str) -> impl Iterator<Item = &str> {
    cell.split(LIST_SEPARATORS).map(str::trim).filter(|name| !name.is_empty() && !name.eq_ignore_ascii_case("none"))
}

/// In order, so that a cell whose names have only moved changes nothing.
fn groups(application: &Application, present: &[String]) -> Result<Vec<String>> {
    let Some(cell) = &application.groups else { return Ok(present.to_vec()) };
    let is_present = |word: &str| present.iter().any(|group| spelling(group) == spelling(word));
    let mut groups = BTreeSet::new();
    for name in listed(cell) {
        // "South Sudan" must not join the group Sudan, so words with only spaces between join none.
        let words = Vec::from_iter(name.split_whitespace());
        ensure!(
            words.len() == 1 || words.iter().all(|word| is_present(word)),
            "`groups` has {name:?}: write {:?} for one group, or {:?} for several",
            words.join("-"),
            words.join("; ")
        );
        groups.extend(words);
    }
    Ok(groups.into_iter().map(str::to_owned).collect())
}

/// An office in a mistyped group would miss its bulletins unnoticed.
pub fn note_on_new_groups<'a>(roster: &Roster, entries: impl IntoIterator<Item = &'a OfficeEntry>) -> Option<String> {
    let known = BTreeSet::from_iter(roster.offices().flat_map(|(_, office)| &office.groups).map(|it| spelling(it)));
    let named = BTreeSet::from_iter(entries.into_iter().flat_map(|entry| &entry.groups).map(String::as_str));
    let new = Vec::from_iter(named.into_iter().filter(|group| !known.contains(&spelling(group))));
    (!new.is_empty()).then(|| format!("New groups: {}.", new.join(", ")))
}

/// Names with commas or semicolons between, or spaces if that is the only way to read them.
fn operators(roster: &Roster, names: &str) -> Result<Vec<OperatorId>> {
    let mut ids = BTreeSet::new();
    for part in listed(names) {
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
    let hides_a_key = row.inner_cells().any(|cell| cell.trim().parse::<PublicKey>().is_ok());
    ensure!(!hides_a_key, "a quotation mark makes the rows below part of one of its cells");
    let text = |column| row.optional(column).map(|_| row.text(column).map(str::to_owned)).transpose();
    let links =
        row.optional("links").map(|cell| cell.parse().or_else(|_| row.whole_number("links").map(Some).map(Links)));
    Ok(Application {
        name: row.text("name")?.to_owned(),
        key: row.text("key")?.parse().context("`key`")?,
        site: text("site")?,
        links: links.transpose()?,
        blocked: text("blocked")?,
        groups: text("groups")?,
    })
}

fn read(roster: &Roster, csv: &Path, sites: &mut Sites) -> Result<Vec<(String, Outcome)>> {
    let (mut twins, mut keys) = (Twins::default(), BTreeMap::new());
    roster.offices().for_each(|(_, office)| _ = twins.add(&office.name, (None, office.name.clone())));
    spreadsheet::read(csv, &COLUMNS, |row| {
        // Noted before anything else can fail, so that a repeat of a bad row is listed in the same run.
        let twin = twins.add(row.text("name")?, (Some(row.line), row.text("name")?.to_owned()));
        let first_with_key = row.text("key")?.parse::<PublicKey>().map(|key| *keys.entry(key).or_insert(row.line));
        let application = application(row)?;
        let (name, first_with_key) = (application.name.clone(), first_with_key?);
        if let Some((Some(line), twin)) = &twin {
            bail!(
                "line {line} has the same name, or one that reads the same: {} and {}",
                spelt_out(twin),
                spelt_out(&name)
            );
        }
        ensure!(first_with_key == row.line, "line {first_with_key} has the same key");
        let outcome = assess(roster, &application, sites)?;
        if let Outcome::New(_) = outcome {
            check_new_name(&name, twin.as_ref().map(|(_, twin)| twin.as_str()))?;
        }
        Ok((name, outcome))
    })
}

pub fn run(mut signatory: Signatory, csv: &Path, dry_run: bool, new_sites: NewSites) -> Result<Report> {
    let (mut entries, mut sites) = (BTreeMap::new(), Sites::new(&signatory.roster, new_sites));
    let (mut new, mut changed, mut unchanged, mut revoked) = (0, 0, 0, Vec::new());
    for (name, outcome) in read(&signatory.roster, csv, &mut sites)? {
        match outcome {
            Outcome::New(entry) => {
                entries.insert(OfficeId(signatory.roster.next_office_id().0 + new), entry);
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
    let mut json = json!({ "new": new, "changed": changed, "unchanged": unchanged, "revoked": revoked });
    if !sites.new_sites().is_empty() {
        json["new_sites"] = json!(sites.new_sites());
    }
    let mut report = Report::new(format!("Offices: {new} new, {changed} changed, {unchanged} unchanged."), json);
    report.lines.extend(revoked.iter().map(|name| format!("Passed over {name}: the key in its row was revoked.")));
    report.lines.extend(sites.notes());
    report.lines.extend(note_on_new_groups(&signatory.roster, entries.values()));
    if dry_run {
        report.lines.push("A dry run: nothing was signed.".into());
        return Ok(report);
    }
    signatory.record_offices(entries)?;
    signatory.hand_out(report)
}
