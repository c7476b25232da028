//! Fetches from the other members the content that this one lacks: what came while it was away, and what is damaged.

use super::applier::Work;

use super::proposer::Proposer;
use super::shared::Shared;
use crate::runtime::Topic;
use crate::store::{Holding, Item, Reader, Result};
use bytes::Bytes;
use splitmesh_group::{MemberId, Role};

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

const ITEMS_A_QUESTION: usize = 1024;
/// An answer ends with the copy that passes this.
const ANSWER_BYTES: usize = 8 << 20;
const PATIENCE: Duration = Duration::from_secs(10);
/// For this member to apply more of the log, or another to.
const PAUSE: Duration = Duration::from_millis(100);

/// How many entries the member had applied, and what it holds of the first items.
type Answer = (u64, Vec<Holding>);

async fn read<T: Send + 'static>(
    shared: Arc<Shared>,
    read: impl FnOnce(&Reader) -> Result<T> + Send + 'static,
) -> Option<T> {
    let read = tokio::task::spawn_blocking(move || read(&shared.reader.lock())).await.ok()?;
    read.inspect_err(|error| tracing::warn!(%error, "cannot read the store")).ok()
}

pub async fn answer(shared: Arc<Shared>, question: Bytes) -> Option<Bytes> {
    let items: Vec<Item> = postcard::from_bytes(&question).ok()?;
    let look_up = move |reader: &Reader| {
        let (position, mut holdings, mut bytes) = (reader.position()?, Vec::new(), 0);
        for item in &items {
            let holding = reader.holding(item)?;
            bytes += if let Holding::Copy(copy) = &holding { copy.bytes.len() } else { 0 };
            holdings.push(holding);
            if bytes > ANSWER_BYTES {
                break;
            }
        }
        Ok((position, holdings))
    };
    postcard::to_stdvec::<Answer>(&read(shared, look_up).await?).ok().map(Bytes::from)
}

pub async fn run(proposer: Proposer) {
    let shared = &proposer.shared;
    loop {
        while round(&proposer).await.is_none() {
            sleep(PAUSE).await;
        }
        shared.has_new_wants.notified().await;
    }
}

/// `None` if more is wanted.
async fn round(proposer: &Proposer) -> Option<()> {
    let shared = &proposer.shared;
    let (hollowed, may_lack, damaged) = {
        let wants = shared.wants.lock();
        (wants.hollowed, wants.filled < wants.hollowed, wants.damaged.clone())
    };
    let asked_for = damaged.clone();
    let look = move |reader: &Reader| {
        let mut items = if may_lack { reader.absent_items()? } else { Vec::new() };
        let absent = items.len();
        for item in damaged {
            items.extend(matches!(reader.holding(&item)?, Holding::Lacking).then_some(item));
        }
        Ok((items, absent, reader.position()?))
    };

    let (mut items, absent, position) = read(shared.clone(), look).await?;
    {
        let mut wants = shared.wants.lock();
        wants.damaged.retain(|item| !asked_for.contains(item) || items[absent..].contains(item));
        if items[..absent].iter().all(|item| wants.lost.contains(item)) {
            wants.filled = hollowed;
        }
        items.retain(|item| !wants.lost.contains(item));
    }
    if items.is_empty() {
        return Some(());
    }

    // For each item, how many members that are no further behind than this one lack it too.
    let mut lacking: BTreeMap<Item, usize> = items.into_iter().map(|item| (item, 0)).collect();
    let mut others = proposer.group.status().borrow().members.clone();
    others.retain(|other| other.id != shared.member && other.role != Role::Learner);
    others.sort_by_key(|other| !other.is_serving);
    for other in &others {
        fetch_from(proposer, other.id, position, &mut lacking).await;
    }
    let is_known = proposer.group.status().borrow().members.iter().any(|member| member.id == shared.member);
    lacking
        .into_iter()
        .filter(|(_, lackers)| is_known && *lackers == others.len())
        .for_each(|(item, _)| give_up(proposer, item));
    None
}

async fn fetch_from(
    proposer: &Proposer,
    member: MemberId,
    own_position: u64,
    lacking: &mut BTreeMap<Item, usize>,
) -> Option<()> {
    let items: Vec<Item> = lacking.keys().cloned().collect();
    let mut rest = &items[..];
    while !rest.is_empty() {
        let question = Topic::Copies.question(&rest[..rest.len().min(ITEMS_A_QUESTION)]);
        let answer = timeout(PATIENCE, proposer.group.ask(member, question)).await.ok()?.ok()?;
        let (position, holdings): Answer = postcard::from_bytes(&answer).ok()?;
        let (answered, mut copies) = (rest.split_off(..holdings.len().max(1))?, Vec::new());
        for (item, holding) in answered.iter().zip(holdings) {
            match holding {
                Holding::Copy(copy) => copies.extend(lacking.remove_entry(item).map(|(item, _)| (item, copy))),
                Holding::Lacking if position >= own_position => *lacking.get_mut(item)? += 1,
                Holding::Lacking | Holding::NotListed => {}
            }
        }
        let (done, filled) = oneshot::channel();
        proposer.applier.send(Work::Fill { position, copies, done }).ok()?;
        filled.await.ok()?;
    }
    Some(())
}

/// From here on it is damage as a plain office knows it.
fn give_up(proposer: &Proposer, item: Item) {
    tracing::error!(?item, "no member has a good copy");
    let mut wants = proposer.shared.wants.lock();
    wants.damaged.remove(&item);
    wants.lost.insert(item.clone());
    if let Item::Incoming(id) = item {
        proposer.mark_damaged(id);
    }
}
