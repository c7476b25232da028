//! Every path, and the right that it needs.

use crate::access::tokens::manage;
use crate::access::{Access, guard, session};
use crate::admin::{audit, backup, roster};
use crate::error::{Error, Result};
use crate::http::params::{NoQuery, Query};
use crate::inbox::{self, bodies, claim, parts, turn};
use crate::members::{founding, peers};
use crate::monitoring::{fleet, healthz, status};
use crate::outbox::{bulletins, messages, send, tus};
use crate::settings::book;
use crate::support::asking;
use crate::types::{Code, Right};
use crate::{Api, mail};
use axum::Router;
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::{from_extractor, from_fn_with_state, map_request, map_request_with_state};
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, delete, get, post};
use splitmesh_node::metrics::CONTENT_TYPE;
use std::sync::Arc;

const OPENAPI: &str = include_str!("openapi.json");

pub fn router(api: Arc<Api>) -> Router {
    let at_the_keeper = from_fn_with_state(api.clone(), peers::at_the_keeper);
    let sending = Router::new()
        .route("/v1/messages", post(send::one).get(messages::list))
        .route("/v1/messages/{id}", delete(messages::cancel).get(messages::show))
        .route("/v1/batch", post(send::batch))
        .merge(tus::routes())
        .route("/v1/bulletins", post(bulletins::send))
        .route("/v1/bulletins/{id}", get(bulletins::report).delete(bulletins::cancel));
    let reading = Router::new()
        .route("/v1/inbox", get(inbox::list))
        .route("/v1/inbox/channels", bare(get(inbox::channels)))
        .route("/v1/inbox/bodies", bare(post(bodies::named)).get(bodies::listed))
        .route("/v1/inbox/claim", post(claim::claim))
        .route("/v1/inbox/release", post(claim::release))
        .route("/v1/inbox/extend", post(claim::extend))
        .route("/v1/parts", bare(get(parts::homes)))
        .route("/v1/inbox/{id}", bare(get(inbox::bytes).delete(inbox::collect)))
        .route("/v1/inbox/turns", post(turn::take))
        .route("/v1/inbox/turns/{id}", bare(get(turn::confirm)))
        .route("/v1/collect", bare(post(inbox::collect_many)));
    let administering = Router::new()
        .route("/v1/roster", bare(get(roster::export)).post(roster::submit))
        .route("/v1/members", bare(post(founding::found)))
        .route("/v1/tokens", bare(post(manage::create).get(manage::list)))
        .route("/v1/tokens/{name}", bare(delete(manage::revoke)))
        .route("/v1/tokens/{name}/resume", bare(post(manage::resume)))
        .route("/v1/audit", get(audit::export))
        .route("/v1/audit/coverage", bare(get(audit::coverage)))
        .route("/v1/audit/received", bare(get(audit::received)))
        .route("/v1/fleet/status", get(asking::status))
        .route("/v1/fleet/doctor", get(asking::doctor))
        .route("/v1/fleet/messages/{id}", get(asking::message))
        .route("/v1/fleet/settings", bare(get(book::show).post(book::add)))
        .route("/v1/backup", bare(get(backup::stream)));
    let directory = Router::new().route("/v1/offices", bare(get(roster::offices)));

    let wrong_method =
        async || Error::new(Code::MethodNotAllowed, "this path takes other methods: see the Allow header");
    let open = crate::page::router().route("/healthz", get(healthz::answer)).method_not_allowed_fallback(wrong_method);
    Router::new()
        .merge(needing(&[Right::Send], sending))
        .merge(needing(&[Right::Read], reading))
        .merge(needing(&[Right::Admin], administering))
        .merge(needing(&[Right::Send, Right::Read, Right::Admin], directory))
        .merge(needing(&[Right::Metrics], Router::new().route("/metrics", bare(get(metrics)))))
        .merge(needing(&[Right::Metrics, Right::Admin], Router::new().route("/v1/status", bare(get(status::json)))))
        .merge(needing(&[Right::Send, Right::Read], mail::routes(api.clone()).route_layer(at_the_keeper)))
        .merge(needing(&[Right::Metrics, Right::Admin], Router::new().route("/v1/fleet", bare(get(fleet::json)))))
        .route("/v1/session", bare(post(session::begin).delete(session::end)))
        .route("/v1/token", bare(get(status::of_token)))
        .route("/v1/openapi.json", bare(get(async || ([(header::CONTENT_TYPE, "application/json")], OPENAPI))))
        .method_not_allowed_fallback(wrong_method)
        .fallback(async || Error::new(Code::NotFound, "no such path: /v1/openapi.json lists them all"))
        .layer(map_request(session::confine))
        .layer(from_fn_with_state(api.clone(), guard::guard))
        .merge(open)
        .with_state(api)
}

async fn metrics(api: State<Arc<Api>>) -> Result<impl IntoResponse> {
    let mut metrics = status::metrics(&api).await?;
    fleet::metrics::add(&api, &mut metrics).await?;
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], metrics.finish()))
}

/// For handlers that take no parameters, and so would pass over a misspelt one.
fn bare(handlers: MethodRouter<Arc<Api>>) -> MethodRouter<Arc<Api>> {
    handlers.route_layer(from_extractor::<Query<NoQuery>>())
}

/// Any one of the rights will do.
fn needing(rights: &'static [Right], routes: Router<Arc<Api>>) -> Router<Arc<Api>> {
    async fn check(State(rights): State<&'static [Right]>, access: Access, request: Request) -> Result<Request> {
        let held = rights.iter().find(|right| access.can(**right));
        access.require(*held.unwrap_or(&rights[0])).map(|()| request)
    }
    routes.route_layer(map_request_with_state(rights, check))
}
