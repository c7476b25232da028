//! The office's tokens. A scoped one reads `NAME.ID.SECRET`, and only a record of its digest and scope is kept.
//!
//! Records are read at each use, so a token works, and stops working, at once.

mod files;
pub mod manage;
mod restoring;

pub use files::TokenFiles;

use crate::types::{Right, check_channel};
use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::{constant_time, digest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitmesh_node::folder::Folder;
use splitmesh_node::runtime::{Handle, Precondition};
use splitmesh_store::{DocumentEdit, Reader};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::sync::{Arc, Weak};

const DOCUMENT_PREFIX: &str = "token/";
/// See [`Tokens::first_revoked`].
const REVOKED_PREFIX: &str = "revoked-token/";
/// An empty document for each name of which a personal link has been revoked.
const LEAVER_PREFIX: &str = "revoked-person/";
/// An empty document for each owner that members have revoked, and one that names the latest.
const ENDED_PREFIX: &str = "ended-token/";
const LAST_ENDED: &str = "last-ended-token";
const LONGEST_NAME: usize = 64;

/// A token's SHA-256.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex")] pub(crate) [u8; 32]);

impl Digest {
    pub fn of(token: &str) -> Self {
        Self(digest::digest(&digest::SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    fn matches(&self, other: &Self) -> bool {
        constant_time::verify_slices_are_equal(&self.0, &other.0).is_ok()
    }
}

#[derive(Clone, Debug, Default)]
pub struct Scope {
    pub can: BTreeSet<Right>,
    /// For sending and reading alike.
    pub channels: Option<BTreeSet<String>>,
    pub send_channels: Option<BTreeSet<String>>,
    pub read_channels: Option<BTreeSet<String>>,
    /// `None` for half of the outbox.
    pub outbox_mb: Option<u64>,
}

/// How a token uses a channel. What it has sent, it also sees and cancels.
#[derive(Clone, Copy)]
pub enum Way {
    Send,
    Read,
}

impl Scope {
    /// `None` for all.
    pub fn channels_to(&self, way: Way) -> Option<impl Iterator<Item = &str>> {
        let one_way = match way {
            Way::Send => &self.send_channels,
            Way::Read => &self.read_channels,
        };
        let named = self.channels.iter().chain(one_way).flatten().map(String::as_str);
        // Whoever names a channel to send on does not mean to open everyone's mail.
        let is_implied = matches!(way, Way::Read) && self.can.contains(&Right::Read) && self.send_channels.is_some();
        (self.channels.is_some() || one_way.is_some() || is_implied).then_some(named)
    }

    pub fn opens(&self, way: Way, channel: &str) -> bool {
        self.channels_to(way).is_none_or(|mut channels| channels.any(|each| each == channel))
    }
}

/// An unknown key is refused, since a misspelt `channels` would open them all.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    /// `None` after a restore, until the token is made again.
    sha256: Option<Digest>,
    /// Random. A token of version 0.3 has none, and owns what is filed under its bare name.
    id: Option<String>,
    can: BTreeSet<Right>,
    channels: Option<BTreeSet<String>>,
    send_channels: Option<BTreeSet<String>>,
    read_channels: Option<BTreeSet<String>>,
    outbox_mb: Option<u64>,
}

impl Record {
    /// A new token's secret, and what is kept of it. `former` is the record that has this name, if any has.
    fn mint(
        name: &str,
        Scope { can, channels, send_channels, read_channels, outbox_mb }: Scope,
        former: Option<Self>,
    ) -> Result<(String, Self)> {
        check_name(name)?;
        let mut named = channels.iter().chain(&send_channels).chain(&read_channels).flatten();
        named.try_for_each(|channel| check_channel(channel)).map_err(anyhow::Error::msg)?;
        ensure!(outbox_mb != Some(0), "a token's part of the outbox is 1 MiB or more");
        let is_taken = former.as_ref().is_some_and(|former| former.sha256.is_some());
        ensure!(!is_taken, "there is a token named {name} already: revoke it first, or choose another name");
        let mut random = [0; 40];
        getrandom::fill(&mut random).map_err(|error| anyhow!("the system's random source failed: {error}"))?;
        let id = former.map_or_else(|| Some(hex::encode(&random[32..])), |former| former.id);
        let secret = format!("{}.{}", owner_of(name, id.as_deref()), hex::encode(&random[..32]));
        let record =
            Self { sha256: Some(Digest::of(&secret)), id, can, channels, send_channels, read_channels, outbox_mb };
        Ok((secret, record))
    }
}

pub struct Token {
    pub name: String,
    /// Its name and its id.
    pub owner: String,
    pub scope: Scope,
    digest: Option<Digest>,
    /// Its record as it was stored.
    stored: Vec<u8>,
}

impl Token {
    fn new(
        name: &str,
        Record { sha256, id, can, channels, send_channels, read_channels, outbox_mb }: Record,
        stored: Vec<u8>,
    ) -> Self {
        let owner = owner_of(name, id.as_deref());
        Self {
            name: name.to_owned(),
            owner,
            scope: Scope { can, channels, send_channels, read_channels, outbox_mb },
            digest: sha256,
            stored,
        }
    }

    /// A personal link reads the channel that has its own name, and writes to some that it cannot read, or to none.
    pub fn is_personal(&self) -> bool {
        let Self { name, scope, .. } = self;
        let reads_own = scope.channels_to(Way::Read).is_some_and(|mut channels| channels.any(|each| each == name));
        let writes_to_others =
            scope.channels_to(Way::Send).is_none_or(|mut channels| channels.any(|each| !scope.opens(Way::Read, each)));
        reads_own && (writes_to_others || !scope.can.contains(&Right::Send))
    }
}

fn owner_of(name: &str, id: Option<&str>) -> String {
    id.map_or_else(|| name.to_owned(), |id| format!("{name}.{id}"))
}

pub(crate) fn name_of(owner: &str) -> &str {
    owner.split_once('.').map_or(owner, |(name, _)| name)
}

fn document_of(name: &str) -> String {
    format!("{DOCUMENT_PREFIX}{name}")
}

fn leaver_mark(name: &str) -> DocumentEdit {
    (format!("{LEAVER_PREFIX}{name}"), Some(Vec::new()))
}

pub fn check_name(name: &str) -> Result<()> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    let fits = (1..=LONGEST_NAME).contains(&name.len());
    ensure!(is_plain && fits, "a token's name has 1 to {LONGEST_NAME} of A-Z, a-z, 0-9, - and _");
    Ok(())
}

/// Makes a write take effect before its token's revocation returns, or not at all.
pub enum Permit {
    Unconditional,
    /// A shared lock on the token's file, which revoking waits for.
    Lock {
        _file: Arc<File>,
    },
    /// The log puts the write and the revocation in order.
    Provided(Precondition),
}

impl Permit {
    pub fn precondition(&self) -> Option<Precondition> {
        if let Self::Provided(precondition) = self { Some(precondition.clone()) } else { None }
    }
}

/// Where the records lie.
enum Home {
    /// A plain office's are outside `data`, so that an old copy of that never brings a revoked token back.
    Files(TokenFiles),
    /// A member's are documents, so that the log makes or revokes one on every member.
    Replica(Arc<Mutex<Reader>>),
}

/// All that the API knows of tokens, it asks here.
pub struct Tokens {
    /// Of the file `token`.
    own: Digest,
    home: Home,
    /// A member too notes each revocation there.
    files: TokenFiles,
    /// [`LAST_ENDED`] as it was when it last did so.
    marked_up_to: Mutex<Option<Vec<u8>>>,
    /// By owner. A token's writes share one open file.
    locks: Mutex<BTreeMap<String, Weak<File>>>,
}

impl Tokens {
    pub(crate) fn open(folder: &Folder, office: &Handle) -> Result<Self> {
        let files = TokenFiles::of(folder);
        let home = match office.group() {
            None => Home::Files(files),
            Some(_) => files.void_all().map(|()| Home::Replica(office.shared_reader()))?,
        };
        Ok(Self {
            own: Digest::of(&folder.token()?),
            home,
            files: TokenFiles::of(folder),
            marked_up_to: Mutex::default(),
            locks: Mutex::default(),
        })
    }

    /// A member notes the others' revocations outside `data`, so that old copies of that bring none of them back.
    pub fn mark_revocations(&self) -> Result<()> {
        let Home::Replica(reader) = &self.home else { return Ok(()) };
        let (mut marked, latest) = (self.marked_up_to.lock(), reader.lock().document(LAST_ENDED)?);
        if *marked != latest {
            let names = reader.lock().document_names(ENDED_PREFIX)?;
            for owner in names.iter().map(|name| &name[ENDED_PREFIX.len()..]) {
                if !self.files.has_ended(owner)? {
                    self.files.mark_ended(owner);
                }
            }
            *marked = latest;
        }
        Ok(())
    }

    pub fn is_own(&self, secret: &str) -> bool {
        Digest::of(secret).matches(&self.own)
    }

    /// The scoped token that `secret` is. This and the next three fail if the disk does, which proves no revocation.
    pub fn find(&self, secret: &str) -> Result<Option<Token>> {
        let (digest, Some((name, _))) = (Digest::of(secret), secret.split_once('.')) else { return Ok(None) };
        Ok(self.named_unless_damaged(name)?.filter(|token| token.digest.is_some_and(|own| own.matches(&digest))))
    }

    pub fn still_has(&self, token: &Token) -> Result<bool> {
        Ok(self.stored(&token.name)?.as_ref() == Some(&token.stored))
    }

    /// `None` if it has been revoked.
    pub fn permit(&self, token: &Token) -> Result<Option<Permit>> {
        let permit = match &self.home {
            Home::Files(files) => {
                let mut locks = self.locks.lock();
                locks.retain(|_, lock| lock.strong_count() > 0);
                let lock = match locks.get(&token.owner).and_then(Weak::upgrade) {
                    None => files.hold(&token.name)?.map(Arc::new),
                    held => held,
                };
                let Some(lock) = lock else { return Ok(None) };
                locks.insert(token.owner.clone(), Arc::downgrade(&lock));
                Permit::Lock { _file: lock }
            }
            Home::Replica(_) => Permit::Provided(Precondition::new(document_of(&token.name), Some(&token.stored))),
        };
        Ok(self.still_has(token)?.then_some(permit))
    }

    /// What proves the office to the holder of a token, who gives its [`Token::owner`]. Nobody can guess that, and
    /// any other text gets a key of its own, so a stranger's answers never change. A token of version 0.3 is asked
    /// for by its bare name, so that keeps its key after the revocation.
    pub fn proof_key(&self, owner: Option<&str>) -> Result<Digest> {
        let Some(owner) = owner else { return Ok(self.own) };
        let decoy = Digest(blake3::keyed_hash(&self.own.0, owner.as_bytes()).into());
        let token = self.named_unless_damaged(name_of(owner))?.filter(|token| token.owner == owner);
        let token = token.or(self.first_revoked(owner)?.filter(|token| token.owner == owner));
        Ok(token.and_then(|token| token.digest).unwrap_or(decoy))
    }

    /// The first token of a name that has been revoked since the upgrade to 0.5. Only that one can be older, and so
    /// have no id, or idempotency keys that are filed under its id.
    pub fn first_revoked(&self, name: &str) -> Result<Option<Token>> {
        let stored = match &self.home {
            Home::Files(files) => files.revoked(name)?,
            Home::Replica(reader) => reader.lock().document(&format!("{REVOKED_PREFIX}{name}"))?,
        };
        Ok(stored.and_then(|stored| self.parse(name, stored).ok()))
    }

    /// Whether it is or was the own channel of a personal link.
    pub fn is_personal_channel(&self, channel: &str) -> Result<bool> {
        if check_name(channel).is_err() {
            return Ok(false);
        }
        // A restore may have left a token only its name.
        if let Some(token) = self.named_unless_damaged(channel)?.filter(|it| it.digest.is_some() || it.is_personal()) {
            return Ok(token.is_personal());
        }
        let has_left = match &self.home {
            Home::Files(files) => files.has_left(channel)?,
            Home::Replica(reader) => reader.lock().document(&leaver_mark(channel).0)?.is_some(),
        };
        Ok(has_left || self.first_revoked(channel)?.is_some_and(|token| token.is_personal()))
    }

    /// Whether the token of this [`Token::owner`] has been revoked. One that cannot be read has not.
    pub fn is_revoked(&self, owner: &str) -> bool {
        self.named(name_of(owner)).is_ok_and(|token| token.is_none_or(|token| token.owner != owner))
    }

    /// The [`Token::owner`] of each that has not been revoked. It fails if any cannot be read.
    pub(crate) fn owners(&self) -> Result<Vec<String>> {
        self.all()?.map(|token| Ok(token?.owner)).collect()
    }

    pub(crate) fn all(&self) -> Result<impl Iterator<Item = Result<Token>>> {
        let names: BTreeSet<String> = match &self.home {
            Home::Files(files) => files.names()?,
            Home::Replica(reader) => {
                let documents = reader.lock().document_names(DOCUMENT_PREFIX)?;
                documents.iter().map(|name| name[DOCUMENT_PREFIX.len()..].to_owned()).collect()
            }
        };
        Ok(names.into_iter().filter_map(|name| self.named(&name).transpose()))
    }

    /// A stranger must not learn from a lasting error that the name exists.
    fn named_unless_damaged(&self, name: &str) -> Result<Option<Token>> {
        let token = self.stored(name)?.map(|stored| self.parse(name, stored)).transpose();
        self.unless_ended(
            token
                .inspect_err(|error| tracing::error!(error = format!("{error:#}"), "cannot check a token"))
                .unwrap_or(None),
        )
    }

    fn named(&self, name: &str) -> Result<Option<Token>> {
        self.unless_ended(self.stored(name)?.map(|stored| self.parse(name, stored)).transpose()?)
    }

    fn unless_ended(&self, token: Option<Token>) -> Result<Option<Token>> {
        let Some(token) = token else { return Ok(None) };
        Ok((!self.files.has_ended(&token.owner)?).then_some(token))
    }

    fn parse(&self, name: &str, stored: Vec<u8>) -> Result<Token> {
        let record = match &self.home {
            Home::Files(files) => files.parse(name, &stored)?,
            Home::Replica(_) => serde_json::from_slice(&stored)
                .with_context(|| format!("the record of {name} is damaged: revoke that token"))?,
        };
        Ok(Token::new(name, record, stored))
    }

    fn stored(&self, name: &str) -> Result<Option<Vec<u8>>> {
        match &self.home {
            Home::Files(files) => files.stored(name),
            Home::Replica(reader) => Ok(reader.lock().document(&document_of(name))?),
        }
    }
}
