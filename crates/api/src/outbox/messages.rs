//! The state of messages that this office has accepted.

use super::{exposure, old_files, room, send};
use crate::access::Access;
use crate::access::tokens::Way;
use crate::error::{Error, Result};
use crate::http::listing::{self, Order, Page, Source};
use crate::http::long_poll::LongPoll;
use crate::http::params::{self, Channel, Id, Query, Seconds};
use crate::types::{Code, Message, Messages, State};
use crate::{Api, App};
use axum::Json;
use axum::response::{IntoResponse, Response};
use futures_util::future::{select_all, try_join_all};
use serde::Deserialize;
use splitmesh_protocol::store::{Command, Progress};
use splitmesh_protocol::{Activity, MessageId};
use splitmesh_sharing::Envelope;
use splitmesh_store::{Filter, SentRow, Stage};
use std::num::NonZeroUsize;
use std::sync::Arc;

fn stage(state: State) -> Stage {
    match state {
        State::Waiting | State::Sending | State::Held => Stage::Pending,
        State::Overdue => Stage::Overdue,
        State::Delivered => Stage::Delivered,
        State::Collected => Stage::Collected,
        State::Rejected => Stage::Rejected,
        State::Failed => Stage::Failed,
    }
}

type StateAndReason = (State, Option<&'static str>);

/// Durable states come from the rows. Only the protocol knows whether a pending message is moving.
pub async fn states(api: &Api, rows: &[SentRow]) -> Result<Vec<StateAndReason>> {
    let pending = rows.iter().filter(|row| row.progress == Progress::Pending && !row.is_held);
    let pending: Vec<_> = pending.map(|row| (row.moving(), row.priority)).collect();
    let mut activities = Vec::new();
    let barred = (api.is_revoked().then_some("sender_revoked")).or(api.is_standing_down().then_some("standing_down"));
    if !pending.is_empty() && barred.is_none() {
        activities = crate::members::peers::activities(api, pending).await?;
    }
    crate::members::peers::vouch(api).await?;
    let mut activities = activities.into_iter();
    let state = |row: &SentRow| match row.progress {
        Progress::Pending if row.is_held && api.is_revoked() => (State::Waiting, barred),
        Progress::Pending if row.is_held => (State::Held, None),
        Progress::Pending => match activities.next() {
            Some(Activity::Waiting(reason)) => (State::Waiting, Some(reason.code())),
            Some(Activity::Sending) => (State::Sending, None),
            None => (State::Waiting, barred),
        },
        Progress::Overdue(reason) | Progress::Withheld(reason) => (State::Overdue, Some(reason.code())),
        Progress::Delivered => (State::Delivered, None),
        Progress::DeliveredAndForgotten => (State::Delivered, Some("unconfirmed")),
        Progress::DeliveredButLost => (State::Delivered, Some("lost_by_recipient")),
        Progress::Collected => (State::Collected, None),
        Progress::Rejected => (State::Rejected, None),
        Progress::Failed { reason, .. } => (State::Failed, Some(reason.code())),
    };
    Ok(rows.iter().map(state).collect())
}

fn message(api: &Api, row: &SentRow, (state, reason): StateAndReason, envelope: Option<Envelope>) -> Message {
    let Envelope { filename, content_type, subject, author, meta, .. } = envelope.unwrap_or_default();
    Message {
        id: row.id.to_string(),
        to: api.office.office_name(row.id.to),
        state,
        reason: reason.map(str::to_owned).or_else(|| row.rejection.clone()),
        maybe_delivered: matches!(row.progress, Progress::Failed { maybe_delivered: true, .. }),
        copy_erased: false,
        exposure: exposure::as_keyed(api, row),
        bytes: row.bytes(),
        filename,
        content_type,
        subject,
        author,
        meta,
        channel: params::channel_name(&row.channel),
        priority: row.priority,
        accepted_at: row.accepted_at,
        after_ms: row.times,
        cursor: listing::cursor(row.id.incarnation, row.order),
        bytes_arrived: row.bytes_arrived,
    }
}

pub async fn views(api: &Api, rows: &[SentRow]) -> Result<Vec<Message>> {
    let mut views = views_of_rows_alone(api, rows).await?;
    for (view, row) in views.iter_mut().zip(rows) {
        view.exposure = exposure::of_message(api, row)?;
        // It may have had hundreds of ledgers to read.
        if row.is_file() {
            tokio::task::yield_now().await;
        }
    }
    Ok(views)
}

/// Reads no ledgers, so each has the exposure that was stored with its first key.
pub async fn views_of_rows_alone(api: &Api, rows: &[SentRow]) -> Result<Vec<Message>> {
    let each = rows.iter().zip(states(api, rows).await?).zip(api.office.sent_envelopes(rows).await);
    Ok(each.map(|((row, state), envelope)| message(api, row, state, envelope)).collect())
}

pub fn row(api: &Api, id: MessageId) -> Result<SentRow> {
    api.office.reader().sent(id)?.ok_or_else(|| unknown(id))
}

pub fn unknown(id: MessageId) -> Error {
    Error::new(Code::UnknownMessage, format!("this office has no record of sending {id}"))
}

/// Another token's message is as unknown as one that never was.
fn own_row(api: &Api, access: &Access, id: MessageId) -> Result<SentRow> {
    Some(row(api, id)?).filter(|row| access.has_sent(row)).ok_or_else(|| unknown(id))
}

/// A message that was sent under the token's name, on a channel that it opens.
pub fn opened(api: &Api, access: &Access, id: MessageId) -> Result<SentRow> {
    let row = own_row(api, access, id)?;
    if row.is_parcel() {
        return Err(Error::new(
            Code::UnknownMessage,
            format!("{id} is a parcel of sealed mail, and no client's message"),
        ));
    }
    access.require_channel(Way::Send, row.channel.as_deref())?;
    Ok(row)
}

fn is_undecided(row: &SentRow) -> bool {
    matches!(row.progress, Progress::Pending | Progress::Overdue(_) | Progress::Withheld(_))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShowQuery {
    #[serde(default)]
    wait_s: Seconds,
}

/// What a client is told of an id that it names.
async fn whole_view(api: &Api, id: MessageId) -> Result<Message> {
    Ok(old_files::view_of_all(id, views(api, &old_files::rows(api, id)?).await?))
}

pub async fn show(api: App, access: Access, Id(id): Id, Query(query): Query<ShowQuery>) -> Result<Json<Message>> {
    opened(&api, &access, id)?;
    let mut poll = LongPoll::new(query.wait_s);
    let mut watches: Vec<_> = old_files::rows(&api, id)?.iter().map(|row| api.office.watch(row.id)).collect();
    let has_failed = |row: &SentRow| matches!(row.progress, Progress::Failed { .. });
    let is_open = |rows: Vec<SentRow>| rows.iter().any(is_undecided) && !rows.iter().any(has_failed);
    while !poll.is_last_look() && is_open(old_files::rows(&api, id)?) {
        poll.wait(&api, select_all(watches.iter_mut().map(|watch| Box::pin(watch.changed())))).await?;
    }
    whole_view(&api, id).await.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CancelQuery {
    #[serde(default)]
    erase_spare: bool,
}

pub async fn cancel(api: App, access: Access, Id(id): Id, Query(query): Query<CancelQuery>) -> Result<Json<Message>> {
    opened(&api, &access, id)?;
    let rows = old_files::rows(&api, id)?;
    cancel_all(&api, &rows).await?;
    if query.erase_spare {
        let release = Command::Release { ids: rows.iter().map(|row| row.id).collect(), forgets: false };
        api.office.apply(release).await?.map_err(|failure| Error::refused(failure, &api.office))?;
    }
    let view = whole_view(&api, id).await?;
    if view.has_arrived() { Err(Error::new(Code::TooLate, format!("{id} has been delivered"))) } else { Ok(Json(view)) }
}

/// The latest go first, since the earliest are moving.
pub async fn cancel_all(api: &Api, rows: &[SentRow]) -> Result<()> {
    let pending = rows.iter().rev().filter(|row| row.progress == Progress::Pending);
    for outcome in try_join_all(pending.map(|row| api.office.cancel(row.id))).await? {
        outcome.map_err(|failure| Error::refused(failure, &api.office))?;
    }
    room::release_if_revoked(&api.office, &rows.iter().map(|row| row.id).collect::<Vec<_>>()).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    key: Option<String>,
    state: Option<State>,
    to: Option<String>,
    channel: Option<String>,
    after: Option<String>,
    limit: Option<NonZeroUsize>,
    #[serde(default)]
    order: Order,
}

pub async fn list(api: App, access: Access, Query(query): Query<ListQuery>) -> Result<Response> {
    if let Some(key) = &query.key {
        let ListQuery { state: None, to: None, channel: None, after: None, .. } = query else {
            return Err(Error::bad_request("`key` names one message, and takes no other filter"));
        };
        let row = send::sent_under(&api, &access, key.as_bytes()).await?.map(|id| row(&api, id)).transpose()?;
        // A key belongs to a name, so this is its own, also where the history does not say so.
        row.iter().try_for_each(|row| access.require_channel(Way::Send, row.channel.as_deref()))?;
        let copy_erased = row.as_ref().is_some_and(|row| !row.has_content());
        let mut messages = views(&api, row.as_slice()).await?;
        messages.iter_mut().for_each(|message| message.copy_erased = copy_erased);
        return Ok(Json(Messages { messages }).into_response());
    }
    let channels = params::channels(&access, Way::Send, query.channel)?;
    let to = query.to.map(|name| params::office(&api, &name)).transpose()?;
    let after = query.after.map(|after| order_of(&api, &after, |id| own_row(&api, &access, id))).transpose()?.flatten();
    let filter = Filter {
        stage: query.state.map(stage),
        is_held: query.state == Some(State::Held),
        to,
        authors: access.authors(),
        after,
        newest_first: query.order == Order::Newest,
        ..Filter::default()
    };
    listing::respond("messages", Sent { api: api.0, filter, channels, state: query.state }, after, query.limit).await
}

/// `after` is a message's cursor or its id. The cursor of one that a restore has undone starts the list again.
pub fn order_of(api: &Api, after: &str, row: impl FnOnce(MessageId) -> Result<SentRow>) -> Result<Option<u64>> {
    match (listing::parse_cursor(after), after.parse(), after.parse()) {
        (Some((issuer, order)), ..) => Ok((!api.office.reader().has_undone(issuer, order)?).then_some(order)),
        // A cursor from before version 0.7.
        (_, Ok(order), _) => Ok(Some(order)),
        (.., Ok(id)) => Ok(Some(row(id)?.order)),
        _ => Err(Error::bad_request("`after` must be a message's `cursor` or `id`")),
    }
}

struct Sent {
    api: Arc<Api>,
    filter: Filter<'static>,
    channels: Option<Vec<Channel>>,
    state: Option<State>,
}

impl Sent {
    /// Filters that each fit much of the mail may leave little between them, so that search is done off the API's thread.
    async fn rows(&self, filter: Filter<'static>, asked: usize) -> Result<Vec<SentRow>> {
        let (api, channels) = (&self.api, self.channels.clone());
        if filter.stage.is_none() && filter.to.is_none() && filter.authors.is_none() && channels.is_none() {
            return Ok(api.office.reader().list_sent(filter, asked)?);
        }
        let turn = api.searching.clone().lock_owned().await;
        let reader = api.office.reader().another()?;
        let search = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            reader.list_sent(Filter { channels: channels.as_deref(), ..filter }, asked)
        });
        Ok(search.await.map_err(|_| splitmesh_node::runtime::Stopping)??)
    }
}

impl Source for Sent {
    type Item = Message;

    async fn page(&self, after: Option<u64>, asked: usize) -> Result<Page<Message>> {
        let mut rows = self.rows(Filter { after, ..self.filter }, asked).await?;
        let resume_after = listing::resume_after(&rows, asked, |row| row.order);
        // Only the protocol knows which are moving. They are few, so the others' envelopes and ledgers stay unread.
        if self.state == Some(State::Sending) {
            let mut states = states(&self.api, &rows).await?.into_iter();
            rows.retain(|_| states.next().is_some_and(|(state, _)| state == State::Sending));
        }
        let mut items = views(&self.api, &rows).await?;
        items.retain(|message| self.state.is_none_or(|wanted| wanted == message.state));
        Ok(Page { items, resume_after })
    }
}
