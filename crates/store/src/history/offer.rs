//! What one store gives another of the old history that it [lacks](super::lacking).

use super::pack::{has_uncollected, index_rows};
use super::{SPAN, orders, rows};
use crate::database::{self, Database};
use crate::tables::keys::hour_of;
use crate::tables::rows::{Record, RecordKey};
use crate::upkeep::prune::{Expiring, forgotten_until};
use crate::{Error, Reader, Result, Store, rebuild};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// In one offer, and so in one commit, which mail waits behind. Fewer would write each page of the index more often.
const MOST_SPANS: u64 = if cfg!(test) { 2 } else { 64 };

/// It leaves out the spans that its store cannot speak for.
#[derive(Default, Serialize, Deserialize)]
pub struct Offer {
    spans: BTreeMap<u64, Span>,
    /// The last hour of which messages may have been forgotten.
    forgotten_until: Option<u32>,
}

#[derive(Default, Serialize, Deserialize)]
struct Span {
    state: State,
    #[serde(with = "serde_bytes")]
    block: Vec<u8>,
    has_uncollected: bool,
    index: Vec<[i64; 3]>,
    hours: BTreeSet<u32>,
}

/// The best comes last.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
enum State {
    #[default]
    Lost,
    Forgotten,
    Sound,
}

impl Offer {
    /// Keeps the better of each span.
    pub fn add(&mut self, other: Self) {
        self.forgotten_until = self.forgotten_until.max(other.forgotten_until);
        let worth = |span: &Span| (span.state, span.index.len());
        for (number, span) in other.spans {
            if self.spans.get(&number).is_none_or(|own| worth(own) < worth(&span)) {
                self.spans.insert(number, span);
            }
        }
    }

    pub fn speaks_for(&self, mut spans: Range<u64>) -> bool {
        spans.all(|number| self.spans.contains_key(&number))
    }

    pub fn has_loss(&self) -> bool {
        self.spans.values().any(|span| span.state == State::Lost)
    }
}

impl Database {
    fn offer(&self, spans: Range<u64>) -> Result<Offer> {
        let _snapshot = self.unchecked_transaction()?;
        let (lacking, accepted) = (self.lacking()?, self.totals()?.header.accepted);
        let mut offer = Offer { forgotten_until: forgotten_until(self)?.map(hour_of), ..Offer::default() };
        let mut unpacked = self.prepare_cached("SELECT 1 FROM sent WHERE ord BETWEEN ? AND ?")?;
        for number in spans.take(MOST_SPANS as usize).filter(|&it| it < accepted / SPAN && !lacking.contains(it)) {
            if unpacked.exists(orders(number).into_inner())? {
                continue;
            }
            let span = match self.span(number) {
                Ok(Some(span)) => span,
                Ok(None) if offer.forgotten_until.is_some() => Span { state: State::Forgotten, ..Span::default() },
                Err(error @ Error::Io(_)) => return Err(error),
                _ => Span { index: self.index_of_lost(number).unwrap_or_default(), ..Span::default() },
            };
            offer.spans.insert(number, span);
        }
        Ok(offer)
    }

    fn span(&self, number: u64) -> Result<Option<Span>> {
        let rows = rows(self, number)?;
        if rows.is_empty() {
            return Ok(None);
        }
        let mut block = self.prepare_cached("SELECT row FROM history WHERE span = ?")?;
        Ok(Some(Span {
            state: State::Sound,
            block: block.query_row([number], |row| row.get(0))?,
            has_uncollected: has_uncollected(&rows),
            index: index_rows(&self.cipher, &rows).into_iter().collect(),
            hours: rows.iter().map(|row| hour_of(row.changed)).collect(),
        }))
    }

    /// The index cannot be searched by span, so this looks under each mark.
    fn index_of_lost(&self, span: u64) -> Result<Vec<[i64; 3]>> {
        let sql = "WITH RECURSIVE each(one) AS (
                       SELECT min(recipient) FROM history_index UNION ALL
                       SELECT (SELECT min(recipient) FROM history_index WHERE recipient > one) FROM each WHERE one NOT NULL)
                   SELECT recipient, ord, seq FROM each CROSS JOIN history_index ON recipient = one AND ord BETWEEN ? AND ?";
        let mut select = self.prepare_cached(sql)?;
        let rows = select.query_map(orders(span).into_inner(), |row| Ok([row.get(0)?, row.get(1)?, row.get(2)?]))?;
        Ok(rows.collect::<rusqlite::Result<_>>()?)
    }
}

impl Reader {
    /// The spans to fetch next. The latest come first, since clients want those most.
    pub fn history_to_fetch(&self) -> Result<Option<Range<u64>>> {
        Ok(self.db.lacking()?.last().map(|last| last.start.max(last.end.saturating_sub(MOST_SPANS))..last.end))
    }

    /// Where its database has no sound block, it looks in the one that it had before its snapshot.
    pub fn offer_history(&self, spans: Range<u64>) -> Result<Offer> {
        let (mut offer, former) = (self.db.offer(spans.clone())?, self.dir.join(rebuild::FORMER));
        if (offer.has_loss() || !offer.speaks_for(spans.clone())) && former.join(database::FILE).try_exists()? {
            match Database::open(&former, self.db.cipher.clone()).and_then(|former| former.offer(spans)) {
                Err(error @ Error::Io(_)) => return Err(error),
                offered => offer.add(offered.unwrap_or_default()),
            }
        }
        Ok(offer)
    }
}

impl Store {
    /// Stores those of the spans that it lacks. One that the offer leaves out is lost. Returns whether it lacks more.
    pub fn take_history(&mut self, spans: Range<u64>, mut offer: Offer) -> Result<bool> {
        let (mut lacking, mut commit) = (self.db.lacking()?, self.begin()?);
        let (db, this_hour) = (&commit.store.db, hour_of(commit.now));
        for number in lacking.within(spans.clone()).flatten() {
            let Span { state, block, has_uncollected, index, mut hours } =
                offer.spans.remove(&number).unwrap_or_default();
            db.change("DELETE FROM history WHERE span = ?", [number])?;
            if state != State::Forgotten {
                db.change(
                    "INSERT INTO history VALUES (?, ?, ?)",
                    (number, has_uncollected || block.is_empty(), block),
                )?;
            }
            if state == State::Sound {
                db.note_runs(rows(db, number)?.iter())?;
            } else if state == State::Lost {
                tracing::warn!(span = number, "no member that answers has this block of settled messages");
                hours.insert(this_hour);
                index.is_empty().then(|| db.index_without_ids(number)).transpose()?;
            }
            index.into_iter().try_for_each(|row| db.add_to_index(row))?;
            for hour in hours {
                db.change("REPLACE INTO expiries VALUES (?, ?, ?)", (Expiring::Messages as u8, hour, number))?;
            }
        }
        offer.forgotten_until.map(|hour| commit.mark_forgotten(hour)).transpose()?;
        lacking.remove(spans);
        let lacks_more = !lacking.is_empty();
        commit.put_record(RecordKey::Lacking, lacks_more.then_some(Record::Lacking(lacking)))?;
        commit.finish()?;
        self.erase_former_if_whole().map(|()| lacks_more)
    }

    pub(crate) fn erase_former_if_whole(&self) -> Result<()> {
        let former = self.dir.join(rebuild::FORMER);
        if former.try_exists()? && self.db.lacking()?.is_empty() {
            self.syncer()?.sync()?;
            rebuild::destroy(&former).and_then(|()| std::fs::remove_dir(former))?;
        }
        Ok(())
    }

    /// For a member's store that goes on as a plain office's, with nobody left to ask.
    pub(crate) fn give_up_lacking_history(&mut self) -> Result<()> {
        if !self.db.lacking()?.is_empty() {
            let reader = self.reader()?;
            while let Some(spans) = reader.history_to_fetch()? {
                self.take_history(spans.clone(), reader.offer_history(spans)?)?;
            }
        }
        self.erase_former_if_whole()
    }
}
