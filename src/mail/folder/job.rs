//! A file on its way from `out` to `sent` or `failed`. Meanwhile it lies at `sending/KEY/OFFICE/NAME`.
//!
//! So one rename takes it and gives it an idempotency key, and another ends its job.

use super::writers::Lease;
use super::{OWN, folder_of, make_folder, move_unless_taken, office_of, sync_move};
use crate::client::{self, Client, Draft};
use crate::describe;
use crate::mail::recv::file_name;
use crate::mail::steady::{SteadyFile, Version};
use crate::output::plain;
use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};
use splitmesh_api::{Code, LARGEST_MESSAGE};
use splitmesh_durable::{Access, sync_name};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

pub const SENDING: &str = "sending";
/// In a job's folder, once the office has accepted the file.
const ID: &str = ".id";
/// In a job's folder while no try can have been accepted, so that it may wait for any time.
const UNSENT: &str = ".unsent";
/// In a job's folder from its first try: the digest of the file's bytes then.
const DIGEST: &str = ".digest";
/// The office knows a key for a day at least.
const KEY_LIFE: Duration = Duration::from_hours(23);
const ASK: &str = "Ask its recipient before you send it again";

pub struct Job {
    /// Its time is the last at which the file had certainly not been accepted.
    dir: PathBuf,
    pub file: PathBuf,
    id: Option<String>,
    /// As it was while it lay quiet, or when this process last found its bytes unchanged.
    version: Option<Version>,
    /// From a try that the office refused, since a large file may wait for long.
    refused: Option<SteadyFile>,
}

enum Fate {
    Open,
    Sent(String),
    Failed(String),
}

impl Job {
    /// `move_to` is given the place for the file at `path`, and says whether it has put it there.
    pub fn take(
        root: &Path,
        path: &Path,
        version: &Version,
        move_to: impl FnOnce(&Path) -> Result<bool>,
    ) -> Result<Option<Self>> {
        let dir = root.join(SENDING).join(format!("{:016x}", getrandom::u64()?));
        let (office, name) = (dir.join(folder_of(&recipient_of(path))), path.file_name().unwrap_or_default());
        let job = Self { file: office.join(name), dir, id: None, version: Some(version.clone()), refused: None };
        let made = make_folder(&job.dir, OWN).and_then(|()| make_folder(&office, OWN));
        let made = made.and_then(|()| job.note_unsent());
        let is_taken = made.map_err(Into::into).and_then(|()| move_to(&job.file));
        if !matches!(is_taken, Ok(true)) {
            job.remove();
        }
        Ok(is_taken?.then_some(job))
    }

    /// Those that are accepted come in about the order in which they were.
    pub fn all_in(root: &Path) -> Result<Vec<Self>> {
        let visible = |dir: &Path| -> Result<Vec<PathBuf>> {
            let all = fs::read_dir(dir).and_then(Iterator::collect::<io::Result<Vec<_>>>);
            let all = all.with_context(|| format!("cannot list {}", dir.display()))?.into_iter();
            Ok(all.filter(|it| !it.file_name().as_encoded_bytes().starts_with(b".")).map(|it| it.path()).collect())
        };
        let mut jobs = Vec::new();
        for dir in visible(&root.join(SENDING))? {
            let id = dir.join(ID).try_exists()?.then(|| fs::read_to_string(dir.join(ID))).transpose()?;
            match visible(&dir)?.pop().map(|office| visible(&office)).transpose()?.and_then(|mut it| it.pop()) {
                Some(file) => jobs.push(Self { dir, file, id, version: None, refused: None }),
                None => fs::remove_dir_all(dir)?,
            }
        }
        jobs.sort_by_cached_key(|job| job.dir.metadata().and_then(|dir| dir.modified()).ok());
        Ok(jobs)
    }

    pub fn is_accepted(&self) -> bool {
        self.id.is_some()
    }

    pub fn recipient(&self) -> String {
        recipient_of(&self.file)
    }

    /// Says whether the job has ended.
    pub fn advance(&mut self, client: &Client, channel: &str, root: &Path) -> Result<bool> {
        if self.file.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            remark!("{}", plain(&format!("{} has been moved away", self.file.display())));
            self.remove();
            return Ok(true);
        }
        let fate = match self.id.clone() {
            Some(id) => match fate_of(client, &id)? {
                Fate::Sent(_) if self.has_changed()? => {
                    Fate::Failed(format!("it was written to after it had been sent as {id}, which so may not be whole"))
                }
                Fate::Sent(_) if open_regular(&self.file).is_ok_and(|it| matches!(Lease::on(&it), Ok(None))) => {
                    Fate::Open
                }
                fate => fate,
            },
            None => self.send(client, channel, root)?,
        };
        let (path, words) = match &fate {
            Fate::Open => return Ok(false),
            Fate::Sent(how) => (self.move_to(&root.join("sent"), None)?, how),
            Fate::Failed(why) => (self.move_to(&root.join("failed"), Some(why))?, why),
        };
        remark!("{}", plain(&format!("{}: {words}", path.display())));
        self.remove();
        Ok(true)
    }

    /// Since its acceptance. A writer can reach it by a hard link.
    fn has_changed(&mut self) -> Result<bool> {
        let present = self.file.symlink_metadata()?;
        if self.version == Some(Version::of(&present)) {
            return Ok(false);
        }
        if !present.is_file() {
            return Ok(true);
        }
        let file = SteadyFile::new(open_regular(&self.file)?)?;
        if !self.is_as_first_tried(&file).unwrap_or(self.version.is_none()) {
            return Ok(true);
        }
        ensure!(file.version == Version::of(&self.file.symlink_metadata()?), "it changed while it was being read");
        self.version = Some(file.version);
        Ok(false)
    }

    /// A new time alone shows no new bytes. `None` if no try has been noted.
    fn is_as_first_tried(&self, file: &SteadyFile) -> Option<bool> {
        fs::read(self.dir.join(DIGEST)).ok().map(|digest| file.digest == *digest)
    }

    fn send(&mut self, client: &Client, channel: &str, root: &Path) -> Result<Fate> {
        let key = format!("folder:{}", name_of(&self.dir));
        if let Some(message) = client.sent_under(&key)? {
            return self.note_acceptance(message.id);
        }
        let is_old = self.dir.metadata()?.modified()?.elapsed().is_ok_and(|age| age > KEY_LIFE);
        let unsent = self.dir.join(UNSENT);
        let is_unsent = unsent.try_exists()?;
        if is_old && !is_unsent {
            return Ok(Fate::Failed(format!("it was cut off too long ago to tell whether it was sent. {ASK}")));
        }
        File::open(&self.dir)?.set_modified(SystemTime::now())?;
        let file = match open_regular(&self.file) {
            Ok(file) => file,
            Err(error) if error.is::<io::Error>() => return Err(error),
            Err(error) => return Ok(Fate::Failed(format!("it cannot be read: {error:#}"))),
        };
        ensure!(Lease::on(&file)?.is_some(), "it has been opened for writing again");
        if file.metadata()?.len() > LARGEST_MESSAGE {
            return Ok(Fate::Failed(format!("it is over the limit of {} GiB", LARGEST_MESSAGE >> 30)));
        }
        let present = Version::of(&file.metadata()?);
        let file = self.refused.take().filter(|it| it.version == present).map_or_else(|| SteadyFile::new(file), Ok)?;
        if self.version.as_ref().is_some_and(|quiet| *quiet != file.version)
            && self.is_as_first_tried(&file) != Some(true)
        {
            return Ok(Fate::Failed("it was written to after it had been taken, so it may not be whole".into()));
        }
        // A power cut must not put a file that has been sent back in `out`.
        let (to, name) = (self.recipient(), name_of(&self.file));
        sync_move(&root.join("out").join(folder_of(&to)).join(&name), &self.file)?;
        if is_unsent {
            splitmesh_durable::replace(&self.dir.join(DIGEST), Access::Private, file.digest.as_bytes())?;
            fs::remove_file(&unsent)?;
        }
        sync_name(&unsent)?;
        let draft = Draft {
            to: &to,
            filename: Some(&name),
            content_type: mime_guess::from_path(&name).first_raw(),
            channel: Some(channel),
            key: Some(&key),
            ..Draft::default()
        };
        let outcome = client.send_stream(&draft, file.size, file.bytes()?);
        self.refused = outcome.as_ref().err().and_then(client::code_of).map(|_| file);
        match outcome {
            Err(error) if is_refused_for_good(&error) => Ok(Fate::Failed(error.to_string())),
            Err(error) if matches!(client::code_of(&error), Some(Code::OutboxFull | Code::DiskFull)) => {
                self.note_unsent().and_then(|()| sync_name(&unsent))?;
                Err(error)
            }
            receipt => self.note_acceptance(receipt?.id),
        }
    }

    fn note_unsent(&self) -> io::Result<()> {
        File::create(self.dir.join(UNSENT)).map(drop)
    }

    fn note_acceptance(&mut self, id: String) -> Result<Fate> {
        splitmesh_durable::replace(&self.dir.join(ID), Access::Public, self.id.insert(id).as_bytes())?;
        Ok(Fate::Open)
    }

    /// Under its own name if that is free. The reason is written first, so that no failed file lacks one.
    fn move_to(&self, tray: &Path, why: Option<&str>) -> Result<PathBuf> {
        make_folder(tray, super::SHARED)?;
        let (name, mut attempt) = (name_of(&self.file), 0);
        let note = why.map(|why| plain(&format!("{name} for {}: {why}", self.recipient())) + "\n");
        loop {
            let path = tray.join(file_name(Some(&name), &name_of(&self.dir), attempt));
            if path.symlink_metadata().is_err()
                && note.as_ref().map_or(Ok(true), |note| write_note(&path.with_added_extension("why.txt"), note))?
                && move_unless_taken(&self.file, &path)?
            {
                return Ok(path);
            }
            attempt += 1;
        }
    }

    /// Once its file has left. What stays is removed at the next start.
    fn remove(&self) {
        let _ = fs::remove_dir_all(&self.dir);
    }
}

fn is_refused_for_good(error: &anyhow::Error) -> bool {
    use Code::{AmbiguousRecipient, BadRequest, TooLarge, UnknownRecipient};
    matches!(client::code_of(error), Some(BadRequest | UnknownRecipient | AmbiguousRecipient | TooLarge))
        || matches!(error.downcast_ref(), Some(client::Error::Refused(refusal)) if refusal.never_fits)
}

fn fate_of(client: &Client, id: &str) -> Result<Fate> {
    Ok(match client.message(id, Duration::ZERO) {
        Ok(message) if message.has_failed() || message.is_lost() => Fate::Failed(describe::message(&message)),
        Ok(message) if message.has_arrived() => Fate::Sent(describe::message(&message)),
        Ok(_) => Fate::Open,
        Err(error) if client::code_of(&error) == Some(Code::UnknownMessage) => {
            Fate::Failed(format!("the office accepted it as {id}, and no longer knows of that. {ASK}"))
        }
        Err(error) => return Err(error),
    })
}

/// Says whether the file now holds these words. It may from an earlier try.
fn write_note(path: &Path, words: &str) -> Result<bool> {
    match splitmesh_durable::create(path, Access::Public, |file| io::Write::write_all(file, words.as_bytes())) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            let read = |file: File| io::read_to_string(file.take(words.len() as u64 + 1)).ok();
            Ok(open_regular(path).ok().and_then(read).is_some_and(|text| text == words))
        }
        written => Ok(written.map(|()| true)?),
    }
}

/// It follows no link, which might lead to the office's keys, and waits for no pipe.
pub fn open_regular(path: &Path) -> Result<File> {
    ensure!(path.symlink_metadata()?.is_file(), "it is not a regular file");
    Ok(rustix::fs::open(path, OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
        .map_err(io::Error::from)?
        .into())
}

pub fn recipient_of(file: &Path) -> String {
    office_of(file.parent().and_then(Path::file_name).unwrap_or_default())
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}
