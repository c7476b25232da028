//! What a stopped member's log has that its replica lacks. It reads the log of any version.

use super::segment::Segments;
use crate::checkpoint::Checkpoint;
use crate::codec::decode;
use crate::entry::{LogId, next_index};
use minicbor::Decode;
use std::collections::BTreeSet;
use std::io;

/// As much of [`super::wal::Change`] and its entries as tells a proposal. Every other variant decodes as `None`.
#[derive(Decode)]
enum Change {
    #[n(0)]
    Base,
    #[n(1)]
    OldAppend(#[n(0)] Entry),
    #[n(2)]
    Truncate(#[n(0)] u64),
    #[n(3)]
    Append(#[n(0)] Entry),
}

#[derive(Decode)]
struct Entry(#[n(0)] LogId, #[n(1)] Option<Payload>);

#[derive(Decode)]
enum Payload {
    #[n(2)]
    Command(#[n(0)] Stamped),
}

#[derive(Decode)]
struct Stamped(#[n(1)] Option<Command>);

#[derive(Decode)]
enum Command {
    #[n(0)]
    Propose,
}

/// How a stopped member's replica stands.
pub struct Standing {
    /// Of its group, as far as the replica knows.
    pub members: usize,
    /// Entries with proposals that its log has beyond it.
    pub unapplied: usize,
}

pub async fn standing(segments: &Segments, checkpoint: &[u8]) -> io::Result<Standing> {
    let unknown = || io::Error::other("a later version wrote this log");
    let (checkpoint, mut proposals) = (decode::<Checkpoint>(checkpoint).ok_or_else(unknown)?, BTreeSet::new());
    let loading = segments.load(|_, records| {
        for record in records {
            match decode(&record.bytes).ok_or_else(unknown)? {
                Change::Base => {}
                Change::Truncate(index) => drop(proposals.split_off(&index)),
                Change::OldAppend(Entry(id, payload)) | Change::Append(Entry(id, payload)) => {
                    proposals.split_off(&id.index);
                    let is_proposal = matches!(payload, Some(Payload::Command(Stamped(Some(Command::Propose)))));
                    proposals.extend(is_proposal.then_some(id.index));
                }
            }
        }
        Ok(())
    });
    loading.await?;
    let unapplied = proposals.range(next_index(checkpoint.applied)..).count();
    Ok(Standing { members: checkpoint.membership.addresses.len(), unapplied })
}
