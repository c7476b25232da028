//! One office's HTTP API, over a small pool of connections. Requests take turns among the members that are healthy.

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::http::request::Builder;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// With its reader's long poll, three for each of 3,000 offices stay well within 20,000 open files.
const FIELD_CONNECTIONS: usize = 2;
const HUB_CONNECTIONS: usize = 8;
/// A load balancer's health check: how often it asks, and how long a member has to answer.
const HEALTH_PERIOD: Duration = Duration::from_millis(100);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Api {
    client: Client<HttpConnector, Full<Bytes>>,
    /// Each member's `host:port`.
    addresses: Vec<String>,
    healthy: watch::Sender<Vec<bool>>,
    turn: AtomicUsize,
    /// The member on the client's own host. It is asked while it is healthy.
    pub nearest: Option<usize>,
    /// Otherwise the members take turns at what is written.
    pub sends_to_nearest: bool,
    bearer: HeaderValue,
    /// How many requests of one kind a client makes at once.
    pub width: usize,
}

impl Api {
    pub fn new(addresses: Vec<String>, token: &str, is_hub: bool) -> Result<Self> {
        let (width, idle) =
            if is_hub { (HUB_CONNECTIONS, 2 * HUB_CONNECTIONS) } else { (FIELD_CONNECTIONS, FIELD_CONNECTIONS) };
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(idle).build(connector);
        let mut bearer = HeaderValue::try_from(format!("Bearer {token}"))?;
        bearer.set_sensitive(true);
        let (healthy, width) = (watch::Sender::new(vec![true; addresses.len()]), width * addresses.len());
        Ok(Self {
            client,
            addresses,
            healthy,
            turn: AtomicUsize::new(0),
            nearest: None,
            sends_to_nearest: false,
            bearer,
            width,
        })
    }

    pub fn has_members(&self) -> bool {
        self.addresses.len() > 1
    }

    /// Never returns.
    pub async fn check_health(&self) {
        let check = async |member| {
            loop {
                let asked =
                    timeout(HEALTH_TIMEOUT, self.ask(member, self.request(Method::GET, "/healthz"), Bytes::new()));
                let is_healthy = matches!(asked.await, Ok(Ok((StatusCode::OK, _))));
                self.healthy.send_if_modified(|all| std::mem::replace(&mut all[member], is_healthy) != is_healthy);
                sleep(HEALTH_PERIOD).await;
            }
        };
        join_all((0..self.addresses.len()).map(check)).await;
    }

    pub fn request(&self, method: Method, path: &str) -> Builder {
        Request::builder().method(method).uri(path).header(AUTHORIZATION, self.bearer.clone())
    }

    /// An error means that there was no whole answer.
    pub async fn send(&self, request: Builder, body: Bytes) -> Result<(StatusCode, Bytes)> {
        self.at_a_member(self.nearest.filter(|_| self.sends_to_nearest), |member| self.ask(member, request, body)).await
    }

    /// After a 503, the next member in turn is asked.
    pub async fn send_again(&self, request: Builder, body: Bytes) -> Result<(StatusCode, Bytes)> {
        self.at_a_member(None, |member| self.ask(member, request, body)).await
    }

    /// Has `read` take the body of a successful GET as it arrives.
    pub async fn stream<T, F>(
        &self,
        preferred: Option<usize>,
        path: &str,
        read: impl FnOnce(Incoming) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.at_a_member(preferred, |member| async move {
            let response = self.open(member, self.request(Method::GET, path), Bytes::new()).await?;
            ensure!(response.status().is_success(), "{path} gave {}", response.status());
            read(response.into_body()).await
        })
        .await
    }

    pub async fn json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.stream(self.nearest, path, |body| async { Ok(serde_json::from_slice(&body.collect().await?.to_bytes())?) })
            .await
    }

    /// Gives up on a member that turns unhealthy, if there is another to try.
    async fn at_a_member<T, F: Future<Output = Result<T>>>(
        &self,
        preferred: Option<usize>,
        exchange: impl FnOnce(usize) -> F,
    ) -> Result<T> {
        let (mut healthy, count) = (self.healthy.subscribe(), self.addresses.len());
        let in_turn = (0..count).map(|_| self.turn.fetch_add(1, Relaxed) % count);
        let member = preferred.into_iter().chain(in_turn).find(|&member| healthy.borrow()[member]).unwrap_or(0);
        tokio::select! {
            outcome = exchange(member) => outcome,
            _ = healthy.wait_for(|all| !all[member] && all.contains(&true)) => Err(anyhow!("that member is down")),
        }
    }

    async fn ask(&self, member: usize, request: Builder, body: Bytes) -> Result<(StatusCode, Bytes)> {
        let response = self.open(member, request, body).await?;
        Ok((response.status(), response.into_body().collect().await?.to_bytes()))
    }

    async fn open(&self, member: usize, request: Builder, body: Bytes) -> Result<Response<Incoming>> {
        let mut request = request.body(Full::new(body))?;
        *request.uri_mut() = format!("http://{}{}", self.addresses[member], request.uri()).parse()?;
        Ok(self.client.request(request).await?)
    }
}

/// For a query's value.
pub fn escape(text: &str) -> impl std::fmt::Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}
