//! Watches `out`, and makes a job of each file once its writer has finished.

use super::job::{self, Job};
use super::writers::{self, Lease};
use crate::client::Client;
use crate::mail::steady::Version;
use anyhow::{Context, Error, Result, anyhow, bail};
use rustix::fs::{CWD, Mode, OFlags, RenameFlags, renameat, renameat_with};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, DirEntry, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// A file must stay as it is for so long, since some writers close it between their writes.
const QUIET: Duration = Duration::from_secs(5);
/// How programs end the name of a file that they will rename.
const UNFINISHED: [&str; 5] = [".tmp", ".part", ".partial", ".filepart", ".crdownload"];
/// Of messages that are still on their way, so that a backlog for an office that is away costs little.
const LOOKS_IN_A_ROUND: usize = 100;

pub struct Outgoing<'a> {
    root: &'a Path,
    channel: &'a str,
    /// Since when each file in `out` has been as it is.
    seen: BTreeMap<PathBuf, (Version, Listing)>,
    listings: u64,
    /// Later files for the same office stay in `out`, which keeps their order.
    unaccepted: Vec<Job>,
    accepted: VecDeque<Job>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Listing {
    number: u64,
    at: Instant,
}

impl<'a> Outgoing<'a> {
    pub fn open(root: &'a Path, channel: &'a str) -> Result<Self> {
        writers::prepare()?;
        let (accepted, unaccepted): (Vec<_>, _) = Job::all_in(root)?.into_iter().partition(Job::is_accepted);
        Ok(Self { root, channel, seen: BTreeMap::new(), listings: 0, unaccepted, accepted: accepted.into() })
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
            let waits = |error: Error| error.context(format!("{} waits", path.display()));
            match self.take(&path) {
                Ok(job) => job.into_iter().for_each(|job| self.advance(job, client, troubles)),
                Err(error) if error.is::<MayBeUnfinished>() => troubles.push(waits(error)),
                Err(error) => {
                    troubles.push(waits(error));
                    held_up.insert(job::recipient_of(&path));
                }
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
        let (mut earlier, mut quiet) = (std::mem::take(&mut self.seen), Vec::new());
        // One time for all, so that files which were found together become quiet together.
        let now = Listing { number: self.listings, at: Instant::now() };
        self.listings += 1;
        let astray = |path: PathBuf| anyhow!("{} is not sent: only files directly in out/OFFICE are", path.display());
        for office in visible_entries(&self.root.join("out"))? {
            if !office.file_type().is_ok_and(|kind| kind.is_dir()) {
                troubles.extend(is_finished(&office).then(|| astray(office.path())));
                continue;
            }
            let files = visible_entries(&office.path()).map_err(|error| troubles.push(error)).unwrap_or_default();
            let mut queue = Vec::new();
            let (finished, unfinished): (Vec<_>, Vec<_>) = files.into_iter().partition(is_finished);
            let being_written: BTreeSet<_> = unfinished.iter().map(stem).collect();
            // Firefox's has a random stem at first.
            let download = unfinished.iter().map(DirEntry::path).find(|it| it.extension() == Some("part".as_ref()));
            for file in finished {
                let (path, Ok(metadata)) = (file.path(), file.metadata()) else { continue };
                // A browser holds a download's place with an empty file.
                if metadata.len() == 0 && being_written.contains(&stem(&file)) {
                    continue;
                }
                if let Some(part) = download.as_ref().filter(|_| metadata.len() == 0 && metadata.is_file()) {
                    troubles.push(anyhow!("{} is empty, and waits until {} has gone", path.display(), part.display()));
                    continue;
                }
                let version = Version::of(&metadata);
                let since = earlier.remove(&path).filter(|it| it.0 == version).map_or(now, |it| it.1);
                if metadata.is_dir() {
                    troubles.push(astray(path.clone()));
                } else {
                    // Files of one tick of the clock have one time, but their numbers rise as they are made.
                    let age = (metadata.mtime(), metadata.mtime_nsec(), metadata.ino());
                    queue.push(((age, path.clone()), since));
                }
                self.seen.insert(path, (version, since));
            }
            quiet.extend(due(queue, now));
        }
        quiet.sort();
        Ok(quiet.into_iter().map(|(_, path)| path).collect())
    }

    /// `None` while it is being written. What is no regular file is taken, and its job then says why it has failed.
    fn take(&self, path: &Path) -> Result<Option<Job>> {
        let (version, _) = &self.seen[path];
        let file = match job::open_regular(path) {
            Ok(file) => Some(file),
            Err(error) => match error.downcast_ref().map(std::io::Error::kind) {
                None => None,
                // Its writer has a lease on it, or has just renamed it.
                Some(ErrorKind::WouldBlock | ErrorKind::NotFound) => return Ok(None),
                Some(ErrorKind::PermissionDenied) => bail!(MayBeUnfinished::Unreadable),
                Some(_) => return Err(error),
            },
        };
        // First, so that a file which stays open costs no folders.
        if matches!(file.as_ref().map(lease).transpose()?, Some(None)) {
            return Ok(None);
        }
        let move_to = |to: &Path| move_if_unchanged(path, file.as_ref(), version, to);
        Job::take(self.root, path, version, move_to).context("cannot move it out of its folder")
    }
}

/// Those of one office's files that are quiet, and have no older one that was first listed at about the same time.
/// A listing takes several calls, so it can have a new file and lack an older one, which the next then has.
fn due<Age: Ord>(mut queue: Vec<(Age, Listing)>, now: Listing) -> Vec<Age> {
    queue.sort();
    let (mut due, mut first_unquiet) = (Vec::new(), u64::MAX);
    for (file, since) in queue {
        if now.at - since.at < QUIET {
            first_unquiet = first_unquiet.min(since.number);
        } else if since.number + 1 < first_unquiet {
            due.push(file);
        }
    }
    due
}

/// Later files pass such a one, as they pass one that is being written.
#[derive(Debug, thiserror::Error)]
enum MayBeUnfinished {
    #[error("this user may not read it")]
    Unreadable,
    #[error(
        "it is another user's, and only CAP_LEASE tells whether it is still being written. \
         Use the unit splitmesh-folder@, which has that, or give the file to this user"
    )]
    Foreign,
}

fn lease(file: &File) -> Result<Option<Lease<'_>>> {
    Lease::on(file).map_err(|error| match error.kind() {
        ErrorKind::PermissionDenied => MayBeUnfinished::Foreign.into(),
        _ => anyhow!(
            "its file system cannot tell whether it is still being written ({error}). \
             Move the whole drop folder to a local one, such as ext4"
        ),
    })
}

/// Says whether the file is now at `to`. A writer that comes meanwhile waits, and finds it back in its place.
fn move_if_unchanged(path: &Path, file: Option<&File>, version: &Version, to: &Path) -> Result<bool> {
    // Another user may have put a link in the folder's place since it was listed.
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = rustix::fs::open(path.parent().unwrap_or(path), flags, Mode::empty())?;
    let (name, lease) = (path.file_name().unwrap_or_default(), file.map(lease).transpose()?);
    let is_unchanged_at = |path: &Path| {
        let has_writer = lease.as_ref().is_some_and(|it| it.as_ref().is_none_or(Lease::keeps_a_writer_waiting));
        !has_writer && path.symlink_metadata().is_ok_and(|it| Version::of(&it) == *version)
    };
    if !is_unchanged_at(path) {
        return Ok(false);
    }
    renameat(&folder, name, CWD, to)?;
    Ok(is_unchanged_at(to) || renameat_with(CWD, to, &folder, name, RenameFlags::NOREPLACE).is_err())
}

fn visible_entries(folder: &Path) -> Result<Vec<DirEntry>> {
    let entries = fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))?;
    Ok(entries.flatten().filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b".")).collect())
}

fn stem(file: &DirEntry) -> Option<PathBuf> {
    file.path().file_prefix().map(PathBuf::from)
}

fn is_finished(file: &DirEntry) -> bool {
    let name = file.file_name().to_string_lossy().to_lowercase();
    !name.starts_with('~') && !UNFINISHED.iter().any(|end| name.ends_with(end))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_waits_for_an_older_one_that_its_listing_missed_and_for_none_that_came_later() {
        let start = Instant::now();
        let listing = |number| Listing { number, at: start + Duration::from_secs(number) };
        let due_at = |older, now| due(vec![("b", listing(0)), ("a", listing(older))], listing(now));
        assert_eq!([due_at(1, 5), due_at(1, 6), due_at(2, 5)], [vec![], vec!["a", "b"], vec!["b"]]);
    }
}
