use crate::MAX_BODY;

/// Why a message could not be split or joined. No variant holds message or key bytes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("n={n}, z={z}, k={k} is not a sharing: z and k must be at least 1, and z+k <= n <= {max}")]
    BadCounts { n: u16, z: u16, k: u16, max: u16 },
    #[error("codec {0} is unknown: the message comes from a newer splitmesh, so upgrade this office")]
    UnknownCodec(u8),
    #[error("no payload of a permitted size has {k} fragments of {share_len} bytes")]
    BadShareLen { k: u16, share_len: u32 },
    #[error("the message has {0} bytes and the limit is {MAX_BODY}: send it in parts")]
    BodyTooLarge(usize),
    #[error("the {field} has {len} bytes and the limit is 255: shorten it")]
    FieldTooLong { field: &'static str, len: usize },
    #[error("the message's own fields are refused: {0}")]
    BadMeta(String),
    #[error("the payload has {len} bytes but the sharing holds {capacity}: it was planned for another message")]
    PayloadDoesNotFit { len: usize, capacity: usize },
    #[error("the key has {len} bytes but the sharing needs {expected}: it was drawn for another sharing")]
    WrongKeyLen { len: usize, expected: usize },
    #[error("the key was drawn for another message, and would leak both")]
    KeyOfAnotherPayload,
    #[error("the random source failed, so nothing was shared: {0}")]
    Entropy(String),
    #[error("share {index} does not exist in a sharing of {n}")]
    IndexOutOfRange { index: u16, n: u16 },
    #[error("share {0} was given twice")]
    DuplicateIndex(u16),
    #[error("share {index} has {len} bytes, not {expected}")]
    WrongShareLen { index: u16, len: usize, expected: usize },
    #[error("{have} shares cannot rebuild a message that needs {needed}")]
    TooFewShares { have: usize, needed: usize },
    #[error("the rebuilt payload fails its digest: the shares are altered, or come from more than one sharing")]
    DigestMismatch,
    #[error("its sender has not signed it")]
    NotSigned,
    #[error("these sharings cannot travel as one train")]
    BadTrain,
    #[error("the recipient's key for sealed mail is malformed")]
    BadPublicKey,
    #[error("the sender's envelope is malformed")]
    MalformedEnvelope,
}
