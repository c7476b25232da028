//! A command as a log holds it: all that decides its effect, and none of its content.
//!
//! What is read back has empty keys, and bodies of zeros, which give only their lengths.

use super::{Content, Keying};
use crate::{Incarnation, MessageId};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use splitmesh_flow::Ledger;
use splitmesh_sharing::{Envelope, Key, MAX_BODY, Shape};
use std::sync::{Arc, LazyLock};

/// `routing` with the other's secret fields: those that tell of the content, and so may not enter a log.
pub fn with_secrets(routing: Envelope, secrets: &Envelope) -> Envelope {
    let Envelope { filename, content_type, subject, author, meta, part, old_piece, salt, .. } = secrets.clone();
    Envelope { filename, content_type, subject, author, meta, part, old_piece, salt, ..routing }
}

pub mod content {
    use super::*;

    /// Nothing writes to it, so it takes no memory.
    static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; 2 * MAX_BODY].into());

    pub fn serialize<S: Serializer>(Content { envelope, body }: &Content, serializer: S) -> Result<S::Ok, S::Error> {
        let routing = with_secrets(envelope.clone(), &Envelope::default());
        (routing.encode_with_commitment().map_err(ser::Error::custom)?, body.len()).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Content, D::Error> {
        let (routing, len) = <(Vec<u8>, usize)>::deserialize(deserializer)?;
        let envelope = Envelope::decode(&routing).filter(|_| len <= ZEROS.len());
        Ok(Content {
            envelope: envelope.ok_or_else(|| de::Error::custom("malformed content"))?,
            body: ZEROS.slice(..len),
        })
    }
}

/// A train has one ledger.
pub mod keyings {
    use super::*;

    type Keyings = Vec<(MessageId, Keying)>;

    pub fn serialize<S: Serializer>(keyings: &Keyings, serializer: S) -> Result<S::Ok, S::Error> {
        let each: Vec<_> =
            keyings.iter().map(|(id, keying)| (id, keying.sharing, keying.rescue, keying.shape)).collect();
        keyings.first().map(|(_, first)| (&*first.ledger, each)).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Keyings, D::Error> {
        let train = Option::<(Ledger, Vec<(MessageId, Incarnation, u8, Shape)>)>::deserialize(deserializer)?;
        let Some((ledger, each)) = train.map(|(ledger, each)| (Arc::new(ledger), each)) else { return Ok(Vec::new()) };
        let keying = |sharing, rescue, shape| Keying {
            sharing,
            rescue,
            patch_key: None,
            shape,
            ledger: ledger.clone(),
            key: Key::from_bytes(Vec::new()),
        };
        Ok(each.into_iter().map(|(id, sharing, rescue, shape)| (id, keying(sharing, rescue, shape))).collect())
    }
}
