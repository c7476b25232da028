//! Gives the office real content where the changes of an entry have stand-ins.

use super::shared::{Proposed, Shared};
use splitmesh_protocol::ShardMap;
use splitmesh_protocol::store::{Admission, Change, Content, with_secrets};
use splitmesh_store::{Commit, Opened, Part, Result, stand_in_for, wait_for};

/// `ticket` is the entry's, if this process proposed it.
pub fn replace(
    mut changes: Vec<Change>,
    shared: &Shared,
    commit: &Commit,
    shard_map: &ShardMap,
    ticket: Option<u64>,
) -> Result<Vec<Change>> {
    let mut lacking = Vec::new();
    for (index, change) in changes.iter_mut().enumerate() {
        match change {
            Change::Accepted(admissions) => admissions.iter_mut().for_each(|it| replace_admitted(it, shared, ticket)),
            Change::Parcel { from, content, .. } => {
                let is_for_here = shard_map.owner_of(*from) == Some(shared.member);
                match is_for_here.then(|| read_parcel(content, shared, commit)).transpose()?.flatten() {
                    Some(real) => *content = real,
                    None => lacking.push(index),
                }
            }
            _ => {}
        }
    }
    lacking.into_iter().rev().for_each(|index| drop(changes.remove(index)));
    Ok(changes)
}

/// Only the process that proposed a message has its content at hand. Any other loads it when it needs it.
fn replace_admitted(admission: &mut Admission, shared: &Shared, ticket: Option<u64>) {
    let Admission::New(_, content) = admission else { return };
    *content = content.take().zip(ticket).and_then(|(stand_in, ticket)| {
        let proposed = shared.proposed.lock();
        let (Proposed::Office { contents, .. } | Proposed::Client { contents, .. }) = proposed.get(&ticket)? else {
            return None;
        };
        let real = contents.get(stand_in_for(&stand_in.body))?.as_ref()?;
        Some(Content { envelope: with_secrets(stand_in.envelope, &real.envelope), body: real.body.clone() })
    });
}

/// Its holders erase it once the entry is matched. One that cannot be read is like one that a crash has lost.
fn read_parcel(stand_in: &Content, shared: &Shared, commit: &Commit) -> Result<Option<Content>> {
    let copies = shared.readers.lock().first().and_then(|reader| reader.lock().copies().cloned());
    let (Some(copies), locator) = (copies, commit.locate_staged(stand_in)?) else { return Ok(None) };
    Ok(wait_for(copies.read(&[locator], Part::Whole)).remove(0).and_then(Opened::into_content).ok())
}
