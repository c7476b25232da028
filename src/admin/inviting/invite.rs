//! `splitmesh delegate invite` and `invitations`, and the invitations of `delegate import`.

use super::book::{Entry, Predecessor, State};
use super::desk::Desk;
use super::{date, unix_now};
use crate::admin::Report;
use crate::admin::delegate::{self, DetailArgs};
use crate::admin::import::{self, Application, Details, Outcome};
use crate::admin::signatory::SignatoryArgs;
use crate::admin::sites::{NewSites, Sites};
use crate::output::plain;
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use splitmesh_invitation::{Card, Invitation, Pin};
use splitmesh_roster::names::{Twins, check_new_name, spelling};
use splitmesh_roster::{OfficeEntry, OfficeId, PublicKey, Roster};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

const USUAL_LIFE: Duration = Duration::from_secs(14 * 24 * 3600);
const LONGEST_LIFE: Duration = Duration::from_secs(366 * 24 * 3600);

#[derive(clap::Args)]
pub struct InviteArgs {
    /// The folder with the delegate's key
    #[arg(long)]
    dir: PathBuf,
    /// Catch up from the office that runs in this folder
    #[arg(long, value_name = "DIR")]
    office: Option<PathBuf>,
    /// What senders will call it. The name of a revoked office invites its successor
    name: String,
    #[command(flatten)]
    details: DetailArgs,
    /// The office that is to hold its mail while it is off [default: a successor's stays]
    #[arg(long, value_name = "OFFICE")]
    mailbox: Option<String>,
    #[command(flatten)]
    validity: Validity,
    /// Invite the successor of an office that is not revoked. The approval voids its present key
    #[arg(long)]
    successor: bool,
    /// Instead, end this office's open invitation
    #[arg(long, conflicts_with_all = ["DetailArgs", "mailbox", "Validity", "successor"])]
    withdraw: bool,
    #[command(flatten)]
    new_sites: NewSites,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Validity {
    /// How long from now an invitation works, up to a year [default: 14d]
    #[arg(long, value_name = "TIME", value_parser = parse_life)]
    expires: Option<Duration>,
    /// Enrol the first machine that uses the invitation, with no code. Whoever intercepts it can then join
    // It saves a telephone call. It is off, since an interceptor would get the roster and the office's mail. Give it
    // where the line goes by hand or to a provisioning tool: journal/invitations.md.
    #[arg(long)]
    preapproved: bool,
}

impl Validity {
    pub fn is_given(self) -> bool {
        self.expires.is_some() || self.preapproved
    }
}

fn parse_life(text: &str) -> Result<Duration> {
    let life = humantime::parse_duration(text)?;
    ensure!((Duration::from_secs(1)..=LONGEST_LIFE).contains(&life), "expected a time from 1s to 366d");
    Ok(life)
}

/// An invitation as it was asked for. What is left out stays as an open one has it.
pub struct Wish {
    pub name: String,
    pub details: Details,
    pub mailbox: Option<OfficeId>,
    pub succeeds: Option<OfficeId>,
}

pub struct Issued {
    pub name: String,
    pub line: Invitation,
    pub expires: String,
    pub is_new: bool,
    /// What its approval would sign.
    pub office: OfficeEntry,
}

/// Writes invitations into a desk's book, which its caller then saves.
pub struct Issuer<'a> {
    desk: &'a mut Desk,
    validity: Validity,
    pin: Pin,
    /// The places in the book of those that are open, by the spelling of their names.
    open: BTreeMap<String, usize>,
    names: Twins<String>,
}

impl<'a> Issuer<'a> {
    pub fn new(desk: &'a mut Desk, validity: Validity) -> Self {
        let entries = || desk.book.entries.iter().enumerate().filter(|(_, entry)| entry.is_open());
        let (open, mut names) = (entries().map(|(at, entry)| (spelling(&entry.name), at)).collect(), Twins::default());
        let invited = entries().filter(|(_, entry)| unix_now() < entry.expires).map(|(_, entry)| &entry.name);
        for name in desk.roster.offices().map(|(_, office)| &office.name).chain(invited) {
            names.add(name, name.clone());
        }
        Self { pin: Card::of(&desk.identity, desk.roster.network()).pin(), desk, validity, open, names }
    }

    /// An office that has an open invitation keeps its line, which may be on its way already.
    pub fn issue(&mut self, wish: Wish, sites: &mut Sites) -> Result<Issued> {
        let (Desk { book, identity, roster, .. }, now) = (&mut *self.desk, unix_now());
        let Wish { name, mut details, mut mailbox, succeeds } = wish;
        ensure!(mailbox.is_none() || mailbox != succeeds, "an office cannot be its own mailbox");
        let succeeds = succeeds.and_then(|id| roster.enrolled_office(id)).map(Predecessor::of);
        if succeeds.is_none() {
            let twin = self.names.add(&name, name.clone()).filter(|twin| spelling(twin) != spelling(&name));
            check_new_name(&name, twin.as_deref())?;
        }
        let place = self.open.get(&spelling(&name)).copied();
        let earlier = place.map(|at| &book.entries[at]).filter(|earlier| earlier.succeeds == succeeds);
        if let Some(earlier) = earlier {
            (details, mailbox) = (details.or(earlier.details.clone()), mailbox.or(earlier.mailbox));
        }
        // A line that needed a code may have gone by any route, so it never becomes one that needs none.
        let kept = earlier.filter(|it| now < it.expires && (it.is_preapproved || !self.validity.preapproved));
        let salt = kept.map_or_else(splitmesh_store::random, |kept| Ok(kept.salt))?;
        let line = Invitation::new(identity, salt, self.pin, &book.reception.address);
        let expires = match (self.validity.expires, kept) {
            (None, Some(kept)) => kept.expires,
            (life, _) => now + life.unwrap_or(USUAL_LIFE).as_secs(),
        };
        let is_preapproved = kept.map_or(self.validity.preapproved, |kept| kept.is_preapproved);
        let (key, is_new) = (line.key(), kept.is_none());
        let entry = Entry { salt, key, name, details, mailbox, succeeds, is_preapproved, expires, state: State::Open };
        let (_, office) = judge(roster, &entry, key, sites)?;
        let issued = Issued { name: entry.name.clone(), line, expires: date(expires), is_new, office };
        match place {
            Some(at) if !is_new => book.entries[at] = entry,
            _ => {
                place.into_iter().for_each(|at| book.entries[at].state = State::Withdrawn);
                book.entries.push(entry);
            }
        }
        Ok(issued)
    }
}

/// The roster's entry for the office that uses this invitation with that key. A new one has no id yet.
pub fn judge(
    roster: &Roster,
    entry: &Entry,
    key: PublicKey,
    sites: &mut Sites,
) -> Result<(Option<OfficeId>, OfficeEntry)> {
    let name = &entry.name;
    let Some(former) = entry.succeeds else {
        let application = Application { name: name.clone(), key, details: entry.details.clone() };
        return match import::assess(roster, &application, sites)? {
            Outcome::New(office) => Ok((None, office)),
            _ => bail!("the key that applies for {name:?} is not a new one"),
        };
    };
    let (id, _) = (roster.office_ever_with(former.key).filter(|(_, office)| Predecessor::of(office) == former))
        .with_context(|| {
            format!("{name} has been revoked or succeeded since this invitation was made: invite it again")
        })?;
    ensure!(roster.member(&key).is_none() && !roster.was_revoked(&key), "the successor's key is not a new one");
    let office = roster.entry_for(id, Some(key)).with_context(|| format!("there is no office {name}"))?;
    Ok((Some(id), entry.details.amend(roster, office, sites)?))
}

pub fn mailbox_named(roster: &Roster, name: &str) -> Result<OfficeId> {
    let (id, office) = delegate::find(roster, name).context("a mailbox must be enrolled first")?;
    ensure!(!office.revoked, "the mailbox {name:?} is revoked");
    Ok(id)
}

/// Whether the reception now knows of them. The lines are good either way.
fn announce(desk: &Desk) -> bool {
    let warn = |error: &anyhow::Error| {
        let error = plain(&format!("{error:#}"));
        remark!("splitmesh: {error}. That is kept, but has no effect there until you run this again.");
    };
    desk.post().inspect_err(warn).is_ok()
}

pub fn run(args: InviteArgs) -> Result<Report> {
    let mut desk = Desk::open(&args.dir)?;
    let mut signatory = delegate::open(SignatoryArgs::through(&args.dir, args.office))?;
    signatory.record(Ok(Vec::new()))?;
    desk.roster = signatory.into_roster();
    if args.withdraw {
        return withdraw(desk, &args.name);
    }
    let (roster, name) = (&desk.roster, args.name);
    let is_known = args.successor || roster.offices_spelt_like(&name).next().is_some();
    let former = is_known.then(|| delegate::find(roster, &name)).transpose()?;
    ensure!(
        args.successor || former.is_none_or(|(_, office)| office.revoked),
        "{name:?} is enrolled already. To give its name to a new machine, revoke it, or add --successor"
    );
    let wish = Wish {
        name: former.map_or(name, |(_, office)| office.name.clone()),
        details: args.details.into(),
        mailbox: args.mailbox.map(|name| mailbox_named(roster, &name)).transpose()?,
        succeeds: former.map(|(id, _)| id),
    };
    let (is_successor, mut sites) = (former.is_some(), Sites::new(roster, args.new_sites));
    let Issued { name, line, expires, is_new, office } =
        Issuer::new(&mut desk, args.validity).issue(wish, &mut sites)?;
    desk.save()?;
    let whom = if is_successor { format!("the successor of {name}") } else { name.clone() };
    let again = if is_new { "" } else { " It is the same as before: for another, --withdraw it first." };
    let notes = sites.notes().chain(import::note_on_new_groups(&desk.roster, [&office]));
    for note in [format!("This invites {whom}, until {expires}.{again}")].into_iter().chain(notes) {
        remark!("{}", plain(&note));
    }
    let line = line.to_string();
    let json =
        json!({ "name": name, "invitation": line, "expires": expires, "new": is_new, "posted": announce(&desk) });
    Ok(Report::new(line, json))
}

fn withdraw(mut desk: Desk, name: &str) -> Result<Report> {
    let latest = desk.book.entries.iter_mut().rfind(|entry| spelling(&entry.name) == spelling(name));
    let entry = latest.with_context(|| format!("there is no invitation for {name:?}"))?;
    ensure!(!matches!(entry.state, State::Used(..)), "{name:?} has used its invitation: to end that, revoke it");
    entry.state = State::Withdrawn;
    desk.save()?;
    let json = json!({ "name": name, "posted": announce(&desk) });
    let mut report =
        Report::new(format!("The invitation for {name} is withdrawn, and enrols nobody from now on."), json);
    let is_enrolled = desk.roster.offices_spelt_like(name).any(|(_, office)| !office.revoked);
    report
        .lines
        .extend(is_enrolled.then(|| format!("The key that {name} has in the roster stays, until you revoke it.")));
    Ok(report)
}

/// It shows no code, since one that is not read out by the office proves nothing.
pub fn list(dir: &Path) -> Result<Report> {
    let desk = Desk::open(dir)?;
    let warn =
        |error: &anyhow::Error| remark!("splitmesh: {}. So it is not known who waits.", plain(&format!("{error:#}")));
    let counts = desk.post().inspect_err(warn).ok();
    let describe = |entry: &Entry| {
        let applications = counts.as_ref().and_then(|counts| counts.get(&entry.key)).copied().unwrap_or(0);
        let state = match entry.state {
            State::Used(..) => "used",
            State::Withdrawn => "withdrawn",
            State::Open if unix_now() >= entry.expires => "expired",
            State::Open if applications > 0 => "waiting",
            State::Open => "open",
        };
        let Entry { name, is_preapproved, succeeds, .. } = entry;
        let remarks = [
            (*is_preapproved, ", preapproved".to_owned()),
            (succeeds.is_some(), ", a successor".to_owned()),
            (applications > 1, format!(", used by {applications} machines")),
        ];
        let remarks = String::from_iter(remarks.into_iter().filter_map(|(holds, words)| holds.then_some(words)));
        let json = json!({ "name": name, "state": state, "expires": date(entry.expires), "applications": applications,
                           "preapproved": is_preapproved, "successor": succeeds.is_some() });
        (format!("{state:9}  until {}  {name}{remarks}", date(entry.expires)), json)
    };
    let (mut lines, all): (Vec<_>, Vec<_>) = desk.book.entries.iter().map(describe).unzip();
    lines.extend(all.is_empty().then(|| "There are no invitations.".to_owned()));
    Ok(Report { lines, json: json!({ "invitations": all, "posted": counts.is_some() }) })
}

const SHEET_HEADER: &str = "name,invitation,expires\n";
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Fails unless the path is free, or holds invitations.
pub fn check_replaceable(path: &Path) -> Result<()> {
    let is_ours = |text: String| text.trim_start_matches(BYTE_ORDER_MARK).starts_with(SHEET_HEADER);
    let may = !path.exists() || path.is_file() && std::fs::read_to_string(path).is_ok_and(is_ours);
    ensure!(may, "will not overwrite {}, which is no list of invitations", path.display());
    Ok(())
}

/// With no file, the invitations are the command's output.
pub fn hand_over(desk: &Desk, issued: &[Issued], out: Option<&Path>, mut report: Report) -> Result<Report> {
    let sheet = sheet(issued)?;
    if let Some(out) = out {
        splitmesh_durable::replace(out, splitmesh_durable::Access::Private, sheet.as_bytes())
            .with_context(|| format!("cannot write {}: run this again, for the same invitations", out.display()))?;
        report.lines.push(format!("Wrote them to {}. Send each office only its own line.", out.display()));
    } else {
        remark!("{}", report.text());
        report.lines = sheet.lines().map(str::to_owned).collect();
        let lines = issued
            .iter()
            .map(|it| json!({ "name": it.name, "invitation": it.line.to_string(), "expires": it.expires }));
        report.json["invited"] = lines.collect();
    }
    report.json["posted"] = json!(announce(desk));
    Ok(report)
}

/// As CSV that a spreadsheet opens without running a name as a formula, or garbling its accents.
fn sheet(issued: &[Issued]) -> Result<String> {
    let mut rows = csv::Writer::from_writer(Vec::new());
    for Issued { name, line, expires, .. } in issued {
        let is_text = name.starts_with(char::is_alphabetic);
        rows.write_record([&format!("{}{name}", if is_text { "" } else { "'" }), &line.to_string(), expires])?;
    }
    let rows = String::from_utf8(rows.into_inner()?)?;
    Ok([if rows.is_ascii() { "" } else { BYTE_ORDER_MARK }, SHEET_HEADER, &rows].concat())
}
