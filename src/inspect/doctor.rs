//! `splitmesh doctor`: finds why a node cannot do its work, whether or not it is running.

mod finding;
mod machine;
mod members;
mod office;
mod readers;
mod relays;
mod remote;
mod roster;
mod way_out;

use crate::client::{Client, has_tried_its_links};
use crate::manage::member::{Credentials, Survey};
use crate::node::NodeDir;
use crate::output::{self, plain, say};
use anyhow::{Context, Result};
use finding::Finding;
use relays::Prober;
pub use remote::for_observer;
use splitmesh_api::{Diagnosis, Message, Messages, Status};
use splitmesh_node::central::Central;
use splitmesh_node::folder::Folder;
use splitmesh_node::net::Proxy;
use splitmesh_node::relay::read_standing;
use splitmesh_node::settings::{OfficeSettings, RelaySettings};
use splitmesh_protocol::RelayStanding;
use splitmesh_roster::{PublicKey, Roster};
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// A node that has just started is given this long to hear from the relays.
const SETTLING: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeDir,
    /// Have that office examine itself, if this one is an observer
    #[arg(long, value_name = "OFFICE")]
    at: Option<String>,
    /// Print the findings as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let diagnosis = match &args.at {
        Some(office) => Client::open(&args.node.dir)?.get("fleet/doctor", &[("at", office)])?,
        None => examine_here(&Folder::at(&args.node.dir)),
    };
    if args.json {
        output::json(&diagnosis)?;
    } else {
        diagnosis.findings.iter().try_for_each(show)?;
    }
    Ok(if diagnosis.healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn show(finding: &splitmesh_api::Finding) -> Result<()> {
    let mark = finding.problem.as_ref().map(|_| "PROBLEM").or(finding.warning.as_ref().map(|_| "warning"));
    let detail: Vec<_> = finding.detail.lines().map(plain).collect();
    say!("{:8}{:9}{}", mark.unwrap_or("ok"), plain(&finding.check), detail.join(&format!("\n{:17}", "")));
    if let Some(advice) = &finding.advice {
        say!("{:17}{}", "", plain(advice));
    }
    Ok(())
}

fn examine_here(folder: &Folder) -> Diagnosis {
    let _progress = output::spinner("examining the node, and trying its relays");
    finding::diagnosis(examine(folder).unwrap_or_else(|error| {
        vec![Finding::bad("folder", "bad_folder", format!("{error:#}"), "Check --dir, and run as the node's own user.")]
    }))
}

fn examine(folder: &Folder) -> Result<Vec<Finding>> {
    if let Err(file) = folder.check_access().and_then(|()| folder.check_owners_access()) {
        return Ok(vec![Finding::bad("folder", "wrong_owner", file.cause(), file.cure())]);
    }
    let key = folder.identity().context("cannot read the node's key")?.public();
    if !folder.roster_path().exists() {
        let advice =
            format!("Once it is enrolled: splitmesh roster update --dir {} FILE --network ID", folder.path().display());
        return Ok(vec![Finding::bad("folder", "no_roster", "it has not been given a roster yet", advice)]);
    }
    let is_office = folder.token_path().exists() || folder.settings::<OfficeSettings>().is_ok();
    if is_office { examine_office(folder, key) } else { examine_relay(folder, key) }
}

fn examine_office(folder: &Folder, key: PublicKey) -> Result<Vec<Finding>> {
    let settings = Central::read(folder, &folder.identity()?)?.settings()?;
    let client = Client::open(folder.path())?;
    let answer = settled_status(&client);
    let status = answer.as_ref().ok();
    // Read after the wait: a revoked office may only now have learnt so.
    let roster = folder.roster()?;
    let way_out = way_out::examine(folder, &settings, &roster, status)?;
    let survey = Credentials::of(folder)?.map(|credentials| Survey::take(&credentials));
    let mut findings = vec![
        machine::secrets(folder)?,
        machine::encryption(folder)?,
        machine::disk(folder, status.map(|status| &status.store))?,
        members::process(survey.as_ref(), &answer)
            .unwrap_or_else(|| machine::office_process(folder, &settings, &answer)),
        roster::key(&roster, key, status.map(|status| &status.office)),
        roster::fleet(&roster),
    ];
    findings.extend(way_out);
    findings.extend(survey.iter().flat_map(|survey| members::examine(folder, survey)));
    findings.extend(machine::tls(folder, &settings, status));
    findings.extend(examine_roster(&roster, status));
    if let Some(status) = status {
        add_own_word(&mut findings, status, &roster, &settings);
        if status.group.as_ref().is_none_or(|group| group.why_not().is_none()) {
            let waiting: Messages<Message> = client.get("messages", &[("state", "waiting"), ("limit", "1000")])?;
            let held = waiting.messages.iter().filter_map(|it| Some((&*it.to, it.reason.as_deref()?)));
            findings.extend(office::held_mail(&Vec::from_iter(held)));
            findings.extend(readers::examine(&client)?);
        }
        findings.extend(office::warnings(status));
    }
    Ok(findings)
}

fn examine_roster(roster: &Roster, status: Option<&Status>) -> impl Iterator<Item = Finding> {
    let office = status.map(|status| &status.office);
    let findings = [
        roster::returns(roster),
        roster::names(roster),
        roster::signers(roster),
        roster::spread(roster, office),
        Some(roster::anchor(roster, office)),
    ];
    findings.into_iter().flatten()
}

fn add_own_word(findings: &mut Vec<Finding>, status: &Status, roster: &Roster, settings: &OfficeSettings) {
    findings.extend(roster::margin(&status.office.margin));
    findings.extend(office::twin(status));
    findings.extend(office::outbox(status));
    // Why the office cannot send matters only if nothing above explains it.
    if findings.iter().all(|finding| finding.problem.is_none()) {
        findings.push(office::sending(status, roster, settings.links));
    }
    findings.extend(office::jammers(status, roster));
    findings.extend(office::mailbox(status));
    findings.extend(office::roster_saved(status));
    findings.extend(office::budget(status));
    findings.extend(office::settings(status));
}

fn examine_relay(folder: &Folder, key: PublicKey) -> Result<Vec<Finding>> {
    let (roster, settings) = (folder.roster()?, folder.settings::<RelaySettings>()?);
    let prober = Prober::new(Proxy::default())?;
    let findings = [
        machine::secrets(folder)?,
        machine::disk(folder, None)?,
        roster::key(&roster, key, None),
        machine::relay_process(folder, &prober, &roster, key, &settings),
        prober.examine(&roster, false),
    ];
    let mut findings = Vec::from_iter(findings.into_iter().chain(roster::spread(&roster, None)));
    // It is running then, and nothing above would explain a lack of a quorum.
    if findings.iter().all(|finding| finding.problem.is_none()) {
        findings.push(roster::standing(&roster, settled_standing(folder)));
    }
    Ok(findings)
}

fn settled_standing(folder: &Folder) -> Result<RelayStanding> {
    let started = Instant::now();
    loop {
        let standing = read_standing(folder);
        if standing.as_ref().is_ok_and(|it| it.has_quorum || it.is_refused) || started.elapsed() > SETTLING {
            return standing;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn settled_status(client: &Client) -> Result<Status> {
    let started = Instant::now();
    loop {
        let status: Status = client.get("status", &[])?;
        let awaits_answers = status.office.rules_confirmed && !status.office.roster_published;
        if has_tried_its_links(&status) && !awaits_answers || started.elapsed() > SETTLING {
            return Ok(status);
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}
