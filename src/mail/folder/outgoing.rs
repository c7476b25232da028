//! Watches `out`, and makes a job of each file once its writer has finished.

use super::PAUSE;
use super::job::{self, Job};
use super::line::Line;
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
/// Of messages that are still on their way, so that a backlog for an office that is away costs little. Offices share them.
const LOOKS_IN_A_ROUND: usize = 100;

pub struct Outgoing<'a> {
    root: &'a Path,
    channel: &'a str,
    /// Since when each file in `out` has been as it is.
    seen: BTreeMap<PathBuf, (Version, Listing)>,
    listings: u64,
    /// By office. Each has a turn at a time, so that a backlog for one holds up no other.
    lines: BTreeMap<String, Line<Job>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Listing {
    number: u64,
    at: Instant,
}

impl<'a> Outgoing<'a> {
    pub fn open(root: &'a Path, channel: &'a str) -> Result<Self> {
        writers::prepare()?;
        let mut lines = BTreeMap::<_, Line<Job>>::new();
        for job in Job::all_in(root)? {
            let line = lines.entry(job.recipient()).or_default();
            if job.is_accepted() { line.sent.push(job) } else { line.unaccepted.push(job) }
        }
        Ok(Self { root, channel, seen: BTreeMap::new(), listings: 0, lines })
    }

    /// Gives the pause before the next round. One with much to do ends early, so that new files are seen meanwhile.
    pub fn round(&mut self, client: &Client, troubles: &mut Vec<Error>) -> Result<Duration> {
        let began = Instant::now();
        let quiet = self.quiet_files(troubles)?;
        // Listing then takes no more than a third of the time, however many files wait.
        let end = Instant::now() + PAUSE.max(2 * began.elapsed());
        // Files stay where they are while the office is down.
        client.stream("token", &[])?;
        let mut lines = std::mem::take(&mut self.lines);
        lines.values_mut().for_each(Line::begin_round);
        quiet.into_iter().for_each(|path| lines.entry(job::recipient_of(&path)).or_default().due.push_back(path));
        let looks = LOOKS_IN_A_ROUND.div_ceil(lines.len().max(1));
        let mut turns = Vec::from_iter(lines.values_mut());
        turns.sort_by_key(|line| line.last_turn);
        let mut turns = VecDeque::from(turns);
        while let Some(line) = turns.pop_front_if(|_| Instant::now() < end) {
            line.last_turn = Some(Instant::now());
            let has_sent = self.send_next(line, client, troubles);
            let others = if has_sent { 0 } else { looks };
            if line.sent.look(others, |job| self.advance(job, client, troubles)) || has_sent {
                turns.push_back(line);
            }
        }
        let pause = if turns.is_empty() { PAUSE } else { Duration::ZERO };
        lines.retain(|_, line| !line.is_empty());
        self.lines = lines;
        Ok(pause)
    }

    /// Hands the office one file, and says whether there was one to try.
    fn send_next(&self, line: &mut Line<Job>, client: &Client, troubles: &mut Vec<Error>) -> bool {
        if line.is_held_up {
            return false;
        }
        let Some(mut job) = line.unaccepted.pop().or_else(|| self.take_next(line, troubles)) else { return false };
        match (self.advance(&mut job, client, troubles), job.is_accepted()) {
            (true, _) => {}
            (false, true) => line.sent.push(job),
            (false, false) => {
                line.unaccepted.push(job);
                line.is_held_up = true;
            }
        }
        true
    }

    fn take_next(&self, line: &mut Line<Job>, troubles: &mut Vec<Error>) -> Option<Job> {
        while let Some(path) = line.due.pop_front_if(|_| !line.is_held_up) {
            match self.take(&path) {
                Ok(None) => {}
                Ok(job) => return job,
                Err(error) => {
                    line.is_held_up = !error.is::<MayBeUnfinished>();
                    troubles.push(error.context(format!("{} waits", path.display())));
                }
            }
        }
        None
    }

    /// Says whether the job has ended.
    fn advance(&self, job: &mut Job, client: &Client, troubles: &mut Vec<Error>) -> bool {
        job.advance(client, self.channel, self.root).unwrap_or_else(|error| {
            troubles.push(error.context(format!("{} waits", job.file.display())));
            false
        })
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
