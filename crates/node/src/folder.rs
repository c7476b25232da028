//! A node's folder: `identity.key`, `settings.toml`, `roster`, and for an office `token`, `api.sock`, `data/` and any
//! `signed-settings`, and for a member `member.toml`.

mod key_file;
mod ownership;
mod socket;

pub use key_file::{KeyPlace, Secret, encode_recovery_key, read_recovery_key};
pub use ownership::ForeignFile;

use crate::settings::{OfficeSettings, RelaySettings, Settings};
use anyhow::{Context, Result, bail, ensure};
use splitmesh_durable::Access;
use splitmesh_group::Seat;
use splitmesh_roster::{Identity, OwnFile, Roster};
use splitmesh_store::{self as store, DiskKey};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Keys, tokens and settings are a few lines each.
const MAX_TEXT: u64 = 64 << 10;
const SHORTEST_TOKEN: usize = 16;
const LOCK_PAUSE: Duration = Duration::from_millis(50);
const LOCK_TRIES: u32 = 40;

#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
}

/// While this lives, no other node starts on the folder. The kernel releases it however the process ends.
#[derive(Debug)]
#[must_use]
pub struct Lock {
    _folder: File,
    _data: Option<File>,
}

impl Folder {
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn identity_path(&self) -> PathBuf {
        self.path.join("identity.key")
    }

    pub fn settings_path(&self) -> PathBuf {
        self.path.join("settings.toml")
    }

    /// An office's settings from headquarters, or all that the delegate has signed.
    pub fn signed_settings_path(&self) -> PathBuf {
        self.path.join("signed-settings")
    }

    pub fn roster_path(&self) -> PathBuf {
        self.path.join("roster")
    }

    pub fn token_path(&self) -> PathBuf {
        self.path.join("token")
    }

    pub fn data_path(&self) -> PathBuf {
        self.path.join("data")
    }

    pub fn starts_path(&self) -> PathBuf {
        self.path.join("starts")
    }

    pub fn voters_path(&self) -> PathBuf {
        self.path.join("voters")
    }

    pub fn anchors_path(&self) -> PathBuf {
        self.path.join("anchors")
    }

    pub fn seat_path(&self) -> PathBuf {
        self.path.join("member.toml")
    }

    /// `None` for a plain office.
    pub fn seat(&self) -> Result<Option<Seat>> {
        let path = self.seat_path();
        let read =
            || toml::from_str(&read_text(&path)?).with_context(|| format!("{} needs correcting", path.display()));
        path.try_exists()?.then(read).transpose()
    }

    pub fn create_seat(&self, seat: &Seat) -> Result<()> {
        create_private(&self.seat_path(), &toml::to_string(seat)?)
    }

    pub fn replace_seat(&self, seat: &Seat) -> Result<()> {
        let (path, text) = (self.seat_path(), toml::to_string(seat)?);
        splitmesh_durable::replace(&path, Access::Private, text.as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn remove_seat(&self) -> Result<()> {
        let removed = fs::remove_file(self.seat_path()).and_then(|()| File::open(&self.path)?.sync_all());
        removed.with_context(|| format!("cannot remove {}", self.seat_path().display()))
    }

    pub fn create_relay(&self, identity: &Identity, roster: &Roster, settings: &RelaySettings) -> Result<()> {
        self.create_node(identity, settings)?;
        Ok(self.roster_file()?.save(roster)?)
    }

    /// Returns the new API token.
    pub fn create_office(&self, identity: &Identity, roster: &Roster, settings: &OfficeSettings) -> Result<String> {
        self.create_node(identity, settings)?;
        self.prepare_first_store()?;
        self.roster_file()?.save(roster)?;
        self.create_token()
    }

    /// For an office whose key is new. Any other store that it makes is taken to replace one that was lost.
    pub fn prepare_first_store(&self) -> Result<()> {
        create_private(&self.data_path().join(store::FIRST_STORE_MARK), "")?;
        self.give_data_to_owner()
    }

    fn create_node(&self, identity: &Identity, settings: &impl Settings) -> Result<()> {
        settings.validate()?;
        self.create_identity(identity)?;
        self.create_settings(settings)
    }

    pub fn create_identity(&self, identity: &Identity) -> Result<()> {
        self.create_locked_identity(identity, None)
    }

    pub fn create_locked_identity(&self, identity: &Identity, lock: Option<&(KeyPlace, Secret)>) -> Result<()> {
        let text = key_file::encode(identity, lock)?;
        create_private(&self.identity_path(), &text)?;
        lock.inspect(|_| key_file::remember(&text, identity));
        Ok(())
    }

    /// Writes the key afresh, under another lock or none.
    pub fn replace_identity(&self, identity: &Identity, lock: Option<&(KeyPlace, Secret)>) -> Result<()> {
        let (path, text) = (self.identity_path(), key_file::encode(identity, lock)?);
        splitmesh_durable::replace_and_erase(&path, Access::Private, text.as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// A command that was cut off may have left the key in the clear.
    pub fn erase_abandoned_drafts(&self) {
        if let Err(error) = splitmesh_durable::erase_abandoned_drafts(&self.path) {
            tracing::warn!(%error, "cannot erase the files `.splitmesh-*` that a command left in this folder");
        }
    }

    pub fn create_token(&self) -> Result<String> {
        let token = hex::encode(store::random::<32>()?);
        create_private(&self.token_path(), &format!("{token}\n"))?;
        Ok(token)
    }

    pub fn create_settings(&self, settings: &impl Settings) -> Result<()> {
        settings.validate()?;
        create_private(&self.settings_path(), &toml::to_string(settings)?)
    }

    pub fn replace_settings(&self, settings: &impl Settings) -> Result<()> {
        settings.validate()?;
        splitmesh_durable::replace(&self.settings_path(), Access::Private, toml::to_string(settings)?.as_bytes())
            .with_context(|| format!("cannot write {}", self.settings_path().display()))
    }

    pub fn asks_for_passphrase(&self) -> bool {
        self.key_place().is_ok_and(|place| place == Some(KeyPlace::Passphrase))
            && std::env::var_os(key_file::SECRET_VARIABLE).is_none()
    }

    /// Once this has passed, [`Self::identity`] asks for nothing.
    pub fn unlock(&self, secret: Secret) -> Result<Identity> {
        key_file::decode(&read_text(&self.identity_path())?, &self.identity_path(), Some(secret))
    }

    /// It may ask for a passphrase.
    pub fn identity(&self) -> Result<Identity> {
        key_file::decode(&read_text(&self.identity_path())?, &self.identity_path(), None)
    }

    /// `None` if the key lies in the clear.
    pub fn key_place(&self) -> Result<Option<KeyPlace>> {
        Ok(key_file::place(&read_text(&self.identity_path())?))
    }

    pub fn token(&self) -> Result<String> {
        let path = self.token_path();
        let token = read_text(&path)?.trim().to_owned();
        let sound = token.len() >= SHORTEST_TOKEN && token.bytes().all(|byte| byte.is_ascii_graphic());
        ensure!(sound, "{} must hold one token of at least {SHORTEST_TOKEN} ASCII characters", path.display());
        Ok(token)
    }

    pub fn roster(&self) -> Result<Roster> {
        let (dir, path) = (self.path.display(), self.roster_path());
        ensure!(
            path.try_exists().unwrap_or(true),
            "{dir} has no roster yet: there is no file {}. Once its key is enrolled, run `splitmesh roster update --dir {dir} \
             FILE --network ID` with the agency's roster",
            path.display()
        );
        Ok(self.roster_file()?.load()?)
    }

    /// An office's is encrypted. Relays and signers hand theirs to others.
    pub fn roster_file(&self) -> Result<OwnFile> {
        let is_office = self.token_path().exists() || self.data_path().exists();
        let key = is_office.then(|| self.identity()).transpose()?.map(|identity| DiskKey::of(&identity).for_roster());
        Ok(OwnFile::new(self.roster_path(), key))
    }

    pub fn settings<S: Settings>(&self) -> Result<S> {
        let path = self.settings_path();
        S::parse(&read_text(&path)?).with_context(|| format!("{} needs correcting", path.display()))
    }

    /// Locks the directory itself, which needs no free space and leaves no file to delete by mistake.
    pub fn lock(&self) -> Result<Lock> {
        let lock = |path: &Path| {
            let name = path.display();
            let folder = File::open(path).with_context(|| format!("cannot open the node's folder {name}"))?;
            match folder.try_lock() {
                Ok(()) => Ok(folder),
                Err(TryLockError::WouldBlock) => bail!("a node is already running on {name}; stop it first"),
                Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {name}")),
            }
        };
        // It may be a volume, which another copy of the folder has too.
        let data = self.data_path();
        Ok(Lock { _folder: lock(&self.path)?, _data: data.is_dir().then(|| lock(&data)).transpose()? })
    }

    /// For a node's start. One that has just been killed holds the lock until its last sync is over.
    pub fn lock_patiently(&self) -> Result<Lock> {
        let after_a_pause = |_| {
            std::thread::sleep(LOCK_PAUSE);
            self.lock()
        };
        (0..LOCK_TRIES).fold(self.lock(), |tried, _| tried.or_else(after_a_pause))
    }
}

/// The file appears whole and durable, with mode 0600, or not at all.
fn create_private(path: &Path, text: &str) -> Result<()> {
    let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let create = || -> io::Result<()> {
        splitmesh_durable::create_folder(dir)?;
        splitmesh_durable::create(path, Access::Private, |file| file.write_all(text.as_bytes()))
    };
    match create() {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && path.symlink_metadata().is_ok() => {
            bail!("{} already exists, and is never overwritten", path.display())
        }
        created => created.with_context(|| format!("cannot create {}", path.display())),
    }
}

pub(crate) fn read_text(path: &Path) -> Result<String> {
    let mut text = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_TEXT + 1).read_to_end(&mut text))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(text.len() as u64 <= MAX_TEXT, "{} is over 64 KiB, so it is not the file that was meant", path.display());
    String::from_utf8(text).ok().with_context(|| format!("{} is not in UTF-8: save it as UTF-8", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn secrets_are_private_and_never_overwritten() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path().join("node"));
        let identity = Identity::from_seed([1; 32]);
        folder.create_identity(&identity).unwrap();
        let token = folder.create_token().unwrap();

        assert!(folder.create_identity(&Identity::from_seed([2; 32])).unwrap_err().to_string().contains("exists"));
        assert!(folder.create_token().is_err());
        assert_eq!((folder.identity().unwrap().public(), folder.token().unwrap()), (identity.public(), token));
        let modes = fs::read_dir(folder.path()).unwrap().map(|file| file.unwrap().metadata().unwrap().permissions());
        assert_eq!(modes.map(|mode| mode.mode() & 0o777).collect::<Vec<_>>(), [0o600, 0o600]);
    }

    #[test]
    fn damaged_secrets_are_refused_and_not_quoted() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path());
        fs::write(folder.identity_path(), "abcdef".repeat(10)).unwrap();
        fs::write(folder.token_path(), "\n").unwrap();
        let error = format!("{:#}", folder.identity().unwrap_err());
        assert!(error.contains("identity.key") && !error.contains("abcdef"), "{error}");
        assert!(folder.token().is_err());
    }

    #[test]
    fn a_folder_has_one_holder_at_a_time() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path());
        let lock = folder.lock().unwrap();
        assert!(folder.lock().unwrap_err().to_string().contains("already running"));
        assert!(folder.lock_patiently().is_err());
        std::thread::spawn(move || {
            std::thread::sleep(LOCK_PAUSE);
            drop(lock);
        });
        assert!(folder.lock_patiently().is_ok());
    }
}
