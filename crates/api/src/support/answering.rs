//! Answers observers. The office's state machine lets no other's request through, and bounds their rate.

use super::disclosure;
use super::talk::{self, Answer, Question};
use crate::Api;
use crate::access::tokens::Way;
use crate::error::{Error, Result};
use crate::http::params::channel_name;
use crate::members::peers;
use crate::monitoring::{status, waits};
use crate::outbox::{messages, old_files};
use crate::types::{Code, Diagnosis, NamedToken, RemoteMessage, RemoteStatus, Right, Status, Waiting};
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::OfficeSettings;
use splitmesh_protocol::wire::{Backlog, LONGEST_DISPATCH};
use splitmesh_protocol::{Dispatch, MessageId};
use splitmesh_roster::{OfficeId, Roster};
use splitmesh_sharing::OsEntropy;
use std::sync::Arc;
use tokio::sync::Semaphore;
use tokio::sync::broadcast::error::RecvError;

/// More requests than this are dropped, as when the disk hangs.
const MOST_AT_ONCE: usize = 16;

/// The checks of `splitmesh doctor` that an observer may see. They belong to the command, and may block.
pub type Doctor = fn(&Examination) -> Diagnosis;

/// All that a [`Doctor`] is told. None of it names a channel, a token or a message's file.
pub struct Examination {
    pub folder: Folder,
    pub settings: OfficeSettings,
    pub roster: Roster,
    pub office: OfficeId,
    pub status: Status,
    pub waiting: Vec<Waiting>,
    /// `None` if the tokens cannot be read.
    pub suspended_tokens: Option<usize>,
    /// Those with mail that no scoped token can read, in an office that has scoped readers.
    pub channels_without_reader: usize,
}

pub async fn serve(api: Arc<Api>) {
    let Ok(mut arrivals) = api.office.ask(|_, notices, _| notices.dispatches()).await else { return };
    let turns = Arc::new(Semaphore::new(MOST_AT_ONCE));
    loop {
        match arrivals.recv().await {
            Ok(request) if !request.is_reply => {
                let (api, Ok(turn)) = (api.clone(), turns.clone().try_acquire_owned()) else { continue };
                tokio::spawn(async move {
                    reply_to(&api, request).await;
                    drop(turn);
                });
            }
            Ok(_) | Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return,
        }
    }
}

async fn reply_to(api: &Arc<Api>, Dispatch { peer, bytes, .. }: Dispatch) {
    let (Some(exchange), question) = (talk::exchange_of(&bytes), talk::read_request(&bytes)) else { return };
    let (observer, asked) = (api.office.office_name(peer), question.as_ref().map(Question::name));
    let bytes = Some(talk::write(exchange, &answer(api, question).await)).filter(|it| it.len() <= LONGEST_DISPATCH);
    let bytes = bytes.unwrap_or_else(|| talk::write(exchange, &Answer::Failed(Code::TooLarge)));
    let reply = Dispatch { peer, is_reply: true, bytes };
    match api.office.ask(move |office, _, now| office.send_dispatch(now, &reply, &mut OsEntropy)).await {
        Ok(Ok(())) => tracing::info!(observer, asked, "answered an observer"),
        Ok(Err(why)) => tracing::info!(observer, asked, %why, "cannot answer an observer"),
        Err(_) => {}
    }
}

pub async fn answer(api: &Arc<Api>, question: Option<Question>) -> Answer {
    let answer = match (question, api.doctor) {
        (Some(Question::Status), _) => own_status(api).await.map(|status| Answer::Status(status.into())),
        (Some(Question::Doctor), Some(doctor)) => examine(api, doctor).await.map(Answer::Doctor),
        (Some(Question::Message { id }), _) => message(api, &id).await.map(Answer::Message),
        (Some(Question::Settings { sheets }), _) => {
            crate::settings::applying::take(api, sheets).await;
            Ok(Answer::SettingsHeard)
        }
        (Some(Question::Doctor), None) | (None, _) => Ok(Answer::UnknownQuestion),
    };
    answer.unwrap_or_else(|error| Answer::Failed(error.error))
}

async fn disclosed_status(api: &Api) -> Result<Status> {
    Ok(status::with_verdict(disclosure::status(status::gather(api).await?)))
}

async fn own_status(api: &Api) -> Result<RemoteStatus> {
    let (status, backlogs) = (disclosed_status(api).await?, Backlog::summary(waits::backlogs(api).await?));
    Ok(RemoteStatus { status, waiting: waits::named(&api.office.roster(), &backlogs) })
}

async fn examine(api: &Api, doctor: Doctor) -> Result<Diagnosis> {
    let (status, backlogs) = (disclosed_status(api).await?, waits::backlogs(api).await?);
    let roster = api.office.roster().clone();
    let examination = Examination {
        folder: api.folder.clone(),
        settings: api.settings.clone(),
        office: api.office.id,
        status,
        waiting: waits::named(&roster, &backlogs),
        roster,
        suspended_tokens: api.tokens.suspended_names().ok().map(|names| names.len()),
        channels_without_reader: channels_without_reader(api).unwrap_or(0),
    };
    Ok(tokio::task::spawn_blocking(move || doctor(&examination))
        .await
        .map_err(|_| splitmesh_node::runtime::Stopping)?)
}

fn channels_without_reader(api: &Api) -> anyhow::Result<usize> {
    let tokens = api.tokens.list()?;
    let readers = Vec::from_iter(tokens.iter().filter(|token| token.can.contains(&Right::Read)).map(NamedToken::scope));
    let oldest = api.office.reader().oldest_of_each_channel()?;
    let lacks_reader = |name: &String| !readers.is_empty() && !readers.iter().any(|it| it.opens(Way::Read, name));
    Ok(oldest.iter().map(|row| channel_name(&row.channel)).filter(lacks_reader).count())
}

async fn message(api: &Api, id: &str) -> Result<RemoteMessage> {
    let id: MessageId = id.parse().map_err(|_| Error::new(Code::UnknownMessage, "that is not a message id"))?;
    peers::catch_up(api).await?;
    let rows = Vec::from_iter(old_files::rows(api, id)?.into_iter().map(disclosure::row));
    if rows.iter().any(|row| row.is_parcel()) {
        return Err(messages::unknown(id));
    }
    Ok(disclosure::message(old_files::view_of_all(id, messages::views_of_rows_alone(api, &rows).await?)))
}
