//! The applications on splitmesh, as docs/api.md advises: one batch under way, and reading and collecting in bulk.

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::{Bytes, BytesMut};
use futures_util::TryStreamExt;
use reqwest::{Client, Method, RequestBuilder};
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, AsyncReadExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_util::io::StreamReader;

use crate::{Job, Queue, Site, Tasks, trial::Trial};

const BOUNDARY: &str = "6f1d0c9be27a4853b1c7e90d35a8f246";
/// The same as the window of the applications on NATS.
const BATCH_BYTES: usize = 16 << 20;

#[derive(Deserialize)]
struct Listed {
    id: String,
    from: String,
    bytes: usize,
    cursor: String,
}

#[derive(Clone)]
struct Office(Client, Site);

impl Office {
    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.0.request(method, format!("{}{path}", self.1.api)).bearer_auth(&self.1.token)
    }
}

async fn answer(request: RequestBuilder) -> Result<Bytes> {
    Ok(request.send().await?.error_for_status()?.bytes().await?)
}

pub fn start(job: &Job, trial: &Arc<Trial>, queues: Vec<Queue>, tasks: &mut Tasks) -> Result<()> {
    let client = Client::builder().no_proxy().build()?;
    for (site, queue) in job.senders.iter().zip(queues) {
        tasks.spawn(send(Office(client.clone(), site.clone()), job.recipient.name.clone(), queue, trial.clone()));
    }
    let senders = job.senders.iter().map(|site| site.name.clone()).collect();
    tasks.spawn(receive(Office(client, job.recipient.clone()), senders, trial.clone()));
    Ok(())
}

/// The next batch is filled while the last is under way.
async fn send(office: Office, to: String, mut queue: Queue, trial: Arc<Trial>) -> Result<()> {
    let head = format!("--{BOUNDARY}\r\nContent-Disposition: form-data; name=\"{to}\"\r\n\r\n");
    let (mut form, mut sent, mut count, mut under_way) = (BytesMut::new(), Bytes::new(), 0, JoinSet::new());
    loop {
        tokio::select! {
            biased;
            Some(accepted) = under_way.join_next() => trial.accepted(accepted??),
            body = queue.recv(), if form.len() < BATCH_BYTES => {
                let body = body.context("the trial has ended")?;
                [head.as_bytes(), &body, b"\r\n"].iter().for_each(|piece| form.extend_from_slice(piece));
                count += 1;
            }
        }
        if under_way.is_empty() && count > 0 && (queue.is_empty() || form.len() >= BATCH_BYTES) {
            form.extend_from_slice(format!("--{BOUNDARY}--\r\n").as_bytes());
            // Two buffers take turns, since fresh memory is slow to touch.
            let spare = sent.try_into_mut().unwrap_or_default();
            sent = std::mem::replace(&mut form, spare).freeze();
            form.clear();
            let request = office.request(Method::POST, "/v1/batch").body(sent.clone());
            let request = request.header("Content-Type", format!("multipart/form-data; boundary={BOUNDARY}"));
            let count = std::mem::take(&mut count);
            under_way.spawn(async move { answer(request).await.map(|_| count) });
        }
    }
}

/// Reads many messages with each request, and collects the last ones meanwhile.
async fn receive(office: Office, senders: Vec<String>, trial: Arc<Trial>) -> Result<()> {
    let (done, mut uncollected) = mpsc::unbounded_channel();
    let read = async {
        let (mut after, mut line, mut body) = (String::new(), String::new(), Vec::new());
        loop {
            let request = office.request(Method::GET, &format!("/v1/inbox/bodies?limit=1000&wait_s=60{after}"));
            let chunks = request.send().await?.error_for_status()?.bytes_stream();
            let mut answer = StreamReader::new(chunks.map_err(std::io::Error::other));
            while answer.read_line(&mut line).await? > 0 {
                let Listed { id, from, bytes, cursor } = serde_json::from_str(&line)?;
                line.clear();
                body.resize(bytes, 0);
                answer.read_exact(&mut body).await?;
                trial.read(senders.iter().position(|name| *name == from).context("unknown sender")?, &body)?;
                done.send(id)?;
                after = format!("&after={cursor}");
            }
        }
    };
    let collect = async {
        let mut ids = Vec::new();
        while uncollected.recv_many(&mut ids, 5000).await > 0 {
            answer(office.request(Method::POST, "/v1/collect").json(&serde_json::json!({ "ids": ids }))).await?;
            trial.acknowledged(std::mem::take(&mut ids).len());
        }
        Ok(())
    };
    tokio::select! { ended = read => ended, ended = collect => ended }
}
