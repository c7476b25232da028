//! Waits on an inbox, or on each part of one, reads many messages with each request, records them in the inbox's order, and collects them.

use super::api::escape;
use super::{Application, LAST_ANSWER, RETRY};
use crate::record::{Received, Sha256};
use crate::run::journal::Event;
use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use http_body_util::BodyExt;
use hyper::header::CONTENT_TYPE;
use hyper::{Method, StatusCode};
use rustc_hash::FxHashSet;
use sha2::Digest;
use splitmesh_api::{Ids, InboxEntry, PartHome, Parts};
use std::sync::Arc;
use tokio::io::{AsyncBufRead, AsyncBufReadExt};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::StreamReader;

const PAGE: usize = 1000;
const LONG_POLL_S: u32 = 300;

struct Reader {
    app: Arc<Application>,
    /// Its part of the inbox, as a query's parameter, and the member that serves that most cheaply.
    part: String,
    home: Option<usize>,
    /// Of the last message that has been dealt with.
    cursor: Option<String>,
    /// Read and perhaps not collected when this host stopped, which an office with members on other hosts outlives.
    in_hand: FxHashSet<String>,
    to_collect: mpsc::UnboundedSender<String>,
}

/// Once `ending` is set, it reads what is already in the inbox and returns.
pub async fn read(app: Arc<Application>, ending: watch::Receiver<bool>) -> Result<()> {
    if !app.api.has_members() {
        return read_part(app, String::new(), None, ending).await;
    }
    let mut readers = JoinSet::new();
    for PartHome { part, member, .. } in parts(&app).await {
        let home = member.map(|member| usize::from(member) - 1);
        if home.is_none_or(|home| app.reads_for[home]) {
            readers.spawn(read_part(app.clone(), format!("&part={}", escape(&part)), home, ending.clone()));
        }
    }
    readers.join_all().await.into_iter().collect()
}

/// Clients on several hosts must all get the same answer, which is settled once every member has its conversations.
async fn parts(app: &Application) -> Vec<PartHome> {
    let least = if app.reads_for.contains(&false) { app.reads_for.len() } else { 1 };
    loop {
        match app.api.json::<Parts>("/v1/parts").await {
            Ok(Parts { parts }) if parts.len() >= least => return parts,
            _ => sleep(RETRY).await,
        }
    }
}

async fn read_part(
    app: Arc<Application>,
    part: String,
    home: Option<usize>,
    ending: watch::Receiver<bool>,
) -> Result<()> {
    let (to_collect, ids) = mpsc::unbounded_channel();
    let unconfirmed =
        || app.journal.lock().collected.iter().filter(|(_, at)| at.is_none()).map(|(id, _)| id.clone()).collect();
    let in_hand = app.api.has_members().then(unconfirmed).unwrap_or_default();
    let mut reader = Reader { app: app.clone(), part, home, cursor: None, in_hand, to_collect };
    tokio::select! {
        outcome = reader.follow(ending) => outcome,
        outcome = collect(&app, ids) => outcome,
    }
}

impl Reader {
    async fn follow(&mut self, mut ending: watch::Receiver<bool>) -> Result<()> {
        loop {
            let taken = tokio::select! {
                biased;
                _ = ending.wait_for(|&ending| ending) => break,
                taken = self.take_page(LONG_POLL_S) => taken?,
            };
            if taken.is_none() {
                sleep(RETRY).await;
            }
        }
        loop {
            let cursor = self.cursor.clone();
            timeout(LAST_ANSWER, self.take_page(0)).await.ok().transpose()?;
            if self.cursor == cursor {
                return Ok(());
            }
        }
    }

    /// `None` if the office did not answer in full.
    async fn take_page(&mut self, wait_s: u32) -> Result<Option<()>> {
        let after = self.cursor.as_ref().map_or_else(String::new, |cursor| format!("&after={}", escape(cursor)));
        let (path, asked_at) =
            (format!("/v1/inbox/bodies?limit={PAGE}&wait_s={wait_s}{after}{}", self.part), Instant::now());
        let app = self.app.clone();
        // The outer error is the office's, and the inner one the lab's own.
        let read = app.api.stream(self.home, &path, |body| async {
            let mut page = StreamReader::new(body.into_data_stream().map_err(std::io::Error::other));
            let mut count = 0;
            while let Some((entry, sha256)) = next_message(&mut page).await? {
                if let Err(error) = self.take(entry, sha256, asked_at) {
                    return Ok(Err(error));
                }
                count += 1;
                self.app.journal.lock().saw_unread(count);
            }
            Ok(Ok(()))
        });
        read.await.ok().transpose()
    }

    fn take(&mut self, entry: InboxEntry, sha256: Sha256, asked_at: Instant) -> Result<()> {
        let (app, InboxEntry { id, from, cursor, redelivered, .. }) = (&self.app, entry);
        // It was read, and is listed again only because its office stopped before collecting it.
        let collected = app.journal.lock().collected.get(&id).copied();
        let was_read = redelivered && collected.is_some_and(|confirmed| confirmed.is_none_or(|at| at >= asked_at));
        if !self.in_hand.remove(&id) && !was_read {
            let (office, at_ms) = (app.workload.offices[app.office].name.clone(), app.clock.now_ms());
            app.journal.note(Event::Read(Received { office, from, id: id.clone(), sha256, at_ms, redelivered }))?;
        }
        self.cursor = Some(cursor);
        Ok(self.to_collect.send(id)?)
    }
}

async fn next_message(page: &mut (impl AsyncBufRead + Unpin)) -> Result<Option<(InboxEntry, Sha256)>> {
    let mut line = String::new();
    if page.read_line(&mut line).await? == 0 {
        return Ok(None);
    }
    let entry: InboxEntry = serde_json::from_str(&line)?;
    let (mut digest, mut left) = (sha2::Sha256::new(), entry.bytes as usize);
    while left > 0 {
        let chunk = page.fill_buf().await?;
        let len = chunk.len().min(left);
        ensure!(len > 0, "the answer ends within a message");
        digest.update(&chunk[..len]);
        page.consume(len);
        left -= len;
    }
    Ok(Some((entry, digest.finalize().into())))
}

async fn collect(app: &Application, mut queue: mpsc::UnboundedReceiver<String>) -> Result<()> {
    let mut ids = Vec::new();
    while queue.recv_many(&mut ids, PAGE).await > 0 {
        while !try_to_collect(app, &ids).await {
            sleep(RETRY).await;
        }
        app.journal.note(Event::Collected(std::mem::take(&mut ids)))?;
    }
    Ok(())
}

async fn try_to_collect(app: &Application, ids: &[String]) -> bool {
    let (request, body) = match ids {
        [id] => (app.api.request(Method::DELETE, &format!("/v1/inbox/{id}")), Bytes::new()),
        _ => {
            let request = app.api.request(Method::POST, "/v1/collect").header(CONTENT_TYPE, "application/json");
            (request, serde_json::json!(Ids { ids: ids.to_vec() }).to_string().into())
        }
    };
    // An office that has lost its disk no longer knows the id.
    matches!(app.api.send(request, body).await, Ok((StatusCode::NO_CONTENT | StatusCode::NOT_FOUND, _)))
}
