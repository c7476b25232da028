//! What every request passes through. The one rule on revocation is here: a token is checked again whenever its
//! request takes bytes in or gives bytes out, and once a second while it waits. Each of its writes needs a [`permit`].

use super::Access;
use crate::error::{Error, Result};
use crate::http::encoding;
use crate::members::peers::{Forwarded, Vouched, catch_up, vouch};
use crate::office::Answer;
use crate::types::Code;
use crate::{Api, App};
use axum::Extension;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::future::{Either, select};
use hyper::body::{Frame, SizeHint};
use splitmesh_group::{Phase, Status};
use splitmesh_node::http::{Connection, Holder};
use splitmesh_node::runtime::{Failure, Precondition};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::sync::watch;

pub const RECHECK_EVERY: Duration = Duration::from_secs(1);

tokio::task_local! {
    static CALLER: Option<Caller>;
}

#[derive(Clone)]
struct Caller {
    access: Access,
    /// How many of its request's commands have accepted mail, or may.
    acceptances: Arc<AtomicUsize>,
}

impl Caller {
    fn current() -> Option<Self> {
        CALLER.try_with(Clone::clone).ok().flatten()
    }

    fn may_have_sent(&self) -> bool {
        self.acceptances.load(Relaxed) > 0
    }
}

/// The token that this task works for, if it has not been revoked. `None` for the office's own work.
pub fn caller() -> Result<Option<Access>> {
    let caller = Caller::current().map(|caller| caller.access);
    caller.iter().try_for_each(Access::confirm).map(|()| caller)
}

/// What each of this task's writes must rest on.
pub fn permit() -> Result<Option<Precondition>> {
    Caller::current().map_or(Ok(None), |caller| caller.access.permit())
}

/// For work that a request hands to another task.
pub fn for_same_caller<F: Future>(work: F) -> impl Future<Output = F::Output> {
    CALLER.scope(Caller::current(), work)
}

/// For a write that accepts mail. Unless it is refused, the request is no longer answered with 401, which would say that
/// nothing was sent.
pub async fn accepting<T>(write: impl Future<Output = Answer<T>>) -> Answer<T> {
    let Some(Caller { acceptances, .. }) = Caller::current() else { return write.await };
    acceptances.fetch_add(1, Relaxed);
    let outcome = write.await;
    if matches!(outcome, Err(Error { error: Code::Unauthorized, .. }) | Ok(Err(Failure::Refused(_)))) {
        acceptances.fetch_sub(1, Relaxed);
    }
    outcome
}

/// Demands a token, and sees that no answer is ever run, framed or cached by a browser.
pub async fn guard(api: App, connection: Option<Extension<Connection>>, request: Request, next: Next) -> Response {
    let has_body = !request.body().is_end_stream();
    let mut response = serve(&api, connection, request, next).await.into_response();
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

async fn serve(
    api: &Api,
    connection: Option<Extension<Connection>>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let (token, need) = (token_of(&request).unwrap_or_default(), need(&request));
    let is_forwarded = request.extensions().get::<Forwarded>().is_some();
    // The answer to a write has been matched by a majority already.
    let is_read = request.method().is_safe();
    let file_under = |access: &Access| {
        connection.iter().for_each(|connection| connection.belongs_to(Holder::Token(access.name().map(str::to_owned))));
    };
    // While it waits for the log, it must not count among the few strangers.
    if api.office.group().is_some() {
        Access::of(&api.tokens, &token, is_forwarded).iter().for_each(file_under);
    }
    let access = admit(api, &token, need, is_forwarded).await.inspect(file_under)?;
    encoding::check_request(request.headers())?;
    request.extensions_mut().insert(access.clone());
    let run = async |request| {
        let response = next.run(request).await;
        let is_vouched = response.extensions().get::<Vouched>().is_some();
        if matches!(need, Need::Latest) && is_read && !is_vouched {
            vouch(api).await.map(|()| response)
        } else {
            Ok(response)
        }
    };
    if access.name().is_none() {
        return run(request).await;
    }
    // A member that has lost the others would not hear of a revocation.
    let group = api.office.group().filter(|_| matches!(need, Need::Latest)).map(|group| group.status().clone());
    let guarded = |body, group| Body::new(Guarded { body, access: access.clone(), group });
    let caller = Caller { access: access.clone(), acceptances: Arc::default() };
    let answer = CALLER.scope(Some(caller.clone()), run(request.map(|body| guarded(body, None))));
    let response = match select(pin!(answer), pin!(revocation(&caller))).await {
        Either::Left((response, _)) => response,
        Either::Right((revoked, _)) => return Err(revoked),
    };
    if caller.may_have_sent() {
        let cut_short = || Error::new(Code::OutcomeUnknown, "this token was revoked while its mail was being accepted");
        return Some(response.into_response())
            .filter(|it| it.status() != StatusCode::UNAUTHORIZED)
            .ok_or_else(cut_short);
    }
    let response = access.confirm().and(response)?;
    // An error or an `accepted` holds no mail, and breaking it off would leave its client with no answer.
    let may_hold_mail = response.status().is_success() && response.status() != StatusCode::ACCEPTED;
    Ok(if may_hold_mail { response.map(|body| guarded(body, group)) } else { response })
}

async fn revocation(caller: &Caller) -> Error {
    loop {
        tokio::time::sleep(RECHECK_EVERY).await;
        if let Err(revoked) = caller.access.confirm()
            && !caller.may_have_sent()
        {
            return revoked;
        }
    }
}

/// A body that breaks off once its token is revoked, or may have been.
struct Guarded {
    body: Body,
    access: Access,
    group: Option<watch::Receiver<Status>>,
}

impl HttpBody for Guarded {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<std::result::Result<Frame<Bytes>, axum::Error>>> {
        // The check follows the read, so nothing that was stored after the revocation gets out.
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if frame.is_some() && self.group.as_ref().is_some_and(|group| !matches!(group.borrow().phase, Phase::Serving)) {
            return Poll::Ready(Some(Err(axum::Error::new("this member no longer serves"))));
        }
        Poll::Ready(self.access.confirm().map_or_else(|revoked| Some(Err(axum::Error::new(revoked))), |()| frame))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// A member may be behind the others, on the mail and on which tokens there are.
async fn admit(api: &Api, token: &str, need: Need, is_forwarded: bool) -> Result<Access> {
    // Only a scoped token has a dot. Anything else that is not the office's own is refused at no cost to the log.
    let is_own = api.tokens.is_own(token);
    match need {
        _ if !is_own && !token.contains('.') => {}
        Need::Latest => catch_up(api).await?,
        Need::Tokens if is_own => {}
        Need::Tokens => catch_up(api).await?,
    }
    Access::of(&api.tokens, token, is_forwarded)
}

/// What a member must have of the log to answer a request.
#[derive(Clone, Copy)]
enum Need {
    Latest,
    /// It only writes, which the log orders, or it asks about this member.
    Tokens,
}

fn need(request: &Request) -> Need {
    match (request.method().as_str(), request.uri().path()) {
        (_, "/v1/status" | "/metrics" | "/v1/members") => Need::Tokens,
        ("POST", "/v1/messages" | "/v1/batch" | "/v1/collect") => Need::Tokens,
        ("DELETE", path) if path.starts_with("/v1/inbox/") => Need::Tokens,
        _ => Need::Latest,
    }
}

/// No refusal asks for Basic, since a browser would then keep the password and add it to other sites' requests.
fn token_of(request: &Request) -> Option<String> {
    let (scheme, credentials) = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let pair = BASE64_STANDARD.decode(credentials.trim()).ok()?;
        return String::from_utf8_lossy(&pair).split_once(':').map(|(_user, password)| password.to_owned());
    }
    scheme.eq_ignore_ascii_case("bearer").then(|| credentials.trim().to_owned())
}
