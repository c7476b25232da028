//! `splitmesh operator`: putting relays in an operator's slots.

use super::Report;
use super::init::{Errand, RelayDetails, parse_request};
use super::joining::{roll, service, tokens};
use super::rotation::TakeOverArgs;
use super::signatory::{Signatory, SignatoryArgs};
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_roster::{Enrolment, Roster, Signer, file};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Stdio;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a relay and enrol it in the first vacant slot. Safe to repeat
    Add {
        #[command(flatten)]
        signatory: SignatoryArgs,
        #[command(flatten)]
        relay: NewRelay,
    },
    /// Make a relay and enrol it in another's slot. It asks nothing, and is safe to run again
    Replace {
        #[command(flatten)]
        signatory: SignatoryArgs,
        /// The slot's number, or the name of the relay in it
        slot: String,
        #[command(flatten)]
        relay: NewRelay,
    },
    /// Change a relay's addresses, rate, site or name. It keeps its key, and all that is not given. Safe to repeat
    Change {
        #[command(flatten)]
        signatory: SignatoryArgs,
        /// The slot's number, or the name of the relay in it
        slot: String,
        #[command(flatten)]
        relay: NewRelay,
    },
    /// Enrol a relay that `splitmesh init relay` made on a host that you cannot run commands on
    Enrol {
        #[command(flatten)]
        signatory: SignatoryArgs,
        /// The line that it printed
        #[arg(value_parser = |text: &str| parse_request(text).map(Box::new))]
        request: Box<Enrolment>,
        /// Allow it to take a slot that has a relay
        #[arg(long)]
        replace: bool,
    },
    /// Take a relay out of its slot, with none in its place
    Vacate {
        #[command(flatten)]
        signatory: SignatoryArgs,
        /// The slot's number, or the name of the relay in it
        slot: String,
    },
    /// Run a service that gives vacant and long-dead slots to new relays that have a token
    Serve(service::ServeArgs),
    /// Make a token for `splitmesh init relay --join`, or list or revoke them
    Token(tokens::TokenArgs),
    /// With a new key: adopt what the old one has taken away since the root's draft, list what it has granted, and end its say
    #[command(alias = "reissue")]
    TakeOver(TakeOverArgs),
}

#[derive(clap::Args)]
pub struct NewRelay {
    /// The relay's folder, on its host
    #[arg(long, value_name = "DIR")]
    relay_dir: PathBuf,
    /// A shell command that runs splitmesh on that host, such as 'ssh relay7 splitmesh' [default: it is this host]
    #[arg(long, value_name = "COMMAND")]
    through: Option<String>,
    #[command(flatten)]
    details: RelayDetails,
}

pub fn run(command: Command) -> Result<Report> {
    match command {
        Command::Add { signatory, relay } => {
            let (signatory, operator) = open(signatory)?;
            if let Some(slot) = slot_of_repeat(&signatory.roster, operator, &relay)? {
                let asked = relay.details.clone().change(&signatory.roster, slot)?;
                ensure!(
                    asked.before == asked.after,
                    "slot {} has that relay, with other details: use `change`",
                    slot.index
                );
                return change(signatory, slot, relay);
            }
            let vacant = slots(&signatory.roster, operator).find(|slot| signatory.roster.relay(*slot).is_none());
            let slot = vacant.context("every slot has a relay: `replace` one, or ask the root for more")?;
            // An old line of a script must not undo a vacancy.
            ensure!(
                !signatory.roster.has_used(slot) || key_at_host(&relay)?.is_empty(),
                "slot {0} was vacated, and {1} holds a key already: give each relay a new folder. If this one is meant \
                 to have that slot, run `replace` on slot {0}",
                slot.index,
                relay.relay_dir.display()
            );
            install(signatory, slot, relay)
        }
        Command::Replace { signatory, slot, relay } => {
            let (signatory, operator) = open(signatory)?;
            signatory.publish_earlier_changes()?;
            let slot = find_slot(&signatory.roster, operator, &slot)?;
            install(signatory, slot, relay)
        }
        Command::Change { signatory, slot, relay } => {
            let (signatory, operator) = open(signatory)?;
            // The first run of this may have changed its name.
            let find = |name: &str| find_slot(&signatory.roster, operator, name);
            let slot = find(&slot)
                .or_else(|error| relay.details.name.as_deref().and_then(|new| find(new).ok()).ok_or(error))?;
            change(signatory, slot, relay)
        }
        Command::Enrol { signatory, request, replace } => {
            let (mut signatory, operator) = open(signatory)?;
            ensure!(request.slot.operator == operator, "the request is for another operator's slot");
            if let Some(old) =
                signatory.roster.relay(request.slot).filter(|old| !replace && old.key != request.entry.key)
            {
                bail!("slot {} has the relay {:?}; add --replace to void it", request.slot.index, old.name);
            }
            let report = enrol(&mut signatory, *request)?;
            signatory.hand_out(report)
        }
        Command::Vacate { signatory, slot } => {
            let (mut signatory, operator) = open(signatory)?;
            signatory.publish_earlier_changes()?;
            let slot = find_slot(&signatory.roster, operator, &slot)?;
            signatory.record(signatory.roster.sign_vacancy(&signatory.identity, slot).map(|update| vec![update]))?;
            signatory.hand_out(Report::new(format!("Slot {} is vacant.", slot.index), json!({ "slot": slot.index })))
        }
        Command::Serve(args) => match service::run(args)? {},
        Command::Token(args) => tokens::run(args),
        Command::TakeOver(args) => args.terms.run(open(args.signatory)?.0),
    }
}

fn open(args: SignatoryArgs) -> Result<(Signatory, OperatorId)> {
    let signatory = Signatory::open(args)?;
    let Signer::Operator(id) = signatory.signer else {
        bail!("that folder holds the delegate's key, not an operator's")
    };
    // It notes bans before a relay can lose its slot. Damaged tokens must not stop that, and their users report them.
    drop(tokens::Records::read(&signatory));
    Ok((signatory, id))
}

pub fn open_at(dir: &Path) -> Result<(Signatory, OperatorId)> {
    open(SignatoryArgs::at(dir))
}

pub fn slots(roster: &Roster, operator: OperatorId) -> impl Iterator<Item = Slot> {
    (0..roster.charter().operator(operator).map_or(0, |entry| entry.slots)).map(move |index| Slot { operator, index })
}

fn find_slot(roster: &Roster, operator: OperatorId, wanted: &str) -> Result<Slot> {
    let is_named = |slot: &Slot| roster.relay(*slot).is_some_and(|relay| relay.name == wanted);
    let number = wanted.strip_prefix('#').unwrap_or(wanted).parse();
    match (number, &slots(roster, operator).filter(is_named).collect::<Vec<_>>()[..]) {
        (Ok(index), named @ [slot, ..]) if named.iter().all(|slot| slot.index != index) => bail!(
            "{wanted:?} is the name of the relay in slot {0}, and the number of another slot: give '#{0}' or '#{index}'",
            slot.index
        ),
        (Ok(index), _) => Ok(Slot { operator, index }),
        (_, [slot]) => Ok(*slot),
        (_, []) => bail!("this operator has no relay named {wanted:?}; `splitmesh roster show --all` lists them"),
        _ => bail!("several relays are named {wanted:?}: give the slot's number"),
    }
}

fn enrol(signatory: &mut Signatory, request: Enrolment) -> Result<Report> {
    let (slot, entry) = (request.slot, &request.entry);
    let is_change = signatory.roster.relay(slot) != Some(entry);
    let json = json!({ "slot": slot.index, "name": entry.name, "key": entry.key.to_string(), "address": entry.address,
                       "changed": is_change });
    let mut report = Report::new(format!("Relay {} at {} holds slot {}.", entry.name, entry.address, slot.index), json);
    if is_change {
        signatory.record(signatory.roster.sign_relay(&signatory.identity, request).map(|update| vec![update]))?;
    } else {
        report
            .lines
            .push("It already did, with the same key, so no key was voided. A new key needs a new folder.".into());
    }
    Ok(report)
}

/// The relay's key is made on its host. Only its request comes here, and only the roster goes back.
fn install(mut signatory: Signatory, slot: Slot, relay: NewRelay) -> Result<Report> {
    let NewRelay { relay_dir: dir, through, details } = relay;
    let order = Box::new(details.order(&signatory.roster, slot)?);
    let request = parse_request(&send(through.as_deref(), Errand::Create { dir: dir.clone(), order })?)?;
    ensure!(request.slot == slot, "the host asked for slot {}, not the one that it was offered", request.slot.index);
    let mut report = enrol(&mut signatory, request)?;
    let roster = file::export(&signatory.roster);
    send(through.as_deref(), Errand::Install { dir: dir.clone(), roster }).with_context(|| {
        format!("the relay is enrolled, but lacks the roster; to finish, run `replace` on slot {}", slot.index)
    })?;
    report.lines.push(format!("Start it with `splitmesh relay --dir {}`.", dir.display()));
    signatory.hand_out(report)
}

/// The host is asked only if one of the operator's relays has that address already.
fn slot_of_repeat(roster: &Roster, operator: OperatorId, relay: &NewRelay) -> Result<Option<Slot>> {
    let own = roster.relays().filter(|(slot, _)| slot.operator == operator);
    let there = Vec::from_iter(own.filter(|(_, entry)| Some(&entry.address) == relay.details.address.as_ref()));
    if there.is_empty() {
        return Ok(None);
    }
    let key = key_at_host(relay)?;
    Ok(there.into_iter().find(|(_, entry)| entry.key.to_string() == key).map(|(slot, _)| slot))
}

/// Empty if the folder has none.
fn key_at_host(relay: &NewRelay) -> Result<String> {
    send(relay.through.as_deref(), Errand::ShowKey { dir: relay.relay_dir.clone() })
}

/// No relay starts here that would spread it, so the operator's running ones are told.
fn change(
    mut signatory: Signatory,
    slot: Slot,
    NewRelay { relay_dir: dir, through, details }: NewRelay,
) -> Result<Report> {
    let (change, through) = (Box::new(details.change(&signatory.roster, slot)?), through.as_deref());
    let install = |roster: &Roster| send(through, Errand::Install { dir: dir.clone(), roster: file::export(roster) });
    let after = change.after.clone();
    // A command that was cut off may have left the folder with no roster.
    install(&signatory.roster)?;
    let request = parse_request(&send(through, Errand::Change { dir: dir.clone(), change })?)?;
    ensure!(request.slot == slot && request.entry == after, "the host asked for something else than it was offered");
    let mut report = enrol(&mut signatory, request)?;
    let addresses = Vec::from_iter(after.addresses()).join(" and ");
    report.lines =
        vec![format!("Relay {} holds slot {}, at {addresses}, with {} Mbit/s.", after.name, slot.index, after.mbit_s)];
    install(&signatory.roster).context("the change is signed: run this again")?;
    let is_told = roll::call(&signatory.identity, &signatory.roster, slot.operator).can_judge;
    report.json["told"] = json!(is_told);
    let has_way_out = signatory.has_way_out();
    let mut report = signatory.hand_out(report)?;
    if is_told && !has_way_out {
        report.lines[1] = "Most of this operator's relays have been told, and spread it.".into();
    }
    Ok(report)
}

/// Runs an errand on the relay's host. All that varies goes by standard input, so no shell there sees it.
fn send(through: Option<&str>, errand: Errand) -> Result<String> {
    let Some(through) = through else { return Ok(errand.run()?.text()) };
    let mut shell = std::process::Command::new("sh");
    shell.arg("-c").arg(format!("{through} init errand")).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = shell.spawn().context("cannot start sh")?;
    let written = child.stdin.take().context("sh has no input")?.write_all(&postcard::to_stdvec(&errand)?);
    let output = child.wait_with_output()?;
    ensure!(output.status.success() && written.is_ok(), "`{through}` failed ({})", output.status);
    // A login script may print lines of its own first.
    Ok(String::from_utf8_lossy(&output.stdout).lines().last().unwrap_or_default().to_owned())
}
