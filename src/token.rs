//! `splitmesh token`.

use crate::client::{Client, OfficeDir};
use crate::output::{self, plain, say};
use anyhow::{Context, Result};
use splitmesh_api::{NamedToken, NewToken, Right, Scope, TokenFiles, parse_name};
use splitmesh_node::folder::Folder;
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
        /// A channel that it may use; give this again for each [default: all]
        #[arg(long, value_name = "C")]
        channel: Vec<String>,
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
        Command::Create { office, name, can, channel, outbox_mb } => {
            let (can, channels) =
                (can.into_iter().collect(), (!channel.is_empty()).then(|| channel.into_iter().collect()));
            let token = match Records::of(&office)? {
                Records::Files { files, _lock } => files.create(&name, Scope { can, channels, outbox_mb })?,
                Records::Members(client) => {
                    let answer = client.post_json("tokens", &NamedToken { name, can, channels, outbox_mb })?;
                    serde_json::from_slice::<NewToken>(&answer)?.token
                }
            };
            say!("{token}");
        }
        Command::List { office, json } => {
            let tokens = match Records::of(&office)? {
                Records::Files { files, _lock } => {
                    files.list()?.into_iter().map(|(name, scope)| NamedToken::new(name, scope)).collect()
                }
                Records::Members(client) => client.get::<Vec<_>>("tokens", &[])?,
            };
            list(&tokens, json)?;
        }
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

fn list(tokens: &[NamedToken], json: bool) -> Result<()> {
    let width = tokens.iter().map(|token| token.name.len()).max().unwrap_or(0);
    for token @ NamedToken { name, can, channels, outbox_mb } in tokens {
        if json {
            output::json(token)?;
        } else {
            let can: Vec<_> = can.iter().map(Right::to_string).collect();
            let channels: Option<Vec<_>> =
                channels.as_ref().map(|names| names.iter().map(|name| plain(name)).collect());
            let channels = channels.map_or("all channels".into(), |names| format!("channels {}", names.join(", ")));
            let outbox = outbox_mb.map(|mb| format!(", with {mb} MiB of the outbox")).unwrap_or_default();
            say!("{name:width$}  can {} on {channels}{outbox}", can.join(", "));
        }
    }
    if tokens.is_empty() {
        eprintln!("There is only the file `token`, which has all rights.");
    }
    Ok(())
}
