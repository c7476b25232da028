//! Scoped tokens. One reads `NAME.SECRET`, and the file `token-NAME.toml` holds its digest and its scope.
//!
//! The office reads that file at each request, so a token works, and stops working, at once.

use super::types::{Right, check_channel};
use crate::folder::Folder;
use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::{constant_time, digest};
use serde::{Deserialize, Serialize};
use splitmesh_durable::Access;
use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::path::PathBuf;

/// On a member, what the file would hold is the document of this prefix and the name.
pub(super) const DOCUMENT_PREFIX: &str = "token/";
const LONGEST_NAME: usize = 64;

/// A token's SHA-256.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex")] pub(super) [u8; 32]);

impl Digest {
    pub fn of(token: &str) -> Self {
        Self(digest::digest(&digest::SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    pub fn matches(&self, other: &Self) -> bool {
        constant_time::verify_slices_are_equal(&self.0, &other.0).is_ok()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scope {
    pub can: BTreeSet<Right>,
    /// `None` for all.
    pub channels: Option<BTreeSet<String>>,
}

/// An unknown key is refused, since a misspelt `channels` would open them all.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TokenFile {
    sha256: Digest,
    can: BTreeSet<Right>,
    channels: Option<BTreeSet<String>>,
}

impl TokenFile {
    pub(super) fn into_parts(self) -> (Digest, Scope) {
        (self.sha256, Scope { can: self.can, channels: self.channels })
    }
}

/// A new token, and what is kept of it.
pub(super) fn mint(name: &str, Scope { can, channels }: Scope, is_taken: bool) -> Result<(String, TokenFile)> {
    check_name(name)?;
    channels.iter().flatten().try_for_each(|channel| check_channel(channel)).map_err(anyhow::Error::msg)?;
    ensure!(!is_taken, "there is a token named {name} already: revoke it first, or choose another name");
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(|error| anyhow!("the system's random source failed: {error}"))?;
    let token = format!("{name}.{}", hex::encode(secret));
    let file = TokenFile { sha256: Digest::of(&token), can, channels };
    Ok((token, file))
}

pub fn check_name(name: &str) -> Result<()> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    let fits = (1..=LONGEST_NAME).contains(&name.len());
    ensure!(is_plain && fits, "a token's name has 1 to {LONGEST_NAME} of A-Z, a-z, 0-9, - and _");
    Ok(())
}

pub struct TokenFiles {
    dir: PathBuf,
}

impl TokenFiles {
    pub fn of(folder: &Folder) -> Self {
        Self { dir: folder.path().to_owned() }
    }

    /// Returns the token, which is stored nowhere.
    pub fn create(&self, name: &str, scope: Scope) -> Result<String> {
        let path = self.path(name)?;
        let (token, file) = mint(name, scope, path.exists())?;
        let text = toml::to_string(&file)?;
        splitmesh_durable::create(&path, Access::Private, |file| file.write_all(text.as_bytes()))
            .with_context(|| format!("cannot create {}", path.display()))?;
        Ok(token)
    }

    pub fn revoke(&self, name: &str) -> Result<()> {
        match std::fs::remove_file(self.path(name)?) {
            Err(error) if error.kind() == ErrorKind::NotFound => Err(anyhow!("there is no token named {name}")),
            removed => removed
                .and_then(|()| std::fs::File::open(&self.dir)?.sync_all())
                .with_context(|| format!("cannot revoke {name}")),
        }
    }

    /// For a member, whose tokens are in its store.
    pub fn remove_all(&self) -> Result<()> {
        self.names()?.iter().try_for_each(|name| self.revoke(name))
    }

    /// By name.
    pub fn list(&self) -> Result<Vec<(String, Scope)>> {
        Ok(self.read_all()?.into_iter().map(|(name, file)| (name, file.into_parts().1)).collect())
    }

    pub(super) fn find(&self, name: &str) -> Result<Option<(Digest, Scope)>> {
        Ok(self.read(name)?.map(TokenFile::into_parts))
    }

    pub(super) fn read_all(&self) -> Result<Vec<(String, TokenFile)>> {
        let read = |name: String| self.read(&name).map(|file| Some((name, file?))).transpose();
        self.names()?.into_iter().filter_map(read).collect()
    }

    fn names(&self) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for entry in std::fs::read_dir(&self.dir).with_context(|| format!("cannot read {}", self.dir.display()))? {
            let file = entry?.file_name();
            let name = file.to_str().and_then(|file| file.strip_prefix("token-")?.strip_suffix(".toml"));
            names.extend(name.filter(|name| check_name(name).is_ok()).map(str::to_owned));
        }
        Ok(names)
    }

    fn read(&self, name: &str) -> Result<Option<TokenFile>> {
        let Ok(path) = self.path(name) else { return Ok(None) };
        let text = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        toml::from_str(&text).map(Some).with_context(|| format!("{} is damaged: revoke that token", path.display()))
    }

    fn path(&self, name: &str) -> Result<PathBuf> {
        check_name(name).map(|()| self.dir.join(format!("token-{name}.toml")))
    }
}
