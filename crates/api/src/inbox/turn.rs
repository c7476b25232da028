//! Lets readers that list the inbox and collect from it take turns, at whichever member each of them reads.
//!
//! A turn lasts while its answer stays open. Among members it is a lease in the log too, which its member renews.

use super::leases;
use crate::access::Access;
use crate::access::tokens::Way;
use crate::error::{Error, Result};
use crate::http::params::{Named, Query, Seconds};
use crate::types::Code;
use crate::{Api, App};
use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use futures_util::stream;
use serde::Deserialize;
use splitmesh_protocol::store::{Command, Lease, LeaseKey, TurnStep};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// How long the other readers wait for one whose member has died.
const LEASE: Duration = Duration::from_secs(8);
const RENEW_EVERY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Turns {
    /// Held by the one reader at this member that has the turn, or waits for the other members.
    at_this_member: Arc<Mutex<()>>,
    /// The number of the turn that is held here, or zero.
    current: AtomicU64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TurnQuery {
    #[serde(default)]
    wait_s: Seconds,
}

/// Answers with the turn's number on a line, and with no more: a connection whose client leaves bytes unread is closed.
pub async fn take(api: App, access: Access, Query(query): Query<TurnQuery>) -> Result<impl IntoResponse> {
    access.require_all_channels_to(Way::Read)?;
    let (lines, mut received) = mpsc::channel(1);
    // In a task of its own, so that a lease is given back whenever the client leaves.
    tokio::spawn(async move {
        if let Err(error) = hold(&api, &access, query.wait_s.end_of_wait(), &lines).await {
            let _ = lines.try_send(Err(error));
        }
    });
    let mut first = Some(received.recv().await.unwrap_or_else(|| Err(taken()))?);
    let lines = stream::poll_fn(move |context| {
        first.take().map_or_else(|| received.poll_recv(context), |line| Some(Ok(line)).into())
    });
    Ok(([(header::CONTENT_TYPE, "text/plain")], Body::from_stream(lines)))
}

async fn hold(api: &Api, access: &Access, end_of_wait: Instant, lines: &mpsc::Sender<Result<String>>) -> Result<()> {
    let _only_one_here = timeout_at(end_of_wait, api.turns.at_this_member.lock()).await.map_err(|_| taken())?;
    let number = leases::random()? | 1;
    let outcome = async {
        while !lines.is_closed() && !step(api, number, TurnStep::Take(LEASE)).await? {
            (Instant::now() < end_of_wait).then_some(()).ok_or_else(taken)?;
            sleep(LOOK_EVERY).await;
        }
        api.turns.current.store(number, Relaxed);
        let _ = lines.try_send(Ok(format!("{number}\n")));
        while timeout(RENEW_EVERY, lines.closed()).await.is_err() {
            if let Err(revoked @ Error { error: Code::Unauthorized, .. }) = access.confirm() {
                return Err(revoked);
            }
            // A failover fails a renewal or two, and the lease outlasts that.
            let _ = step(api, number, TurnStep::Renew(LEASE)).await;
            is_held(api, number)?.then_some(()).ok_or_else(lost)?;
        }
        Ok(())
    }
    .await;
    let _ = step(api, number, TurnStep::GiveBack).await;
    api.turns.current.store(0, Relaxed);
    outcome
}

/// Says whether the reader then has the lease.
async fn step(api: &Api, number: u64, step: TurnStep) -> Result<bool> {
    // A reader that waits for another's turn looks often, and spares the log that.
    if api.office.group().is_some() && holder(api)?.is_none_or(|holder| holder == number) {
        leases::apply(api, Command::Turn(number, step)).await?;
    }
    has_lease(api, number)
}

fn holder(api: &Api) -> Result<Option<u64>> {
    let is_running = |lease: &Lease| lease.is_running(api.office.incarnation, leases::now(api));
    Ok(api.office.reader().lease(&LeaseKey::Turn)?.filter(is_running).map(|lease| lease.claim))
}

fn has_lease(api: &Api, number: u64) -> Result<bool> {
    Ok(api.office.group().is_none() || holder(api)? == Some(number))
}

fn is_held(api: &Api, number: u64) -> Result<bool> {
    Ok(number != 0 && api.turns.current.load(Relaxed) == number && has_lease(api, number)?)
}

/// For a reader that is about to do what it cannot undo.
pub async fn confirm(api: App, Named(number): Named<String>) -> Result<StatusCode> {
    is_held(&api, number.parse().unwrap_or(0))?.then_some(StatusCode::NO_CONTENT).ok_or_else(lost)
}

fn taken() -> Error {
    Error::new(Code::Busy, "another reader has the turn: try again")
}

fn lost() -> Error {
    Error::new(Code::Busy, "that turn has ended: take another")
}
