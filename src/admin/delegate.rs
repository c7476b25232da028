//! `splitmesh delegate`: enrolling and revoking offices.

use super::Report;
use super::import::{self, Application, Details, ImportArgs, Links, Outcome};
use super::inviting::{approve, desk, invite, recovery};
use super::rotation::TakeOverArgs;
use super::signatory::{Signatory, SignatoryArgs};
use super::sites::{NewSites, Sites};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use splitmesh_roster::{OfficeEntry, OfficeId, PublicKey, Roster, Signer, Stamp};
use std::collections::BTreeMap;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the line with which a new office, or a successor, can join. Exits 5 until the reception knows of it
    Invite(invite::InviteArgs),
    /// Enrol the office that shows this code. Safe to repeat
    Approve(approve::ApproveArgs),
    /// List the invitations, and which of them wait for approval
    Invitations {
        /// The folder with the delegate's key
        #[arg(long)]
        dir: PathBuf,
    },
    /// Name the reception through which invited offices apply
    Reception(desk::ReceptionArgs),
    /// Print the recovery key that a revoked or succeeded office lodged when it joined
    Recovery(recovery::RecoveryArgs),
    /// Enrol one office by its key, or change its details
    Enrol {
        #[command(flatten)]
        signatory: SignatoryArgs,
        /// What senders call it
        name: String,
        /// The public key that `splitmesh init office` printed
        #[arg(long)]
        key: PublicKey,
        #[command(flatten)]
        details: DetailArgs,
        #[command(flatten)]
        new_sites: NewSites,
    },
    /// Enrol or invite the offices in a spreadsheet: all of them, or none if any row is bad. Safe to run again
    Import(ImportArgs),
    /// Void an office's key. Its name and its queued mail wait for a successor. Exits 5 unless that is published
    Revoke {
        #[command(flatten)]
        signatory: SignatoryArgs,
        name: String,
    },
    /// Give an office's name to a new key, and void the old one
    Succeed {
        #[command(flatten)]
        signatory: SignatoryArgs,
        name: String,
        /// The public key that `splitmesh init office` printed on the new machine
        #[arg(long)]
        key: PublicKey,
    },
    /// Give an office another name. Its mail follows it
    Rename {
        #[command(flatten)]
        signatory: SignatoryArgs,
        name: String,
        new_name: String,
    },
    /// Let an office see the whole fleet: every other office then reports its health to it
    Observer {
        #[command(flatten)]
        signatory: SignatoryArgs,
        name: String,
        /// End that
        #[arg(long)]
        remove: bool,
    },
    /// Name headquarters as the anchor, whose word keeps mail moving when the relays have no quorum
    Anchor {
        #[command(flatten)]
        signatory: SignatoryArgs,
        name: String,
        /// Do not wait for the anchor before it to lay the duty down. Give it only once that office is known to be stopped
        // It is off, since an anchor that is only cut off goes on confirming its side: journal/noted-anchors.md.
        #[arg(long)]
        former_is_stopped: bool,
    },
    /// State which relays vote, once: in a new network, or one from 0.5 or earlier. Those that its roster has dropped must be stopped
    FirstVoters {
        #[command(flatten)]
        signatory: SignatoryArgs,
        /// The roster that lists the relays: the delegate's own folder in a new network, or else a fresh export of a running node's
        #[arg(long, value_name = "FILE", required_unless_present = "office")]
        from: Option<PathBuf>,
    },
    /// Attest that all relays out of the office's reach are stopped for good, so that quorums are counted among the roster's present ones
    AttestStopped {
        #[command(flatten)]
        signatory: SignatoryArgs,
    },
    /// Have every office stop using a relay. It still votes until its operator replaces it
    Ban {
        #[command(flatten)]
        signatory: SignatoryArgs,
        /// Its name, or its key
        relay: String,
        /// End that
        #[arg(long)]
        remove: bool,
    },
    /// Let an always-on office hold mail for others, once they name it as their `mailbox`
    Mailbox {
        #[command(flatten)]
        signatory: SignatoryArgs,
        /// The mailbox
        name: String,
        /// An office that it may serve, in place of the mailbox that was allowed before. Give it once for each
        #[arg(long = "for", value_name = "OFFICE", required_unless_present = "for_all")]
        offices: Vec<String>,
        /// It may serve every office
        #[arg(long, conflicts_with = "offices")]
        for_all: bool,
        /// End that
        #[arg(long)]
        remove: bool,
    },
    /// Sign settings for one office, a group or all. With none of those, list what is signed. Safe to repeat
    Settings(super::settings::Args),
    /// With a new key: adopt what the old one has taken away since the root's draft, list what it has granted, and end its say
    #[command(alias = "reissue")]
    TakeOver(TakeOverArgs),
}

#[derive(clap::Args)]
pub struct DetailArgs {
    /// Its region, as the relays there name it
    #[arg(long)]
    site: Option<String>,
    /// How many relays it stays linked to, or "all" for a hub [default: 240]
    #[arg(long)]
    links: Option<Links>,
    /// The operators that it cannot reach, with commas between, or "none" [default: unknown]
    #[arg(long, value_name = "OPERATORS")]
    blocked: Option<String>,
    /// A group whose bulletins it gets, or "none"; give this again for each [default: those that it has]
    #[arg(long, value_name = "G", value_parser = one_word)]
    group: Option<Vec<String>>,
}

impl From<DetailArgs> for Details {
    fn from(DetailArgs { site, links, blocked, group }: DetailArgs) -> Self {
        Self { site, links, blocked, groups: group.map(|names| names.join(",")) }
    }
}

pub fn run(command: Command, as_json: bool) -> Result<Report> {
    match command {
        Command::Invite(args) => invite::run(args),
        Command::Approve(args) => approve::run(args, as_json),
        Command::Invitations { dir } => invite::list(&dir),
        Command::Reception(args) => desk::name_reception(args),
        Command::Recovery(args) => recovery::run(args),
        Command::Enrol { signatory, name, key, details, new_sites } => {
            enrol(open(signatory)?, &Application { name, key, details: details.into() }, new_sites)
        }
        Command::Import(args) => import::run(args),
        Command::Revoke { signatory, name } => revoke(open(signatory)?, &name),
        Command::Succeed { signatory, name, key } => succeed(open(signatory)?, &name, key),
        Command::Rename { signatory, name, new_name } => {
            let signatory = open(signatory)?;
            signatory.publish_earlier_changes()?;
            let (id, office) = find(&signatory.roster, &name)?;
            ensure!(
                !signatory.roster.awaits_adoption(id) && signatory.roster.waiting_keys(id).next().is_none(),
                "only a retired key has given {name:?} its key: `take-over` first"
            );
            // One that is only suspended must not be voided by this.
            let entry = OfficeEntry { name: new_name, revoked: signatory.roster.is_void(office.key), ..office.clone() };
            sign(signatory, id, entry, "has its new name")
        }
        Command::Observer { signatory, name, remove } => set_observer(open(signatory)?, &name, !remove),
        Command::Anchor { signatory, name, former_is_stopped } => {
            let signatory = open(signatory)?;
            let (id, _) = find(&signatory.roster, &name)?;
            super::anchor::name(signatory, id, former_is_stopped)
        }
        Command::FirstVoters { signatory, from } => super::first_voters::state(open(signatory)?, from.as_slice()),
        Command::AttestStopped { signatory } => super::anchor::attest_stopped(open(signatory)?),
        Command::Ban { signatory, relay, remove } => super::ban::run(open(signatory)?, &relay, !remove),
        Command::Mailbox { signatory, name, offices, remove, .. } => {
            allow_mailbox(open(signatory)?, &name, &offices, !remove)
        }
        Command::Settings(args) => super::settings::run(args),
        Command::TakeOver(args) => args.terms.run(open(args.signatory)?),
    }
}

pub fn one_word(text: &str) -> Result<String> {
    ensure!(text.split_whitespace().count() == 1, "expected one word, such as east-africa");
    Ok(text.to_owned())
}

pub fn open(args: SignatoryArgs) -> Result<Signatory> {
    let signatory = Signatory::open(args)?;
    ensure!(signatory.signer == Signer::Delegate, "that folder holds an operator's key, not the delegate's");
    Ok(signatory)
}

fn enrol(signatory: Signatory, application: &Application, new_sites: NewSites) -> Result<Report> {
    let name = &application.name;
    let mut sites = Sites::new(&signatory.roster, new_sites);
    let (id, entry) = match import::assess(&signatory.roster, application, &mut sites)? {
        Outcome::New(entry) => (signatory.roster.next_office_id(), entry),
        Outcome::Changed(id, entry) => (id, entry),
        Outcome::Unchanged => find(&signatory.roster, name).map(|(id, office)| (id, office.clone()))?,
        Outcome::Revoked => anyhow::bail!("that key of {name:?} was revoked: use `splitmesh delegate succeed`"),
    };
    let new_groups = import::note_on_new_groups(&signatory.roster, [&entry]);
    let mut report = sign(signatory, id, entry, "is enrolled")?;
    report.lines.extend(sites.notes());
    report.lines.extend(new_groups);
    Ok(report)
}

fn revoke(signatory: Signatory, name: &str) -> Result<Report> {
    let (roster, (id, office)) = (&signatory.roster, find(&signatory.roster, name)?);
    // With no office to catch up from, it may have had a successor since.
    let entry = match roster.is_void(office.key) && signatory.has_office() {
        true => roster.entry_for(id, None),
        false => roster.revocation_of(id, Stamp(getrandom::u64()?.to_le_bytes())),
    };
    sign(signatory, id, entry.with_context(|| format!("there is no office {name}"))?, "is revoked")
}

fn succeed(signatory: Signatory, name: &str, key: PublicKey) -> Result<Report> {
    let (roster, (id, office)) = (&signatory.roster, find(&signatory.roster, name)?);
    let is_claimant = !roster.is_void(key) && roster.claimants(id).any(|office| office.key == key);
    let waits = roster.awaits_adoption(id) && office.key == key;
    let is_usable = !roster.was_revoked(&key) || is_claimant || waits;
    ensure!(is_usable, "that key was revoked: make a new one with `splitmesh init office`");
    let entry = roster.entry_for(id, Some(key)).with_context(|| format!("there is no office {name}"))?;
    sign(signatory, id, entry, "has its new key")
}

/// Twins can be hard to type, so an office also goes by `#` and the number that `roster show` gives it.
pub fn find<'a>(roster: &'a Roster, name: &str) -> Result<(OfficeId, &'a OfficeEntry)> {
    let numbered = name.strip_prefix('#').and_then(|number| number.parse().ok()).map(OfficeId);
    let id = numbered.map_or_else(|| roster.find_office(name), Ok)?;
    if let Some((other, _)) =
        roster.offices_spelt_like(name).find(|(other, office)| *other != id && office.name == name)
    {
        anyhow::bail!(
            "{name:?} is the name of office #{}, and the number of another: give a name without the #",
            other.0
        );
    }
    Ok((id, roster.enrolled_office(id).with_context(|| format!("there is no office {name}"))?))
}

fn set_observer(mut signatory: Signatory, name: &str, observes: bool) -> Result<Report> {
    let (id, office) = find(&signatory.roster, name)?;
    let line = format!("Office {} is {} observer.", office.name, if observes { "an" } else { "no" });
    let report = Report::new(line, json!({ "id": id.0, "name": office.name, "observer": observes }));
    signatory.record(signatory.roster.sign_observer(&signatory.identity, id, observes))?;
    signatory.hand_out(report)
}

/// With no `served`, it is about every office.
fn allow_mailbox(mut signatory: Signatory, name: &str, served: &[String], may: bool) -> Result<Report> {
    let (roster, identity) = (&signatory.roster, &signatory.identity);
    let (id, mailbox) = find(roster, name)?;
    let offices: Vec<OfficeId> = served.iter().map(|name| Ok(find(roster, name)?.0)).collect::<Result<_>>()?;
    let (whom, updates) = if offices.is_empty() {
        ("every office".to_owned(), roster.sign_serves_all(identity, &[id], may))
    } else {
        ensure!(
            may || !roster.serves_all(id),
            "{} may serve every office: end that with `--for-all --remove`",
            mailbox.name
        );
        let changed =
            offices.iter().copied().filter(|office| may || roster.allowed_mailbox(*office).is_none_or(|it| it == id));
        let updates = roster.sign_allowed_mailbox(identity, &Vec::from_iter(changed), may.then_some(id));
        (crate::output::some_of(served), updates)
    };
    let line = format!("Office {} may {}hold mail for {whom}.", mailbox.name, if may { "" } else { "no longer " });
    let report = Report::new(line, json!({ "id": id.0, "name": mailbox.name, "for": served, "allowed": may }));
    signatory.record(updates)?;
    signatory.hand_out(report)
}

fn sign(mut signatory: Signatory, id: OfficeId, entry: OfficeEntry, outcome: &str) -> Result<Report> {
    // A key that only a retired key has voided, or that is only suspended, reads the same as one that is revoked for good.
    let is_signed = signatory.roster.claimants(id).next() == Some(&entry);
    let is_change = !is_signed || signatory.roster.enrolled_office(id) != Some(&entry);
    let json = json!({ "id": id.0, "name": entry.name, "key": entry.key.to_string(), "changed": is_change });
    let mut report = Report::new(format!("Office {} {outcome}.", entry.name), json);
    let is_anchor = |roster: &Roster| roster.acting_anchors().any(|anchor| anchor == id);
    let was_anchor = is_anchor(&signatory.roster);
    let entries: BTreeMap<_, _> = is_change.then_some((id, entry)).into_iter().collect();
    signatory.record_offices(entries)?;
    report.lines.extend((was_anchor && !is_anchor(&signatory.roster)).then(|| super::anchor::VOIDED.to_owned()));
    signatory.hand_out(report)
}
