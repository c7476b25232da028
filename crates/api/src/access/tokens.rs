//! The office's tokens. A scoped one reads `NAME.ID.SECRET`, and only a record of its digest and scope is kept.
//!
//! Records are documents of the store, and are read at each use, so a token works, and stops working, at once.
//! Whenever the store may have lost a revocation, a new *term* begins. A token of an earlier term is suspended.
//!
//! | part | job |
//! | --- | --- |
//! | `changes` | The edits that make, resume, suspend and revoke tokens |
//! | `manage`, `stopped` | Committing those at a running office, and at a stopped one |
//! | `revocations` | What must outlast the store |
//! | `import` | The files of earlier versions |

mod changes;
mod import;
pub mod manage;
mod revocations;
mod stopped;

pub use import::keep_listed_in_backup;
pub use revocations::{Revocations, Suspension};
pub use stopped::StoppedTokens;

use crate::types::{NamedToken, Right, check_channel};
use anyhow::{Context, Result, ensure};
use aws_lc_rs::{constant_time, digest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitmesh_node::folder::Folder;
use splitmesh_node::runtime::Precondition;
use splitmesh_protocol::Incarnation;
use splitmesh_store::{DiskKey, DocumentEdit, Reader};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::sync::Notify;

const DOCUMENT_PREFIX: &str = "token/";
/// See [`Tokens::first_revoked`].
const REVOKED_PREFIX: &str = "revoked-token/";
/// An empty document for each name of which a personal link has been revoked.
const LEAVER_PREFIX: &str = "revoked-person/";
/// An empty document for each owner that has been revoked, and one that names the latest.
const ENDED_PREFIX: &str = "ended-token/";
const LAST_ENDED: &str = "last-ended-token";
const STANDING: &str = "standing-of-tokens";
const LONGEST_NAME: usize = 64;

/// A token's SHA-256.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex")] pub(crate) [u8; 32]);

impl Digest {
    pub fn of(token: &str) -> Self {
        Self(digest::digest(&digest::SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    pub(super) fn matches(&self, other: &Self) -> bool {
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

    fn check(&self) -> Result<()> {
        let mut named = self.channels.iter().chain(&self.send_channels).chain(&self.read_channels).flatten();
        named.try_for_each(|channel| check_channel(channel)).map_err(anyhow::Error::msg)?;
        ensure!(self.outbox_mb != Some(0), "a token's part of the outbox is 1 MiB or more");
        Ok(())
    }
}

/// An unknown key is refused, since a misspelt `channels` would open them all.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    /// `None` if an earlier version has left only its name and id.
    sha256: Option<Digest>,
    /// Random. A token of version 0.3 has none, and owns what is filed under its bare name.
    id: Option<String>,
    can: BTreeSet<Right>,
    channels: Option<BTreeSet<String>>,
    send_channels: Option<BTreeSet<String>>,
    read_channels: Option<BTreeSet<String>>,
    outbox_mb: Option<u64>,
    /// In which it was made, or last resumed.
    #[serde(default)]
    term: String,
}

impl Record {
    fn new(
        secret: &str,
        id: Option<String>,
        Scope { can, channels, send_channels, read_channels, outbox_mb }: Scope,
    ) -> Self {
        let (sha256, term) = (Some(Digest::of(secret)), String::new());
        Self { sha256, id, can, channels, send_channels, read_channels, outbox_mb, term }
    }
}

/// Members that come from version 0.7 have none until their first suspension.
#[derive(Default, Serialize, Deserialize)]
struct Standing {
    /// Random, so that a store which has lost this document never comes back to an earlier term.
    term: String,
    /// Those of [`Revocations`] that have had their effect.
    suspensions: BTreeSet<String>,
}

pub struct Token {
    pub name: String,
    /// Its name and its id.
    pub owner: String,
    pub scope: Scope,
    /// It opens nothing, and keeps its drafts.
    pub is_suspended: bool,
    digest: Option<Digest>,
    pub(super) term: String,
    /// Its record as it was stored.
    stored: Vec<u8>,
}

impl Token {
    /// It is suspended until it has been held against the present term.
    fn parse(name: &str, stored: Vec<u8>) -> Result<Self> {
        let Record { sha256, id, can, channels, send_channels, read_channels, outbox_mb, term } =
            serde_json::from_slice(&stored).with_context(|| format!("the record of {name} is damaged"))?;
        Ok(Self {
            name: name.to_owned(),
            owner: owner_of(name, id.as_deref()),
            scope: Scope { can, channels, send_channels, read_channels, outbox_mb },
            is_suspended: true,
            digest: sha256,
            term,
            stored,
        })
    }

    /// The store puts a write and a revocation in order, so the write takes effect before that returns or not at all.
    pub fn is_unchanged(&self) -> Precondition {
        Precondition::new(document_of(&self.name), Some(&self.stored))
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

/// `owner` is as in [`Access::owner`](super::Access::owner).
pub(super) fn sign_outs_document(owner: Option<&str>) -> String {
    format!("signed-out/{}", owner.unwrap_or_default())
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

/// All that the API knows of tokens, it asks here.
pub struct Tokens {
    /// Of the file `token`.
    own: Digest,
    reader: Arc<Mutex<Reader>>,
    folder: Folder,
    is_member: bool,
    revocations: Revocations,
    /// See [`Self::hash_of`].
    bare_name_key: [u8; 32],
    /// [`LAST_ENDED`] as it was when the store's revocations were last copied there.
    copied_up_to: Mutex<Option<Vec<u8>>>,
    /// The one may know of a revocation or a suspension that the other lacks.
    is_out_of_step: Notify,
    /// The term at the last look, and the tokens that were suspended in it.
    suspended: Mutex<Option<(String, Vec<String>)>>,
}

impl Tokens {
    pub(crate) fn open(folder: &Folder, reader: Arc<Mutex<Reader>>, member_of: Option<Incarnation>) -> Result<Self> {
        let revocations = Revocations::of(folder);
        // An office must start on a full disk.
        let _ = revocations.create_folders();
        if let Some(Err(error)) = member_of.map(|living| revocations.suspend_all_if_copied(living)) {
            tracing::warn!(error = format!("{error:#}"), "cannot write to the office's folder");
        }
        Ok(Self {
            own: Digest::of(&folder.token()?),
            reader,
            folder: folder.clone(),
            is_member: member_of.is_some(),
            revocations,
            bare_name_key: blake3::derive_key(
                "splitmesh revoked token with no id",
                &DiskKey::of(&folder.identity()?).0,
            ),
            copied_up_to: Mutex::default(),
            is_out_of_step: Notify::new(),
            suspended: Mutex::default(),
        })
    }

    pub fn is_own(&self, secret: &str) -> bool {
        Digest::of(secret).matches(&self.own)
    }

    /// The scoped token that `secret` is, even a suspended one. This and the next three fail if the disk does, which
    /// proves no revocation.
    pub fn find(&self, secret: &str) -> Result<Option<Token>> {
        let (digest, Some((name, _))) = (Digest::of(secret), secret.split_once('.')) else { return Ok(None) };
        Ok(self.named(name)?.filter(|token| token.digest.is_some_and(|own| own.matches(&digest))))
    }

    /// The token that has this [`Token::owner`], even a suspended one.
    pub(super) fn of_owner(&self, owner: &str) -> Result<Option<Token>> {
        Ok(self.named(name_of(owner))?.filter(|token| token.owner == owner))
    }

    /// As it is now. `None` if its record has been revoked or changed.
    pub fn find_again(&self, token: &Token) -> Result<Option<Token>> {
        Ok(self.named(&token.name)?.filter(|now| now.stored == token.stored))
    }

    /// What proves the office to the holder of a token, who gives its [`Token::owner`]. Nobody can guess that, and
    /// any other text gets a key of its own, so a stranger's answers never change. A token of version 0.3 is asked
    /// for by its bare name, so that keeps its key after the revocation.
    pub fn proof_key(&self, owner: Option<&str>) -> Result<Digest> {
        let Some(owner) = owner else { return Ok(self.own) };
        let decoy = Digest(blake3::keyed_hash(&self.own.0, owner.as_bytes()).into());
        let token = self.named(name_of(owner))?.filter(|token| token.owner == owner);
        let token = token.or(self.first_revoked(owner)?.filter(|token| token.owner == owner));
        Ok(token.and_then(|token| token.digest).unwrap_or(decoy))
    }

    /// The first token of a name that has been revoked since the upgrade to 0.5. Only that one can be older, and so
    /// have no id, or idempotency keys that are filed under its id.
    pub fn first_revoked(&self, name: &str) -> Result<Option<Token>> {
        let stored = self.reader.lock().document(&format!("{REVOKED_PREFIX}{name}"))?;
        stored.map(|stored| Token::parse(name, stored)).transpose()
    }

    /// Whether it is or was the own channel of a personal link.
    pub fn is_personal_channel(&self, channel: &str) -> Result<bool> {
        if check_name(channel).is_err() {
            return Ok(false);
        }
        // A restore may have left a token only its name.
        if let Some(token) = self.named(channel)?.filter(|it| it.digest.is_some() || it.is_personal()) {
            return Ok(token.is_personal());
        }
        // One that only the folder knows to be revoked still has its record.
        let ended = self.stored(channel)?.map(|stored| Token::parse(channel, stored)).transpose()?;
        let has_left = self.reader.lock().document(&leaver_mark(channel).0)?.is_some();
        let has_left = has_left || ended.is_some_and(|token| token.is_personal());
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
        self.standing()?;
        let documents = self.reader.lock().document_names(DOCUMENT_PREFIX)?;
        Ok(documents.into_iter().filter_map(|document| self.named(&document[DOCUMENT_PREFIX.len()..]).transpose()))
    }

    pub(crate) fn list(&self) -> Result<Vec<NamedToken>> {
        self.all()?.map(|token| token.map(NamedToken::of)).collect()
    }

    /// Listing the tokens reads every document, and within a term no further token is suspended.
    pub(crate) fn suspended_names(&self) -> Result<Vec<String>> {
        let (term, mut known) = (self.term()?, self.suspended.lock());
        let tokens: Vec<Token> = match known.take().filter(|(then, _)| Some(then) == term.as_ref()) {
            Some((_, names)) => names.iter().filter_map(|name| self.named(name).transpose()).collect::<Result<_>>()?,
            None => self.all()?.collect::<Result<_>>()?,
        };
        let names = Vec::from_iter(tokens.into_iter().filter(|token| token.is_suspended).map(|token| token.name));
        *known = term.map(|term| (term, names.clone()));
        Ok(names)
    }

    fn named(&self, name: &str) -> Result<Option<Token>> {
        let term = self.term()?;
        let Some(token) = self.stored(name)?.map(|stored| Token::parse(name, stored)).transpose()? else {
            return Ok(None);
        };
        let is_suspended = token.digest.is_none() || Some(&token.term) != term.as_ref();
        Ok((!self.has_ended_in_folder(&token.owner)?).then_some(Token { is_suspended, ..token }))
    }

    fn end_in_folder(&self, owner: &str) -> Result<()> {
        self.revocations.end(self.hash_of(owner))
    }

    fn has_ended_in_folder(&self, owner: &str) -> Result<bool> {
        self.revocations.has_ended(self.hash_of(owner))
    }

    /// It must confirm no guess at a name. An id sees to that, and a token of version 0.3 takes the office's key instead.
    fn hash_of(&self, owner: &str) -> blake3::Hash {
        match name_of(owner) == owner {
            true => blake3::keyed_hash(&self.bare_name_key, owner.as_bytes()),
            false => blake3::hash(owner.as_bytes()),
        }
    }

    /// `None` while the folder has a suspension that the store lacks.
    fn term(&self) -> Result<Option<String>> {
        let (Standing { term, suspensions }, _) = self.standing()?;
        Ok(self.revocations.suspensions()?.is_subset(&suspensions).then_some(term))
    }

    /// With the document's bytes.
    fn standing(&self) -> Result<(Standing, Option<Vec<u8>>)> {
        let stored = self.reader.lock().document(STANDING)?;
        ensure!(
            stored.is_some() || self.is_member,
            "the store has not taken the tokens in: see that its disk has room"
        );
        Ok((stored.as_deref().map(serde_json::from_slice).transpose()?.unwrap_or_default(), stored))
    }

    pub(super) fn sign_outs(&self, owner: Option<&str>) -> Result<Option<Vec<u8>>> {
        Ok(self.reader.lock().document(&sign_outs_document(owner))?)
    }

    fn stored(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.reader.lock().document(&document_of(name))?)
    }
}
