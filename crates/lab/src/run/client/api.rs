//! One office's HTTP API, over a small pool of connections.

use anyhow::{Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::http::request::Builder;
use hyper::{Method, Request, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use std::net::SocketAddr;

/// With its reader's long poll, three for each of 3,000 offices stay well within 20,000 open files.
const FIELD_CONNECTIONS: usize = 2;
const HUB_CONNECTIONS: usize = 8;

pub struct Api {
    client: Client<HttpConnector, Full<Bytes>>,
    address: SocketAddr,
    bearer: HeaderValue,
    /// How many requests of one kind a client makes at once.
    pub width: usize,
}

impl Api {
    pub fn new(address: SocketAddr, token: &str, is_hub: bool) -> Result<Self> {
        let (width, idle) =
            if is_hub { (HUB_CONNECTIONS, 2 * HUB_CONNECTIONS) } else { (FIELD_CONNECTIONS, FIELD_CONNECTIONS) };
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(idle).build(connector);
        let mut bearer = HeaderValue::try_from(format!("Bearer {token}"))?;
        bearer.set_sensitive(true);
        Ok(Self { client, address, bearer, width })
    }

    pub fn request(&self, method: Method, path: &str) -> Builder {
        let uri = format!("http://{}{path}", self.address);
        Request::builder().method(method).uri(uri).header(AUTHORIZATION, self.bearer.clone())
    }

    /// An error means that there was no whole answer.
    pub async fn send(&self, request: Builder, body: Bytes) -> Result<(StatusCode, Bytes)> {
        let response = self.client.request(request.body(Full::new(body))?).await?;
        Ok((response.status(), response.into_body().collect().await?.to_bytes()))
    }

    /// The body of a successful GET, as it arrives.
    pub async fn open(&self, path: &str) -> Result<Incoming> {
        let response = self.client.request(self.request(Method::GET, path).body(Full::default())?).await?;
        ensure!(response.status().is_success(), "{path} gave {}", response.status());
        Ok(response.into_body())
    }

    pub async fn json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(serde_json::from_slice(&self.open(path).await?.collect().await?.to_bytes())?)
    }
}

/// For a query's value.
pub fn escape(text: &str) -> impl std::fmt::Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}
