//! The state of messages that this office has accepted.

use super::error::{Code, Error, Result};
use super::listing::{self, Page, Source};
use super::params::{self, Id, Query, Seconds};
use super::{Api, App};
use crate::store::{Filter, SentRow, Stage};
use axum::Json;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use splitmesh_flow::Exposure;
use splitmesh_protocol::{Activity, MessageId, Progress};
use splitmesh_roster::Roster;
use std::num::NonZeroUsize;
use std::sync::Arc;
use tokio::time::{Instant, timeout_at};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Waiting,
    Sending,
    Overdue,
    Delivered,
    Collected,
    Failed,
}

impl State {
    fn stage(self) -> Stage {
        match self {
            Self::Waiting | Self::Sending => Stage::Pending,
            Self::Overdue => Stage::Overdue,
            Self::Delivered => Stage::Delivered,
            Self::Collected => Stage::Collected,
            Self::Failed => Stage::Failed,
        }
    }
}

#[derive(Serialize)]
pub struct MessageView {
    pub id: String,
    pub to: String,
    pub state: State,
    reason: Option<&'static str>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    maybe_delivered: bool,
    pub exposure: Option<ExposureView>,
    bytes: u32,
    filename: Option<String>,
    pub accepted_at: u64,
    pub cursor: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExposureView {
    pub z: u16,
    pub k: u16,
    pub worst_coalition: u16,
    pub by_operator: Vec<OperatorShares>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OperatorShares {
    pub operator: String,
    pub shares: u16,
}

impl ExposureView {
    fn new(exposure: &Exposure, roster: &Roster) -> Self {
        let by_operator = (exposure.by_operator.iter())
            .map(|&(id, shares)| OperatorShares { operator: super::roster::operator_name(roster, id), shares })
            .collect();
        Self { z: exposure.z, k: exposure.k, worst_coalition: exposure.worst_coalition, by_operator }
    }
}

impl MessageView {
    fn new(api: &Api, row: &SentRow, activity: Option<Activity>) -> Self {
        let (state, reason) = match (row.progress, activity) {
            (Progress::Pending, Some(Activity::Waiting(reason))) => (State::Waiting, Some(reason.code())),
            (Progress::Pending, _) => (State::Sending, None),
            (Progress::Overdue(reason), _) => (State::Overdue, Some(reason.code())),
            (Progress::Delivered, _) => (State::Delivered, None),
            (Progress::DeliveredButLost, _) => (State::Delivered, Some("lost_by_recipient")),
            (Progress::Collected, _) => (State::Collected, None),
            (Progress::Failed { reason, .. }, _) => (State::Failed, Some(reason.code())),
        };
        Self {
            id: row.id.to_string(),
            to: api.office.office_name(row.id.to),
            state,
            reason,
            maybe_delivered: matches!(row.progress, Progress::Failed { maybe_delivered: true, .. }),
            exposure: row.exposure.as_ref().map(|exposure| ExposureView::new(exposure, &api.office.roster())),
            bytes: row.bytes(),
            filename: api.office.reader().filename(row),
            accepted_at: row.accepted_at,
            cursor: row.order.to_string(),
        }
    }
}

/// Durable states come from the rows. Only the protocol knows whether a pending message is moving.
pub async fn views(api: &Api, rows: &[SentRow]) -> Result<Vec<MessageView>> {
    let is_pending = |row: &SentRow| Stage::from(row.progress) == Stage::Pending;
    let pending: Vec<MessageId> = rows.iter().filter(|row| is_pending(row)).map(|row| row.id).collect();
    let mut activities = Vec::new();
    if !pending.is_empty() {
        activities =
            api.office.ask(move |office, _, _| pending.iter().map(|&id| office.activity(id)).collect()).await?;
    }
    let mut activities = activities.into_iter();
    let view = |row| MessageView::new(api, row, if is_pending(row) { activities.next() } else { None });
    Ok(rows.iter().map(view).collect())
}

pub async fn view(api: &Api, id: MessageId) -> Result<MessageView> {
    Ok(views(api, &[row(api, id)?]).await?.remove(0))
}

fn row(api: &Api, id: MessageId) -> Result<SentRow> {
    let unknown = || format!("this office has no record of sending {id}");
    api.office.reader().sent(id)?.ok_or_else(|| Error::new(Code::UnknownMessage, unknown()))
}

fn is_undecided(row: &SentRow) -> bool {
    matches!(row.progress, Progress::Pending | Progress::Overdue(_))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShowQuery {
    #[serde(default)]
    wait_s: Seconds,
}

pub async fn show(api: App, Id(id): Id, Query(query): Query<ShowQuery>) -> Result<Json<MessageView>> {
    let end = query.wait_s.end_of_wait();
    let mut watch = api.office.news.watch(id);
    while Instant::now() < end && is_undecided(&row(&api, id)?) {
        let _ = timeout_at(end, watch.changed()).await;
    }
    view(&api, id).await.map(Json)
}

pub async fn cancel(api: App, Id(id): Id) -> Result<Json<MessageView>> {
    if is_undecided(&row(&api, id)?) {
        api.office.cancel(id).await?.map_err(|refusal| Error::refused(refusal, &api.office))?;
    }
    let view = view(&api, id).await?;
    match view.state {
        State::Delivered | State::Collected => Err(Error::new(Code::TooLate, format!("{id} has been delivered"))),
        _ => Ok(Json(view)),
    }
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    #[default]
    Oldest,
    Newest,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    state: Option<State>,
    to: Option<String>,
    after: Option<String>,
    limit: Option<NonZeroUsize>,
    #[serde(default)]
    order: Order,
}

pub async fn list(api: App, Query(query): Query<ListQuery>) -> Result<Response> {
    let to = query.to.map(|name| params::recipient(&api, &name)).transpose()?;
    let after = query.after.map(|after| order_of(&api, &after)).transpose()?;
    let filter = Filter { stage: query.state.map(State::stage), to, after, newest_first: query.order == Order::Newest };
    listing::respond("messages", Sent { api: api.0, filter, state: query.state }, after, query.limit).await
}

/// `after` is a message's cursor or its id.
pub fn order_of(api: &Api, after: &str) -> Result<u64> {
    match (after.parse(), after.parse()) {
        (Ok(order), _) => Ok(order),
        (_, Ok(id)) => Ok(row(api, id)?.order),
        _ => Err(Error::bad_request("`after` must be a message's `cursor` or `id`")),
    }
}

struct Sent {
    api: Arc<Api>,
    filter: Filter,
    state: Option<State>,
}

impl Source for Sent {
    type Item = MessageView;

    async fn page(&self, after: Option<u64>, asked: usize) -> Result<Page<MessageView>> {
        let rows = self.api.office.reader().list_sent(Filter { after, ..self.filter }, asked)?;
        let mut items = views(&self.api, &rows).await?;
        items.retain(|view| self.state.is_none_or(|state| state == view.state));
        Ok(Page { items, resume_after: listing::resume_after(&rows, asked, |row| row.order) })
    }
}
