//! `splitmesh token`.

use crate::client::{self, Client, OfficeDir};
use crate::output::{self, plain, say};
use anyhow::{Context, Result};
use splitmesh_api::{Code, ErrorBody, NamedToken, NewToken, Right, Scope, StoppedTokens, Way, parse_name};
use splitmesh_node::folder::{Folder, Lock};
use splitmesh_roster::Identity;
use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::{Duration, Instant};

pub const ALL_SUSPENDED: &str = "Every scoped token is suspended, since a revocation may be lost. Once the office runs, \
    go through `splitmesh token list`, and `token resume` or `token revoke` each.";

/// For an office that is starting or stopping, or another command on its store.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a new token. It works at once, and is shown only this once
    #[command(mut_arg("can", |can| can.required(true)))]
    Create {
        #[command(flatten)]
        office: OfficeDir,
        /// What to call it, such as the application that will use it
        name: String,
        #[command(flatten)]
        scope: ScopeArgs,
    },
    /// List the tokens and their scopes
    List {
        #[command(flatten)]
        office: OfficeDir,
        /// Print a line of JSON for each
        #[arg(long)]
        json: bool,
    },
    /// Let a suspended token work again, with its drafts. With --can, print a new secret for it, which has that scope
    Resume {
        #[command(flatten)]
        office: OfficeDir,
        /// The name that it was created under
        name: String,
        #[command(flatten)]
        scope: ScopeArgs,
    },
    /// End a token at once
    Revoke {
        #[command(flatten)]
        office: OfficeDir,
        /// The name that it was created under
        name: String,
    },
}

#[derive(clap::Args)]
pub struct ScopeArgs {
    /// What it may do: any of send, read, metrics and admin
    #[arg(long, value_name = "RIGHT,...", value_delimiter = ',', value_parser = parse_name::<Right>)]
    can: Vec<Right>,
    /// A channel that it may send on and read; give this again for each [default: all]
    #[arg(long, value_name = "C", requires = "can")]
    channel: Option<Vec<String>>,
    /// The same, only for sending
    #[arg(long, value_name = "C", requires = "can")]
    send_channel: Option<Vec<String>>,
    /// The same, only for reading
    #[arg(long, value_name = "C", requires = "can")]
    read_channel: Option<Vec<String>>,
    /// The most of the outbox that its mail may take, in MiB [default: half]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..), requires = "can")]
    outbox_mb: Option<u64>,
}

impl ScopeArgs {
    fn for_token(self, name: &str) -> NamedToken {
        let Self { can, channel, send_channel, read_channel, outbox_mb } = self;
        let [channels, send_channels, read_channels] =
            [channel, send_channel, read_channel].map(|names| names.map(BTreeSet::from_iter));
        let scope = Scope { can: can.into_iter().collect(), channels, send_channels, read_channels, outbox_mb };
        if scope.channels_to(Way::Read).is_some_and(|names| names.count() == 0) {
            remark!("This token reads no channel, since none is named with --read-channel or --channel.");
        }
        NamedToken::new(name.into(), scope)
    }
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Create { office, name, scope } => say!("{}", create(&office, &scope.for_token(&name))?),
        Command::List { office, json } => {
            list(&Office::reach(&office)?.act(|client| client.get("tokens", &[]), |tokens| tokens.list())?, json)?;
        }
        Command::Resume { office, name, scope } => {
            let renewed = (!scope.can.is_empty()).then(|| scope.for_token(&name));
            let secret = Office::reach(&office)?.act(
                |client| client.resume_token(&name, renewed.as_ref()),
                |tokens| tokens.resume(&name, renewed.as_ref().map(NamedToken::scope)),
            )?;
            if let Some(token) = secret {
                say!("{token}");
            }
        }
        Command::Revoke { office, name } => revoke(&office, &name)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// In place of any token of that name.
pub fn create_afresh(dir: &std::path::Path, name: &str, scope: Scope) -> Result<String> {
    let (office, wanted) = (OfficeDir { dir: dir.into() }, NamedToken::new(name.into(), scope));
    let present: Vec<NamedToken> =
        Office::reach(&office)?.act(|client| client.get("tokens", &[]), |tokens| tokens.list())?;
    if present.iter().any(|token| token.name == name) {
        revoke(&office, name)?;
    }
    create(&office, &wanted)
}

fn create(office: &OfficeDir, wanted: &NamedToken) -> Result<String> {
    Office::reach(office)?.act(
        |client| Ok(serde_json::from_slice::<NewToken>(&client.post_json("tokens", wanted)?)?.token),
        |tokens| tokens.create(&wanted.name, wanted.scope()),
    )
}

/// An office of one machine may serve again before anyone repeats a revocation that failed. Members that serve take it.
fn revoke(office: &OfficeDir, name: &str) -> Result<()> {
    splitmesh_api::check_token_name(name)?;
    let (folder, began, mut is_repeat) = (Folder::at(&office.dir), Instant::now(), false);
    let error = loop {
        let Err(error) = Office::reach(office)?.act(|client| client.revoke_token(name), |tokens| tokens.revoke(name))
        else {
            return Ok(());
        };
        let code = client::code_of(&error).or(error.downcast_ref().map(|error: &ErrorBody| error.error));
        let is_stopping =
            code == Some(Code::Busy) || matches!(error.downcast_ref(), Some(client::Error::Unreachable { .. }));
        match code {
            Some(Code::NotFound) if is_repeat => {
                return Err(error.context("the office stopped during a first try, which may have revoked it"));
            }
            Some(Code::NotFound) => return Err(error),
            _ if folder.seat_path().exists() => return Err(error),
            Some(Code::BadRequest) => return Err(error.context("the office runs an earlier version: restart it first")),
            _ if is_stopping && began.elapsed() < PATIENCE => std::thread::sleep(POLL),
            _ => break error,
        }
        is_repeat = true;
    };
    Err(error.context(match splitmesh_office::suspend_tokens(&folder) {
        Ok(()) => format!(
            "{name} may not be revoked, so every scoped token is suspended. Revoke it again, and resume the others"
        ),
        Err(also) => format!("{name} may work at the office's next start, since nothing can be written ({also:#})"),
    }))
}

enum Office {
    /// Or a member, whose store only the log may change.
    Running(Client),
    Stopped(Folder, Lock, Box<Identity>),
}

impl Office {
    fn reach(office: &OfficeDir) -> Result<Self> {
        let (client, folder, began) = (Client::open(&office.dir)?, Folder::at(&office.dir), Instant::now());
        while folder.connect().is_err() && !folder.seat_path().exists() && began.elapsed() < PATIENCE {
            // An office that is becoming a member lets go of the folder for a moment.
            if let Some(lock) = folder.lock().ok().filter(|_| !folder.seat_path().exists()) {
                let identity = folder.identity().context("the tokens of a stopped office need its key")?;
                return Ok(Self::Stopped(folder, lock, identity.into()));
            }
            std::thread::sleep(POLL);
        }
        Ok(Self::Running(client))
    }

    fn act<T>(
        self,
        if_running: impl FnOnce(&Client) -> Result<T>,
        if_stopped: impl FnOnce(&mut StoppedTokens) -> Result<T>,
    ) -> Result<T> {
        match self {
            Self::Running(client) => if_running(&client),
            Self::Stopped(folder, lock, identity) => {
                splitmesh_office::with_tokens((&folder, lock), &identity, if_stopped)
            }
        }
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
    for token @ NamedToken { name, can, outbox_mb, suspended, .. } in tokens {
        if json {
            output::json(token)?;
        } else if can.is_empty() && *suspended {
            say!("{name:width$}  suspended, and has no secret: resume it with --can");
        } else {
            let can: Vec<_> = can.iter().map(Right::to_string).collect();
            let channels = describe_channels(&token.scope());
            let outbox = outbox_mb.map(|mb| format!(", with {mb} MiB of the outbox")).unwrap_or_default();
            let suspended = if *suspended { "suspended; " } else { "" };
            say!("{name:width$}  {suspended}can {} on {channels}{outbox}", can.join(", "));
        }
    }
    if tokens.is_empty() {
        remark!("There is only the file `token`, which has all rights.");
    }
    Ok(())
}
