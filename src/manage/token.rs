//! `splitmesh token`.

use crate::client::{Client, OfficeDir};
use crate::output::{self, plain, say};
use anyhow::{Context, Result};
use splitmesh_api::{NamedToken, NewToken, Right, Scope, TokenFiles, Way, parse_name};
use splitmesh_node::folder::Folder;
use std::collections::BTreeSet;
use std::fs::File;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a new token. It works at once, and is shown only this once
    Create {
        #[command(flatten)]
        office: OfficeDir,
        /// What to call it, such as the application that will use it
        name: String,
        /// What it may do: any of send, read, metrics and admin
        #[arg(long, required = true, value_name = "RIGHT,...", value_delimiter = ',', value_parser = parse_name::<Right>)]
        can: Vec<Right>,
        /// A channel that it may send on and read; give this again for each [default: all]
        #[arg(long, value_name = "C")]
        channel: Option<Vec<String>>,
        /// The same, only for sending
        #[arg(long, value_name = "C")]
        send_channel: Option<Vec<String>>,
        /// The same, only for reading
        #[arg(long, value_name = "C")]
        read_channel: Option<Vec<String>>,
        /// The most of the outbox that its mail may take, in MiB [default: half]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
        outbox_mb: Option<u64>,
    },
    /// List the tokens and their scopes
    List {
        #[command(flatten)]
        office: OfficeDir,
        /// Print a line of JSON for each
        #[arg(long)]
        json: bool,
    },
    /// End a token at once
    Revoke {
        #[command(flatten)]
        office: OfficeDir,
        /// The name that it was created under
        name: String,
    },
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Create { office, name, can, channel, send_channel, read_channel, outbox_mb } => {
            let [channels, send_channels, read_channels] =
                [channel, send_channel, read_channel].map(|names| names.map(BTreeSet::from_iter));
            let scope = Scope { can: can.into_iter().collect(), channels, send_channels, read_channels, outbox_mb };
            if scope.channels_to(Way::Read).is_some_and(|names| names.count() == 0) {
                remark!("This token reads no channel, since none is named with --read-channel or --channel.");
            }
            let token = match Records::of(&office)? {
                Records::Files { files, _lock } => files.create(&name, scope)?,
                Records::Members(client) => {
                    let answer = client.post_json("tokens", &NamedToken::new(name, scope))?;
                    serde_json::from_slice::<NewToken>(&answer)?.token
                }
            };
            say!("{token}");
        }
        Command::List { office, json } => list(&all(&office)?, json)?,
        Command::Revoke { office, name } => match Records::of(&office)? {
            Records::Files { files, _lock } => files.revoke(&name)?,
            Records::Members(client) => client.revoke_token(&name)?,
        },
    }
    Ok(ExitCode::SUCCESS)
}

enum Records {
    Files { files: TokenFiles, _lock: File },
    Members(Box<Client>),
}

impl Records {
    fn of(office: &OfficeDir) -> Result<Self> {
        let folder = Folder::at(&office.dir);
        folder.token().with_context(|| format!("{} is not an office's folder", office.dir.display()))?;
        let files = TokenFiles::of(&folder);
        let _lock = files.lock()?;
        Ok(match folder.seat()? {
            None => Self::Files { files, _lock },
            Some(_) => Self::Members(Box::new(Client::open(&office.dir)?)),
        })
    }
}

pub fn all(office: &OfficeDir) -> Result<Vec<NamedToken>> {
    match Records::of(office)? {
        Records::Files { files, _lock } => {
            Ok(files.list()?.into_iter().map(|(name, scope)| NamedToken::new(name, scope)).collect())
        }
        Records::Members(client) => client.get("tokens", &[]),
    }
}

fn describe_channels(scope: &Scope) -> String {
    let [sent, read] = [Way::Send, Way::Read].map(|way| match scope.channels_to(way).map(Vec::from_iter) {
        None => "all channels".into(),
        Some(names) if names.is_empty() => "no channel".into(),
        Some(names) => format!("channels {}", plain(&names.join(", "))),
    });
    match [Right::Send, Right::Read].map(|right| scope.can.contains(&right)) {
        [true, true] if sent != read => format!("{sent} (to send) and {read} (to read)"),
        [_, true] => read,
        _ => sent,
    }
}

fn list(tokens: &[NamedToken], json: bool) -> Result<()> {
    let width = tokens.iter().map(|token| token.name.len()).max().unwrap_or(0);
    for token @ NamedToken { name, can, outbox_mb, .. } in tokens {
        if json {
            output::json(token)?;
        } else {
            let can: Vec<_> = can.iter().map(Right::to_string).collect();
            let channels = describe_channels(&token.scope());
            let outbox = outbox_mb.map(|mb| format!(", with {mb} MiB of the outbox")).unwrap_or_default();
            say!("{name:width$}  can {} on {channels}{outbox}", can.join(", "));
        }
    }
    if tokens.is_empty() {
        remark!("There is only the file `token`, which has all rights.");
    }
    Ok(())
}
