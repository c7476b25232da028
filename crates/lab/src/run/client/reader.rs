//! Waits on an inbox, fetches several messages at once, records them in the inbox's order, and collects them.

use super::api::{Page, escape};
use super::{Desk, LAST_ANSWER, RETRY};
use crate::record::{Received, Sha256};
use crate::run::journal::Event;
use anyhow::Result;
use bytes::Bytes;
use futures_util::stream::{self, StreamExt};
use hyper::header::CONTENT_TYPE;
use hyper::{Method, StatusCode};
use serde::Deserialize;
use sha2::Digest;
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
    async fn follow(&mut self, mut ending: watch::Receiver<bool>) -> Result<()> {
        loop {
            let asked_at = Instant::now();
            let page = tokio::select! {
                page = self.list(LONG_POLL_S) => page,
                _ = ending.wait_for(|&ending| ending) => break,
            };
            let Ok(page) = page else {
                sleep(RETRY).await;
                continue;
            };
            self.take(page, asked_at).await?;
        }
        loop {
            let asked_at = Instant::now();
            let Ok(Ok(page)) = timeout(LAST_ANSWER, self.list(0)).await else { return Ok(()) };
            let is_last = page.len() < PAGE;
            self.take(page, asked_at).await?;
            if is_last {
                return Ok(());
            }
        }
    }

    async fn list(&self, wait_s: u32) -> Result<Vec<Listed>> {
        let after = self.cursor.as_ref().map_or_else(String::new, |cursor| format!("&after={}", escape(cursor)));
        Ok(self
            .desk
            .api
            .json::<Page<Listed>>(&format!("/v1/inbox?limit={PAGE}&wait_s={wait_s}{after}"))
            .await?
            .messages)
    }

    /// Stops at the first message that it cannot fetch, which the next listing then starts with.
    async fn take(&mut self, page: Vec<Listed>, asked_at: Instant) -> Result<()> {
        let desk = &self.desk;
        desk.journal.lock().saw_unread(page.len());
        let fetches = stream::iter(page).map(|listed| tokio::spawn(fetch(desk.clone(), listed, asked_at)));
        let mut fetches = fetches.buffered(desk.api.width);
        while let Some(fetched) = fetches.next().await {
            let Ok((Listed { id, from, cursor, .. }, sha256)) = fetched? else {
                sleep(RETRY).await;
                break;
            };
            if let Some(sha256) = sha256 {
                let office = desk.workload.offices[desk.office].name.clone();
                desk.journal.note(Event::Read(Received {
                    office,
                    from,
                    id: id.clone(),
                    sha256,
                    at_ms: desk.clock.now_ms(),
                }))?;
            }
            self.to_collect.send(id)?;
            self.cursor = Some(cursor);
        }
        Ok(())
    }
}

/// No digest for a message that was read, and is listed again only because its office stopped before collecting it.
async fn fetch(desk: Arc<Desk>, listed: Listed, asked_at: Instant) -> Result<(Listed, Option<Sha256>)> {
    let collected = desk.journal.lock().collected.get(&listed.id).copied();
    if listed.redelivered && collected.is_some_and(|confirmed| confirmed.is_none_or(|at| at >= asked_at)) {
        return Ok((listed, None));
    }
    let body = desk.api.get(&format!("/v1/inbox/{}", listed.id)).await?;
    Ok((listed, Some(sha2::Sha256::digest(&body).into())))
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
