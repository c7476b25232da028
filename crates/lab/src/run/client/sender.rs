//! Hands each message over when it is due, however slow the office is, and keeps each pair's order.
//!
//! An office's recipients are dealt over a few queues. Each queue has one request under way, which carries all that
//! has fallen due, so a slow office gets bigger batches and never holds the clock back.

use super::api::escape;
use super::{Application, RETRY};
use crate::record::{Sent, Sha256, State};
use crate::run::journal::Event;
use crate::workload::Priority;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hyper::header::CONTENT_TYPE;
use hyper::http::request::Builder;
use hyper::{Method, StatusCode};
use rustc_hash::FxHashMap;
use sha2::Digest;
use splitmesh_api::{Messages, Receipt};
use std::sync::Arc;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// Bytes are made and hashed this long before they are due, so that doing so adds nothing to a wait.
const PREPARE_MS: f64 = 100.0;
const BATCH_MESSAGES: usize = 512;
const BATCH_BYTES: usize = 16 << 20;
/// Random bodies hold this by a chance of about 2^-200.
const BOUNDARY: &str = "splitmesh-lab-4f9c1d7be2a86035";

struct Prepared {
    row: usize,
    due: Instant,
    body: Bytes,
    sha256: Sha256,
}

pub fn start(app: &Arc<Application>, tasks: &mut JoinSet<Result<()>>) {
    let mut queues = vec![Vec::new(); app.api.width];
    let (notes, mut places) = (app.journal.lock(), FxHashMap::default());
    for &row in app.rows.iter().filter(|row| notes.sent.get(row).is_none_or(is_unanswered)) {
        let next = places.len() % app.api.width;
        queues[*places.entry(app.workload.traffic[row].to).or_insert(next)].push(row);
    }
    for rows in queues.into_iter().filter(|rows| !rows.is_empty()) {
        let (to_queue, queue) = mpsc::channel(BATCH_MESSAGES);
        tasks.spawn(prepare(app.clone(), rows, to_queue));
        tasks.spawn(hand_over(app.clone(), queue));
    }
}

pub fn is_unanswered(sent: &Sent) -> bool {
    sent.id.is_empty() && sent.state != State::Refused
}

async fn prepare(app: Arc<Application>, rows: Vec<usize>, queue: mpsc::Sender<Prepared>) -> Result<()> {
    let key = blake3::derive_key("splitmesh lab message bytes", &app.seed.to_le_bytes());
    for row in rows {
        let message = app.workload.traffic[row];
        if message.at_ms - PREPARE_MS > app.clock.now_ms() {
            sleep_until(app.clock.at(message.at_ms - PREPARE_MS)).await;
        }
        // They follow from the seed, so that a host that resumes offers the same bytes under the same key.
        let mut body = vec![0; message.bytes];
        blake3::Hasher::new_keyed(&key).update(&row.to_le_bytes()).finalize_xof().fill(&mut body);
        let sha256 = sha2::Sha256::digest(&body).into();
        if queue.send(Prepared { row, due: app.clock.at(message.at_ms), body: body.into(), sha256 }).await.is_err() {
            break;
        }
    }
    Ok(())
}

async fn hand_over(app: Arc<Application>, mut queue: mpsc::Receiver<Prepared>) -> Result<()> {
    let mut next = queue.recv().await;
    while let Some(first) = next.take() {
        if first.due > Instant::now() {
            sleep_until(first.due).await;
        }
        let (mut bytes, mut batch) = (first.body.len(), vec![first]);
        while let Ok(another) = queue.try_recv() {
            bytes += another.body.len();
            let fits = batch.len() < BATCH_MESSAGES && bytes <= BATCH_BYTES;
            if !fits || another.due > Instant::now() {
                next = Some(another);
                break;
            }
            batch.push(another);
        }
        offer(&app, &batch).await?;
        if next.is_none() {
            next = queue.recv().await;
        }
    }
    Ok(())
}

async fn offer(app: &Application, batch: &[Prepared]) -> Result<()> {
    batch.iter().try_for_each(|message| note(app, message, String::new(), State::Unknown))?;
    if batch.len() > 1 {
        let content_type = format!("multipart/form-data; boundary={BOUNDARY}");
        let request = || app.api.request(Method::POST, "/v1/batch").header(CONTENT_TYPE, &content_type);
        if let (StatusCode::ACCEPTED, answer) = insist(app, request, multipart(app, batch)).await {
            let page: Messages<Receipt> = serde_json::from_slice(&answer).context("an office's answer to a batch")?;
            ensure!(page.messages.len() == batch.len(), "an office answered for only part of a batch");
            return batch
                .iter()
                .zip(page.messages)
                .try_for_each(|(message, it)| note(app, message, it.id, it.state.into()));
        }
    }
    // A batch is refused whole, so only this tells which of its messages the office will not take.
    for message in batch {
        let options = options(app, message).map(|(name, value)| format!("&{name}={}", escape(value)));
        let path = format!("/v1/messages?to={}{}", escape(recipient(app, message)), String::from_iter(options));
        let request = || app.api.request(Method::POST, &path).header("idempotency-key", key(message));
        let (status, answer) = insist(app, request, message.body.clone()).await;
        if status == StatusCode::ACCEPTED {
            let Receipt { id, state } = serde_json::from_slice(&answer).context("an office's answer to a message")?;
            note(app, message, id, state.into())?;
        } else {
            app.journal.lock().reasons.insert(message.row, format!("refused with {}", status.as_u16()));
            note(app, message, String::new(), State::Refused)?;
        }
    }
    Ok(())
}

/// Tries until the office accepts or refuses.
async fn insist(app: &Application, request: impl Fn() -> Builder, body: Bytes) -> (StatusCode, Bytes) {
    let mut answer = app.api.send(request(), body.clone()).await;
    loop {
        match answer {
            Ok((status, answer)) if !status.is_server_error() || status == StatusCode::INSUFFICIENT_STORAGE => {
                return (status, answer);
            }
            _ => sleep(RETRY).await,
        }
        answer = app.api.send_again(request(), body.clone()).await;
    }
}

fn note(app: &Application, message: &Prepared, id: String, state: State) -> Result<()> {
    let accepted_ms = (!id.is_empty()).then(|| app.clock.now_ms());
    app.journal.note(Event::Sent(Sent {
        row: message.row,
        id,
        sha256: message.sha256,
        accepted_ms,
        state,
        maybe_delivered: false,
    }))
}

fn recipient<'a>(app: &'a Application, message: &Prepared) -> &'a str {
    &app.workload.offices[app.workload.traffic[message.row].to].name
}

/// Those that differ from the default, by the name that both a query and a part's header give them.
fn options<'a>(app: &'a Application, message: &Prepared) -> impl Iterator<Item = (&'static str, &'a str)> + use<'a> {
    let message = &app.workload.traffic[message.row];
    let priority = (message.priority != Priority::default()).then(|| ("priority", message.priority.name()));
    app.workload.channel_of(message).map(|channel| ("channel", channel)).into_iter().chain(priority)
}

fn key(message: &Prepared) -> String {
    format!("row-{}", message.row)
}

fn multipart(app: &Application, batch: &[Prepared]) -> Bytes {
    let head = |message| {
        let (to, key) = (recipient(app, message), key(message));
        let options: String = options(app, message).map(|(name, value)| format!("{name}: {value}\r\n")).collect();
        format!(
            "--{BOUNDARY}\r\nContent-Disposition: form-data; name=\"m\"\r\nTo: {to}\r\nIdempotency-Key: {key}\r\n{options}\r\n"
        )
    };
    let (heads, end): (Vec<_>, _) = (batch.iter().map(head).collect(), format!("--{BOUNDARY}--\r\n"));
    let parts = heads.iter().zip(batch).flat_map(|(head, message)| [head.as_bytes(), &message.body, b"\r\n"]);
    parts.chain([end.as_bytes()]).collect::<Vec<_>>().concat().into()
}
