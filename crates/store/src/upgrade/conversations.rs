//! The released formats' records of conversations, as cursors, contacts and starts.

use super::format_5::{self, Contact, Cursor, Era, Record, Start};
use crate::{Error, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use splitmesh_protocol::{Incarnation, QueueId, Ranges, Stream};
use splitmesh_roster::OfficeId;
use std::collections::BTreeSet;

/// With an incarnation, a recipient's place in that sender's mail. Without, a sender's notes on that recipient.
pub type RecordKey = (OfficeId, Option<Incarnation>);

/// The record of the office's own starts, in format 2.
const STARTS: RecordKey = (OfficeId(u32::MAX), None);

/// A boot and the time since, by which format 2 ordered starts.
type Uptime = ([u8; 8], u64);

/// The fields that follow these have no use now.
#[derive(Deserialize)]
struct Place {
    rank: u64,
    next: u64,
    passed: Ranges,
    known_from: u64,
}

#[derive(Deserialize)]
enum PlaceRecord {
    First(Place),
    Second(Place),
}

#[derive(Deserialize)]
enum NotesRecord {
    First { their_run: Option<Incarnation>, doubts: Vec<(Incarnation, u64)>, recent_runs: Vec<Incarnation> },
}

#[derive(Deserialize)]
struct OldStart {
    run: Incarnation,
    _uptime: Option<Uptime>,
    had_mail: bool,
    _heard_of: Vec<Incarnation>,
}

#[derive(Deserialize)]
enum StartsRecord {
    Unused,
    First(Vec<OldStart>),
}

#[derive(Default)]
pub struct Conversations {
    /// Each with whether it had mail, oldest first.
    listed: Vec<(Incarnation, bool)>,
    /// Format 1 listed no starts, so the notes and the outbox are all that name them.
    in_notes: Vec<Incarnation>,
    in_outbox: Vec<Incarnation>,
}

fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T> {
    postcard::from_bytes(value).map_err(|_| Error::damaged("a record of a conversation is malformed"))
}

impl Conversations {
    /// For each unsettled message, in order.
    pub fn note_outgoing(&mut self, run: Incarnation) {
        if self.in_outbox.last() != Some(&run) {
            self.in_outbox.push(run);
        }
    }

    pub fn convert(&mut self, key: RecordKey, value: &[u8]) -> Result<Option<(format_5::RecordKey, Record)>> {
        Ok(match key {
            STARTS => {
                if let StartsRecord::First(starts) = decode(value)? {
                    self.listed = starts.into_iter().map(|start| (start.run, start.had_mail)).collect();
                }
                None
            }
            (peer, None) => {
                let NotesRecord::First { their_run, doubts, recent_runs } = decode(value)?;
                self.in_notes.extend(recent_runs);
                let doubts = doubts.into_iter().map(|(run, below)| (Stream::DEFAULT, run, below)).collect();
                let contact = Contact { incarnation: their_run, offered_by: u64::MAX, doubts, ..Contact::default() };
                Some((format_5::RecordKey::Contact(peer), Record::Contact(peer, contact)))
            }
            (peer, Some(incarnation)) => {
                let (PlaceRecord::First(place) | PlaceRecord::Second(place)) = decode(value)?;
                // One with no rank only marked mail as overtaken, which the ranks of the others now show.
                let queue = QueueId { peer, stream: Stream::DEFAULT, incarnation };
                (place.rank > 0).then(|| (format_5::RecordKey::Cursor(queue), Record::Cursor(queue, place.into())))
            }
        })
    }

    /// Oldest first. One that is named only in notes has no mail left to send, so it goes before all that have.
    pub fn starts(self) -> Vec<Start> {
        let mut placed: BTreeSet<_> = self.listed.iter().map(|(run, _)| *run).collect();
        let mut unplaced = |runs: &[Incarnation]| -> Vec<_> {
            runs.iter().filter(|run| placed.insert(**run)).map(|run| (*run, true)).collect()
        };
        let (last, first) = (unplaced(&self.in_outbox), unplaced(&self.in_notes));
        let start = |(number, (incarnation, had_mail))| Start {
            number,
            incarnation,
            era: Era::default(),
            had_mail: had_mail || self.in_outbox.contains(&incarnation),
            stopped_cleanly: false,
        };
        (0..).zip([first, self.listed.clone(), last].concat()).map(start).collect()
    }
}

impl From<Place> for Cursor {
    fn from(Place { rank, next, passed, known_from }: Place) -> Self {
        let last_seq = Ranges::from(0..next).difference(&passed).end().saturating_sub(1);
        Self { next, skipped: passed, known_from, rank, last_seq, channel: Some(Stream::DEFAULT), ..Self::default() }
    }
}
