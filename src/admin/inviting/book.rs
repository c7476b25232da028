//! What the delegate keeps of its invitations: one file, sealed under its key.

use crate::admin::import::Details;
use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitmesh_durable::Access;
use splitmesh_invitation::{Application, Board, Card, Code, Standing, Welcome, seal_roster};
use splitmesh_node::folder::Folder;
use splitmesh_roster::{Identity, OfficeEntry, OfficeId, PublicKey, Roster};
use splitmesh_store::ValueKey;
use std::io::ErrorKind;
use std::path::Path;

const SEAL: &str = "splitmesh invitation 1 delegate's files";
/// For so long after an invitation's expiry its holder is told what became of it.
const REMEMBERED_S: u64 = 365 * 24 * 3600;

#[derive(Serialize, Deserialize)]
pub struct Book {
    pub reception: Place,
    /// Oldest first.
    pub entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
pub struct Place {
    /// The one that invitations name.
    pub address: String,
    pub proxy: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub salt: [u8; 16],
    pub key: PublicKey,
    pub name: String,
    pub details: Details,
    pub mailbox: Option<OfficeId>,
    pub succeeds: Option<Predecessor>,
    pub is_preapproved: bool,
    pub expires: u64,
    pub state: State,
}

/// An invitation is worth nothing once this has changed. Whoever seizes an office may find its successor's line there.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Predecessor {
    pub key: PublicKey,
    pub is_revoked: bool,
}

impl Predecessor {
    pub fn of(office: &OfficeEntry) -> Self {
        Self { key: office.key, is_revoked: office.revoked }
    }
}

#[derive(Serialize, Deserialize)]
pub enum State {
    Open,
    Withdrawn,
    /// With the code, unless it was preapproved.
    Used(Application, Option<Code>),
}

impl Entry {
    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open)
    }
}

impl Book {
    pub fn forget_old_entries(&mut self, now: u64) {
        self.entries.retain(|entry| now < entry.expires + REMEMBERED_S);
    }

    /// The same book and roster give the same board, so one that the reception has is not sent again.
    pub fn board(&self, delegate: &Identity, roster: &Roster) -> Board {
        let ((roster_key, mut sealed_roster), mut is_roster_wanted) = (seal_roster(roster, delegate), false);
        let mut standing = |entry: &Entry| match &entry.state {
            State::Open => Standing::Open { expires: entry.expires },
            State::Withdrawn => Standing::Withdrawn,
            State::Used(application, _) if roster.member(&application.key).is_none() => Standing::Spent,
            State::Used(application, _) => {
                is_roster_wanted = true;
                let welcome = Welcome { roster_key, mailbox: entry.mailbox }.seal(application);
                Standing::Admitted { ticket: application.ticket(), welcome }
            }
        };
        let invitations = self.entries.iter().map(|entry| (entry.key, standing(entry))).collect();
        if !is_roster_wanted {
            sealed_roster.clear();
        }
        Board { card: Card::of(delegate, roster.network()), invitations, sealed_roster }
    }
}

/// `None` if there is no such file. It is JSON inside, so that later releases can add fields.
pub fn read_sealed<T: DeserializeOwned>(path: &Path, delegate: &Identity) -> Result<Option<T>> {
    let sealed = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let text: Option<String> = ValueKey::derive(SEAL, &delegate.seed()).open(&sealed);
    let value = text.and_then(|text| serde_json::from_str(&text).ok());
    value
        .map(Some)
        .with_context(|| format!("{} is damaged, or another key's: restore it from a backup", path.display()))
}

/// The delegate's own user must be able to use what a command under `sudo` has made.
pub fn create_subfolder(path: &Path) -> std::io::Result<()> {
    splitmesh_durable::create_folder(path)?;
    Folder::at(splitmesh_durable::folder_of(path)).give_to_owner(path)
}

pub fn write_sealed(path: &Path, delegate: &Identity, value: &impl Serialize) -> Result<()> {
    let sealed = ValueKey::derive(SEAL, &delegate.seed()).seal(&serde_json::to_string(value)?);
    create_subfolder(splitmesh_durable::folder_of(path))
        .and_then(|()| splitmesh_durable::replace(path, Access::Private, &sealed))
        .with_context(|| format!("cannot write {}", path.display()))
}
