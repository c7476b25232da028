//! A file of which a recipient has only the first pieces. The office and its store both follow these rules, each on its own
//! copy of the cursor, so no ack tells of a file that the store would not show.

use super::{Content, Cursor};
use crate::{Ranges, Time};
use serde::{Deserialize, Serialize};
use splitmesh_sharing::Piece;
use std::ops::Range;

/// The last piece that has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfinished {
    pub piece: Piece,
    pub position: u64,
    pub seq: u64,
    /// In network time, if that was known.
    pub came_at: Option<Time>,
    /// Its deadline has passed by so long after that.
    pub keep_for: Time,
    /// The positions whose pieces have given their room to another file. They must come again before the last does.
    pub erased: Ranges,
    pub times_erased: u8,
    /// How far its pieces had then fallen behind the least rate. Only the office keeps it.
    #[serde(skip)]
    pub lag: Time,
}

impl Unfinished {
    pub fn positions(&self) -> Range<u64> {
        self.position - u64::from(self.piece.index)..self.position + 1
    }

    pub(crate) fn seq_at(&self, position: u64) -> u64 {
        self.seq - (self.position - position)
    }

    pub(crate) fn erased_bytes(&self) -> u64 {
        self.erased.count() * u64::from(Piece::LEN)
    }

    pub(crate) fn erase(&mut self) {
        (self.erased, self.times_erased) = (self.positions().into(), self.times_erased.saturating_add(1));
    }

    /// With those that are erased.
    pub(crate) fn bytes(&self) -> u64 {
        self.piece.offset() + u64::from(Piece::LEN)
    }
}

/// How the message that is due stands to the file before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fit {
    /// It is a message by itself, or a file's first piece.
    Begins,
    Continues,
    /// It is a piece whose file can never be whole.
    Stray,
}

impl Cursor {
    pub(crate) fn fit(&self, position: u64, seq: u64, piece: Option<Piece>, body_len: usize) -> Fit {
        let Some(piece) = piece else { return Fit::Begins };
        let follows = |last: &Unfinished| {
            (position.checked_sub(1), seq.checked_sub(1)) == (Some(last.position), Some(last.seq))
                && piece == Piece { index: last.piece.index + 1, ..last.piece }
        };
        match () {
            _ if !piece.describes(body_len) => Fit::Stray,
            _ if piece.index == 0 => Fit::Begins,
            _ if self.unfinished.as_deref().is_some_and(follows) => Fit::Continues,
            _ => Fit::Stray,
        }
    }

    /// For each message that has been delivered.
    pub(crate) fn note_piece(&mut self, position: u64, seq: u64, content: &Content, came_at: Option<Time>) {
        self.trail.follow(position, seq, &content.envelope);
        self.trail.run_at(position).into_iter().for_each(|run| self.recent.push(run));
        let inner = content.envelope.piece.filter(|piece| !piece.is_last());
        let keep_for = Time::from_secs(content.envelope.keep_for_s.unwrap_or(0));
        let (erased, times_erased) = self.unfinished.take().map(|it| (it.erased, it.times_erased)).unwrap_or_default();
        self.unfinished = inner.map(|piece| {
            Box::new(Unfinished { piece, position, seq, came_at, keep_for, erased, times_erased, lag: Time::ZERO })
        });
    }

    pub(crate) fn erased_bytes(&self) -> u64 {
        self.unfinished.as_ref().map_or(0, |last| last.erased_bytes())
    }

    /// Returns whether this is one of the erased pieces, which then is no more.
    pub(crate) fn refill(&mut self, seq: u64, content: &Content, came_at: Option<Time>) -> bool {
        let position = content.envelope.position.unwrap_or(seq);
        let Some(last) = self.unfinished.as_mut().filter(|last| last.erased.contains(position)) else { return false };
        let piece = Piece { index: (position - last.positions().start) as u16, ..last.piece };
        if seq != last.seq_at(position)
            || content.envelope.piece != Some(piece)
            || !piece.describes(content.own_len())
            || !self.trail.admits_again(position, content.envelope.digest(seq))
        {
            return false;
        }
        last.erased.remove(position..position + 1);
        last.came_at = came_at;
        self.note_author(&content.envelope);
        true
    }

    /// Its pieces count as lost, so that its sender frees their spares.
    pub(crate) fn drop_unfinished(&mut self) -> Option<Unfinished> {
        let unfinished = *self.unfinished.take()?;
        unfinished.positions().for_each(|position| self.lose(position));
        Some(unfinished)
    }

    /// A stray piece that was asked to be taken again had been reported delivered. Any other never was.
    pub(crate) fn pass_stray(&mut self, position: u64) {
        if position < self.next { self.lose(position) } else { self.skip_to(position + 1) }
    }
}
