//! `splitmesh up`.

use super::{Interrupt, Interrupted, Layout, Network, Size};
use crate::client::{Client, local_url};
use crate::output::{self, count};
use anyhow::{Result, ensure};
use clap::value_parser;
use serde_json::{Value, json};
use splitmesh_api::Status;
use splitmesh_flow::SharingKind;
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::OfficeSettings;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// Where the network lives; it is created if there is none
    #[arg(long, value_hint = clap::ValueHint::DirPath)]
    dir: PathBuf,
    /// How many offices a new network has [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=5000))]
    offices: Option<u16>,
    /// How many relays a new network has [default: 120]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(0..=5000))]
    relays: Option<u16>,
    /// How many operators share those relays [default: 12]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=splitmesh_roster::MAX_OPERATORS as i64))]
    operators: Option<u16>,
    /// How many members office-1 has in a new network [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=12))]
    members: Option<u16>,
    /// How a new network shares mail. Short shares are faster, but rest on a cipher too [default: full]
    #[arg(long, value_name = "full|short")]
    sharing: Option<SharingKind>,
}

impl Args {
    fn size_over(&self, base: Size) -> Size {
        Size {
            offices: self.offices.unwrap_or(base.offices),
            relays: self.relays.unwrap_or(base.relays),
            operators: self.operators.unwrap_or(base.operators),
            members: self.members.unwrap_or(base.members),
        }
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let interrupt = Interrupt::watch()?;
    let layout = Layout::open(&args.dir, args.size_over(Size::default()), args.sharing.unwrap_or_default())?;
    if let Some((asked, office)) = args.sharing.zip(layout.offices.first()) {
        let has = Folder::at(layout.folder(office)).roster()?.rules().sharing;
        let dir = args.dir.display();
        ensure!(has == asked, "the network in {dir} has {has} shares: change that with `network set-policy`");
    }
    if args.size_over(layout.size) != layout.size {
        tell(&format!("{} holds a network already, which keeps its size.", args.dir.display()));
    }
    let relays = Vec::from_iter(layout.relays.iter().map(|relay| layout.folder(&relay.name)));
    if let Err(error) = crate::admin::state_local_voters(&layout.dir.join("keys/delegate"), &relays) {
        tell(&format!("Cannot state the first voters of this network: {error:#}"));
    }
    // Scripts take this file to mean that the network is ready.
    let listing = layout.dir.join("nodes.json");
    std::fs::remove_file(&listing).ok();
    let mut network = match Network::start(layout, interrupt.clone()) {
        Err(error) if error.is::<Interrupted>() => return Ok(ExitCode::SUCCESS),
        started => started?,
    };
    let welcome = welcome(&network.layout, &args.dir)?;
    output::replace_json(&listing, &nodes(&network)?)?;
    tell(&welcome);
    loop {
        std::thread::sleep(Duration::from_millis(100));
        let ended = network.reap();
        if interrupt.check().is_err() {
            break;
        }
        for (name, status, log) in ended {
            tell(&format!("{name} has ended ({status}), and is not restarted. Its log is {}.", log.display()));
        }
    }
    std::fs::remove_file(&listing).ok();
    Ok(ExitCode::SUCCESS)
}

/// A reader that has gone away is no reason to stop the network.
fn tell(text: &str) {
    writeln!(std::io::stderr(), "{text}").ok();
}

fn nodes(network: &Network) -> Result<Value> {
    let layout = &network.layout;
    let office = |name: &String| -> Result<Value> {
        let (dir, pid) = (layout.folder(name), network.pid(name));
        let folder = Folder::at(&dir);
        let settings: OfficeSettings = folder.settings()?;
        let api = settings.api_address().map(|api| local_url(api, settings.tls_certificate.is_some()));
        Ok(json!({ "name": name, "dir": dir.to_string_lossy(), "pid": pid, "api": api, "token": folder.token()? }))
    };
    let relays = layout.relays.iter().map(|relay| {
        let (dir, pid) = (layout.folder(&relay.name), network.pid(&relay.name));
        json!({ "name": relay.name, "operator": relay.operator, "dir": dir.to_string_lossy(), "pid": pid })
    });
    let mut offices = layout.offices.iter().map(office).collect::<Result<Vec<_>>>()?;
    let further = layout.members.iter().skip(1).map(|member| &member.name);
    let member = |name| office(name).map(|it| json!({ "dir": it["dir"], "pid": it["pid"], "api": it["api"] }));
    let members = layout.offices.iter().take(1).chain(further).map(member).collect::<Result<Vec<_>>>()?;
    if let Some(first) = offices.first_mut() {
        first["members"] = members.into();
    }
    Ok(json!({ "offices": offices, "relays": relays.collect::<Vec<_>>() }))
}

fn welcome(layout: &Layout, dir: &Path) -> Result<String> {
    let (Some(first), Some(last)) = (layout.offices.first(), layout.offices.last()) else { return Ok(String::new()) };
    let status: Status = Client::open(&layout.folder(first))?.get("status", &[])?;
    let Size { offices, relays, operators, .. } = layout.size;
    let (from, to) = (dir.join(first), dir.join(last));
    Ok(format!(
        "Running {} and {} of {}. {}\nCtrl-C stops them. In another terminal, try:\n  \
         echo hello | splitmesh send --dir {from} --to {last} --wait\n  \
         splitmesh recv --dir {to} | cat\n  \
         splitmesh page --dir {from}",
        count(offices, "office"),
        count(relays, "relay"),
        count(operators, "operator"),
        crate::inspect::status::verdict(&status),
        from = from.display(),
        to = to.display(),
    ))
}
