//! `splitmesh folder`: sends the files that programs drop in a folder, and saves those that arrive.

mod incoming;
mod job;
mod outgoing;
mod writers;

use crate::client::{self, Client, OfficeDir};
use crate::output::plain;
use anyhow::{Context, Result};
use percent_encoding::percent_decode;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use splitmesh_api::DEFAULT_CHANNEL;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

const PAUSE: Duration = Duration::from_secs(1);
/// The mode, less the umask, of a folder in which other users add and remove files.
const SHARED: u32 = 0o777;
/// That of one in which no other user may put a link in a folder's place: this process can reach the office's keys.
const OWN: u32 = 0o755;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeDir,
    /// Files in its out/OFFICE are sent, and then move to sent or failed. Those that arrive appear in its in/OFFICE
    #[arg(value_hint = clap::ValueHint::DirPath)]
    folder: PathBuf,
    /// The one channel that it sends on and reads
    #[arg(long, value_name = "NAME", default_value = DEFAULT_CHANNEL)]
    channel: String,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (client, root) = (Client::open(&args.office.dir)?, &args.folder);
    let place = client::InboxPlace { after: None, channel: Some(&args.channel) };
    if let Some(refusal) = client.inbox(place, 1, Duration::ZERO).err().filter(|error| !client::may_pass(error)) {
        return Err(refusal);
    }
    let _lock = lay_out(root).with_context(|| format!("cannot use {}", root.display()))?;
    let mut outgoing = outgoing::Outgoing::open(root, &args.channel)?;
    std::thread::scope(|scope| {
        scope.spawn(|| repeat(&args.office, |client, _| incoming::save_all(client, root, &args.channel)));
        repeat(&args.office, |client, troubles| outgoing.round(client, troubles))
    })
}

/// Says each trouble once for as long as it lasts.
fn repeat(office: &OfficeDir, mut round: impl FnMut(&Client, &mut Vec<anyhow::Error>) -> Result<()>) -> ! {
    let mut said = BTreeSet::new();
    loop {
        let mut troubles = Vec::new();
        // Afresh, since the office's token may have been replaced.
        let outcome = Client::open(&office.dir).and_then(|client| round(&client, &mut troubles));
        let lines = BTreeSet::from_iter(troubles.into_iter().chain(outcome.err()).map(|it| plain(&format!("{it:#}"))));
        lines.difference(&said).for_each(|line| remark!("splitmesh: {line}"));
        said = lines;
        std::thread::sleep(PAUSE);
    }
}

/// No other process serves the folder while the file that this gives is open.
fn lay_out(root: &Path) -> Result<File> {
    make_folder(root, OWN)?;
    for (name, mode) in [("out", SHARED), ("sent", SHARED), ("failed", SHARED), ("in", OWN), (job::SENDING, OWN)] {
        make_folder(&root.join(name), mode)?;
    }
    make_folder(&root.join(incoming::ARRIVING), 0o700)?;
    let lock = File::open(root.join(incoming::ARRIVING))?;
    lock.try_lock().context("another `splitmesh folder` serves it")?;
    Ok(lock)
}

fn make_folder(path: &Path, mode: u32) -> io::Result<()> {
    match DirBuilder::new().mode(mode).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_dir() => Ok(()),
        made => made.and_then(|()| splitmesh_durable::sync_name(path)),
    }
}

/// In one durable step. Says whether the name was free.
fn move_unless_taken(from: &Path, to: &Path) -> io::Result<bool> {
    match renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        Err(rustix::io::Errno::EXIST) => Ok(false),
        moved => moved.map_err(Into::into).and_then(|()| splitmesh_durable::sync_name(to)).map(|()| true),
    }
}

/// An office's name may hold slashes and dots. No two names get the same folder.
fn folder_of(office: &str) -> String {
    let name = office.replace('%', "%25").replace('/', "%2F");
    name.strip_prefix('.').map_or(name.clone(), |rest| format!("%2E{rest}"))
}

fn office_of(folder: &OsStr) -> String {
    percent_decode(folder.as_encoded_bytes()).decode_utf8_lossy().into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_office_has_one_visible_folder_of_its_own() {
        for (office, folder) in [("São Tomé", "São Tomé"), ("../hq", "%2E.%2Fhq"), ("a%2Fb", "a%252Fb")] {
            assert_eq!((&*folder_of(office), &*office_of(folder.as_ref())), (folder, office));
        }
    }
}
