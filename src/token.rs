//! `splitmesh token`.

use crate::client::{Client, OfficeDir};
use crate::output::{self, plain, say};
use anyhow::{Context, Result};
use splitmesh_node::api::{NamedToken, NewToken, Right, Scope, TokenFiles, parse_name};
use splitmesh_node::folder::Folder;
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
        Command::Create { office, name, can, channel } => {
            let (can, channels) =
                (can.into_iter().collect(), (!channel.is_empty()).then(|| channel.into_iter().collect()));
            let token = match Keeper::of(&office)? {
                Keeper::Files(files) => files.create(&name, Scope { can, channels })?,
                Keeper::Members(client) => {
                    let answer = client.post_json("tokens", &NamedToken { name, can, channels })?;
                    serde_json::from_slice::<NewToken>(&answer)?.token
                }
            };
            say!("{token}");
        }
        Command::List { office, json } => {
            let scoped = |NamedToken { name, can, channels }| (name, Scope { can, channels });
            let tokens = match Keeper::of(&office)? {
                Keeper::Files(files) => files.list()?,
                Keeper::Members(client) => client.get::<Vec<_>>("tokens", &[])?.into_iter().map(scoped).collect(),
            };
            list(&tokens, json)?;
        }
        Command::Revoke { office, name } => match Keeper::of(&office)? {
            Keeper::Files(files) => files.revoke(&name)?,
            Keeper::Members(client) => client.revoke_token(&name)?,
        },
    }
    Ok(ExitCode::SUCCESS)
}

enum Keeper {
    Files(TokenFiles),
    Members(Box<Client>),
}

impl Keeper {
    fn of(office: &OfficeDir) -> Result<Self> {
        let folder = Folder::at(&office.dir);
        folder.token().with_context(|| format!("{} is not an office's folder", office.dir.display()))?;
        Ok(match folder.seat()? {
            None => Self::Files(TokenFiles::of(&folder)),
            Some(_) => Self::Members(Box::new(Client::open(&office.dir)?)),
        })
    }
}

fn list(tokens: &[(String, Scope)], json: bool) -> Result<()> {
    let width = tokens.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
    for (name, Scope { can, channels }) in tokens {
        if json {
            output::json(&serde_json::json!({ "name": name, "can": can, "channels": channels }))?;
        } else {
            let can: Vec<_> = can.iter().map(Right::to_string).collect();
            let channels: Option<Vec<_>> =
                channels.as_ref().map(|names| names.iter().map(|name| plain(name)).collect());
            let channels = channels.map_or("all channels".into(), |names| format!("channels {}", names.join(", ")));
            say!("{name:width$}  can {} on {channels}", can.join(", "));
        }
    }
    if tokens.is_empty() {
        eprintln!("There is only the file `token`, which has all rights.");
    }
    Ok(())
}
