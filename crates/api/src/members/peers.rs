//! Makes several members answer as one office: reads wait for the log, and what one member knows is asked of that one.

use crate::admin::roster::fellows::{self, Holding};
use crate::error::{Error, Result};
use crate::inbox::parts::Listener;
use crate::settings::applying;
use crate::state::Reports;
use crate::support::exchange::{self, Tried, Try};
use crate::{Api, App};
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::future::{join_all, select};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitmesh_node::central::Sheets;
use splitmesh_node::runtime::{Failure, Peers};
use splitmesh_protocol::store::Reason;
use splitmesh_protocol::wire::{Backlog, RelayFinding, SettingsReport};
use splitmesh_protocol::{Activity, MessageId, Office};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

/// Of a request that goes to the keeper, and of its answer.
const LONGEST_BODY: usize = 32 << 20;
const REDIAL_PAUSE: Duration = Duration::from_millis(100);
/// For what only adds detail to an answer.
const PATIENCE: Duration = Duration::from_secs(1);

/// Sent by position, so new variants go at the end.
#[derive(Clone, Serialize, Deserialize)]
enum Question {
    Request {
        method: String,
        uri: String,
        message: Message,
    },
    Activities(Vec<(MessageId, Priority)>),
    Undelivered,
    Reports,
    Listener,
    /// For the member named, which the asker cannot reach.
    Relayed(u16, Box<Question>),
    RosterUpdates(Holding),
    FetchRoster,
    RelayFindings,
    Backlogs,
    Exchange(Try),
    TakeSettings(Sheets),
    SettingsReport,
}

#[derive(Clone, Serialize, Deserialize)]
struct Message {
    headers: Vec<(String, Vec<u8>)>,
    #[serde(with = "serde_bytes")]
    body: Vec<u8>,
}

impl Message {
    fn new(headers: &axum::http::HeaderMap, body: Vec<u8>) -> Self {
        Self {
            headers: headers.iter().map(|(name, value)| (name.to_string(), value.as_bytes().to_vec())).collect(),
            body,
        }
    }
}

/// Marks a request that another member has passed on.
#[derive(Clone)]
pub(crate) struct Forwarded;

/// Marks an answer whose handler has called [`vouch`] after its last read.
#[derive(Clone)]
pub struct Vouched;

pub fn not_serving(api: &Api) -> Error {
    Error::refused(Failure::NotServing { may_have_effect: false }, &api.office)
}

/// Returns once this member has all that any member had confirmed before the call.
pub async fn catch_up(api: &Api) -> Result<()> {
    let Some(group) = api.office.group() else { return Ok(()) };
    group.barrier().await.map_err(|_| not_serving(api))?;
    fellows::fetch_if_stale(api).await;
    Ok(())
}

/// Returns once a majority has matched all that this member can have shown so far. Call it between reading and answering.
pub async fn vouch(api: &Api) -> Result<()> {
    let Some(group) = api.office.group() else { return Ok(()) };
    group.vouch_for_reads().await.map_err(|_| not_serving(api))
}

/// Never returns at a plain office.
pub async fn stops_serving(api: &Api) {
    let Some(group) = api.office.group() else { return std::future::pending().await };
    let _ = group.status().clone().wait_for(|status| !matches!(status.phase, splitmesh_group::Phase::Serving)).await;
}

/// Zero at a plain office.
pub fn own_id(api: &Api) -> u16 {
    api.office.peers.as_ref().map_or(0, |peers| peers.own_id)
}

/// The member that holds the conversation with `peer`, and stores the mail that comes from it.
pub fn owner_of(api: &Api, peer: OfficeId) -> Option<u16> {
    api.office.peers.as_ref()?.view_state.borrow().shard_map.owner_of(peer)
}

/// For the paths that one member serves: making tokens, and the staff page, whose index is in its memory.
pub async fn at_the_keeper(api: App, request: Request, next: Next) -> Result<Response> {
    let Some(peers) = api.office.peers.as_ref().filter(|_| api.office.keeper_term().is_none()) else {
        return Ok(next.run(request).await);
    };
    let is_first_hop = request.extensions().get::<Forwarded>().is_none();
    let keeper = peers.view_state.borrow().shard_map.keeper().filter(|keeper| is_first_hop && *keeper != peers.own_id);
    let (keeper, (head, body)) = (keeper.ok_or_else(|| not_serving(&api))?, request.into_parts());
    let (body, _memory) = api.uploads.read(body, splitmesh_sharing::MAX_BODY).await?;
    let (method, uri, message) = (head.method.to_string(), head.uri.to_string(), Message::new(&head.headers, body));
    let unknown = || Error::refused(Failure::NotServing { may_have_effect: true }, &api.office);
    let question = Question::Request { method, uri, message };
    let mut answer = ask(peers, keeper, question.clone()).await;
    if answer.is_none() {
        // An idle connection on the way may have been dead since an earlier cut, and is now dialled afresh.
        tokio::time::sleep(REDIAL_PAUSE).await;
        answer = ask(peers, keeper, question).await;
    }
    let (status, Message { headers, body }): (u16, _) = answer.ok_or_else(unknown)?;
    let response = headers
        .into_iter()
        .fold(Response::builder().status(status), |response, (name, value)| response.header(name, value));
    response.body(body.into()).map_err(|_| unknown())
}

/// Two members that serve may be cut off from each other, and both still reach the leader.
/// The question may be put twice, which every request for the keeper bears, since its client would repeat it too.
async fn ask<T: DeserializeOwned>(peers: &Peers, member: u16, question: Question) -> Option<T> {
    if peers.group.hears(member)
        && let Some(answer) = peers.ask(member, &question).await
    {
        return Some(answer);
    }
    let is_leader = |it: &&splitmesh_group::Member| it.role == splitmesh_group::Role::Leader;
    let leader = peers.group.status().borrow().members.iter().find(is_leader).map(|leader| leader.id);
    let leader =
        leader.filter(|leader| ![member, peers.own_id].contains(leader) && peers.others().contains(&member))?;
    let relayed = postcard::to_stdvec(&Question::Relayed(member, question.into())).ok()?;
    let answer = peers.group.ask(leader, relayed.into()).await.map(|answer| postcard::from_bytes(&answer).ok());
    answer.inspect_err(|error| tracing::debug!(%error, member, "cannot ask a member through the leader")).ok()?
}

async fn ask_briefly<T: DeserializeOwned>(peers: &Peers, member: u16, question: &Question) -> Option<T> {
    tokio::time::timeout(PATIENCE, ask(peers, member, question.clone())).await.ok()?
}

async fn ask_all<T: DeserializeOwned>(api: &Api, question: &Question) -> Vec<T> {
    let Some(peers) = &api.office.peers else { return Vec::new() };
    let answers = join_all(peers.others().into_iter().map(|member| ask_briefly(peers, member, question))).await;
    answers.into_iter().flatten().collect()
}

/// Also those that hold no conversations. Each member that serves hears at least the leader.
async fn ask_all_heard<T: DeserializeOwned>(api: &Api, question: &Question) -> Vec<T> {
    let (Some(peers), Ok(question)) = (&api.office.peers, postcard::to_stdvec(question)) else { return Vec::new() };
    let members: Vec<u16> = peers.group.status().borrow().members.iter().map(|member| member.id).collect();
    let heard = members.into_iter().filter(|member| *member != peers.own_id && peers.group.hears(*member));
    let answers = heard.map(|member| tokio::time::timeout(PATIENCE, peers.group.ask(member, question.clone().into())));
    join_all(answers).await.into_iter().filter_map(|answer| postcard::from_bytes(&answer.ok()?.ok()?).ok()).collect()
}

/// From each member that answers, what it has beyond that.
pub async fn roster_updates(api: &Api, holding: Holding) -> Vec<fellows::Answer> {
    ask_all_heard(api, &Question::RosterUpdates(holding)).await
}

/// Has the other members take this one's roster now, and not at their next turn.
pub async fn have_roster_fetched(api: &Api) {
    ask_all_heard::<()>(api, &Question::FetchRoster).await;
}

pub async fn relay_findings(api: &Api) -> Vec<Vec<(OfficeId, Vec<RelayFinding>)>> {
    ask_all(api, &Question::RelayFindings).await
}

pub async fn backlogs(api: &Api) -> Vec<Vec<Backlog>> {
    ask_all(api, &Question::Backlogs).await
}

pub async fn pass_settings_on(api: &Api, sheets: &Sheets) {
    ask_all_heard::<()>(api, &Question::TakeSettings(sheets.clone())).await;
}

/// Of the other members that answer.
pub async fn settings_reports(api: &Api) -> BTreeMap<u16, Option<SettingsReport>> {
    ask_all_heard::<(u16, Option<SettingsReport>)>(api, &Question::SettingsReport).await.into_iter().collect()
}

/// At the member to which relays bring that office's reply.
pub async fn exchange(api: &Api, attempt: Try) -> Tried {
    match api.office.peers.as_ref().zip(owner_of(api, attempt.office).filter(|owner| *owner != own_id(api))) {
        Some((peers, owner)) => ask(peers, owner, Question::Exchange(attempt)).await.unwrap_or(Ok(None)),
        None => exchange::try_here(api, attempt).await,
    }
}

fn own_activities(office: &Office, ids: &[(MessageId, Priority)]) -> Vec<Activity> {
    ids.iter().map(|&(id, priority)| office.activity(id, priority)).collect()
}

/// Each from the member that holds its conversation.
pub async fn activities(api: &Api, ids: Vec<(MessageId, Priority)>) -> Result<Vec<Activity>> {
    let mut activities = ask_owners(api, ids.clone()).await?;
    // A mailbox's budget is known only to the conversation with it, which another member may hold.
    let by_mailbox = |(place, (id, priority)): (usize, (MessageId, _))| {
        let is_away = matches!(activities[place], Activity::Waiting(Reason::RecipientUnreachable));
        let mailbox = api.office.roster().mailbox(id.to).filter(|_| is_away)?.office();
        Some((place, (MessageId { to: mailbox, seq: u64::MAX, ..id }, priority)))
    };
    let (places, parcels): (Vec<_>, Vec<_>) = ids.into_iter().enumerate().filter_map(by_mailbox).unzip();
    if api.office.peers.is_some() && !places.is_empty() {
        for (place, parcel) in places.into_iter().zip(ask_owners(api, parcels).await?) {
            if matches!(parcel, Activity::Waiting(Reason::RecipientBudgetSpent)) {
                activities[place] = Activity::Waiting(Reason::MailboxFull);
            }
        }
    }
    Ok(activities)
}

async fn ask_owners(api: &Api, ids: Vec<(MessageId, Priority)>) -> Result<Vec<Activity>> {
    let asked = ids.clone();
    let mut activities = api.office.ask(move |office, _, _| own_activities(office, &asked)).await?;
    let Some(peers) = &api.office.peers else { return Ok(activities) };
    let shard_map = peers.view_state.borrow().shard_map.clone();
    let ask_owner = async |member| {
        let places: Vec<usize> =
            (0..ids.len()).filter(|place| shard_map.owner_of(ids[*place].0.to) == Some(member)).collect();
        (!places.is_empty()).then_some(())?;
        let question = Question::Activities(places.iter().map(|place| ids[*place]).collect());
        Some((places, ask_briefly::<Vec<Activity>>(peers, member, &question).await))
    };
    for (places, theirs) in join_all(peers.others().into_iter().map(ask_owner)).await.into_iter().flatten() {
        let mut theirs = theirs.into_iter().flatten();
        places
            .into_iter()
            .for_each(|place| activities[place] = theirs.next().unwrap_or(Activity::Waiting(Reason::Queued)));
    }
    Ok(activities)
}

/// For each other member: its undelivered messages, and how many seconds the oldest has waited.
pub async fn undelivered(api: &Api) -> Vec<(usize, f64)> {
    ask_all(api, &Question::Undelivered).await
}

/// The fleet's reports that the other members have heard.
pub async fn reports(api: &Api) -> Vec<Reports> {
    ask_all::<String>(api, &Question::Reports).await.iter().filter_map(|json| serde_json::from_str(json).ok()).collect()
}

/// The other members that answer, each with its port if it has one.
pub async fn listeners(api: &Api) -> BTreeMap<u16, Option<Listener>> {
    ask_all::<(u16, Option<Listener>)>(api, &Question::Listener).await.into_iter().collect()
}

pub async fn answer_questions(api: Arc<Api>, router: Router) {
    let Some(mut questions) = api.office.peers.as_ref().and_then(Peers::take_questions) else { return };
    while let Some((question, mut reply)) = questions.recv().await {
        let (api, router) = (api.clone(), router.clone());
        tokio::spawn(async move {
            let answer = match select(pin!(answer(&api, router, &question)), pin!(reply.closed())).await {
                futures_util::future::Either::Left((answer, _)) => answer,
                futures_util::future::Either::Right(_) => None,
            };
            answer.map(|answer| reply.send(answer.into()))
        });
    }
}

async fn answer(api: &Api, router: Router, question: &[u8]) -> Option<Vec<u8>> {
    let office = &api.office;
    match postcard::from_bytes(question).ok()? {
        Question::Activities(ids) => {
            postcard::to_stdvec(&office.ask(move |office, _, _| own_activities(office, &ids)).await.ok()?)
        }
        Question::Undelivered => {
            let status = office.ask(|office, _, now| office.status(now)).await.ok()?;
            postcard::to_stdvec(&(status.undelivered, status.oldest_waiting_s))
        }
        Question::RelayFindings => {
            postcard::to_stdvec(&office.ask(|office, _, now| office.relay_findings(now)).await.ok()?)
        }
        Question::Backlogs => postcard::to_stdvec(&office.ask(|office, _, now| office.backlogs(now)).await.ok()?),
        Question::Exchange(attempt) => postcard::to_stdvec(&exchange::try_here(api, attempt).await),
        Question::TakeSettings(sheets) => postcard::to_stdvec(&applying::take_here(api, &sheets).await),
        Question::SettingsReport => postcard::to_stdvec(&(own_id(api), applying::own_report(api))),
        Question::Reports => {
            let reports = office.ask(|office, _, _| office.health_reports().clone()).await.ok()?;
            postcard::to_stdvec(&serde_json::to_string(&reports).ok()?)
        }
        Question::Relayed(member, question) => {
            let question =
                postcard::to_stdvec(&question).ok().filter(|_| office.group().is_some_and(|it| it.hears(member)))?;
            return office
                .group()?
                .ask(member, question.into())
                .await
                .inspect_err(|error| tracing::debug!(%error, "cannot pass a question on"))
                .ok()
                .map(Vec::from);
        }
        Question::RosterUpdates(holding) => postcard::to_stdvec(&fellows::answer(api, &holding).await?),
        Question::FetchRoster => postcard::to_stdvec(&fellows::fetch(api).await),
        Question::Listener => postcard::to_stdvec(&(own_id(api), api.listener)),
        Question::Request { method, uri, message } => {
            let request = Request::builder().method(&*method).uri(uri).extension(Forwarded);
            let request =
                message.headers.into_iter().fold(request, |request, (name, value)| request.header(name, value));
            let response = TowerToHyperService::new(router).call(request.body(Body::from(message.body)).ok()?).await;
            let (head, body) = response.into_response().into_parts();
            let body = to_bytes(body, LONGEST_BODY).await.ok()?.into();
            postcard::to_stdvec(&(head.status.as_u16(), Message::new(&head.headers, body)))
        }
    }
    .ok()
}
