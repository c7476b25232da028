//! The tables and rows of formats 1 and 2. Each row is under a plain checksum.

use super::format_5::{EpochState, HISTORY_TABLES, Header, Progress, SCHEMA};
use crate::cipher::{Cipher, TAG_LEN, encode};
use crate::content::bodies::read_at;
use crate::database::Schema;
use crate::{Error, Owner, Result};
use serde::Deserialize;
use splitmesh_flow::Exposure;
use splitmesh_protocol::store::{Content, RetryKey};
use splitmesh_protocol::{Incarnation, MessageId, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Envelope, Priority};
use std::fs::File;

const COMMON_TABLES: &str = "
    CREATE TABLE totals (row BLOB NOT NULL);
    CREATE TABLE outbox (ord INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, recipient INTEGER, stage INTEGER, row BLOB);
    CREATE TABLE settled (ord INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, recipient INTEGER, stage INTEGER, row BLOB);
    CREATE TABLE ledgers (ord INTEGER PRIMARY KEY, row BLOB);
    CREATE TABLE inbox (position INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, row BLOB);
    CREATE TABLE records (key BLOB PRIMARY KEY, row BLOB) WITHOUT ROWID;
";

/// What a backup of a released format is restored into, to be upgraded.
pub fn schema(format: u32) -> Option<Schema> {
    match format {
        1 => Some(Schema {
            format,
            tables: &["totals", "outbox", "settled", "ledgers", "retries", "inbox", "records"],
            sql: &[COMMON_TABLES, "CREATE TABLE retries (ord INTEGER PRIMARY KEY, key BLOB NOT NULL UNIQUE, row BLOB)"],
        }),
        2 => Some(Schema {
            format,
            tables: &[
                "totals",
                "outbox",
                "settled",
                "ledgers",
                "keys",
                "inbox",
                "records",
                "history",
                "history_index",
                "runs",
                "expiries",
                "forgotten_early",
            ],
            sql: &[COMMON_TABLES, HISTORY_TABLES],
        }),
        3..=5 => Some(Schema { format, ..SCHEMA }),
        6 | 7 => Some(Schema { format, ..crate::database::SCHEMA }),
        _ => None,
    }
}

#[derive(Deserialize)]
pub struct Totals {
    pub owner: Owner,
    pub running_time: Time,
    pub commits: u64,
    pub counts: Counts,
    pub records: u64,
}

/// Formats 1 to 3 have these in a row, among their totals.
#[derive(Clone, Copy, Deserialize)]
pub struct Counts {
    accepted: u64,
    received: u64,
    pub outbox_messages: u64,
    outbox_bytes: u64,
    pub inbox_messages: u64,
    inbox_bytes: u64,
}

impl Counts {
    pub fn header(self, epoch_state: EpochState, cipher: &Cipher) -> Header {
        let Self { accepted, received, outbox_messages, outbox_bytes, inbox_messages, inbox_bytes } = self;
        let (start, clock_offset, stream_key) = (None, None, cipher.stream_key());
        Header {
            accepted,
            received,
            outbox_messages,
            outbox_bytes,
            inbox_messages,
            inbox_bytes,
            start,
            epoch_state,
            clock_offset,
            stream_key,
        }
    }
}

#[derive(Deserialize)]
pub struct SentRow {
    pub id: MessageId,
    pub order: u64,
    pub progress: Progress,
    pub exposure: Option<Exposure>,
    pub accepted_at: u64,
    _payload_len: u32,
    pub deadline: Time,
    pub changed: Time,
    pub content: StoredContent,
    pub key: Option<Extent>,
}

#[derive(Deserialize)]
pub struct InboxRow {
    pub id: MessageId,
    pub position: u64,
    pub stored_by: Incarnation,
    pub redelivered: bool,
    pub content: StoredContent,
}

/// A row of format 1's table `retries`.
#[derive(Deserialize)]
pub struct RetryRow {
    pub key: [u8; 16],
    _id: MessageId,
    pub fingerprint: [u8; 16],
}

/// Reads a row of format 2's table `keys`.
pub fn retry_key(order: u64, row: &[u8]) -> Option<RetryKey> {
    let (key, fingerprint, checksum): (_, _, [u8; 8]) = postcard::from_bytes(row).ok()?;
    let is_sound = blake3::hash(&encode(&(order, key, fingerprint))).as_bytes().starts_with(&checksum);
    is_sound.then_some(RetryKey { key, fingerprint })
}

impl SentRow {
    pub fn settled(self) -> crate::SentRow {
        let Self { id, order, progress, exposure, accepted_at, changed, content, .. } = self;
        let (channel, priority, bytes, content) = (None, Priority::default(), content.body.len, None);
        crate::SentRow {
            id,
            order,
            progress,
            exposure,
            accepted_at,
            channel,
            priority,
            bytes,
            changed,
            content,
            is_held: false,
            author: Default::default(),
            piece: None,
            rejection: None,
            times: Default::default(),
            parcels: Vec::new(),
            bytes_arrived: None,
        }
    }
}

/// `len` bytes, and their checksum after them.
#[derive(Clone, Copy, Deserialize)]
pub struct Extent {
    offset: u64,
    pub len: u32,
}

/// A body, and straight after it the envelope, if that says anything.
#[derive(Clone, Copy, Deserialize)]
pub struct StoredContent {
    pub body: Extent,
    envelope_len: u16,
}

#[derive(Clone, Copy)]
enum Part {
    Body,
    Envelope,
    Key,
}

pub struct BodyFile(pub File);

impl BodyFile {
    pub fn key(&self, id: MessageId, key: Extent) -> Result<Vec<u8>> {
        self.read(id, Part::Key, key)
    }

    pub fn content(&self, id: MessageId, StoredContent { body, envelope_len }: StoredContent) -> Result<Content> {
        let mut envelope = Envelope::default();
        if envelope_len > 0 {
            let extent =
                Extent { offset: body.offset + u64::from(body.len) + TAG_LEN as u64, len: envelope_len.into() };
            (envelope.filename, envelope.content_type) =
                postcard::from_bytes(&self.read(id, Part::Envelope, extent)?)
                    .map_err(|_| Error::damaged(format!("the envelope of message {id} is malformed")))?;
        }
        Ok(Content { envelope, body: self.read(id, Part::Body, body)?.into() })
    }

    fn read(&self, id: MessageId, part: Part, extent: Extent) -> Result<Vec<u8>> {
        let mut bytes = vec![0; extent.len as usize + TAG_LEN];
        read_at(&self.0, &mut bytes, extent.offset, format_args!("message {id}"))?;
        let (checksum, mut key) = (bytes.split_off(extent.len as usize), [part as u8; 32]);
        key[..24].copy_from_slice(&id_column(id));
        let is_sound = blake3::keyed_hash(&key, &bytes).as_bytes().starts_with(&checksum);
        is_sound.then_some(bytes).ok_or_else(|| Error::checksum(&format!("message {id}")))
    }
}

fn id_column(id: MessageId) -> Vec<u8> {
    [&id.from.0.to_be_bytes()[..], &id.to.0.to_be_bytes(), &id.incarnation.0.to_be_bytes(), &id.seq.to_be_bytes()]
        .concat()
}

pub fn id_from_column(column: [u8; 24]) -> MessageId {
    let number = |at: std::ops::Range<usize>| column[at].iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
    let office = |at| OfficeId(number(at) as u32);
    MessageId { from: office(0..4), to: office(4..8), incarnation: Incarnation(number(8..16)), seq: number(16..24) }
}
