//! A small file that only its folder's key opens. Settings name groups, gateways and their passwords.

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use splitmesh_durable::Access;
use splitmesh_roster::Identity;
use splitmesh_store::{DiskKey, ValueKey};
use std::io::ErrorKind;
use std::path::PathBuf;

pub struct SealedFile {
    path: PathBuf,
    key: ValueKey,
}

impl SealedFile {
    pub fn new(path: PathBuf, identity: &Identity) -> Self {
        Self { path, key: ValueKey::derive("splitmesh signed settings file", &DiskKey::of(identity).0) }
    }

    /// The default, if there is no file.
    pub fn load<T: DeserializeOwned + Default>(&self) -> Result<T> {
        let path = self.path.display();
        let sealed = match std::fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(T::default()),
            read => read.with_context(|| format!("cannot read {path}"))?,
        };
        self.key.open::<String>(&sealed).and_then(|json| serde_json::from_str(&json).ok()).with_context(|| {
            format!(
                "{path} is damaged, or another key's. Delete it, and the observer gives those settings again. Until \
                 then an office runs on its settings.toml alone, so put its gateways there if it needs some"
            )
        })
    }

    /// It holds JSON, so that fields can be added.
    pub fn save(&self, value: &impl Serialize) -> Result<()> {
        splitmesh_durable::replace(&self.path, Access::Private, &self.key.seal(&serde_json::to_string(value)?))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}
