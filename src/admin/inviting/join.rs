//! `splitmesh join`.

use super::applicant::{Applicant, Choices, FIRST_USER, Membership, Stage, may_pass};
use crate::admin::Report;
use crate::admin::key::{self, LockChoice};
use crate::output::{self, plain, say};
use anyhow::{Result, ensure};
use serde_json::json;
use splitmesh_invitation::{BadLine, Invitation};
use splitmesh_node::folder::Folder;
use splitmesh_node::net::ProxySetting;
use splitmesh_node::settings::ApiPort;
use std::io::{BufRead, IsTerminal, Read, stdin};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

const VARIABLE: &str = "SPLITMESH_INVITATION";
const LONGEST_INPUT: u64 = 4096;

#[derive(clap::Args)]
pub struct Args {
    /// The new office's folder
    #[arg(long, env = "SPLITMESH_DIR", value_hint = clap::ValueHint::DirPath)]
    dir: PathBuf,
    #[command(flatten)]
    lock: LockChoice,
    /// The first user, whose personal link is printed [default: staff, and for a successor nobody]
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    /// The proxy for this and for the office's links, or "none". Repeat it for several gateways [default: as HTTPS_PROXY says]
    #[arg(long, value_name = "URL")]
    proxy: Vec<String>,
    /// A PEM file by which to trust https:// gateways. The office keeps a copy [default: the system's authorities]
    #[arg(long, value_name = "FILE", value_hint = clap::ValueHint::FilePath)]
    proxy_ca: Option<PathBuf>,
    /// A port of its own for the API and the staff page, such as 127.0.0.1:7480. The package holds a safer one
    #[arg(long, value_name = "ADDRESS")]
    api: Option<ApiPort>,
    /// Exit 5 if it is not approved within this time [default: no limit, once the reception has answered]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
    /// Print a line of JSON with the code, and another once it has joined
    #[arg(long)]
    json: bool,
}

/// How long to leave the reception in peace. Thousands may wait for days, and one who has just rung for seconds.
pub fn pause_after(waited: Duration) -> Duration {
    (waited / 10).clamp(Duration::from_millis(500), Duration::from_secs(30))
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.user.as_deref().map(splitmesh_api::check_token_name).transpose()?;
    let choices = Choices { proxy: ProxySetting::of(args.proxy), proxy_ca: args.proxy_ca, api: args.api };
    let mut applicant = Applicant::new(Folder::at(&args.dir), read_invitation()?, choices)?;
    let (began, mut lock, mut is_shown, mut last_said) = (Instant::now(), Some(args.lock), false, String::new());
    let is_repeat = loop {
        match applicant.advance() {
            Ok(Stage::Keyless) => {
                let lock = lock.take().map(LockChoice::or_ask).transpose()?;
                let lock = lock.ok_or_else(|| anyhow::anyhow!("the key in {} has gone", args.dir.display()))?;
                applicant.make_key(|folder| lock.secret(folder))?;
                continue;
            }
            Ok(Stage::Waiting(_)) if is_shown => {}
            Ok(Stage::Waiting(code)) => {
                remark!("Read this code to headquarters, by telephone for example. This waits until they approve it.");
                Report::new(code.to_string(), json!({ "code": code.to_string() })).print(args.json)?;
                is_shown = true;
            }
            Ok(Stage::Enrolled) => break false,
            Ok(Stage::Finished) => break true,
            Err(error) if may_pass(&error) && args.wait.map_or(is_shown, |wait| began.elapsed() < wait) => {
                if std::mem::replace(&mut last_said, format!("{error:#}")) != last_said {
                    remark!("splitmesh: {}. Still trying.", plain(&last_said));
                }
            }
            Err(error) => return Err(error),
        }
        let left = args.wait.map_or(Duration::MAX, |wait| wait.saturating_sub(began.elapsed()));
        if left.is_zero() && is_shown {
            remark!("Not approved yet. Run this again with the same invitation: the code stays the same.");
            return Ok(crate::exit::NOTHING_YET.into());
        }
        std::thread::sleep(pause_after(began.elapsed()).min(left));
    };
    let Membership { name, roster, is_successor } = applicant.membership()?;
    // A user needs a store, which would stand in the way of a successor's restore.
    let user = args.user.or((!is_successor).then(|| FIRST_USER.into())).filter(|_| !is_repeat);
    let token = user.as_deref().map(|user| applicant.create_user(user)).transpose()?;
    let (network, key) = (roster.network().to_string(), applicant.folder.identity()?.public().to_string());
    if args.json {
        output::json(&json!({ "name": name, "network": network, "key": key, "user": user, "token": token }))?;
    } else {
        say!("{}", plain(&format!("Joined network {}, id {network}, as {name}.", roster.charter().name())));
        if let Some((user, token)) = user.zip(token) {
            say!("The personal link of {user}, for the staff page, is shown only this once:\n{token}");
        }
    }
    applicant.finish()?;
    match applicant.folder.key_place()? {
        None => remark!("Note: {}. {}", key::UNLOCKED_RISK, key::UNLOCKED_ADVICE),
        Some(place) => remark!("{}", key::start_advice(&place)),
    }
    Ok(ExitCode::SUCCESS)
}

/// Never from an argument, which other users of the machine can see.
fn read_invitation() -> Result<Invitation> {
    if let Some(text) = std::env::var_os(VARIABLE).filter(|text| !text.is_empty()) {
        return Ok(text.to_string_lossy().parse()?);
    }
    let is_terminal = stdin().is_terminal();
    if is_terminal {
        remark!("Paste the invitation, and press Enter:");
    }
    // A mail program may have wrapped it.
    let (mut text, mut input) = (Vec::new(), stdin().lock().take(LONGEST_INPUT));
    loop {
        let len = input.read_until(b'\n', &mut text)?;
        let is_blank = text.trim_ascii().is_empty();
        ensure!(len > 0 || !is_blank, "give the invitation on standard input, or in {VARIABLE}");
        match String::from_utf8_lossy(&text).parse() {
            Err(_) if is_blank => {}
            Err(BadLine::Damaged) if len > usize::from(is_terminal) => {
                if is_terminal {
                    remark!("That is not all of it. Paste the rest, or press Enter to give up:");
                }
            }
            parsed => return Ok(parsed?),
        }
    }
}
