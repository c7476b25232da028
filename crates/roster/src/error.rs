//! Why an update, a signing request or a file was refused.

use crate::{OfficeId, PublicKey};
use splitmesh_flow::{OperatorId, Slot};
use std::path::PathBuf;
use std::{fmt, io};

/// Whose signature an update needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signer {
    Root,
    Delegate,
    Operator(OperatorId),
    Office(OfficeId),
}

impl fmt::Display for Signer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Root => f.write_str("the root"),
            Self::Delegate => f.write_str("the delegate"),
            Self::Operator(id) => write!(f, "operator {}", id.0),
            Self::Office(id) => write!(f, "office {}", id.0),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("an update from {0} builds on others that this roster lacks: bring the roster up to date first")]
    Gap(Signer),
    #[error("version {version} from {signer} is old: this roster has since moved past it")]
    Outdated { signer: Signer, version: u32 },
    #[error("the root signed two different charters as version {0}")]
    Fork(u32),
    #[error("the update is not signed by {0} of this network")]
    BadSignature(Signer),
    #[error("the charter needs {need} root signatures and has {have}")]
    NoQuorum { have: usize, need: usize },
    #[error("the relay did not countersign this entry for slot {0} of this network")]
    NotCountersigned(Slot),
    #[error("one key in two slots: {key} already holds slot {slot}, so make the relay a new key")]
    KeyInTwoSlots { key: PublicKey, slot: Slot },
    #[error("the roster does not give the key {0} the right to sign this")]
    NotASigner(PublicKey),
    #[error("{0} has signed more than a node keeps for one key. If that key was stolen, have the root disown it")]
    Excessive(Signer),
    #[error("this belongs to another network")]
    OtherNetwork,
    #[error("{0}")]
    Invalid(String),
    #[error("roster format {0} is not one that this version of splitmesh reads: upgrade it")]
    Format(u8),
    #[error("not a whole roster file ({0}): get a fresh copy")]
    Damaged(&'static str),
    #[error("it is encrypted under an office's own key: get a plain copy with `splitmesh roster export`")]
    Encrypted,
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: Box<Error> },
    #[error("{0}")]
    Io(io::Error),
    #[error("the operating system's random generator failed: {0}")]
    Entropy(getrandom::Error),
}

impl Error {
    /// Earlier updates are missing, so this one may apply after them.
    pub fn is_gap(&self) -> bool {
        matches!(self, Self::Gap(_))
    }

    /// The update was overtaken. An honest peer that lags can send one.
    pub fn is_outdated(&self) -> bool {
        matches!(self, Self::Outdated { .. })
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

/// Returns [`Error::Invalid`] with the message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Error::Invalid(format!($($message)+)));
        }
    };
}
pub(crate) use require;
