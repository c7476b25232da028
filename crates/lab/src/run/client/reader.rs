//! Waits on an inbox, fetches several messages at once, records them in the inbox's order, and collects them.

use super::api::{Page, escape};
use super::{Desk, LAST_ANSWER, RETRY};
use crate::record::{Received, Sha256};
use crate::run::journal::Event;
use anyhow::Result;
use bytes::Bytes;
use futures_util::stream::{self, Stream, StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use hyper::header::CONTENT_TYPE;
use hyper::{Method, StatusCode};
use serde::Deserialize;
use sha2::Digest;
use std::pin::pin;
use std::sync::Arc;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

const PAGE: usize = 1000;
const LONG_POLL_S: u32 = 300;

#[derive(Deserialize)]
struct Listed {
    id: String,
    from: String,
    cursor: String,
    redelivered: bool,
}

struct Sighting {
    listed: Listed,
    asked_at: Instant,
}

impl Sighting {
    /// It was read, and is listed again only because its office stopped before collecting it.
    fn was_read(&self, desk: &Desk) -> bool {
        let collected = || desk.journal.lock().collected.get(&self.listed.id).copied();
        self.listed.redelivered && collected().is_some_and(|confirmed| confirmed.is_none_or(|at| at >= self.asked_at))
    }
}

struct Reader {
    desk: Arc<Desk>,
    /// Of the last message that has been dealt with.
    cursor: Option<String>,
    to_collect: mpsc::UnboundedSender<String>,
}

/// Once `ending` is set, it reads what is already in the inbox and returns.
pub async fn read(desk: Arc<Desk>, ending: watch::Receiver<bool>) -> Result<()> {
    let (to_collect, ids) = mpsc::unbounded_channel();
    let mut reader = Reader { desk: desk.clone(), cursor: None, to_collect };
    tokio::select! {
        outcome = reader.follow(ending) => outcome,
        outcome = collect(&desk, ids) => outcome,
    }
}

impl Reader {
    async fn follow(&mut self, ending: watch::Receiver<bool>) -> Result<()> {
        loop {
            let is_last_try = *ending.borrow();
            if self.take_all(ending.clone()).await? || is_last_try {
                return Ok(());
            }
            sleep(RETRY).await;
        }
    }

    /// Whether it got to the end. Otherwise it stopped at a message that it could not list or fetch.
    async fn take_all(&mut self, ending: watch::Receiver<bool>) -> Result<bool> {
        let desk = self.desk.clone();
        let fetches = listing(&desk, self.cursor.clone(), ending).map(|sighting| {
            let desk = desk.clone();
            tokio::spawn(async move { fetch(&desk, sighting?).await })
        });
        let mut fetches = pin!(fetches.buffered(desk.api.width));
        while let Some(fetched) = fetches.next().await {
            let Ok((sighting, sha256)) = fetched? else { return Ok(false) };
            // An office that restarts may list a message again while it is being fetched.
            let sha256 = sha256.filter(|_| !sighting.was_read(&desk));
            let Listed { id, from, cursor, redelivered } = sighting.listed;
            if let Some(sha256) = sha256 {
                let (office, at_ms) = (desk.workload.offices[desk.office].name.clone(), desk.clock.now_ms());
                desk.journal.note(Event::Read(Received {
                    office,
                    from,
                    id: id.clone(),
                    sha256,
                    at_ms,
                    redelivered,
                }))?;
            }
            self.to_collect.send(id)?;
            self.cursor = Some(cursor);
        }
        Ok(true)
    }
}

/// Each message after `cursor`. The next page is asked for while the last is being fetched.
fn listing(desk: &Desk, cursor: Option<String>, ending: watch::Receiver<bool>) -> impl Stream<Item = Result<Sighting>> {
    let pages = stream::try_unfold((cursor, ending), move |(cursor, mut ending)| async move {
        let asked_at = Instant::now();
        let waited = tokio::select! {
            biased;
            _ = ending.wait_for(|&ending| ending) => None,
            page = list(desk, cursor.as_deref(), LONG_POLL_S) => Some(page?),
        };
        let is_ending = waited.is_none();
        let page = if let Some(page) = waited { page } else { list_now(desk, cursor.as_deref()).await? };
        if is_ending && page.is_empty() {
            return anyhow::Ok(None);
        }
        desk.journal.lock().saw_unread(page.len());
        let cursor = page.last().map(|last| last.cursor.clone()).or(cursor);
        Ok(Some((stream::iter(page).map(move |listed| Ok(Sighting { listed, asked_at })), (cursor, ending))))
    });
    pages.try_flatten()
}

async fn list_now(desk: &Desk, after: Option<&str>) -> Result<Vec<Listed>> {
    timeout(LAST_ANSWER, list(desk, after, 0)).await?
}

async fn list(desk: &Desk, after: Option<&str>, wait_s: u32) -> Result<Vec<Listed>> {
    let after = after.map_or_else(String::new, |cursor| format!("&after={}", escape(cursor)));
    Ok(desk.api.json::<Page<Listed>>(&format!("/v1/inbox?limit={PAGE}&wait_s={wait_s}{after}")).await?.messages)
}

/// No digest for a message that was read before.
async fn fetch(desk: &Desk, sighting: Sighting) -> Result<(Sighting, Option<Sha256>)> {
    if sighting.was_read(desk) {
        return Ok((sighting, None));
    }
    let mut body = desk.api.open(&format!("/v1/inbox/{}", sighting.listed.id)).await?.into_data_stream();
    let mut digest = sha2::Sha256::new();
    while let Some(chunk) = body.try_next().await? {
        digest.update(chunk);
    }
    Ok((sighting, Some(digest.finalize().into())))
}

async fn collect(desk: &Desk, mut queue: mpsc::UnboundedReceiver<String>) -> Result<()> {
    let mut ids = Vec::new();
    while queue.recv_many(&mut ids, PAGE).await > 0 {
        while !try_to_collect(desk, &ids).await {
            sleep(RETRY).await;
        }
        desk.journal.note(Event::Collected(std::mem::take(&mut ids)))?;
    }
    Ok(())
}

async fn try_to_collect(desk: &Desk, ids: &[String]) -> bool {
    let (request, body) = match ids {
        [id] => (desk.api.request(Method::DELETE, &format!("/v1/inbox/{id}")), Bytes::new()),
        _ => {
            let request = desk.api.request(Method::POST, "/v1/collect").header(CONTENT_TYPE, "application/json");
            (request, serde_json::json!({ "ids": ids }).to_string().into())
        }
    };
    // An office that has lost its disk no longer knows the id.
    matches!(desk.api.send(request, body).await, Ok((StatusCode::NO_CONTENT | StatusCode::NOT_FOUND, _)))
}
