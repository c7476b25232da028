//! The end of a log that a version from 0.4 to 0.7 wrote, and its place in this version's.

use super::segment::Segments;
use super::wal::{self, Base, Wal};
use crate::agreed::entry::{Command, Entry, LogId, Payload, Stamped, next_index};
use crate::codec::decode;
use bytes::Bytes;
use minicbor::Decode;
use std::collections::BTreeMap;
use std::io;

/// Every other kind of [`wal::Change`] decodes as `None`.
#[derive(Decode)]
#[allow(clippy::large_enum_variant, reason = "most are entries")]
enum Change {
    #[n(2)]
    Truncate(#[n(0)] u64),
    #[n(3)]
    SecondAppend(#[n(0)] Entry, #[n(1)] Option<LogId>),
    /// The proposals of this and the next have this version's form.
    #[n(4)]
    ThirdAppend(#[n(0)] Entry, #[n(1)] Option<LogId>),
    #[n(5)]
    FourthAppend(#[n(0)] Entry, #[n(1)] Option<LogId>),
}

/// The entries that lead on from `applied`, as far as `translate` can put their proposals into this version's form.
pub async fn tail(
    segments: &Segments,
    applied: Option<LogId>,
    mut translate: impl FnMut(&[u8]) -> Option<Bytes>,
) -> io::Result<Vec<Entry>> {
    let mut entries = BTreeMap::new();
    let loading = segments.load(|_, records| {
        for change in records.iter().filter_map(|record| decode(&record.bytes)) {
            let needs_translating = matches!(change, Change::SecondAppend(..));
            match change {
                Change::Truncate(index) => drop(entries.split_off(&index)),
                Change::SecondAppend(entry, previous)
                | Change::ThirdAppend(entry, previous)
                | Change::FourthAppend(entry, previous) => {
                    entries.split_off(&entry.id.index);
                    entries.insert(entry.id.index, (entry, previous, needs_translating));
                }
            }
        }
        Ok(())
    });
    loading.await?;
    let mut last = applied;
    let next = |(mut entry, previous, needs_translating): (Entry, _, bool)| {
        (last.replace(entry.id) == previous).then_some(())?;
        if let Payload::Command(Stamped { command: Command::Propose { items, .. }, .. }) = &mut entry.payload
            && needs_translating
        {
            items.iter_mut().try_for_each(|item| translate(&item.body).map(|body| item.body = body))?;
        }
        Some(entry)
    };
    Ok(entries.split_off(&next_index(applied)).into_values().map_while(next).collect())
}

/// Makes those entries the log's own, to be applied by this member alone. The earlier version then refuses the log.
pub async fn keep(segments: Segments, applied: Option<LogId>, tail: Vec<Entry>) -> io::Result<()> {
    let (mut wal, base, _) = Wal::open(segments).await?;
    let base = Base { purged: applied, alone_until: tail.last().map(|entry| entry.id), ..base };
    let mut last = applied;
    let appends = tail.into_iter().map(|entry| {
        let previous = last.replace(entry.id);
        wal::Change::Append(entry, previous)
    });
    wal.write(&Vec::from_iter([wal::Change::Base(base)].into_iter().chain(appends))).await
}
