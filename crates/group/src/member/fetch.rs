//! Gets the parcels of committed entries that never arrived here from the spools of the others.

use super::process::Process;
use crate::config::MemberId;
use crate::entry::ProposalId;
use crate::net::peers::Lane;
use crate::net::wire::{Holding, Reply, Request};
use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use std::collections::BTreeSet;
use tokio::time::{sleep, timeout};

/// Returns once each parcel is in the spool, or in no spool that could still give it.
pub async fn gather(process: &Process, ids: &[ProposalId]) {
    let arrival = async {
        for &id in ids {
            while process.spool.waiting(id).is_none() {
                process.spool.arrival.notified().await;
            }
        }
    };
    let search = async {
        // To a member that keeps up, the parcel is most likely on its way.
        if process.outbox.session().is_some() {
            sleep(process.tuning.parcel_patience).await;
        }
        while !search(process, ids).await {
            sleep(process.tuning.parcel_patience).await;
        }
    };
    tokio::select! { biased; () = arrival => {}, () = search => {} }
}

fn missing(process: &Process, ids: &[ProposalId]) -> Vec<ProposalId> {
    ids.iter().copied().filter(|&id| process.spool.waiting(id).is_none()).collect()
}

/// Asks everyone in turn. A parcel is given up only if some replica has taken it in, or if every voter lacks it:
/// the last copy might otherwise lie with a member that is away.
async fn search(process: &Process, ids: &[ProposalId]) -> bool {
    let membership = process.membership();
    let mut others = membership.addresses.keys().copied().filter(|&id| id != process.me && !process.is_silent(id));
    let (mut asking, mut passed) = (FuturesUnordered::new(), BTreeSet::new());
    let mut answered = process.standing.lock().declared_dead.clone();
    answered.insert(process.me);
    loop {
        asking.extend(others.next().map(|member| ask(process, member, ids).map(move |answer| (member, answer))));
        match timeout(process.tuning.parcel_patience, asking.next()).await {
            Ok(None) => break,
            Ok(Some((member, Some(erased)))) => {
                answered.insert(member);
                passed.extend(erased);
            }
            Ok(Some((_, None))) | Err(_) => {}
        }
    }
    membership.voters.iter().all(|voters| voters.is_subset(&answered))
        || missing(process, ids).iter().all(|id| passed.contains(id))
}

/// Puts what the member holds in the spool, and returns what it has applied and erased.
async fn ask(process: &Process, member: MemberId, ids: &[ProposalId]) -> Option<Vec<ProposalId>> {
    let (mut wanted, mut passed) = (missing(process, ids), Vec::new());
    while !wanted.is_empty() {
        let call = process.peers.call(member, Lane::Fetch, &Request::Fetch(wanted.clone()), Bytes::new());
        let (Reply::Fetched(holdings), mut blob) = call.await? else { return None };
        for (id, holding) in wanted.drain(..holdings.len().min(wanted.len())).zip(holdings) {
            match holding {
                Holding::Held(len) if len <= blob.len() => process.spool.hold(id, blob.split_to(len)),
                Holding::Held(_) => return None,
                Holding::Passed => passed.push(id),
                Holding::Lacking => {}
            }
        }
        wanted = missing(process, &wanted);
    }
    Some(passed)
}

pub async fn answer(process: &Process, ids: Vec<ProposalId>) -> (Reply, Bytes) {
    let (mut holdings, mut blob) = (Vec::new(), Vec::new());
    for id in ids {
        holdings.push(match process.spool.find(id).await {
            Some(parcel) => {
                blob.extend_from_slice(&parcel);
                Holding::Held(parcel.len())
            }
            None if process.applied().has_passed(id) => Holding::Passed,
            None => Holding::Lacking,
        });
        if blob.len() >= process.tuning.batch_bytes {
            break;
        }
    }
    (Reply::Fetched(holdings), blob.into())
}
