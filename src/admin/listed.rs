//! The grants that `take-over` last showed the holder of a new key. The retired key may have changed any of them since.

use anyhow::{Context, Result, bail};
use splitmesh_durable::Access;
use splitmesh_roster::Grant;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

pub struct Listed {
    path: PathBuf,
    /// One on each line.
    digests: Option<String>,
}

impl Listed {
    pub fn open(dir: &Path) -> Result<Self> {
        let path = dir.join("grants-listed");
        let digests = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            text => Some(text.with_context(|| format!("cannot read {}", path.display()))?),
        };
        Ok(Self { path, digests })
    }

    pub fn is_absent(&self) -> bool {
        self.digests.is_none()
    }

    pub fn check(&self, chosen: &[Grant]) -> Result<()> {
        let Some(digests) = &self.digests else { return Ok(()) };
        let digests = std::collections::BTreeSet::from_iter(digests.lines());
        let Some(grant) = chosen.iter().find(|it| !digests.contains(&*hex::encode(it.digest))) else { return Ok(()) };
        bail!(
            "nothing was signed. The old key's grant to {:?} is new or has CHANGED since it was listed: run this without \
             `--adopt`, and check the list again",
            grant.name
        )
    }

    pub fn replace(&self, grants: &[Grant]) -> Result<()> {
        let text: String = grants.iter().map(|it| hex::encode(it.digest) + "\n").collect();
        splitmesh_durable::replace(&self.path, Access::Private, text.as_bytes())
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}
