//! The paths by which an observer asks another office.

use super::exchange::{self, PATIENCE};
use super::talk::{self, Answer, Question};
use crate::error::{Error, Result};
use crate::http::params::{self, Id, Query};
use crate::monitoring::fleet;
use crate::types::{Code, Diagnosis, RemoteMessage, RemoteStatus};
use crate::{Api, App};
use axum::Json;
use serde::Deserialize;
use splitmesh_protocol::Unsent;
use splitmesh_protocol::wire::Health;
use splitmesh_roster::OfficeId;
use std::sync::Arc;
use std::time::Duration;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct At {
    at: String,
}

fn office(api: &Api, Query(At { at }): Query<At>) -> Result<OfficeId> {
    fleet::require_observer(api)?;
    params::office(api, &at)
}

pub async fn status(api: App, at: Query<At>) -> Result<Json<RemoteStatus>> {
    let office = office(&api, at)?;
    let Answer::Status(mut answer) = ask(&api, office, Question::Status).await? else {
        return Err(garbled(&api, office));
    };
    answer.status.name = api.office.office_name(office);
    Ok(Json(*answer))
}

pub async fn doctor(api: App, at: Query<At>) -> Result<Json<Diagnosis>> {
    let office = office(&api, at)?;
    let Answer::Doctor(answer) = ask(&api, office, Question::Doctor).await? else { return Err(garbled(&api, office)) };
    Ok(Json(answer))
}

pub async fn message(api: App, Id(id): Id, at: Query<At>) -> Result<Json<RemoteMessage>> {
    let office = office(&api, at)?;
    if id.from != office {
        let why = format!("only its sender knows why {id} waits: ask {}", api.office.office_name(id.from));
        return Err(Error::new(Code::UnknownMessage, why));
    }
    let answer = ask(&api, office, Question::Message { id: id.to_string() }).await?;
    let Answer::Message(answer) = answer else { return Err(garbled(&api, office)) };
    Ok(Json(RemoteMessage { id: id.to_string(), to: api.office.office_name(id.to), ..answer }))
}

fn garbled(api: &Api, office: OfficeId) -> Error {
    Error::new(
        Code::NoAnswer,
        format!("{} gave an answer that this version cannot read", api.office.office_name(office)),
    )
}

async fn ask(api: &Arc<Api>, office: OfficeId, question: Question) -> Result<Answer> {
    let name = api.office.office_name(office);
    let answer = match office == api.office.id {
        true => super::answering::answer(api, Some(question)).await,
        false => ask_afar(api, office, &name, &question).await?,
    };
    Err(match answer {
        Answer::UnknownQuestion => Error::new(Code::OfficeTooOld, format!("{name} does not know that question")),
        Answer::Failed(Code::UnknownMessage) => {
            Error::new(Code::UnknownMessage, format!("{name} has no record of sending that message"))
        }
        Answer::Failed(code) => Error::new(Code::NoAnswer, format!("{name} is running, and could not answer: {code}")),
        answer => return Ok(answer),
    })
}

async fn ask_afar(api: &Api, office: OfficeId, name: &str, question: &Question) -> Result<Answer> {
    if api.office.roster().office(office).is_some_and(|entry| entry.revoked) {
        return Err(Error::new(Code::Revoked, format!("{name} is revoked, so no relay carries a question to it")));
    }
    let (reports, now_s) = fleet::reports(api).await?;
    let never_heard =
        || Error::new(Code::NoAnswer, format!("{name} has never reported here, so it cannot be asked yet"));
    let health = reports.get(&office).ok_or_else(never_heard)?;
    if !health.takes_dispatches() {
        let why = format!("{name} last reported version {}, and only 0.8 or later can be asked", health.version);
        return Err(Error::new(Code::OfficeTooOld, why));
    }
    let number = getrandom::u64().map_err(|error| Error::new(Code::Internal, error.to_string()))?;
    let why = match exchange::run(api, office, talk::write(number, question)).await {
        Ok(Some(reply)) => return talk::read_reply(&reply).ok_or_else(|| garbled(api, office)),
        Ok(None) => format!("{name} has not answered in {} s, so it is off or cannot send", PATIENCE.as_secs()),
        Err(unsent @ Unsent::TooOften) => return Err(Error::new(Code::Busy, unsent.to_string())),
        Err(unsent) => format!("{name} cannot be asked, since {unsent}"),
    };
    Err(Error::new(Code::NoAnswer, format!("{why}. {}", last_word(health, now_s))))
}

fn last_word(health: &Health, now_s: u64) -> String {
    let ago = humantime::format_duration(Duration::from_secs(now_s.saturating_sub(health.sent_at)));
    format!("It last reported {ago} ago, with {} safe plan", if health.safe_plan { "a" } else { "no" })
}
