//! `splitmesh folder`: sends the files that programs drop in a folder, and saves those that arrive.

mod handed;
mod incoming;
mod job;
mod line;
mod outgoing;
mod writers;

use crate::client::{self, Client, OfficeDir};
use crate::output::plain;
use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode;
use rustix::fs::{CWD, Mode, OFlags, RenameFlags, renameat_with};
use splitmesh_api::DEFAULT_CHANNEL;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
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
    let _lock = take_charge(root).with_context(|| format!("cannot use {}", root.display()))?;
    let mut outgoing = outgoing::Outgoing::open(root, &args.channel)?;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            repeat(&args.office, |client, _| incoming::save_all(client, root, &args.channel).map(|()| PAUSE))
        });
        repeat(&args.office, |client, troubles| {
            // A clean-up may have removed those that were empty.
            lay_out(root).unwrap_or_else(|error| troubles.push(error));
            outgoing.round(client, troubles)
        })
    })
}

/// Says each trouble once for as long as it lasts. A round gives the pause before the next.
fn repeat(office: &OfficeDir, mut round: impl FnMut(&Client, &mut Vec<anyhow::Error>) -> Result<Duration>) -> ! {
    let mut said = BTreeSet::new();
    loop {
        let mut troubles = Vec::new();
        // Afresh, since the office's token may have been replaced.
        let outcome = Client::open(&office.dir).and_then(|client| round(&client, &mut troubles));
        let pause = *outcome.as_ref().unwrap_or(&PAUSE);
        let lines = BTreeSet::from_iter(troubles.into_iter().chain(outcome.err()).map(|it| plain(&format!("{it:#}"))));
        lines.difference(&said).for_each(|line| remark!("splitmesh: {line}"));
        said = lines;
        std::thread::sleep(pause);
    }
}

/// No other process serves the folder while the files that this gives are open.
fn take_charge(root: &Path) -> Result<[File; 2]> {
    lay_out(root)?;
    let lock = File::options().append(true).create(true).mode(0o600).open(root.join(".lock"))?;
    let lock_of_06 = File::open(root.join(incoming::ARRIVING))?;
    lock.try_lock().and_then(|()| lock_of_06.try_lock()).context("another `splitmesh folder` serves it")?;
    // So that no clean-up of empty files takes it.
    lock.set_len(1)?;
    ensure!(
        !try_a_move(&root.join(incoming::ARRIVING)).is_err_and(|error| error.kind() == ErrorKind::InvalidInput),
        "its file system cannot move a file without the risk of overwriting another. Use one such as ext4"
    );
    Ok([lock, lock_of_06])
}

fn try_a_move(folder: &Path) -> io::Result<()> {
    let scratch = tempfile::tempdir_in(folder)?;
    let [from, to] = ["from", "to"].map(|name| scratch.path().join(name));
    File::create(&from)?;
    Ok(renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE)?)
}

fn lay_out(root: &Path) -> Result<()> {
    make_folder(root, OWN)?;
    for (name, mode) in [("out", SHARED), ("sent", SHARED), ("failed", SHARED), ("in", OWN), (job::SENDING, OWN)] {
        make_folder(&root.join(name), mode)?;
    }
    Ok(make_folder(&root.join(incoming::ARRIVING), 0o700)?)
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
        moved => moved.map_err(Into::into).and_then(|()| sync_move(from, to)).map(|()| true),
    }
}

/// With no journal, a power cut can leave a file in both folders until each is synced.
fn sync_move(from: &Path, to: &Path) -> io::Result<()> {
    [to, from].iter().filter_map(|path| path.parent()).try_for_each(|folder| {
        match rustix::fs::open(folder, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()) {
            Err(rustix::io::Errno::NOENT) => Ok(()),
            folder => File::from(folder?).sync_all(),
        }
    })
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
