//! A client of one office's HTTP API.

mod connector;

use crate::output::plain;
use crate::parallel::SYNCS_AT_ONCE;
use anyhow::{Context, Result, ensure};
use connector::FolderConnector;
use serde::Serialize;
use serde::de::DeserializeOwned;
use splitmesh_api::{
    BulletinReceipt, BulletinReport, Code, Collection, ErrorBody, InboxEntry, Message, Messages, Priority, Receipt,
    Status,
};
use splitmesh_node::folder::Folder;
use std::io::{BufRead, BufReader, Read};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use ureq::http::Response;
use ureq::typestate::WithBody;
use ureq::unversioned::resolver::DefaultResolver;
use ureq::{Agent, Body, RequestBuilder, SendBody};

/// The connector pays it no heed. A name would be looked up first.
const BASE: &str = "http://127.0.0.1";
/// The longest that the office is asked to hold one request.
pub const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// For the request that is under way when a wait ends.
const LAST_ANSWER: Duration = Duration::from_secs(5);

#[derive(clap::Args, Default)]
pub struct OfficeDir {
    /// The office's folder
    #[arg(long, env = "SPLITMESH_DIR", value_hint = clap::ValueHint::DirPath)]
    pub dir: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the office in {} does not answer: {cause}. {}", dir.display(), advice(dir))]
    Unreachable { dir: PathBuf, cause: std::io::Error },
    #[error("{}{}", if matches!(.0.error, Code::OutcomeUnknown | Code::NoAnswer | Code::OfficeTooOld) { "" } else { "the office refused: " }, plain(&.0.message))]
    Refused(ErrorBody),
}

fn advice(dir: &Path) -> String {
    match Folder::at(dir).seat_path().exists() {
        true => format!("A member answers only once it serves: see `splitmesh member list --dir {}`", dir.display()),
        false => format!("Is `splitmesh office --dir {}` running, in this version?", dir.display()),
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Draft<'a> {
    pub to: &'a str,
    pub body: &'a [u8],
    pub filename: Option<&'a str>,
    pub content_type: Option<&'a str>,
    pub subject: Option<&'a str>,
    pub meta: Option<&'a splitmesh_api::Meta>,
    pub channel: Option<&'a str>,
    pub priority: Option<Priority>,
    pub key: Option<&'a str>,
    pub deadline: Option<Duration>,
    pub compress: bool,
}

/// Where a list of the inbox starts, and which channel it keeps to.
#[derive(Clone, Copy, Default)]
pub struct InboxPlace<'a> {
    pub after: Option<&'a str>,
    pub channel: Option<&'a str>,
}

#[derive(Clone)]
pub struct Client {
    agent: Agent,
    /// No `GET` lasts beyond this.
    end: Option<Instant>,
    pub dir: PathBuf,
    pub token: String,
}

/// Where a program on this machine reaches a listener.
pub fn local_address(mut listener: SocketAddr) -> SocketAddr {
    if listener.ip().is_unspecified() {
        listener.set_ip(if listener.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    listener
}

pub fn local_url(listener: SocketAddr, has_tls: bool) -> String {
    format!("{}://{}", if has_tls { "https" } else { "http" }, local_address(listener))
}

impl Client {
    pub fn open(dir: &Path) -> Result<Self> {
        let folder = Folder::at(dir);
        let not_an_office = || format!("{} is not an office's folder", dir.display());
        let token = folder.token().with_context(not_an_office)?;
        // A proxy or a redirect would be handed the token.
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .max_idle_connections(SYNCS_AT_ONCE)
            .max_idle_connections_per_host(SYNCS_AT_ONCE)
            .http_status_as_error(false)
            .timeout_connect(Some(4 * LONGEST_WAIT))
            .timeout_per_write(Some(4 * LONGEST_WAIT))
            .timeout_recv_response(Some(4 * LONGEST_WAIT));
        let agent = Agent::with_parts(config.build(), FolderConnector(folder), DefaultResolver::default());
        Ok(Self { agent, end: None, dir: dir.to_owned(), token })
    }

    /// For a wait that must end after `timeout`, also if the office hangs.
    pub fn for_at_most(&self, timeout: Option<Duration>) -> Self {
        let end = timeout.and_then(|timeout| Instant::now().checked_add(timeout.saturating_add(LAST_ANSWER)));
        Self { end, ..self.clone() }
    }

    /// Hands a message over, and returns the answer once it is durable.
    pub fn send(&self, draft: &Draft) -> Result<Receipt> {
        self.parse(self.answer(self.describe("messages", ("to", Some(draft.to)), draft).send(draft.body))?)
    }

    /// The same, with `len` bytes of `body` in place of the draft's own.
    pub fn send_stream(&self, draft: &Draft, len: u64, body: impl Read) -> Result<Receipt> {
        let request = self.describe("messages", ("to", Some(draft.to)), draft).header("Content-Length", len);
        // Otherwise a refusal would break the connection before it is read.
        let request = request.header("Expect", "100-continue").config().timeout_await_100(Some(LONGEST_WAIT)).build();
        let mut body = Source { body, failure: None };
        let answer = request.send(SendBody::from_reader(&mut body));
        body.failure.map_or(Ok(()), Err).context("cannot send the file, so this try has handed nothing over")?;
        self.parse(self.answer(answer)?)
    }

    /// The same, to all offices or to those of a `site` or a `group`, in place of `draft.to`.
    pub fn send_bulletin(&self, draft: &Draft, audience: (&str, Option<&str>)) -> Result<BulletinReceipt> {
        self.parse(self.answer(self.describe("bulletins", audience, draft).send(draft.body))?)
    }

    fn describe(&self, path: &str, recipient: (&str, Option<&str>), draft: &Draft) -> RequestBuilder<WithBody> {
        let deadline = draft.deadline.map(|deadline| deadline.as_secs().to_string());
        let priority = draft.priority.map(priority_name);
        let query = [
            recipient,
            ("filename", draft.filename),
            ("content_type", draft.content_type),
            ("subject", draft.subject),
            ("channel", draft.channel),
            ("priority", priority.as_deref()),
            ("deadline_s", deadline.as_deref()),
            ("compress", draft.compress.then_some("true")),
        ];
        let request = self.authorised(self.agent.post(self.url_of(path))).query_pairs(given(query));
        // As bytes, since text must be ASCII.
        let fields = draft.meta.iter().flat_map(|meta| meta.iter());
        let request =
            fields.fold(request, |request, (name, value)| request.header(format!("Meta-{name}"), value.as_bytes()));
        draft.key.iter().fold(request, |request, key| request.header("Idempotency-Key", key.as_bytes()))
    }

    /// Looks a message up, waiting up to `wait` for its delivery or failure.
    pub fn message(&self, id: &str, wait: Duration) -> Result<Message> {
        self.get(&path_of("messages", id)?, &[("wait_s", &wait.as_secs().to_string())])
    }

    pub fn sent_under(&self, key: &str) -> Result<Option<Message>> {
        Ok(self.get::<Messages<Message>>("messages", &[("key", key)])?.messages.pop())
    }

    /// Calls `visit` for each sent message that passes the filter, in order.
    pub fn for_each_sent(&self, filter: &[(&str, &str)], mut visit: impl FnMut(Message) -> Result<()>) -> Result<()> {
        let mut after: Option<String> = None;
        loop {
            let paging = given([("limit", Some("10000")), ("after", after.as_deref())]);
            let page: Messages<Message> = self.get("messages", &[filter, &paging].concat())?;
            let Some(last) = page.messages.last() else { return Ok(()) };
            after = Some(last.cursor.clone());
            page.messages.into_iter().try_for_each(&mut visit)?;
        }
    }

    pub fn cancel(&self, id: &str) -> Result<Message> {
        self.delete(&path_of("messages", id)?)
    }

    pub fn bulletin(&self, id: &str) -> Result<BulletinReport> {
        self.get(&format!("bulletins/{id}"), &[])
    }

    pub fn cancel_bulletin(&self, id: &str) -> Result<BulletinReport> {
        self.delete(&format!("bulletins/{id}"))
    }

    pub fn inbox(&self, from: InboxPlace, limit: usize, wait: Duration) -> Result<Vec<InboxEntry>> {
        let (limit, wait) = (limit.to_string(), wait.as_secs().to_string());
        let query =
            [("limit", Some(&*limit)), ("wait_s", Some(&wait)), ("after", from.after), ("channel", from.channel)];
        Ok(self.get::<Messages<InboxEntry>>("inbox", &given(query))?.messages)
    }

    /// A message's bytes, or some of them.
    pub fn content(&self, id: &str, range: Option<Range<u32>>) -> Result<Vec<u8>> {
        let mut request = self.authorised(self.agent.get(self.url_of(&path_of("inbox", id)?)));
        if let Some(Range { start, end }) = range {
            request = request.header("Range", format!("bytes={start}-{}", end - 1));
        }
        self.read_all(self.answer(request.call())?)
    }

    /// The entries and bytes of the next `limit` messages, as one stream.
    pub fn bodies(&self, from: InboxPlace, limit: usize) -> Result<Bodies<'_, impl BufRead + use<>>> {
        let limit = limit.to_string();
        let query = given([("limit", Some(&*limit)), ("after", from.after), ("channel", from.channel)]);
        Ok(Bodies { client: self, stream: BufReader::with_capacity(64 << 10, self.stream("inbox/bodies", &query)?) })
    }

    /// Waits until no other reader of this office has the turn, at any member.
    pub fn take_turn(&self) -> Result<Turn<'_>> {
        let wait = LONGEST_WAIT.as_secs().to_string();
        loop {
            let began = Instant::now();
            let request = self.authorised(self.agent.post(self.url_of("inbox/turns"))).query("wait_s", &wait);
            match self.answer(request.send_empty()) {
                Err(error) if code_of(&error) == Some(Code::Busy) && began.elapsed() >= LONGEST_WAIT => {}
                answer => {
                    let (mut answer, mut number) = (BufReader::new(answer?), String::new());
                    answer.read_line(&mut number).map_err(|cause| self.unreachable(cause))?;
                    return Ok(Turn { client: self, number: number.trim().into(), _answer: Box::new(answer) });
                }
            }
        }
    }

    pub fn claim_one(&self, channel: Option<&str>, wait: Duration, lease: Duration) -> Result<Option<InboxEntry>> {
        let (wait, lease) = (wait.as_secs().to_string(), lease.as_secs().to_string());
        let query = [("limit", Some("1")), ("wait_s", Some(&wait)), ("lease_s", Some(&lease)), ("channel", channel)];
        let request = self.authorised(self.agent.post(self.url_of("inbox/claim"))).query_pairs(given(query));
        Ok(self.parse::<Messages<InboxEntry>>(self.answer(request.send_empty())?)?.messages.pop())
    }

    /// False also if the office does not say.
    pub fn has_left_inbox(&self, id: &str) -> bool {
        self.content(id, Some(0..1)).is_err_and(|error| code_of(&error) == Some(Code::UnknownMessage))
    }

    pub fn extend(&self, claim: &str, lease: Duration) -> Result<()> {
        self.post(&format!("inbox/extend?claim={claim}&lease_s={}", lease.as_secs()), &[])
    }

    pub fn release(&self, claim: &str, id: &str, delay: Duration) -> Result<()> {
        let path = format!("inbox/release?claim={claim}&delay_s={}", delay.as_secs());
        self.post_json(&path, &serde_json::json!({ "ids": [id] })).map(drop)
    }

    /// With `rejected`, their senders hear that they were not taken.
    pub fn collect<'a>(&self, ids: impl IntoIterator<Item = &'a String>, rejected: Option<&str>) -> Result<()> {
        self.collect_under(None, ids, rejected)
    }

    /// With a claim, it leaves those that a later claim has had.
    pub fn collect_under<'a>(
        &self,
        claim: Option<String>,
        ids: impl IntoIterator<Item = &'a String>,
        rejected: Option<&str>,
    ) -> Result<()> {
        let collection =
            Collection { ids: ids.into_iter().cloned().collect(), rejected: rejected.map(str::to_owned), claim };
        self.post_json("collect", &collection).map(drop)
    }

    pub fn post_json(&self, path: &str, body: &impl Serialize) -> Result<Vec<u8>> {
        let request = self.authorised(self.agent.post(self.url_of(path))).content_type("application/json");
        self.read_all(self.answer(request.send(serde_json::to_string(body)?))?)
    }

    /// With a `renewed` scope, the answer has its new secret.
    pub fn resume_token(&self, name: &str, renewed: Option<&splitmesh_api::NamedToken>) -> Result<Option<String>> {
        splitmesh_api::check_token_name(name)?;
        let path = format!("tokens/{name}/resume");
        let Some(renewed) = renewed else { return self.post(&path, &[]).map(|()| None) };
        Ok(Some(serde_json::from_slice::<splitmesh_api::NewToken>(&self.post_json(&path, renewed)?)?.token))
    }

    pub fn revoke_token(&self, name: &str) -> Result<()> {
        splitmesh_api::check_token_name(name)?;
        self.answer(self.authorised(self.agent.delete(self.url_of(&format!("tokens/{name}")))).call()).map(drop)
    }

    pub fn post(&self, path: &str, body: &[u8]) -> Result<()> {
        self.answer(self.authorised(self.agent.post(self.url_of(path))).send(body)).map(drop)
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str, query: &[(&str, &str)]) -> Result<T> {
        self.parse(self.stream(path, query)?)
    }

    pub fn stream(&self, path: &str, query: &[(&str, &str)]) -> Result<impl Read + use<>> {
        let request = self.authorised(self.agent.get(self.url_of(path))).query_pairs(query.iter().copied());
        let left = self.end.map(|end| end.saturating_duration_since(Instant::now()));
        self.answer(request.config().timeout_global(left.map(|left| left.min(4 * LONGEST_WAIT))).build().call())
    }

    fn delete<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.parse(self.answer(self.authorised(self.agent.delete(self.url_of(path))).call())?)
    }

    fn url_of(&self, path: &str) -> String {
        format!("{BASE}/v1/{path}")
    }

    fn authorised<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        request.header("Authorization", format!("Bearer {}", self.token))
    }

    fn answer(&self, outcome: Result<Response<Body>, ureq::Error>) -> Result<impl Read + use<>> {
        let response = match outcome {
            Ok(response) => response,
            Err(cause @ ureq::Error::Http(_)) => return Err(cause).context("an argument cannot be sent over HTTP"),
            Err(cause) => return Err(self.unreachable(cause.into_io()).into()),
        };
        let status = response.status();
        let body = response.into_body().into_reader();
        if status.is_success() {
            return Ok(body);
        }
        Err(Error::Refused(self.parse(body).with_context(|| format!("the office answered {status}"))?).into())
    }

    fn parse<T: DeserializeOwned>(&self, body: impl Read) -> Result<T> {
        serde_json::from_slice(&self.read_all(body)?).context("the office's answer is not what this version expects")
    }

    fn read_all(&self, mut body: impl Read) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        body.read_to_end(&mut bytes).map_err(|cause| self.unreachable(cause))?;
        Ok(bytes)
    }

    fn unreachable(&self, cause: std::io::Error) -> Error {
        Error::Unreachable { dir: self.dir.clone(), cause }
    }
}

/// Keeps the failure of a request's own body apart from those of the connection.
struct Source<R> {
    body: R,
    failure: Option<std::io::Error>,
}

impl<R: Read> Read for Source<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.body.read(buffer).map_err(|error| self.failure.insert(error).kind().into())
    }
}

/// It ends when it is dropped, or with the process.
pub struct Turn<'a> {
    client: &'a Client,
    number: String,
    _answer: Box<dyn Read>,
}

impl Turn<'_> {
    /// Fails if it has passed to another reader, as when this one's member was cut off.
    pub fn confirm(&self) -> Result<()> {
        self.client.stream(&format!("inbox/turns/{}", self.number), &[]).map(drop)
    }
}

pub struct Bodies<'a, R> {
    client: &'a Client,
    stream: R,
}

impl<R: BufRead> Bodies<'_, R> {
    /// A message's id and bytes.
    pub fn next(&mut self) -> Result<Option<(String, Vec<u8>)>> {
        let mut line = Vec::new();
        if self.stream.read_until(b'\n', &mut line).map_err(|cause| self.client.unreachable(cause))? == 0 {
            return Ok(None);
        }
        let InboxEntry { id, bytes, .. } = self.client.parse(&*line)?;
        let mut body = vec![0; bytes as usize];
        self.stream.read_exact(&mut body).map_err(|cause| self.client.unreachable(cause))?;
        Ok(Some((id, body)))
    }
}

fn is_unreachable(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Unreachable { .. }))
}

/// Whether the same request may soon succeed.
pub fn may_pass(error: &anyhow::Error) -> bool {
    is_unreachable(error) || matches!(code_of(error), Some(Code::Busy | Code::OutcomeUnknown | Code::NoAnswer))
}

pub fn code_of(error: &anyhow::Error) -> Option<Code> {
    if let Some(Error::Refused(refusal)) = error.downcast_ref() { Some(refusal.error) } else { None }
}

pub fn is_bulletin(id: &str) -> bool {
    id.strip_prefix("b-").is_some_and(|rest| rest.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-'))
}

pub fn priority_name(priority: Priority) -> String {
    format!("{priority:?}").to_lowercase()
}

fn given<'a>(query: impl IntoIterator<Item = (&'a str, Option<&'a str>)>) -> Vec<(&'a str, &'a str)> {
    query.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
}

pub fn path_of(collection: &str, id: &str) -> Result<String> {
    ensure!(id.parse::<splitmesh_protocol::MessageId>().is_ok(), "{id:?} is not a message's id");
    Ok(format!("{collection}/{id}"))
}

/// Whether an office that has just started knows by now which relays it can use.
pub fn has_tried_its_links(status: &Status) -> bool {
    let office = &status.office;
    let all_down = office.operators.iter().all(|operator| operator.links_down >= operator.relays);
    office.links_settled || office.revoked || all_down
}
