//! What the office and its clients ask of the store.

use serde::{Deserialize, Serialize};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Admission, Command, Load, Refusal};
use splitmesh_store::{self as store, Commit, DocumentEdit};
use tokio::sync::oneshot;

/// There are admissions only for `Accept`.
pub type Answer = Result<Vec<Admission>, Failure>;

#[allow(clippy::large_enum_variant, reason = "most requests are commands")]
pub enum Request {
    Apply(Command),
    /// A member's later commands are issued under this version of the shard map.
    MapVersion(u32),
    Load(Load),
    Client(Client),
    /// A reader found that this inbox message's checksum is wrong.
    Damaged(MessageId),
    /// A reader has worked out a bad block of some content.
    Mend(splitmesh_store::Worn),
    /// With `is_clean`, the office has issued its last command.
    Stop {
        is_clean: bool,
    },
}

pub struct Client {
    pub operation: Operation,
    pub provided: Vec<Precondition>,
    /// Whatever keeps the request's memory charged. It is dropped once the office has taken the content.
    pub memory: Box<dyn Send>,
    pub reply: Option<oneshot::Sender<Answer>>,
}

/// A write takes effect only if this note is still as it was read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Precondition {
    name: String,
    /// `None` if there was none.
    hash: Option<[u8; 32]>,
}

impl Precondition {
    pub fn new(name: String, bytes: Option<&[u8]>) -> Self {
        Self { name, hash: bytes.map(|bytes| blake3::hash(bytes).into()) }
    }
}

/// It is serialized without its content, and by position, so new variants go at the end.
#[derive(Clone, Serialize, Deserialize)]
pub enum Operation {
    Apply(Box<Command>),
    EditDocuments(#[serde(with = "names_only")] Vec<DocumentEdit>),
    /// Documents that hold no content, and so travel in the log.
    Note(Vec<DocumentEdit>),
}

/// Why a client's request was not carried out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    Refused(Refusal),
    /// A precondition no longer held.
    Outdated,
    Damaged(String),
    /// The disk failed, and the request took no effect.
    Disk(String),
    /// The disk failed in the commit, and the request may yet prove to have taken effect.
    OutcomeUnknown(String),
    /// This member is cut off from the others, or is catching up.
    NotServing {
        may_have_effect: bool,
    },
}

impl Operation {
    /// `apply` passes a command through the applier to the commit.
    pub fn carry_out<'a>(
        &self,
        provided: &[Precondition],
        commit: &mut Commit<'a>,
        apply: impl FnOnce(&mut Commit<'a>, &Command) -> store::Result<Result<Vec<Admission>, Refusal>>,
    ) -> store::Result<Answer> {
        for Precondition { name, hash } in provided {
            if !commit.note_has_hash(name, *hash)? {
                return Ok(Err(Failure::Outdated));
            }
        }
        let refusal = match self {
            Self::Note(edits) => commit.edit_notes(edits).map(|()| None)?,
            Self::EditDocuments(edits) => commit.edit_documents(edits)?,
            Self::Apply(command) => return Ok(apply(commit, command)?.map_err(Failure::Refused)),
        };
        Ok(refusal.map_or(Ok(Vec::new()), |refusal| Err(Failure::Refused(refusal))))
    }

    pub(super) fn is_accept(&self) -> bool {
        matches!(self, Self::Apply(command) if command.drafts().is_some())
    }
}

mod names_only {
    use super::DocumentEdit;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(edits: &[DocumentEdit], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(edits.iter().map(|(name, bytes)| (name, bytes.is_some())))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<DocumentEdit>, D::Error> {
        let names = Vec::<(String, bool)>::deserialize(deserializer)?;
        Ok(names.into_iter().map(|(name, is_put)| (name, is_put.then(Vec::new))).collect())
    }
}
