//! `splitmesh send` and `splitmesh cancel`.

mod bulletin;
mod input;
mod large;
mod old_pieces;

use crate::client::{self, Client, Draft, OfficeDir};
use crate::output::{self, say};
use crate::{describe, exit};
use anyhow::{Context, Result, bail, ensure};
use indicatif::{HumanBytes, ProgressBar};
use input::Input;
use large::Note;
use splitmesh_api::{Code, Message, Meta, Priority, Receipt, State, parse_name};
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// A cancel waits this long for it.
const RECIPIENTS_ANSWER: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("recipient").required(true))]
pub struct Args {
    #[command(flatten)]
    office: OfficeDir,
    /// The recipient's name
    #[arg(long, value_name = "NAME", group = "recipient")]
    to: Option<String>,
    /// Send a bulletin, of 8 MiB at most, to all other offices
    #[arg(long, group = "recipient")]
    to_all: bool,
    /// Send a bulletin to the other offices of a site
    #[arg(long, value_name = "SITE", group = "recipient")]
    to_site: Option<String>,
    /// Send a bulletin to the other offices of a group
    #[arg(long, value_name = "G", group = "recipient")]
    to_group: Option<String>,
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
    /// A line that the recipient sees in its inbox
    #[arg(long, value_name = "TEXT")]
    subject: Option<String>,
    /// A field of your own for the recipient's program; give this again for each
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_field)]
    meta: Vec<(String, String)>,
    /// Messages keep their order within one channel and priority [default: default]
    #[arg(long, value_name = "NAME")]
    channel: Option<String>,
    /// urgent, normal or bulk [default: normal]
    #[arg(long, value_name = "P", value_parser = parse_name::<Priority>)]
    priority: Option<Priority>,
    /// The file name that the recipient sees [default: FILE's]
    #[arg(long, value_name = "NAME")]
    filename: Option<String>,
    /// The content type that the recipient sees [default: by the file name]
    #[arg(long, value_name = "TYPE")]
    content_type: Option<String>,
    /// Compress it on the way; not for a secret beside text that an outsider chose, since relays see the size
    // That is why it is off. Give it for text on a thin link, where it saved nine tenths: journal/compression.md.
    #[arg(long)]
    compress: bool,
    /// Print one JSON object in place of the id: on acceptance, or with --wait at the end
    #[arg(long)]
    json: bool,
}

impl Args {
    fn print_receipt(&self, id: &str, receipt: &impl serde::Serialize) -> Result<()> {
        match (self.json, self.wait) {
            (false, _) => say!("{id}"),
            (true, false) => output::json(receipt)?,
            (true, true) => {}
        }
        Ok(())
    }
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
    let meta = Meta::new(args.meta.clone())?;
    let client = Client::open(&args.office.dir)?;
    let file = args.file.as_deref().filter(|path| *path != Path::new("-"));
    let input = input::read(file, &args.office.dir)?;
    let own_name = file.filter(|path| path.is_file()).and_then(Path::file_name).map(|name| name.to_string_lossy());
    let filename = args.filename.as_deref().or(own_name.as_deref());
    let content_type = args.content_type.as_deref().or_else(|| mime_guess::from_path(filename?).first_raw());
    let draft = Draft {
        to: args.to.as_deref().unwrap_or_default(),
        body: &[],
        filename,
        content_type,
        subject: args.subject.as_deref(),
        meta: Some(&meta),
        channel: args.channel.as_deref(),
        priority: args.priority,
        key: args.key.as_deref(),
        deadline: args.deadline,
        compress: args.compress,
    };
    match input {
        Input::Message(body) if args.to.is_none() => bulletin::send(&client, &Draft { body: &body, ..draft }, &args),
        Input::Large(_) if args.to.is_none() => bail!("a bulletin is at most 8 MiB"),
        Input::Message(body) => {
            let progress = output::spinner(format!("handing {} to the office", HumanBytes(body.len() as u64)));
            let receipt = client.send(&Draft { body: &body, ..draft })?;
            drop(progress);
            report(&client, &receipt, &args, || output::spinner("accepted"))
        }
        Input::Large(mut file) => {
            let note = Note::of(&client, &draft, &file);
            let receipt = large::hand_over(&client, &draft, &mut file, &note)?;
            let code = report(&client, &receipt, &args, || output::bar(file.size, "accepted"))?;
            // Under a key, a repeat only says what that key has sent.
            if !args.wait && draft.key.is_none() && matches!(receipt.state, State::Overdue | State::Failed) {
                return Ok(not_delivered(&client.message(&receipt.id, Duration::ZERO)?));
            }
            if code == ExitCode::SUCCESS {
                note.remove()?;
            }
            Ok(code)
        }
    }
}

fn report(client: &Client, receipt: &Receipt, args: &Args, progress: impl FnOnce() -> ProgressBar) -> Result<ExitCode> {
    args.print_receipt(&receipt.id, receipt)?;
    if !args.wait {
        return Ok(ExitCode::SUCCESS);
    }
    let (started, progress) = (Instant::now(), progress());
    let is_late = || args.timeout.is_some_and(|timeout| started.elapsed() >= timeout);
    let message = wait(&client.for_at_most(args.timeout), &receipt.id, is_late, &progress)?;
    drop(progress);
    let Some(message) = message else { return unanswered(receipt, args) };
    if args.json {
        output::json(&message)?;
    }
    if message.has_arrived() && !message.is_lost() {
        if message.state == State::Rejected {
            remark!("splitmesh: {}", describe::message(&message));
        } else if std::io::stderr().is_terminal() {
            remark!("delivered in {:.2} s", started.elapsed().as_secs_f64());
        }
        return Ok(ExitCode::SUCCESS);
    }
    Ok(not_delivered(&message))
}

fn not_delivered(message: &Message) -> ExitCode {
    remark!("splitmesh: {}", describe::message(message));
    if message.maybe_delivered {
        remark!("Ask its recipient. If it has not come, send it under a new --key.");
    }
    if message.has_failed() || message.is_lost() { exit::MESSAGE_FAILED } else { exit::NOTHING_YET }.into()
}

/// For a wait that has timed out with no answer at all.
fn unanswered(receipt: &impl serde::Serialize, args: &Args) -> Result<ExitCode> {
    if args.json {
        output::json(receipt)?;
    }
    remark!("splitmesh: it is accepted, but the office does not answer now; it goes on when the office starts");
    Ok(exit::NOTHING_YET.into())
}

/// The message is durable by now, so the wait outlasts a restart of the office. Gives the last that was heard of it.
fn wait(client: &Client, id: &str, is_late: impl Fn() -> bool, progress: &ProgressBar) -> Result<Option<Message>> {
    let mut last = None;
    loop {
        match client.message(id, POLL) {
            Err(error) if client::may_pass(&error) => {
                progress.set_message("the office is not running; the message goes on when it starts");
                std::thread::sleep(POLL);
            }
            Ok(message) if !message.has_arrived() && !message.has_failed() => {
                progress.set_position(message.bytes_arrived.unwrap_or(0).into());
                progress.set_message(describe::state(&message));
                last = Some(message);
            }
            outcome => return outcome.map(Some),
        }
        if is_late() {
            return Ok(last);
        }
    }
}

pub fn cancel(args: CancelArgs) -> Result<ExitCode> {
    let client = Client::open(&args.office.dir)?;
    if client::is_bulletin(&args.id) {
        return bulletin::cancel(&client, &args.id, args.json);
    }
    match client.cancel(&args.id) {
        Err(error) if client::code_of(&error) != Some(Code::TooLate) => return Err(error),
        _ => {}
    }
    let message = client.message(&args.id, RECIPIENTS_ANSWER)?;
    ensure!(!message.has_arrived(), "{} has been delivered", args.id);
    if args.json {
        output::json(&message)?;
    } else {
        say!("{}", describe::message(&message));
    }
    if !message.has_failed() {
        remark!(
            "It is sent no more, but only the recipient can say that it never arrives. `splitmesh status` will tell."
        );
        return Ok(exit::NOTHING_YET.into());
    }
    ensure!(!message.maybe_delivered, "{} may have been delivered before it was stopped: ask its recipient", args.id);
    Ok(ExitCode::SUCCESS)
}

fn parse_field(text: &str) -> Result<(String, String)> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).context("expected NAME=VALUE")
}

fn parse_duration(text: &str) -> Result<Duration> {
    // Mail that was meant to lapse in minutes must not stay on its way for months.
    let is_unclear = text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M");
    ensure!(!is_unclear, "`M` could be minutes or months: write `m` or `months`");
    let duration = text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))?;
    ensure!(duration.as_secs() > 0 && duration.subsec_nanos() == 0, "give whole seconds, 1 or more");
    Ok(duration)
}

#[cfg(test)]
mod tests {
    use super::parse_duration;

    #[test]
    fn a_duration_is_in_months_only_if_it_says_so() {
        let seconds = |text| parse_duration(text).ok().map(|duration| duration.as_secs());
        assert_eq!(["1M", "10 M", "1h30M", "2M1d"].map(seconds), [None; 4]);
        assert_eq!(["90", "10m", "2d", "1months"].map(seconds), [90, 600, 172_800, 2_630_016].map(Some));
    }
}
