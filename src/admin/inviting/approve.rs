//! `splitmesh delegate approve`.
//!
//! The recovery key is lodged first, then the roster is signed, then the book is written, and last the reception
//! hears. A run that is cut off anywhere is finished by the next.

use super::book::{Entry, State};
use super::desk::{Desk, ReceptionFailed};
use super::invite::judge;
use super::{recovery, unix_now};
use crate::admin::signatory::{Signatory, SignatoryArgs};
use crate::admin::sites::{NewSites, Sites};
use crate::admin::{Report, anchor, delegate};
use crate::output::plain;
use anyhow::{Context, Result, ensure};
use serde_json::json;
use splitmesh_invitation::{Application, Code};
use splitmesh_roster::names::{Twins, check_new_name, spelling};
use splitmesh_roster::{Member, OfficeEntry, OfficeId, PublicKey, Roster};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const WATCH_PAUSE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct ApproveArgs {
    #[command(flatten)]
    signatory: SignatoryArgs,
    /// What `splitmesh join` shows. Take it only from someone whom you know to be of that office. With no code, this
    /// enrols those that have used a preapproved invitation
    #[arg(value_name = "CODE")]
    codes: Vec<Code>,
    /// Refuse a code that is for any other office
    #[arg(long = "for", value_name = "NAME", requires = "codes")]
    expected: Option<String>,
    /// Keep enrolling those that use a preapproved invitation, until Ctrl-C
    #[arg(long, conflicts_with = "codes")]
    watch: bool,
}

struct Admission {
    /// In the book.
    place: usize,
    application: Application,
    code: Option<Code>,
    /// How many others have applied with its invitation.
    rivals: usize,
}

pub fn run(args: ApproveArgs, as_json: bool) -> Result<Report> {
    if args.watch {
        return watch(&args, as_json);
    }
    let mut problems = Vec::new();
    let report = round(&args, &mut problems)?;
    ensure!(report.is_some() || problems.is_empty(), "{}", describe(&problems));
    if !problems.is_empty() {
        remark!("splitmesh: {}", describe(&problems));
    }
    Ok(report
        .unwrap_or_else(|| Report::new("No office waits with a preapproved invitation.", json!({ "offices": [] }))))
}

fn watch(args: &ApproveArgs, as_json: bool) -> Result<Report> {
    let mut last_said = String::new();
    loop {
        let mut problems = Vec::new();
        match round(args, &mut problems) {
            Ok(Some(report)) => report.print(as_json)?,
            Ok(None) => {}
            Err(error) if error.is::<ReceptionFailed>() || crate::client::may_pass(&error) => problems.push(error),
            Err(error) => return Err(error),
        }
        let said = describe(&problems);
        if !said.is_empty() && said != last_said {
            remark!("splitmesh: {said}");
        }
        last_said = said;
        std::thread::sleep(WATCH_PAUSE);
    }
}

fn describe(problems: &[anyhow::Error]) -> String {
    Vec::from_iter(problems.iter().map(|error| plain(&format!("{error:#}")))).join("\n")
}

/// One preapproved office that cannot be enrolled holds up no other, and goes into `problems`.
fn round(args: &ApproveArgs, problems: &mut Vec<anyhow::Error>) -> Result<Option<Report>> {
    let mut desk = Desk::open(args.signatory.dir())?;
    // A reception that has lost its board takes no application until it has it again.
    let counts = desk.post()?;
    let mut admissions = match args.codes.is_empty() {
        true => preapproved(&desk, &counts)?,
        false => {
            args.codes.iter().map(|code| with_code(&desk, *code, args.expected.as_deref())).collect::<Result<_>>()?
        }
    };
    admissions.sort_by_key(|it| it.place);
    let is_contested = |pair: &[Admission]| pair[0].place == pair[1].place && pair[0].code != pair[1].code;
    ensure!(!admissions.windows(2).any(is_contested), "two of those codes are for one office, so nothing was signed");
    admissions.dedup_by_key(|it| it.place);
    if admissions.is_empty() {
        return Ok(None);
    }
    let mut signatory = delegate::open(args.signatory.clone())?;
    let had_anchor = signatory.roster.acting_anchors().next().is_some();
    let admitted = enrol(&mut desk, &mut signatory, admissions, problems)?;
    if admitted.is_empty() {
        return Ok(None);
    }
    let mut report = report(&desk, &admitted);
    let has_lost_anchor = had_anchor && signatory.roster.acting_anchors().next().is_none();
    report.lines.extend(has_lost_anchor.then(|| anchor::VOIDED.to_owned()));
    let handed_out = signatory.hand_out(report);
    desk.post().context("the office is enrolled, but cannot hear of it until you run this again")?;
    handed_out.map(Some)
}

fn preapproved(desk: &Desk, counts: &BTreeMap<PublicKey, usize>) -> Result<Vec<Admission>> {
    let is_due = |entry: &Entry| entry.is_open() && entry.is_preapproved && counts.contains_key(&entry.key);
    let due = Vec::from_iter(desk.book.entries.iter().enumerate().filter(|(_, entry)| is_due(entry)));
    let mut filed = desk.collect(due.iter().map(|(_, entry)| entry.key).collect())?;
    let first = |(place, entry): (usize, &Entry)| {
        let applications = filed.remove(&entry.key)?;
        let enrolled = applications.iter().find(|it| enrolled_as(&desk.roster, entry, it).is_some());
        let application = enrolled.or(applications.first().filter(|_| unix_now() < entry.expires))?.clone();
        Some(Admission { place, application, code: None, rivals: applications.len() - 1 })
    };
    Ok(due.into_iter().filter_map(first).collect())
}

fn with_code(desk: &Desk, code: Code, expected: Option<&str>) -> Result<Admission> {
    let candidates =
        Vec::from_iter(desk.book.entries.iter().enumerate().filter(|(_, entry)| code.may_be_for(entry.key)));
    let open = candidates.iter().filter(|(_, entry)| entry.is_open());
    let mut filed = desk.collect(open.map(|(_, entry)| entry.key).collect())?;
    let matching = |(place, entry): (usize, &Entry)| {
        let applications = match &entry.state {
            State::Used(application, known) if known.is_none_or(|known| known == code) => vec![application.clone()],
            _ => filed.remove(&entry.key)?,
        };
        let application = applications.iter().find(|application| Code::of(application) == code)?.clone();
        Some(Admission { place, application, code: Some(code), rivals: applications.len() - 1 })
    };
    let admission = candidates.into_iter().find_map(matching).with_context(|| {
        format!(
            "no office waits with the code {code}, so nothing was signed. Have it read out again, while `splitmesh join` \
             runs there. `splitmesh delegate invitations` shows whether its invitation is still open"
        )
    })?;
    let name = &desk.book.entries[admission.place].name;
    ensure!(
        expected.is_none_or(|expected| spelling(expected) == spelling(name)),
        "the code {code} is from the invitation for {name:?}, so nothing was signed"
    );
    Ok(admission)
}

/// Its id, if an earlier run has signed for it.
fn enrolled_as(roster: &Roster, entry: &Entry, application: &Application) -> Option<OfficeId> {
    let Some(Member::Office(id)) = roster.member(&application.key) else { return None };
    let is_own = |office: &OfficeEntry| match entry.succeeds {
        Some(former) => office.former_keys.contains(&former.key),
        None => spelling(&office.name) == spelling(&entry.name),
    };
    (!entry.is_open() || roster.enrolled_office(id).is_some_and(is_own)).then_some(id)
}

/// What is to be signed. It is signed at once, since each signing checks all of the roster's names.
struct Batch<'a> {
    roster: &'a Roster,
    sites: Sites,
    names: Twins<String>,
    keys: BTreeSet<PublicKey>,
    next_id: OfficeId,
    entries: BTreeMap<OfficeId, OfficeEntry>,
    /// By mailbox.
    to_serve: BTreeMap<OfficeId, Vec<OfficeId>>,
}

impl<'a> Batch<'a> {
    fn new(roster: &'a Roster, meant: NewSites) -> Self {
        let mut names = Twins::default();
        roster.offices().for_each(|(_, office)| _ = names.add(&office.name, office.name.clone()));
        let (keys, entries, to_serve) = Default::default();
        Self {
            roster,
            sites: Sites::new(roster, meant),
            names,
            keys,
            next_id: roster.next_office_id(),
            entries,
            to_serve,
        }
    }

    /// Gives the mailbox that the office is to have.
    fn add(&mut self, entry: &Entry, application: &Application) -> Result<Option<OfficeId>> {
        let (roster, name) = (self.roster, &entry.name);
        let mailbox_of = |id| {
            let present = roster.allowed_mailbox(id).or(roster.mailbox(id).map(|it| it.office()));
            entry.mailbox.or(present).filter(|mailbox| roster.office(*mailbox).is_some())
        };
        if let Some(id) = enrolled_as(roster, entry, application) {
            return Ok(mailbox_of(id));
        }
        ensure!(entry.is_open(), "the key that used the invitation for {name} is no longer enrolled: invite it again");
        ensure!(unix_now() < entry.expires, "the invitation for {name} has expired: invite it again");
        let (id, office) = judge(roster, entry, application.key, &mut self.sites)?;
        let is_taken = self.keys.contains(&office.key) || id.is_some_and(|id| self.entries.contains_key(&id));
        ensure!(!is_taken, "{name}, or the machine that applies for it, has used another invitation too");
        if id.is_none() {
            check_new_name(name, self.names.add(name, name.clone()).as_deref())?;
        }
        let id = id.unwrap_or_else(|| {
            let new = self.next_id;
            self.next_id.0 += 1;
            new
        });
        self.keys.insert(office.key);
        self.entries.insert(id, office);
        if let Some(mailbox) = mailbox_of(id).filter(|mailbox| !roster.may_serve(*mailbox, id)) {
            self.to_serve.entry(mailbox).or_default().push(id);
        }
        Ok(mailbox_of(id))
    }
}

/// If any code fails, nothing is signed.
fn enrol(
    desk: &mut Desk,
    signatory: &mut Signatory,
    admissions: Vec<Admission>,
    problems: &mut Vec<anyhow::Error>,
) -> Result<Vec<Admission>> {
    let meant = NewSites::meant(admissions.iter().filter_map(|it| desk.book.entries[it.place].details.site.clone()));
    let (mut batch, mut admitted) = (Batch::new(&signatory.roster, meant), Vec::new());
    for admission in admissions {
        let entry = &mut desk.book.entries[admission.place];
        match batch.add(entry, &admission.application) {
            Ok(mailbox) => {
                (entry.mailbox, entry.state) = (mailbox, State::Used(admission.application.clone(), admission.code));
                admitted.push(admission);
            }
            Err(error) if admission.code.is_none() => problems.push(error),
            Err(error) => return Err(error.context("nothing was signed")),
        }
    }
    for Admission { application, .. } in &admitted {
        recovery::lodge(desk.dir(), &desk.identity, application)?;
    }
    let Batch { entries, to_serve, .. } = batch;
    signatory.record_offices_and_mailboxes(entries, to_serve)?;
    desk.roster = signatory.roster.clone();
    desk.save().map(|()| admitted)
}

fn report(desk: &Desk, admitted: &[Admission]) -> Report {
    let (mut lines, mut offices) = (Vec::new(), Vec::new());
    for Admission { place, application, code, rivals } in admitted {
        let Entry { name, succeeds, .. } = &desk.book.entries[*place];
        let outcome = if succeeds.is_some() { "has its new key" } else { "is enrolled" };
        lines.push(format!("Office {name} {outcome}, and its recovery key is lodged."));
        lines.extend((*rivals > 0).then(|| match code {
            Some(_) => format!("Another machine had applied with the invitation for {name}, and gets nothing."),
            None => {
                format!("Another machine had applied too. Make sure that the real {name} has joined, or revoke it.")
            }
        }));
        offices.push(json!({ "name": name, "key": application.key.to_string(), "other_applications": rivals }));
    }
    Report { lines, json: json!({ "offices": offices }) }
}
