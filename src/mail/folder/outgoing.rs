//! Watches `out`, and makes a job of each file once its writer has finished.

use super::job::{self, Job};
use super::writers;
use crate::client::Client;
use crate::mail::send::Version;
use anyhow::{Context, Error, Result, anyhow, bail};
use rustix::fs::{Mode, OFlags};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsStr;
use std::fs::{self, DirEntry, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// A file must stay as it is for so long, since some writers close it between their writes.
const QUIET: Duration = Duration::from_secs(5);
/// And for so long on a file system that cannot say whether it is open.
const QUIET_IF_UNSURE: Duration = Duration::from_secs(60);
/// How programs end the name of a file that they will rename.
const UNFINISHED: [&str; 5] = [".tmp", ".part", ".partial", ".filepart", ".crdownload"];
/// Of messages that are still on their way, so that a backlog for an office that is away costs little.
const LOOKS_IN_A_ROUND: usize = 100;

pub struct Outgoing<'a> {
    root: &'a Path,
    channel: &'a str,
    /// Since when each file in `out` has been as it is.
    seen: BTreeMap<PathBuf, (Version, Instant)>,
    /// Later files for the same office stay in `out`, which keeps their order.
    unaccepted: Vec<Job>,
    accepted: VecDeque<Job>,
}

impl<'a> Outgoing<'a> {
    pub fn open(root: &'a Path, channel: &'a str) -> Result<Self> {
        writers::prepare()?;
        let (accepted, unaccepted): (Vec<_>, _) = Job::all_in(root)?.into_iter().partition(Job::is_accepted);
        Ok(Self { root, channel, seen: BTreeMap::new(), unaccepted, accepted: accepted.into() })
    }

    pub fn round(&mut self, client: &Client, troubles: &mut Vec<Error>) -> Result<()> {
        let quiet = self.quiet_files(troubles)?;
        // Files stay where they are while the office is down.
        client.stream("token", &[])?;
        for job in std::mem::take(&mut self.unaccepted) {
            self.advance(job, client, troubles);
        }
        let mut held_up = BTreeSet::from_iter(self.unaccepted.iter().map(Job::recipient));
        for path in quiet {
            if held_up.contains(&job::recipient_of(&path)) {
                continue;
            }
            match self.take(&path) {
                Ok(job) => job.into_iter().for_each(|job| self.advance(job, client, troubles)),
                Err(error) => troubles.push(error.context(format!("{} waits", path.display()))),
            }
            held_up.extend(self.unaccepted.last().map(Job::recipient));
        }
        let mut due = std::mem::take(&mut self.accepted);
        while self.accepted.len() < LOOKS_IN_A_ROUND
            && let Some(job) = due.pop_front()
        {
            self.advance(job, client, troubles);
        }
        due.append(&mut self.accepted);
        self.accepted = due;
        Ok(())
    }

    fn advance(&mut self, mut job: Job, client: &Client, troubles: &mut Vec<Error>) {
        match job.advance(client, self.channel, self.root) {
            Ok(true) => return,
            Ok(false) => {}
            Err(error) => troubles.push(error.context(format!("{} waits", job.file.display()))),
        }
        if job.is_accepted() { self.accepted.push_back(job) } else { self.unaccepted.push(job) }
    }

    /// Oldest first.
    fn quiet_files(&mut self, troubles: &mut Vec<Error>) -> Result<Vec<PathBuf>> {
        let (mut earlier, mut quiet) = (std::mem::take(&mut self.seen), BTreeSet::new());
        // One time for all, so that files which were found together become quiet together.
        let now = Instant::now();
        let astray = |path: PathBuf| anyhow!("{} is not sent: only files directly in out/OFFICE are", path.display());
        for office in finished_names(&self.root.join("out"))? {
            let is_folder = office.file_type().is_ok_and(|kind| kind.is_dir());
            let files = if is_folder { finished_names(&office.path()) } else { Err(astray(office.path())) };
            for file in files.map_err(|error| troubles.push(error)).unwrap_or_default() {
                let (path, Ok(metadata)) = (file.path(), file.metadata()) else { continue };
                let version = Version::of(&metadata);
                let since = earlier.remove(&path).filter(|it| it.0 == version).map_or(now, |it| it.1);
                if metadata.is_dir() {
                    troubles.push(astray(path.clone()));
                } else if now - since >= QUIET {
                    quiet.insert((metadata.mtime(), metadata.mtime_nsec(), path.clone()));
                }
                self.seen.insert(path, (version, since));
            }
        }
        Ok(quiet.into_iter().map(|(.., path)| path).collect())
    }

    /// `None` while it is being written. One that cannot be opened is taken, and its job then says why it has failed.
    fn take(&self, path: &Path) -> Result<Option<Job>> {
        let (version, since) = &self.seen[path];
        if let Ok(file) = job::open_regular(path) {
            let is_open = match writers::has_any(&file) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => bail!(
                    "it is another user's, and only CAP_LEASE tells whether it is still being written. \
                     Use the unit splitmesh-folder@, which has that, or give the file to this user"
                ),
                Err(_) if since.elapsed() >= QUIET_IF_UNSURE => false,
                answer => answer.context("it must stay unchanged for a minute, as nothing says whether it is open")?,
            };
            if is_open || Version::of(&file.metadata()?) != *version {
                return Ok(None);
            }
        }
        // Another user may have put a link in the folder's place since it was listed.
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let folder = File::from(rustix::fs::open(path.parent().unwrap_or(path), flags, Mode::empty())?);
        Job::take(self.root, &folder, path).map(Some).context("cannot move it out of its folder")
    }
}

fn finished_names(folder: &Path) -> Result<Vec<DirEntry>> {
    let entries = fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))?;
    Ok(entries.flatten().filter(|entry| !is_unfinished(&entry.file_name())).collect())
}

fn is_unfinished(name: &OsStr) -> bool {
    let name = name.to_string_lossy().to_lowercase();
    name.starts_with(['.', '~']) || UNFINISHED.iter().any(|end| name.ends_with(end))
}
