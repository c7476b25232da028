//! Turns an office that is one process into the first member of a group.

use crate::App;
use crate::error::{Error, Result};
use crate::types::Code;
use axum::Json;
use axum::body::Body;
use serde::Deserialize;
use splitmesh_group::Seat;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

const LONGEST_BODY: usize = 4096;
/// For the answer to reach the client.
const LAST_WORD: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Place {
    address: String,
    listen: Option<SocketAddr>,
}

pub async fn found(api: App, access: crate::access::Access, body: Body) -> Result<Json<Seat>> {
    access.require_all_channels()?;
    let (json, _memory) = api.uploads.read(body, LONGEST_BODY).await?;
    let Place { address, listen } = serde_json::from_slice(&json)
        .map_err(|error| Error::bad_request(format!("expected {{\"address\": \"HOST:PORT\"}}: {error}")))?;
    let internal = |error: anyhow::Error| Error::new(Code::Internal, format!("{error:#}"));
    let _one_at_a_time = api.founding.lock().await;
    let pending = api.office.signals.restart.lock().clone().flatten();
    if let Some(seat) = api.folder.seat().map_err(internal)?.or(pending) {
        return Ok(Json(seat));
    }
    // The office stops for this, so what would keep it from starting again is found out first.
    let bound = listen.map_or_else(|| TcpListener::bind(&*address), TcpListener::bind);
    let bound = bound.and_then(|listener| listener.local_addr());
    let bound =
        bound.map_err(|error| Error::bad_request(format!("cannot listen for other members at {address}: {error}")))?;
    if address.rsplit_once(':').and_then(|(_, port)| port.parse::<std::num::NonZeroU16>().ok()).is_none()
        || listen.is_some_and(|listen| listen != bound)
    {
        return Err(Error::bad_request("a member needs a fixed port, as in `hq-1.example.org:7481`"));
    }
    crate::access::tokens::manage::take_in(&api).await?;
    let group = u64::from_le_bytes(splitmesh_store::random().map_err(|error| internal(error.into()))?);
    let seat = Seat { listen, ..Seat::new(group, 1, address, Vec::new()) };
    let seat = api.office.signals.restart(Some(seat.clone())).unwrap_or(seat);
    let api = api.clone();
    tokio::spawn(async move {
        tokio::time::sleep(LAST_WORD).await;
        api.office.stop();
    });
    Ok(Json(seat))
}
