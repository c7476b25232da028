//! What the office and its clients ask of the store.

use crate::store::DocumentEdit;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Admission, Change, Command, Load, Refusal};
use tokio::sync::oneshot;

/// There are admissions only for `Accept`.
pub type Answer = Result<Vec<Admission>, Failure>;

#[allow(clippy::large_enum_variant, reason = "most requests are commands")]
pub enum Request {
    Apply(Command),
    /// A member's later commands are issued under this deal.
    Deal(u32),
    Load(Load),
    Client(Client),
    /// A reader found that this inbox message's checksum is wrong.
    Damaged(MessageId),
    /// With `is_clean`, the office has issued its last command.
    Stop {
        is_clean: bool,
    },
}

pub struct Client {
    pub wish: Wish,
    /// Whatever keeps the request's memory charged. It is dropped once the office has taken the content.
    pub memory: Box<dyn Send>,
    pub reply: Option<oneshot::Sender<Answer>>,
}

pub enum Wish {
    Apply(Box<Command>),
    EditDocuments(Vec<DocumentEdit>),
}

/// Why a client's request was not carried out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    Refused(Refusal),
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

impl Wish {
    pub(super) fn is_accept(&self) -> bool {
        matches!(self, Self::Apply(command) if matches!(**command, Command::Accept(_)))
    }
}

/// `changes` are those of one wish.
pub fn answer_from(changes: &[Change]) -> Answer {
    match changes.first() {
        Some(Change::Refused(refusal)) => Err(Failure::Refused(refusal.clone())),
        Some(Change::Accepted(admissions)) => Ok(admissions.clone()),
        _ => Ok(Vec::new()),
    }
}
