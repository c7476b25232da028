//! Judging offices' applications to enrol, one at a time or a spreadsheet at once.

use super::inviting::desk::Desk;
use super::inviting::invite::{self, Issued, Issuer, Validity, Wish};
use super::signatory::SignatoryArgs;
use super::sites::{NewSites, Sites};
use super::{Report, delegate, operator_named};
use crate::spreadsheet::{self, Column, Row};
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use splitmesh_flow::OperatorId;
use splitmesh_node::settings::OfficeSettings;
use splitmesh_roster::names::{Twins, check_new_name, spelling, spelt_out};
use splitmesh_roster::{Card, Member, OfficeEntry, OfficeId, PublicKey, Roster};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::str::FromStr;

#[derive(clap::Args)]
pub struct ImportArgs {
    #[command(flatten)]
    signatory: SignatoryArgs,
    /// With the columns name and key, and any of site, links, blocked, groups and mailbox
    #[arg(required_unless_present = "invite")]
    csv: Option<PathBuf>,
    /// Write an invitation to this file for each row that has no key. With no CSV, read this file and print them
    #[arg(long, value_name = "FILE")]
    invite: Option<PathBuf>,
    #[command(flatten)]
    validity: Validity,
    /// Only say what would change
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    new_sites: NewSites,
}

fn columns(needs_keys: bool) -> [Column; 7] {
    [
        Column { names: &["name", "office", "office name"], required: true },
        Column { names: &["key", "public key", "office key"], required: needs_keys },
        Column { names: &["site", "region"], required: false },
        Column { names: &["links"], required: false },
        Column { names: &["blocked", "blocked operators"], required: false },
        Column { names: &["groups"], required: false },
        Column { names: &["mailbox"], required: false },
    ]
}

/// With Arabic's and Chinese's own.
const LIST_SEPARATORS: [char; 8] = [',', ';', '\n', '،', '؛', '，', '；', '、'];

/// A number of links, or `None` for all.
#[derive(Clone, Copy, Serialize, Deserialize)]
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

pub struct Application {
    pub name: String,
    pub key: PublicKey,
    pub details: Details,
}

/// What is left out stays as it is, for an office that is already enrolled.
#[derive(Clone, Serialize, Deserialize)]
pub struct Details {
    pub site: Option<String>,
    pub links: Option<Links>,
    pub blocked: Option<String>,
    pub groups: Option<String>,
}

impl Details {
    pub fn or(self, earlier: Self) -> Self {
        Self {
            site: self.site.or(earlier.site),
            links: self.links.or(earlier.links),
            blocked: self.blocked.or(earlier.blocked),
            groups: self.groups.or(earlier.groups),
        }
    }

    pub fn amend(&self, roster: &Roster, old: OfficeEntry, sites: &mut Sites) -> Result<OfficeEntry> {
        let blocked = self.blocked.as_deref().map(|names| operators(roster, names)).transpose()?;
        let card = Card {
            site: self.site.as_deref().map_or(Ok(old.card.site), |site| sites.resolve(site))?,
            links: self.links.map_or(old.card.links, |links| links.0),
            blocked: blocked.or(old.card.blocked),
        };
        let entry = OfficeEntry { card, groups: groups(self, &old.groups)?, ..old };
        entry.validate()?;
        Ok(entry)
    }
}

pub enum Outcome {
    New(OfficeEntry),
    Changed(OfficeId, OfficeEntry),
    Unchanged,
    /// An old spreadsheet must not bring a seized key back.
    Revoked,
}

pub fn assess(roster: &Roster, application: &Application, sites: &mut Sites) -> Result<Outcome> {
    let Application { name, key, details } = application;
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
        return details.amend(roster, OfficeEntry::new(name.clone(), *key, usual), sites).map(Outcome::New);
    };
    ensure!(spelling(name) == spelling(&office.name), "the key of {name:?} is already enrolled as {:?}", office.name);
    let entry = details.amend(roster, OfficeEntry { revoked: false, ..office.clone() }, sites)?;
    Ok(if entry == *office { Outcome::Unchanged } else { Outcome::Changed(id, entry) })
}

/// The names in a cell that lists some.
fn listed(cell: &str) -> impl Iterator<Item = &str> {
    cell.split(LIST_SEPARATORS).map(str::trim).filter(|name| !name.is_empty() && !name.eq_ignore_ascii_case("none"))
}

/// In order, so that a cell whose names have only moved changes nothing.
fn groups(details: &Details, present: &[String]) -> Result<Vec<String>> {
    let Some(cell) = &details.groups else { return Ok(present.to_vec()) };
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

fn details(row: &Row) -> Result<Details> {
    let hides_a_key = row.inner_cells().any(|cell| cell.trim().parse::<PublicKey>().is_ok());
    ensure!(!hides_a_key, "a quotation mark makes the rows below part of one of its cells");
    let text = |column| row.optional(column).map(|_| row.text(column).map(str::to_owned)).transpose();
    let links =
        row.optional("links").map(|cell| cell.parse().or_else(|_| row.whole_number("links").map(Some).map(Links)));
    Ok(Details { site: text("site")?, links: links.transpose()?, blocked: text("blocked")?, groups: text("groups")? })
}

enum Verdict {
    Keyed { name: String, outcome: Outcome, mailbox: Option<OfficeId> },
    Invited(Issued),
}

/// With an issuer, a row with no key is about the office of that name, or else invites one.
fn read(roster: &Roster, csv: &Path, sites: &mut Sites, mut issuer: Option<Issuer>) -> Result<Vec<Verdict>> {
    let (mut twins, mut keys) = (Twins::default(), BTreeMap::new());
    roster.offices().for_each(|(_, office)| _ = twins.add(&office.name, (None, office.name.clone())));
    spreadsheet::read(csv, &columns(issuer.is_none()), |row| {
        // Noted before anything else can fail, so that a repeat of a bad row is listed in the same run.
        let name = row.text("name")?.to_owned();
        let twin = twins.add(&name, (Some(row.line), name.clone()));
        let key = match row.optional("key") {
            None if issuer.is_some() => Ok(roster.offices_spelt_like(&name).next().map(|(_, office)| office.key)),
            _ => row.text("key")?.parse().map(Some),
        };
        let first_with_key = key.as_ref().ok().copied().flatten().map(|key| *keys.entry(key).or_insert(row.line));
        let (details, key) = (details(row)?, key.context("`key`")?);
        if let Some((Some(line), twin)) = &twin {
            bail!(
                "line {line} has the same name, or one that reads the same: {} and {}",
                spelt_out(twin),
                spelt_out(&name)
            );
        }
        let mailbox = row.optional("mailbox").map(|name| invite::mailbox_named(roster, name)).transpose()?;
        let Some((key, first_with_key)) = key.zip(first_with_key) else {
            // With no key to give them away, the rows that a stray quotation mark encloses would get no invitation.
            ensure!(!row.hides_rows(), "a quotation mark makes the rows below part of one of its cells");
            let issuer = issuer.as_mut().expect("only an issuer takes a row with no key");
            return issuer.issue(Wish { name, details, mailbox, succeeds: None }, sites).map(Verdict::Invited);
        };
        ensure!(first_with_key == row.line, "line {first_with_key} has the same key");
        let outcome = assess(roster, &Application { name: name.clone(), key, details }, sites)?;
        if let Outcome::New(_) = outcome {
            check_new_name(&name, twin.as_ref().map(|(_, twin)| twin.as_str()))?;
        }
        // A column that is filled down names the mailbox in its own row too.
        let mailbox = mailbox.filter(|mailbox| roster.member(&key) != Some(Member::Office(*mailbox)));
        Ok(Verdict::Keyed { name, outcome, mailbox })
    })
}

/// What a spreadsheet asks for.
#[derive(Default)]
struct Changes {
    entries: BTreeMap<OfficeId, OfficeEntry>,
    /// By mailbox.
    to_serve: BTreeMap<OfficeId, Vec<OfficeId>>,
    invited: Vec<Issued>,
    new: u32,
    changed: u32,
    unchanged: u32,
    revoked: Vec<String>,
}

impl Changes {
    fn add(&mut self, roster: &Roster, verdict: Verdict) {
        let (name, outcome, mailbox) = match verdict {
            Verdict::Invited(issued) => return self.invited.push(issued),
            Verdict::Keyed { name, outcome, mailbox } => (name, outcome, mailbox),
        };
        let (id, entry) = match outcome {
            Outcome::New(entry) => (Some(OfficeId(roster.next_office_id().0 + self.new)), Some(entry)),
            Outcome::Changed(id, entry) => (Some(id), Some(entry)),
            Outcome::Unchanged => (roster.office_named(&name), None),
            Outcome::Revoked => return self.revoked.push(name),
        };
        let service = mailbox.zip(id).filter(|(mailbox, id)| !roster.may_serve(*mailbox, *id));
        match id.map(|id| roster.office(id)) {
            Some(None) => self.new += 1,
            _ if entry.is_some() || service.is_some() => self.changed += 1,
            _ => self.unchanged += 1,
        }
        self.entries.extend(id.zip(entry));
        service.into_iter().for_each(|(mailbox, id)| self.to_serve.entry(mailbox).or_default().push(id));
    }

    fn report(&self, roster: &Roster, sites: &Sites) -> Report {
        let Self { new, changed, unchanged, revoked, .. } = self;
        let mut json = json!({ "new": new, "changed": changed, "unchanged": unchanged, "revoked": revoked });
        if !sites.new_sites().is_empty() {
            json["new_sites"] = json!(sites.new_sites());
        }
        let mut report = Report::new(format!("Offices: {new} new, {changed} changed, {unchanged} unchanged."), json);
        report.lines.extend(revoked.iter().map(|name| format!("Passed over {name}: the key in its row was revoked.")));
        report.lines.extend(sites.notes());
        let offices = self.entries.values().chain(self.invited.iter().map(|issued| &issued.office));
        report.lines.extend(note_on_new_groups(roster, offices));
        report
    }
}

pub fn run(ImportArgs { signatory, csv, invite, validity, dry_run, new_sites }: ImportArgs) -> Result<Report> {
    ensure!(invite.is_some() || !validity.is_given(), "--expires and --preapproved need --invite");
    let mut desk = invite.is_some().then(|| Desk::open(signatory.dir())).transpose()?;
    let mut paths = csv.into_iter().chain(invite);
    let (csv, out) = (paths.next().context("name a spreadsheet")?, paths.next());
    out.as_deref().map(invite::check_replaceable).transpose()?;
    let mut signatory = delegate::open(signatory)?;
    let (roster, mut changes) = (&signatory.roster, Changes::default());
    let issuer = desk.as_mut().map(|desk| {
        desk.roster = roster.clone();
        Issuer::new(desk, validity)
    });
    let mut sites = Sites::new(roster, new_sites);
    read(roster, &csv, &mut sites, issuer)?.into_iter().for_each(|verdict| changes.add(roster, verdict));
    let mut report = changes.report(roster, &sites);
    let Changes { entries, to_serve, invited, .. } = changes;
    let has_signed = !entries.is_empty() || !to_serve.is_empty();
    if desk.is_some() {
        let new = invited.iter().filter(|issued| issued.is_new).count();
        report.lines.insert(1, format!("Invitations: {new} new, {} as before.", invited.len() - new));
        (report.json["invitations"], report.json["new_invitations"]) = (json!(invited.len()), json!(new));
    }
    if dry_run {
        report.lines.push("A dry run: nothing was signed.".into());
        return Ok(report);
    }
    signatory.record_offices_and_mailboxes(entries, to_serve)?;
    let Some(mut desk) = desk else { return signatory.hand_out(report) };
    desk.roster = signatory.roster.clone();
    desk.save()?;
    let report = if has_signed || signatory.has_way_out() {
        signatory.hand_out(report)?
    } else {
        drop(signatory);
        report
    };
    invite::hand_over(&desk, &invited, out.as_deref(), report)
}
