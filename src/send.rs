//! `splitmesh send` and `splitmesh cancel`.

mod input;
mod pieces;

use crate::client::{self, Client, Draft, OfficeDir};
use crate::output::{self, say};
use crate::{describe, exit};
use anyhow::{Result, ensure};
use indicatif::{HumanBytes, ProgressBar};
use input::Input;
use pieces::Transfer;
use splitmesh_node::api::{Message, Piece, Receipt};
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeDir,
    /// The recipient's name
    #[arg(long, value_name = "NAME")]
    to: String,
    /// The file to send, 2 GiB at most [default: standard input, also written as -]
    file: Option<PathBuf>,
    /// Wait until it is delivered (exit 0) or has failed (exit 4)
    #[arg(long)]
    wait: bool,
    /// Stop waiting after this long (exit 5); the message goes on
    #[arg(long, value_name = "D", requires = "wait", value_parser = parse_duration)]
    timeout: Option<Duration>,
    /// An idempotency key: sending again under it gives the same id and no second message
    #[arg(long, value_name = "K")]
    key: Option<String>,
    /// Give the message up after this long, such as 90, 10m or 2d [default: 7d]
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    deadline: Option<Duration>,
    /// The file name that the recipient sees [default: FILE's]
    #[arg(long, value_name = "NAME")]
    filename: Option<String>,
    /// The content type that the recipient sees [default: by the file name]
    #[arg(long, value_name = "TYPE")]
    content_type: Option<String>,
    /// Print one JSON object in place of the id: on acceptance, or with --wait at the end
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct CancelArgs {
    #[command(flatten)]
    office: OfficeDir,
    /// The id that `send` printed
    id: String,
    /// Print the message as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = Client::open(&args.office.dir)?;
    let file = args.file.as_deref().filter(|path| *path != Path::new("-"));
    let input = input::read(file, &args.office.dir)?;
    let own_name = file.filter(|path| path.is_file()).and_then(Path::file_name).map(|name| name.to_string_lossy());
    let filename = args.filename.as_deref().or(own_name.as_deref());
    let content_type = args.content_type.as_deref().or_else(|| mime_guess::from_path(filename?).first_raw());
    let key = args.key.as_deref();
    let draft = Draft { to: &args.to, body: &[], filename, content_type, key, deadline: args.deadline };
    match input {
        Input::Message(body) => {
            let progress = output::spinner(format!("handing {} to the office", HumanBytes(body.len() as u64)));
            let receipt = client.send(&Draft { body: &body, ..draft })?;
            drop(progress);
            report(&client, &[receipt], &args, || output::spinner("accepted"))
        }
        Input::Large(file) => {
            let (size, transfer) = (file.size, Transfer::begin(&client, &args.office.dir, &draft, &file)?);
            let receipts = transfer.hand_over(&client, &draft, file)?;
            let code = report(&client, &receipts, &args, || output::bar(size, "accepted"))?;
            if code == ExitCode::SUCCESS {
                transfer.end()?;
            }
            Ok(code)
        }
    }
}

/// A file in pieces goes by the id of its last.
fn report(
    client: &Client,
    receipts: &[Receipt],
    args: &Args,
    progress: impl FnOnce() -> ProgressBar,
) -> Result<ExitCode> {
    let last = receipts.last().expect("every send has a receipt");
    match (args.json, args.wait) {
        (false, _) => say!("{}", last.id),
        (true, false) => output::json(last)?,
        (true, true) => {}
    }
    if !args.wait {
        return Ok(ExitCode::SUCCESS);
    }
    let (started, progress) = (Instant::now(), progress());
    let is_late = || args.timeout.is_some_and(|timeout| started.elapsed() >= timeout);
    let mut message = wait(client, &receipts[0].id, is_late, &progress)?;
    for receipt in &receipts[1..] {
        if message.has_arrived() {
            progress.inc(Piece::LEN);
            message = wait(client, &receipt.id, is_late, &progress)?;
        }
    }
    drop(progress);
    if args.json {
        output::json(&message)?;
    }
    if message.has_arrived() {
        if std::io::stderr().is_terminal() {
            eprintln!("delivered in {:.2} s", started.elapsed().as_secs_f64());
        }
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!("splitmesh: {}", describe::message(&message));
    Ok(if message.has_failed() { exit::MESSAGE_FAILED } else { exit::NOTHING_YET }.into())
}

/// The message is durable by now, so the wait outlasts a restart of the office.
fn wait(client: &Client, id: &str, is_late: impl Fn() -> bool, progress: &ProgressBar) -> Result<Message> {
    loop {
        match client.message(id, POLL) {
            Err(error) if !is_late() && client::may_pass(&error) => {
                progress.set_message("the office is not running; the message goes on when it starts");
                std::thread::sleep(POLL);
            }
            Ok(message) if !is_late() && !message.has_arrived() && !message.has_failed() => {
                progress.set_message(describe::state(&message));
            }
            outcome => return outcome,
        }
    }
}

pub fn cancel(args: CancelArgs) -> Result<ExitCode> {
    let message = Client::open(&args.office.dir)?.cancel(&args.id)?;
    if args.json {
        output::json(&message)?;
    } else {
        say!("{}", describe::message(&message));
    }
    if !message.has_failed() {
        eprintln!("The recipient may have it already. `splitmesh status` will tell, once the recipient answers.");
        return Ok(exit::NOTHING_YET.into());
    }
    Ok(ExitCode::SUCCESS)
}

fn parse_duration(text: &str) -> Result<Duration> {
    let duration = text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))?;
    ensure!(duration.as_secs() > 0 && duration.subsec_nanos() == 0, "give whole seconds, 1 or more");
    Ok(duration)
}
