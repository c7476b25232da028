use crate::agreed::entry::MemberId;
use std::io;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen for the other members on {0}: {1}")]
    Listen(String, io::Error),
    #[error("the group's log: {0}")]
    Disk(#[from] io::Error),
    #[error("member {0} does not answer")]
    Unreachable(MemberId),
    #[error("no member answers at {}", .0.join(" or "))]
    NobodyAnswers(Vec<String>),
    #[error("{0}")]
    Refused(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// It took no effect.
    #[error("this member is not serving")]
    NotServing,
    #[error("this member stopped serving, and cannot tell whether it took effect")]
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this member is not serving")]
pub struct NotServing;
