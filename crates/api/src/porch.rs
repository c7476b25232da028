//! What an office's port serves until the office can run: the page on which it joins, or is given its passphrase.

use crate::{Code, ErrorBody, page};
use anyhow::Result;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderMap, header, uri::Authority};
use axum::routing::post;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use splitmesh_node::http::Connections;
use splitmesh_node::http::listener::{accept, adopt};
use std::net::{IpAddr, TcpListener};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use tokio::sync::oneshot;

const MOST_CONNECTIONS: usize = 1024;
const MOST_WAITING: usize = 8;
const LONGEST_FORM: usize = 16 << 10;
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// All that the person has entered so far.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Form {
    /// A secret that the page draws as it loads, which tells it from the machine's other users.
    pub visitor: Option<String>,
    pub invitation: Option<String>,
    pub proxy: Option<String>,
    pub user: Option<String>,
    /// For a key that is yet to be made.
    pub new_passphrase: Option<String>,
    pub passphrase: Option<String>,
    /// Shows that the first user has hers.
    pub token: Option<String>,
}

/// What the page is to show next.
#[derive(Serialize)]
#[serde(tag = "step", rename_all = "snake_case")]
pub enum Step {
    Invitation,
    NewPassphrase,
    Passphrase,
    Waiting {
        code: String,
    },
    Joined {
        office: String,
        network: String,
        token: String,
    },
    Open,
    /// The page has words of its own for some kinds.
    Problem {
        kind: String,
        message: String,
        may_pass: bool,
    },
}

pub trait Host {
    fn is_ready(&self) -> bool;
    /// One at a time, which also slows guesses at the passphrase.
    fn answer(&mut self, form: Form) -> Step;
}

type Asking = mpsc::SyncSender<(Form, oneshot::Sender<Step>)>;

/// Returns once the host is ready, with every connection closed. New ones then wait for the office.
pub fn serve(listener: &TcpListener, host: &mut impl Host) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (asking, forms) = mpsc::sync_channel(MOST_WAITING);
    let not_yet = "this office has yet to join a network, or to be given its passphrase: open its page in a browser";
    let router = Router::new()
        .route("/porch", post(take_form).layer(DefaultBodyLimit::max(LONGEST_FORM)))
        .merge(page::porch_router())
        .fallback(async move || ErrorBody::new(Code::Busy, not_yet))
        .with_state(asking);
    let listener = runtime.block_on(async { adopt(listener) })?;
    runtime.spawn(accept(listener, None, router, Connections::new(MOST_CONNECTIONS)));
    loop {
        match forms.recv_timeout(LOOK_EVERY) {
            Ok((form, reply)) => {
                if !reply.is_closed() {
                    let _ = reply.send(host.answer(form));
                }
                if host.is_ready() {
                    // For the answer to leave. A page that misses it finds the office in its place.
                    std::thread::sleep(LOOK_EVERY);
                    return Ok(());
                }
            }
            Err(RecvTimeoutError::Timeout) if !host.is_ready() => {}
            Err(_) => return Ok(()),
        }
    }
}

/// A web site can send no JSON here, unless its own name leads to this machine. So the name must be this machine's.
async fn take_form(
    State(asking): State<Asking>,
    headers: HeaderMap,
    Json(form): Json<Form>,
) -> Result<Json<Step>, ErrorBody> {
    let host = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let is_own = |name: &str| {
        name == "localhost" || name.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback())
    };
    if !host.is_some_and(|host| is_own(host.host())) {
        return Err(ErrorBody::bad_request("open this page on the office's own machine, by its loopback address"));
    }
    let ((reply, answer), busy) = (oneshot::channel(), || ErrorBody::new(Code::Busy, "the office is busy"));
    asking.try_send((form, reply)).map_err(|_| busy())?;
    answer.await.map(Json).map_err(|_| busy())
}
