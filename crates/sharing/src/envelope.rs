//! What travels secretly beside a body: a list of fields, `kind: u8 | length: u8 | value`.
//!
//! A reader skips the kinds that it does not know. A field that has its default is left out.

use crate::{Commitment, Error, Meta, Piece, Salt};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU16;

/// The channel of the messages that carry sealed mail to a mailbox and on from it. No client can name it.
pub const PARCELS: &str = "\0";

const FIELD_HEADER_LEN: usize = 2;
const FILENAME: u8 = 1;
const CONTENT_TYPE: u8 = 2;
const SUBJECT: u8 = 3;
const CHANNEL: u8 = 4;
const PRIORITY: u8 = 5;
const POSITION: u8 = 6;
const SENT_AT: u8 = 7;
const PART: u8 = 8;
const OLD_PIECE: u8 = 9;
const STREAM: u8 = 12;
const PIECE: u8 = 14;
const KEEP_FOR: u8 = 15;
const PASSWORD: u8 = 16;
const ORIGIN: u8 = 20;
const UNDATED_AT: u8 = 21;
const AUTHOR: u8 = 22;
/// The one kind that may come again: its values are joined.
const META: u8 = 23;
const EXPANDED_LEN: u8 = 24;
const SALT: u8 = 25;
const LINK: u8 = 26;
const COMMITMENT: u8 = 27;

/// Orders turns on a link. The most pressing sorts first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    Urgent,
    #[default]
    Normal,
    Bulk,
}

impl Priority {
    /// In order, so that `priority as usize` is an index into it.
    pub const ALL: [Self; 3] = [Self::Urgent, Self::Normal, Self::Bulk];
}

/// What the sender says about a body. The recipient must treat it as untrusted text.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Envelope {
    pub filename: Option<String>,
    pub content_type: Option<String>,
    pub subject: Option<String>,
    /// The name of the scoped token that sent it.
    pub author: Option<String>,
    pub meta: Meta,
    /// `None` is the default channel.
    pub channel: Option<String>,
    pub priority: Priority,
    /// The number under which its sender speaks of its channel outside the shares. `None` if that follows from the name.
    pub stream: Option<u64>,
    /// Its place among the messages of its channel and priority, unless that is the number in its id.
    pub position: Option<u64>,
    /// When its office accepted it, in milliseconds since 1970.
    pub sent_at_ms: Option<u64>,
    /// Its office's running time then, in milliseconds, if that date is not known to be right.
    pub undated_at_ms: Option<u64>,
    /// The same in all that one start of an office accepts for one recipient. A thief of its key does not know it.
    pub password: Option<u64>,
    pub origin: Option<Origin>,
    /// `None` for parcels, and for mail from before version 0.7.
    pub salt: Option<Salt>,
    /// It is neither stored nor sent. Each end [works it out](Self::commit) from the content.
    pub commitment: Option<Commitment>,
    /// The [digest](Self::digest) of the message before it in its queue. `None` if its sender had word of all those.
    pub link: Option<u64>,
    /// The body is [compressed](crate::compress), and was this long.
    pub expanded_len: Option<u32>,
    pub part: Option<Part>,
    pub piece: Option<Piece>,
    /// For a piece that is not the last: the time to its deadline when it was accepted, in seconds.
    pub keep_for_s: Option<u64>,
    /// Version 0.5 marked its pieces so. It decides nothing, but a keyed message must keep its bytes.
    pub old_piece: Option<[u64; 3]>,
}

/// Where in its life the sender's office accepted a message. Under one key it only rises, unless a disk goes back or is copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// Tells the few keys that one office has had apart.
    pub key: NonZeroU16,
    pub epoch: u32,
    /// Counts the store's starts.
    pub start: u32,
}

/// Marks one of several messages that a person wrote as one letter: its text, or one of its files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Random, and the same for all of the letter's parts.
    pub letter: u64,
    pub index: u16,
    pub count: u16,
}

impl Envelope {
    pub fn of_parcel(priority: Priority) -> Self {
        Self { channel: Some(PARCELS.into()), priority, ..Self::default() }
    }

    pub fn is_parcel(&self) -> bool {
        self.channel.as_deref() == Some(PARCELS)
    }

    /// The length that clients know, for a body that is stored in so many bytes.
    pub fn own_len(&self, stored_len: usize) -> usize {
        self.expanded_len.map_or(stored_len, |len| len as usize)
    }

    pub fn validate(&self) -> Result<(), Error> {
        self.encode().map(drop)
    }

    fn for_each_field(&self, mut visit: impl FnMut(u8, &'static str, &[u8])) {
        let texts = [
            (FILENAME, "file name", &self.filename),
            (CONTENT_TYPE, "content type", &self.content_type),
            (SUBJECT, "subject", &self.subject),
            (CHANNEL, "channel", &self.channel),
            (AUTHOR, "author", &self.author),
        ];
        for (kind, name, text) in texts {
            text.iter().for_each(|text| visit(kind, name, text.as_bytes()));
        }
        if self.priority != Priority::default() {
            visit(PRIORITY, "priority", &[self.priority as u8]);
        }
        let numbers = [
            (POSITION, "position", self.position),
            (SENT_AT, "time", self.sent_at_ms),
            (UNDATED_AT, "running time", self.undated_at_ms),
            (STREAM, "stream", self.stream),
            (KEEP_FOR, "time to keep", self.keep_for_s),
            (PASSWORD, "password", self.password),
            (LINK, "link", self.link),
        ];
        for (kind, name, number) in numbers {
            number.iter().for_each(|number| visit(kind, name, &number.to_le_bytes()));
        }
        self.expanded_len.iter().for_each(|len| visit(EXPANDED_LEN, "length", &len.to_le_bytes()));
        self.salt.iter().for_each(|salt| visit(SALT, "salt", salt));
        self.origin.iter().for_each(|origin| visit(ORIGIN, "origin", &to_varints(origin)));
        self.part.iter().for_each(|part| visit(PART, "part", &to_varints(part)));
        self.old_piece.iter().for_each(|piece| visit(OLD_PIECE, "piece", &to_varints(piece)));
        self.piece.iter().for_each(|piece| visit(PIECE, "piece", &to_varints(piece)));
        self.meta.encoded().as_bytes().chunks(u8::MAX.into()).for_each(|chunk| visit(META, "meta", chunk));
    }

    pub(crate) fn encoded_len(&self) -> usize {
        let mut len = 0;
        self.for_each_field(|_, _, value| len += FIELD_HEADER_LEN + value.len());
        len
    }

    /// These bytes are shared, so they never change for a stored message.
    pub fn encode(&self) -> Result<Vec<u8>, Error> {
        let (mut bytes, mut too_long) = (Vec::new(), None);
        self.for_each_field(|kind, field, value| match u8::try_from(value.len()) {
            Ok(len) => bytes.extend([kind, len].iter().chain(value)),
            Err(_) => too_long = Some(Error::FieldTooLong { field, len: value.len() }),
        });
        too_long.map_or(Ok(bytes), Err)
    }

    /// For a reader that will not have the content.
    pub fn encode_with_commitment(&self) -> Result<Vec<u8>, Error> {
        let mut bytes = self.encode()?;
        if let Some(value) = self.commitment.as_ref().map(to_varints) {
            bytes.extend([COMMITMENT, value.len() as u8].into_iter().chain(value));
        }
        Ok(bytes)
    }

    /// `None` if a field is cut short, malformed or given twice.
    pub fn decode(mut bytes: &[u8]) -> Option<Envelope> {
        let (mut envelope, mut seen, mut meta) = (Envelope::default(), 0u32, Vec::new());
        while let [kind, len, rest @ ..] = bytes {
            let value;
            (value, bytes) = rest.split_at_checked(usize::from(*len))?;
            let text = || str::from_utf8(value).ok().map(str::to_owned);
            let number = || value.try_into().ok().map(u64::from_le_bytes);
            match (*kind, value) {
                (FILENAME, _) => envelope.filename = Some(text()?),
                (CONTENT_TYPE, _) => envelope.content_type = Some(text()?),
                (SUBJECT, _) => envelope.subject = Some(text()?),
                (CHANNEL, _) => envelope.channel = Some(text()?),
                (PRIORITY, [priority]) => envelope.priority = *Priority::ALL.get(usize::from(*priority))?,
                (PRIORITY, _) => return None,
                (POSITION, _) => envelope.position = Some(number()?),
                (STREAM, _) => envelope.stream = Some(number()?),
                (KEEP_FOR, _) => envelope.keep_for_s = Some(number()?),
                (PASSWORD, _) => envelope.password = Some(number()?),
                (SALT, _) => envelope.salt = Some(value.try_into().ok()?),
                (LINK, _) => envelope.link = Some(number()?),
                (COMMITMENT, _) => envelope.commitment = Some(postcard::from_bytes(value).ok()?),
                (SENT_AT, _) => envelope.sent_at_ms = Some(number()?),
                (UNDATED_AT, _) => envelope.undated_at_ms = Some(number()?),
                (ORIGIN, _) => envelope.origin = Some(postcard::from_bytes(value).ok()?),
                (PART, _) => envelope.part = Some(postcard::from_bytes(value).ok()?),
                (OLD_PIECE, _) => envelope.old_piece = Some(postcard::from_bytes(value).ok()?),
                (PIECE, _) => envelope.piece = Some(postcard::from_bytes(value).ok()?),
                (EXPANDED_LEN, _) => envelope.expanded_len = Some(u32::from_le_bytes(value.try_into().ok()?)),
                (AUTHOR, _) => envelope.author = Some(text()?),
                (META, _) => {
                    meta.extend(value);
                    continue;
                }
                _ => continue,
            }
            if seen & 1 << kind != 0 {
                return None;
            }
            seen |= 1 << kind;
        }
        envelope.meta = Meta::decode(&meta)?;
        bytes.is_empty().then_some(envelope)
    }
}

fn to_varints(numbers: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(numbers).expect("numbers always encode")
}
