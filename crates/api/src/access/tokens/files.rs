//! A plain office's token records: a file `token-NAME.toml` for each. They can be changed while it is stopped.

use super::{Record, Scope, Token, check_name, owner_of};
use anyhow::{Context, Result, anyhow, ensure};
use splitmesh_durable::Access;
use splitmesh_node::folder::Folder;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// The extension of the file that the first revoked token of a name leaves.
const REVOKED: &str = "revoked";
/// That which a later one leaves, if it was a personal link.
const LEFT: &str = "left";
/// Begins a record's first line, which has the hash of the rest. One bad bit can turn a limit into a comment.
const CHECKSUM: &str = "# BLAKE3 ";

pub struct TokenFiles {
    pub(super) dir: PathBuf,
}

impl TokenFiles {
    pub fn of(folder: &Folder) -> Self {
        Self { dir: folder.path().to_owned() }
    }

    /// Returns the token, which is stored nowhere. Hold [`Self::lock`].
    pub fn create(&self, name: &str, scope: Scope) -> Result<String> {
        let (secret, record) = Record::mint(name, scope, self.record(name)?.map(|(former, _)| former))?;
        self.write(name, &record).and_then(|()| self.note_original(name)).map(|()| secret)
    }

    /// Leaves only its name and id, so that it can be made again. Says whether it had a secret.
    pub(super) fn void(&self, name: &str) -> Result<bool> {
        let record = self.stored(name)?.and_then(|stored| self.parse(name, &stored).ok());
        let Some(record @ Record { sha256: Some(_), .. }) = record else { return Ok(false) };
        self.write(name, &Record { sha256: None, can: BTreeSet::new(), ..record }).map(|()| true)
    }

    /// Outlasts any record of that token which is put back. A disk that is too full must not stop the revocation.
    pub(super) fn mark_ended(&self, owner: &str) {
        if let Err(error) = splitmesh_durable::replace(&self.end_mark(owner), Access::Private, b"") {
            tracing::warn!(%error, "cannot note a revocation outside `data`");
        }
    }

    pub(super) fn has_ended(&self, owner: &str) -> Result<bool> {
        Ok(self.end_mark(owner).try_exists()?)
    }

    fn end_mark(&self, owner: &str) -> PathBuf {
        self.dir.join(format!("token-{owner}.ended"))
    }

    pub(super) fn write(&self, name: &str, record: &Record) -> Result<()> {
        let path = self.path(name)?;
        let text = toml::to_string(record)?;
        splitmesh_durable::replace(&path, Access::Private, (checksum_line(text.as_bytes()) + &text).as_bytes())
            .with_context(|| format!("cannot create {}", path.display()))
    }

    /// Returns once the token's writes that are under way have ended.
    pub fn revoke(&self, name: &str) -> Result<()> {
        let path = self.path(name)?;
        // One that cannot be opened has no writes, and must still be revocable.
        let record = File::open(&path).ok();
        let token = self.named(name).ok().flatten().inspect(|token| self.mark_ended(&token.owner));
        if let Err(error) = self.strike_original(name) {
            tracing::warn!(%error, "cannot note a revocation in the list of tokens");
        }
        let is_first = token.is_some() && !path.with_extension(REVOKED).exists();
        let kept_as = if is_first { Some(REVOKED) } else { token.filter(Token::is_personal).map(|_| LEFT) };
        // A disk that is too full for the new name must not stop the revocation.
        let is_kept = kept_as.is_some_and(|extension| std::fs::rename(&path, path.with_extension(extension)).is_ok());
        match if is_kept { Ok(()) } else { std::fs::remove_file(path) } {
            Err(error) if error.kind() == ErrorKind::NotFound => Err(anyhow!("there is no token named {name}")),
            removed => removed
                .and_then(|()| File::open(&self.dir)?.sync_all())
                .and_then(|()| record.iter().try_for_each(File::lock))
                .with_context(|| format!("cannot revoke {name}")),
        }
    }

    /// Keeps [`Self::revoke`] from returning, unless that has removed the record already.
    pub(super) fn hold(&self, name: &str) -> Result<Option<File>> {
        match File::open(self.path(name)?) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            record => Ok(Some(record?).filter(|record| record.try_lock_shared().is_ok())),
        }
    }

    /// Held while the files are changed, and by an office from when it takes them into its store until it is a member.
    pub fn lock(&self) -> Result<File> {
        let path = Folder::at(&self.dir).token_path();
        let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        file.lock().with_context(|| format!("cannot lock {}", path.display()))?;
        Ok(file)
    }

    /// By name.
    pub fn list(&self) -> Result<Vec<(String, Scope)>> {
        let tokens = self.names()?.into_iter().filter_map(|name| self.named(&name).transpose());
        tokens.map(|token| token.map(|token| (token.name, token.scope))).collect()
    }

    /// For a member. A backup from before the office grew needs their ids.
    pub(super) fn void_all(&self) -> Result<()> {
        self.empty_twin()?;
        self.all()?.iter().try_for_each(|token| self.void(&token.name).map(drop))
    }

    /// Without those that are damaged or cannot be read.
    pub(super) fn all(&self) -> Result<Vec<Token>> {
        let mut tokens = Vec::new();
        for name in self.names()? {
            let Ok(Some(stored)) = self.stored(&name) else { continue };
            tokens.extend(self.parse(&name, &stored).ok().map(|record| Token::new(&name, record, stored)));
        }
        Ok(tokens)
    }

    pub(super) fn named(&self, name: &str) -> Result<Option<Token>> {
        Ok(self.record(name)?.map(|(record, stored)| Token::new(name, record, stored)))
    }

    /// With the file's bytes. `None` also if it is that of a token which has been revoked.
    pub(super) fn record(&self, name: &str) -> Result<Option<(Record, Vec<u8>)>> {
        let Some(stored) = self.stored(name)? else { return Ok(None) };
        let record = self.parse(name, &stored)?;
        Ok((!self.has_ended(&owner_of(name, record.id.as_deref()))?).then_some((record, stored)))
    }

    pub(super) fn parse(&self, name: &str, stored: &[u8]) -> Result<Record> {
        let damaged = || format!("token-{name}.toml in {} is damaged: revoke that token", self.dir.display());
        // Those from before 0.7 have none.
        if stored.starts_with(CHECKSUM.as_bytes()) {
            let rest = stored.splitn(2, |byte| *byte == b'\n').nth(1).unwrap_or_default();
            ensure!(stored.starts_with(checksum_line(rest).as_bytes()), damaged());
        }
        toml::from_slice(stored).with_context(damaged)
    }

    pub(super) fn stored(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.path(name).map_or(Ok(None), |path| read(&path))
    }

    pub(super) fn revoked(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.path(name).map_or(Ok(None), |path| read(&path.with_extension(REVOKED)))
    }

    /// The first token of each name that has been revoked. One that cannot be read is passed over, as it is by a send.
    pub(super) fn first_revoked(&self) -> Result<Vec<(String, Record)>> {
        let record = |name: String| Some((name.clone(), self.parse(&name, &self.revoked(&name).ok()??).ok()?));
        Ok(self.names_ending(REVOKED)?.into_iter().filter_map(record).collect())
    }

    /// The mark counts only while no token of that name works.
    pub(super) fn mark_personal(&self, name: &str) -> Result<()> {
        Ok(splitmesh_durable::replace(&self.path(name)?.with_extension(LEFT), Access::Private, b"")?)
    }

    pub(super) fn has_left(&self, name: &str) -> Result<bool> {
        Ok(self.path(name)?.with_extension(LEFT).try_exists()?)
    }

    pub(super) fn leavers(&self) -> Result<BTreeSet<String>> {
        self.names_ending(LEFT)
    }

    pub(super) fn names(&self) -> Result<BTreeSet<String>> {
        self.names_ending("toml")
    }

    fn names_ending(&self, extension: &str) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for entry in std::fs::read_dir(&self.dir).with_context(|| format!("cannot read {}", self.dir.display()))? {
            let file = entry?.file_name();
            let name =
                file.to_str().and_then(|file| file.strip_prefix("token-")?.strip_suffix(extension)?.strip_suffix('.'));
            names.extend(name.filter(|name| check_name(name).is_ok()).map(str::to_owned));
        }
        Ok(names)
    }

    pub(super) fn path(&self, name: &str) -> Result<PathBuf> {
        check_name(name).map(|()| self.dir.join(format!("token-{name}.toml")))
    }
}

fn checksum_line(record: &[u8]) -> String {
    format!("{CHECKSUM}{}\n", blake3::hash(record))
}

fn read(path: &Path) -> Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => bytes.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}
