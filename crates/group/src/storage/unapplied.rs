//! What a stopped member's log has that its replica lacks. It reads the log of any version.

use super::segment::Segments;
use crate::agreed::checkpoint::Checkpoint;
use crate::agreed::entry::{LogId, ProposalId, Session, next_index};
use crate::codec::decode;
use minicbor::Decode;
use std::collections::BTreeMap;
use std::io;

/// As much of [`super::wal::Change`] and its entries as tells a proposal or a change of members. Every other variant decodes as `None`.
#[derive(Decode)]
enum Change {
    #[n(0)]
    Base(#[n(0)] Base),
    #[n(1)]
    FirstAppend(#[n(0)] Entry),
    #[n(2)]
    Truncate(#[n(0)] u64),
    #[n(3)]
    SecondAppend(#[n(0)] Entry),
    #[n(4)]
    ThirdAppend(#[n(0)] Entry),
    #[n(5)]
    FourthAppend(#[n(0)] Entry),
    #[n(6)]
    Append(#[n(0)] Entry),
}

/// With the last entry that has been purged.
#[derive(Decode)]
struct Base(#[n(1)] Option<LogId>);

#[derive(Decode)]
struct Entry(#[n(0)] LogId, #[n(1)] Option<Payload>);

#[derive(Decode)]
enum Payload {
    #[n(1)]
    Membership,
    #[n(2)]
    Command(#[n(0)] Stamped),
}

#[derive(Decode)]
struct Stamped(#[n(1)] Option<Command>);

#[derive(Decode)]
enum Command {
    #[n(0)]
    Propose(#[n(0)] ProposalId),
}

/// How a stopped member's replica stands.
pub struct Standing {
    /// Of its group, as far as the replica knows.
    pub members: usize,
    /// Entries with proposals that its log has beyond it.
    pub unapplied: usize,
    /// Its log has purged nothing that it lacks.
    pub can_catch_up: bool,
}

pub async fn standing(segments: &Segments, checkpoint: &[u8]) -> io::Result<Standing> {
    let checkpoint = decode::<Checkpoint>(checkpoint).ok_or_else(unknown)?;
    let unapplied = beyond(segments, &checkpoint).await?.iter().filter(|(_, session)| session.is_some()).count();
    let can_catch_up = base(segments).await?.is_some_and(|base| next_index(base.0) <= next_index(checkpoint.applied));
    Ok(Standing { members: checkpoint.membership.addresses.len(), unapplied, can_catch_up })
}

/// `None` if there is no log.
async fn base(segments: &Segments) -> io::Result<Option<Base>> {
    let mut last = None;
    let loading = segments.load(|_, records| {
        for record in records {
            if let Change::Base(base) = decode(&record.bytes).ok_or_else(unknown)? {
                last = Some(base);
            }
        }
        Ok(())
    });
    loading.await?;
    Ok(last)
}

/// The last proposal or change of members that the replica lacks, and that could take effect.
pub async fn last_that_matters(segments: &Segments, checkpoint: Option<&[u8]>) -> io::Result<Option<LogId>> {
    let checkpoint = checkpoint.map_or(Some(Checkpoint::default()), decode).ok_or_else(unknown)?;
    let has_ended = |session: Session| {
        session.era == checkpoint.era()
            && session.view <= checkpoint.view
            && checkpoint.next_sequence(session).is_none()
    };
    let entries = beyond(segments, &checkpoint).await?;
    Ok(entries.into_iter().rfind(|(_, session)| !session.is_some_and(has_ended)).map(|(id, _)| id))
}

fn unknown() -> io::Error {
    io::Error::other("a later version wrote this log")
}

/// The proposals, each with its session, and the changes of members.
async fn beyond(segments: &Segments, checkpoint: &Checkpoint) -> io::Result<Vec<(LogId, Option<Session>)>> {
    let mut entries = BTreeMap::new();
    let loading = segments.load(|_, records| {
        for record in records {
            match decode(&record.bytes).ok_or_else(unknown)? {
                Change::Base(_) => {}
                Change::Truncate(index) => drop(entries.split_off(&index)),
                Change::FirstAppend(Entry(id, payload))
                | Change::SecondAppend(Entry(id, payload))
                | Change::ThirdAppend(Entry(id, payload))
                | Change::FourthAppend(Entry(id, payload))
                | Change::Append(Entry(id, payload)) => {
                    entries.split_off(&id.index);
                    let session = match payload {
                        Some(Payload::Command(Stamped(Some(Command::Propose(first))))) => Some(first.session),
                        Some(Payload::Membership) => None,
                        _ => continue,
                    };
                    entries.insert(id.index, (id, session));
                }
            }
        }
        Ok(())
    });
    loading.await?;
    Ok(entries.split_off(&next_index(checkpoint.applied)).into_values().collect())
}
