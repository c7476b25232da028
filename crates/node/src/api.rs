//! An office's HTTP API. `api/openapi.json` describes it, and `docs/api.md` shows it in use.

mod audit;
mod backup;
mod budget;
mod error;
mod inbox;
mod listing;
mod messages;
mod params;
mod roster;
mod send;
mod server;
mod status;

pub use audit::AuditEntry;
pub use messages::{ExposureView, OperatorShares, State};
pub(crate) use server::Server;
pub use status::{Status, StoreStatus, WarningCount};

use crate::office::Handle;
use axum::Router;
use axum::body::HttpBody;
use axum::extract::{self, Request};
use axum::http::{HeaderValue, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use budget::Budget;
use error::{Code, Error};
use std::sync::Arc;

const OPENAPI: &str = include_str!("api/openapi.json");

struct Api {
    office: Handle,
    /// Hashes compare in constant time.
    token: blake3::Hash,
    uploads: Budget,
    downloads: Budget,
    /// One at a time, since each takes a thread and keeps settled messages from being erased.
    backups: Arc<tokio::sync::Semaphore>,
}

type App = extract::State<Arc<Api>>;

fn router(api: Arc<Api>) -> Router {
    let wrong_method =
        async || Error::new(Code::MethodNotAllowed, "this path takes other methods: see the Allow header");
    Router::new()
        .route("/v1/messages", post(send::one).get(messages::list))
        .route("/v1/messages/{id}", get(messages::show).delete(messages::cancel))
        .route("/v1/batch", post(send::batch))
        .route("/v1/inbox", get(inbox::list))
        .route("/v1/inbox/{id}", get(inbox::bytes).delete(inbox::collect))
        .route("/v1/collect", post(inbox::collect_many))
        .route("/v1/offices", get(roster::offices))
        .route("/v1/roster", post(roster::submit).get(roster::export))
        .route("/v1/audit", get(audit::export))
        .route("/v1/backup", get(backup::stream))
        .route("/v1/status", get(status::json))
        .route("/metrics", get(status::metrics))
        .route("/v1/openapi.json", get(async || ([(header::CONTENT_TYPE, "application/json")], OPENAPI)))
        .method_not_allowed_fallback(wrong_method)
        .fallback(async || Error::new(Code::NotFound, "no such path: /v1/openapi.json lists them all"))
        .layer(middleware::from_fn_with_state(api.clone(), guard))
        .merge(crate::page::router().route("/healthz", get(async || "ok\n")).method_not_allowed_fallback(wrong_method))
        .with_state(api)
}

/// Demands the token, and sees that no answer is ever run, framed or cached by a browser.
async fn guard(api: App, request: Request, next: Next) -> Response {
    let has_body = !request.body().is_end_stream();
    let mut response = if has_token(&api, &request) { next.run(request).await } else { unauthorized() };
    // An error may leave the body unread, and then the connection cannot carry another request.
    let must_close = has_body && !response.status().is_success();
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static("default-src 'none'; sandbox"));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    if must_close {
        headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

fn has_token(api: &Api, request: &Request) -> bool {
    let credentials =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    credentials.is_some_and(|(scheme, token)| {
        scheme.eq_ignore_ascii_case("bearer") && blake3::hash(token.trim().as_bytes()) == api.token
    })
}

fn unauthorized() -> Response {
    let message = "send `Authorization: Bearer TOKEN`, with the token from the file `token` in this office's folder";
    ([(header::WWW_AUTHENTICATE, "Bearer")], Error::new(Code::Unauthorized, message)).into_response()
}
