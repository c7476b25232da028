//! Setting up a network and changing who belongs to it.

mod anchor;
mod ban;
mod delegate;
mod differences;
mod draft;
mod files;
mod first_voters;
mod impact;
mod import;
mod init;
mod inviting;
mod joining;
mod key;
mod listed;
mod network;
mod operator;
mod publishing;
mod relay_change;
mod review;
mod root;
mod roster;
mod rotation;
mod settings;
mod signatory;
mod sites;

pub use first_voters::state_local_voters;
pub use inviting::{join, porch, reception};
pub use key::{UNLOCKED_ADVICE, UNLOCKED_RISK, start_advice};
pub use publishing::can_publish;
pub use roster::{twin_warnings, unfinished};

use crate::output::{self, say};
use anyhow::{Context, Result};
use splitmesh_flow::OperatorId;
use splitmesh_roster::Charter;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a root's, the delegate's or an operator's key
    Key(Group<key::Command>),
    /// Draft and sign what the root decides: operators, owners, policy and keys
    Network(Group<network::Command>),
    /// Make the folder of a new office, relay or reception, on its own host
    Init(Group<init::Command>),
    /// Enrol and replace an operator's relays
    Operator(Group<operator::Command>),
    /// Invite, enrol and revoke offices
    Delegate(Group<delegate::Command>),
    /// Show a roster, or carry it between machines and into a running network
    Roster(Group<roster::Command>),
}

#[derive(clap::Args)]
pub struct Group<T: clap::Subcommand> {
    /// Print one line of JSON
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: T,
}

/// What a command has to say, for people and for programs.
pub struct Report {
    lines: Vec<String>,
    json: serde_json::Value,
}

impl Report {
    fn new(line: impl Into<String>, json: serde_json::Value) -> Self {
        Self { lines: vec![line.into()], json }
    }

    /// Names in a report are other people's text.
    fn text(&self) -> String {
        self.lines.iter().map(|line| output::plain(line)).collect::<Vec<_>>().join("\n")
    }

    fn print(&self, as_json: bool) -> Result<()> {
        if as_json {
            return output::json(&self.json);
        }
        say!("{}", self.text());
        Ok(())
    }
}

pub fn run(command: Command) -> Result<ExitCode> {
    let is_revocation = matches!(command, Command::Delegate(Group { command: delegate::Command::Revoke { .. }, .. }));
    let (json, report) = match command {
        Command::Key(group) => (group.json, key::run(group.command)?),
        Command::Network(group) => (group.json, network::run(group.command)?),
        Command::Init(group) => (group.json, init::run(group.command)?),
        Command::Operator(group) => (group.json, operator::run(group.command)?),
        Command::Delegate(group) => (group.json, delegate::run(group.command, group.json)?),
        Command::Roster(group) => (group.json, roster::run(group.command)?),
    };
    report.print(json)?;
    // A seized office reads mail until its revocation is published, and a script must not think otherwise.
    Ok(if is_revocation && report.json["published"] != true || report.json["posted"] == false {
        crate::exit::NOTHING_YET.into()
    } else {
        ExitCode::SUCCESS
    })
}

fn operator_named(charter: &Charter, name: &str) -> Result<OperatorId> {
    charter.operator_named(name).with_context(|| {
        let names: Vec<_> = charter.operators.iter().map(|operator| operator.name.as_str()).collect();
        format!("there is no operator {name:?}; the charter lists {names:?}")
    })
}
