//! `splitmesh send` and `splitmesh cancel`.

use crate::client::{self, Client, Draft, OfficeDir};
use crate::output::{self, say};
use crate::{describe, exit};
use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use splitmesh_sharing::MAX_BODY;
use std::io::{IsTerminal, Read};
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
    /// The file to send, 8 MiB at most [default: standard input, also written as -]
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
    let body = read_body(file)?;
    let own_name = file.filter(|path| path.is_file()).and_then(Path::file_name).map(|name| name.to_string_lossy());
    let filename = args.filename.as_deref().or(own_name.as_deref());
    let content_type = args.content_type.as_deref().or_else(|| mime_guess::from_path(filename?).first_raw());
    let key = args.key.as_deref();
    let draft = Draft { to: &args.to, body: &body, filename, content_type, key, deadline: args.deadline };

    let progress = output::spinner(format!("handing {} to the office", HumanBytes(body.len() as u64)));
    let accepted = client.send(&draft)?;
    drop(progress);
    let id = &accepted.id;
    match (args.json, args.wait) {
        (false, _) => say!("{id}"),
        (true, false) => output::json(&accepted)?,
        (true, true) => {}
    }
    if args.wait { wait(&client, id, &args) } else { Ok(ExitCode::SUCCESS) }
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

fn read_body(file: Option<&Path>) -> Result<Vec<u8>> {
    let name = file.map_or("standard input".into(), Path::to_string_lossy);
    let source: Box<dyn Read> = match file {
        Some(path) => Box::new(std::fs::File::open(path).with_context(|| format!("cannot open {name}"))?),
        None => Box::new(std::io::stdin()),
    };
    if file.is_none() && std::io::stdin().is_terminal() {
        eprintln!("Type the message, then press Ctrl-D on a line of its own.");
    }
    let mut body = Vec::new();
    source.take(MAX_BODY as u64 + 1).read_to_end(&mut body).with_context(|| format!("cannot read {name}"))?;
    ensure!(body.len() <= MAX_BODY, "{name} is over the limit of {} MiB; send it in parts", MAX_BODY >> 20);
    Ok(body)
}

/// The message is durable by now, so the wait outlasts a restart of the office.
fn wait(client: &Client, id: &str, args: &Args) -> Result<ExitCode> {
    let started = Instant::now();
    let progress = output::spinner("accepted");
    let message = loop {
        let answer = client.message(id, POLL);
        let timed_out = args.timeout.is_some_and(|timeout| started.elapsed() >= timeout);
        if !timed_out && answer.as_ref().is_err_and(client::is_unreachable) {
            progress.set_message("the office is not running; the message goes on when it starts");
            std::thread::sleep(POLL);
            continue;
        }
        let message = answer?;
        if timed_out || message.has_arrived() || message.has_failed() {
            break message;
        }
        progress.set_message(describe::state(&message));
    };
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
