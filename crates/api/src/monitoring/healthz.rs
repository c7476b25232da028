//! `/healthz`, which anyone may ask.

use crate::App;
use crate::access::proof::{self, CONNECTION_HEADER, PROOF_HEADER};
use crate::access::session;
use axum::Extension;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use serde::Deserialize;
use splitmesh_node::http::Connection;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// Far longer than looking a name up takes, so that the time of the answer does not tell whether it was found.
const LOOKUP_TIME: Duration = Duration::from_millis(2);

#[derive(Deserialize)]
pub struct Challenge {
    challenge: String,
    /// A scoped token or a session's credential, up to its last dot.
    token: Option<String>,
}

/// With a challenge, the answer proves that this is the office.
pub async fn answer(
    api: App,
    connection: Extension<Connection>,
    query: Result<Query<Challenge>, QueryRejection>,
) -> impl IntoResponse {
    let mut headers = None;
    if let Ok(Query(Challenge { challenge, token })) = query {
        let end_of_lookup = Instant::now() + LOOKUP_TIME;
        let key = match session::proof_key(&api.tokens, token.as_deref()) {
            Ok(key) => key,
            Err(error) => return crate::access::unchecked(error).into_response(),
        };
        if token.is_some() {
            sleep_until(end_of_lookup).await;
        }
        let ends = proof::describe_connection(connection.client, connection.office);
        headers = Some([(PROOF_HEADER, proof::answer(&key, &challenge, &ends)), (CONNECTION_HEADER, ends)]);
    }
    if api.office.is_in_view() && api.group().is_none_or(|group| group.why_not().is_none()) {
        (StatusCode::OK, headers, "ok\n").into_response()
    } else {
        (headers, crate::members::peers::not_serving(&api)).into_response()
    }
}
