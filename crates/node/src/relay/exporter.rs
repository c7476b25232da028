//! A relay's `/metrics` and `/healthz`. The link thread answers each scrape, so a stuck relay fails both.

use crate::http::Connections;
use crate::http::listener::{accept, listen};
use crate::metrics::{CONTENT_TYPE, Metrics};
use crate::net::{LinkStats, Links, Notices, Transport, Waker};
use anyhow::{Context, Result};
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::routing::get;
use splitmesh_protocol::{Relay, RelayStats};
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use tokio::sync::oneshot;

const MAX_WAITING_SCRAPES: usize = 16;
const CONNECTION_LIMIT: usize = 128;

type Scrape = oneshot::Sender<String>;

#[derive(Clone)]
struct LinkThread {
    scrapes: SyncSender<Scrape>,
    waker: Waker,
}

pub struct Exporter {
    scrapes: Receiver<Scrape>,
}

impl Exporter {
    pub const MOST_FILES: u64 = Connections::most_without_token(CONNECTION_LIMIT) as u64;

    pub fn start(address: SocketAddr, waker: Waker) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime
            .block_on(async { listen(address) })
            .with_context(|| format!("cannot listen on {address}; check `metrics` in the settings"))?;
        let (sender, scrapes) = sync_channel(MAX_WAITING_SCRAPES);
        let routes = axum::Router::new()
            .route("/metrics", get(async |thread| scrape(thread).await.map(with_content_type)))
            .route("/healthz", get(async |thread| scrape(thread).await.map(|_| "ok\n")))
            .with_state(LinkThread { scrapes: sender, waker });
        let serve = accept(listener, None, routes, Connections::new(CONNECTION_LIMIT));
        thread::Builder::new().name("metrics".into()).spawn(move || runtime.block_on(serve))?;
        Ok(Self { scrapes })
    }

    pub fn answer_scrapes(&self, relay: &Relay, links: &Links<impl Transport>, notices: &Notices) {
        for scrape in self.scrapes.try_iter() {
            // The client may have gone.
            let _ = scrape.send(render(&relay.stats(), links.stats(), notices));
        }
    }
}

async fn scrape(State(thread): State<LinkThread>) -> Result<String, StatusCode> {
    let (sender, answer) = oneshot::channel();
    thread.scrapes.try_send(sender).map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    thread.waker.wake();
    answer.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
}

fn with_content_type(text: String) -> impl axum::response::IntoResponse {
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)
}

fn render(relay: &RelayStats, links: LinkStats, notices: &Notices) -> String {
    let peers = [("office", relay.office_links), ("relay", relay.relay_links)];
    let purposes = [("forwarded", relay.forwarded_bytes), ("upkeep", relay.upkeep_bytes)];
    let directions = [("in", links.bytes_read), ("out", links.bytes_written)];
    let drops = [
        ("no_route", relay.dropped_no_route),
        ("muted", relay.dropped_muted),
        ("malformed", relay.dropped_malformed),
        ("queue_full", relay.dropped_queue_full),
    ];
    let warnings = Notices::series(|kind| notices.counts().get(kind).copied());
    Metrics::default()
        .gauges("splitmesh_relay_links", "Links to members of the roster.", "peer", peers)
        .gauge("splitmesh_relay_sockets", "Open connections, handshakes included.", links.sockets)
        .gauge("splitmesh_relay_queued_bytes", "Bytes that wait for slow links.", relay.queued_bytes)
        .counter("splitmesh_relay_forwarded_frames_total", "Frames forwarded.", relay.forwarded_frames)
        .counters("splitmesh_relay_sent_bytes_total", "Frame bytes sent.", "purpose", purposes)
        .counters("splitmesh_relay_tls_bytes_total", "Bytes on the sockets.", "direction", directions)
        .counters("splitmesh_relay_dropped_frames_total", "Frames dropped.", "reason", drops)
        .counter("splitmesh_relay_refused_links_total", "Connections refused.", relay.refused_links)
        .counter("splitmesh_relay_tls_errors_total", "Connections ended by a TLS error.", links.tls_errors)
        .counters("splitmesh_relay_warnings_total", "Warnings, logged or not.", "kind", warnings)
        .finish()
}
