//! `splitmesh recv`. A message is collected only after it is safely written.

mod files;

use crate::client::{self, Client, LONGEST_WAIT, OfficeDir};
use crate::exit;
use crate::output::{self, say};
use anyhow::{Context, Result, ensure};
use files::OutFolder;
use indicatif::{HumanBytes, ProgressBar};
use splitmesh_node::api::InboxEntry;
use splitmesh_node::folder::Folder;
use std::fs::File;
use std::io::{IsTerminal, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

const LISTED_AT_ONCE: usize = 10_000;
const SAVED_AT_ONCE: usize = 256;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeDir,
    /// Write every message to a file of its own in this folder, and print the paths
    #[arg(long, value_name = "FOLDER", value_hint = clap::ValueHint::DirPath)]
    out: Option<PathBuf>,
    /// Keep running, and take each message as it arrives
    #[arg(long)]
    follow: bool,
    /// Only list: write nothing and collect nothing
    #[arg(long)]
    peek: bool,
    /// If the inbox is empty, wait for a message
    #[arg(long)]
    wait: bool,
    /// Print a line of JSON for each message listed or saved
    #[arg(long)]
    json: bool,
}

enum Mode {
    List { after: Option<String> },
    Pipe,
    Files(OutFolder),
}

struct Reader {
    client: Client,
    mode: Mode,
    json: bool,
    /// Locked while taking messages, so that two readers of one office never take the same one.
    turn: File,
    progress: ProgressBar,
    taken: u64,
    taken_bytes: u64,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut reader = Reader::open(&args)?;
    let mut was_reached = false;
    loop {
        let patient = args.follow || (args.wait && reader.taken == 0);
        match reader.round(patient) {
            Ok(0) if !patient => break,
            Ok(1) if matches!(reader.mode, Mode::Pipe) && !args.follow => break,
            Ok(_) => was_reached = true,
            Err(error) if patient && was_reached && client::is_unreachable(&error) => {
                reader.progress.set_message("the office is not running; waiting for it");
                std::thread::sleep(Duration::from_secs(1));
            }
            Err(error) => return Err(error),
        }
    }
    reader.progress.finish_and_clear();
    match reader.mode {
        _ if reader.taken == 0 => eprintln!("The inbox is empty."),
        Mode::List { .. } if !args.peek => eprintln!("Only listed. Save them with --out FOLDER, or pipe the next one."),
        _ => {}
    }
    // In a pipe, only the code can tell no message from an empty one.
    let nothing_piped = reader.taken == 0 && matches!(reader.mode, Mode::Pipe);
    Ok(if nothing_piped { exit::NOTHING_YET.into() } else { ExitCode::SUCCESS })
}

impl Reader {
    fn open(args: &Args) -> Result<Self> {
        let client = Client::open(&args.office.dir)?;
        let mode = match &args.out {
            Some(folder) if !args.peek => Mode::Files(OutFolder::create(folder)?),
            None if !args.peek && !std::io::stdout().is_terminal() => Mode::Pipe,
            _ => Mode::List { after: None },
        };
        ensure!(!(args.json && matches!(mode, Mode::Pipe)), "--json needs --peek or --out: a pipe gets the raw bytes");
        let turn = File::open(Folder::at(&args.office.dir).token_path())?;
        // A spinner would garble what the other end of a pipe prints.
        let progress = if matches!(mode, Mode::Pipe) { ProgressBar::hidden() } else { output::spinner("") };
        Ok(Self { client, mode, json: args.json, turn, progress, taken: 0, taken_bytes: 0 })
    }

    /// Takes what is in the inbox, up to a limit, and returns how many that was.
    fn round(&mut self, patient: bool) -> Result<usize> {
        let messages = self.take()?;
        self.taken += messages.len() as u64;
        self.taken_bytes += messages.iter().map(|message| u64::from(message.bytes)).sum::<u64>();
        let so_far = format!("{}, {}", output::count(self.taken, "message"), HumanBytes(self.taken_bytes));
        if messages.is_empty() && patient {
            self.progress.set_message(format!("{so_far}; waiting"));
            let after = if let Mode::List { after } = &self.mode { after.as_deref() } else { None };
            match self.client.inbox(after, 1, LONGEST_WAIT) {
                Err(error) if !client::is_unreachable(&error) => return Err(error),
                _ => {}
            }
        } else {
            self.progress.set_message(so_far);
        }
        Ok(messages.len())
    }

    fn take(&mut self) -> Result<Vec<InboxEntry>> {
        if let Mode::List { after } = &mut self.mode {
            let messages = self.client.inbox(after.as_deref(), LISTED_AT_ONCE, Duration::ZERO)?;
            *after = messages.last().map(|message| message.cursor.clone()).or(after.take());
            self.print(messages.iter().map(|message| (message, None)))?;
            return Ok(messages);
        }
        self.turn.lock().context("cannot lock the office's inbox")?;
        let messages = match &self.mode {
            Mode::Files(folder) => self.save(folder),
            _ => self.pipe(),
        };
        self.turn.unlock()?;
        messages
    }

    fn pipe(&self) -> Result<Vec<InboxEntry>> {
        let messages = self.client.inbox(None, 1, Duration::ZERO)?;
        if let [message] = messages.as_slice() {
            let mut out = File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
            out.write_all(&self.client.content(&message.id)?).context("cannot write the message, so it is kept")?;
            if out.metadata()?.is_file() {
                out.sync_all().context("cannot sync the message, so it is kept")?;
            }
            self.client.collect(&messages)?;
        }
        Ok(messages)
    }

    fn save(&self, folder: &OutFolder) -> Result<Vec<InboxEntry>> {
        let mut messages = self.client.inbox(None, SAVED_AT_ONCE, Duration::ZERO)?;
        let (paths, outcome) = folder.save(&messages, &self.client);
        messages.truncate(paths.len());
        if !messages.is_empty() {
            self.client.collect(&messages)?;
            self.print(messages.iter().zip(paths.iter().map(|path| Some(path.as_path()))))?;
        }
        outcome.map(|()| messages)
    }

    fn print<'a>(&self, rows: impl Iterator<Item = (&'a InboxEntry, Option<&'a Path>)>) -> Result<()> {
        let lines = rows.map(|(message, path)| line(message, path, self.json)).collect::<Result<Vec<_>>>()?;
        self.progress.suspend(|| {
            if !lines.is_empty() {
                say!("{}", lines.join("\n"));
            }
            Ok(())
        })
    }
}

fn line(message: &InboxEntry, path: Option<&Path>, json: bool) -> Result<String> {
    #[derive(serde::Serialize)]
    struct Row<'a> {
        #[serde(flatten)]
        message: &'a InboxEntry,
        #[serde(skip_serializing_if = "Option::is_none")]
        path: Option<&'a Path>,
    }
    Ok(match path {
        _ if json => serde_json::to_string(&Row { message, path })?,
        Some(path) => path.display().to_string(),
        None => {
            let name = output::plain(message.filename.as_deref().unwrap_or("-"));
            let again = if message.redelivered { "  (may have been shown before)" } else { "" };
            let size = HumanBytes(message.bytes.into()).to_string();
            format!("{}  from {}  {size:>10}  {name}{again}", message.id, output::plain(&message.from))
        }
    })
}
