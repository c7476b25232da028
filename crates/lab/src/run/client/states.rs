//! Asks an office what became of the messages that it accepted.

use super::Application;
use super::api::escape;
use super::sender::is_unanswered;
use crate::record::{Sent, State};
use crate::run::journal::Notes;
use anyhow::{Result, ensure};
use bytes::Bytes;
use hyper::{Method, StatusCode};
use rustc_hash::FxHashMap;
use splitmesh_api::{Message, Messages};

const PAGE: usize = 10_000;
/// Above this many, one listing is cheaper than asking for each.
const MOST_ASKED_BY_ID: usize = 16;

/// Whether all of the office's traffic has settled.
pub async fn refresh(app: &Application) -> Result<bool> {
    let open: Vec<_> = {
        let notes = app.journal.lock();
        let accepted = app.rows.iter().filter_map(|row| notes.sent.get(row)).filter(|sent| !sent.id.is_empty());
        accepted.filter(|sent| !is_settled(sent, &notes)).map(|sent| (sent.row, sent.id.clone())).collect()
    };
    let mut listed = if open.len() > MOST_ASKED_BY_ID { list(app).await? } else { FxHashMap::default() };
    for (row, id) in open {
        let reported = match listed.remove(&id) {
            Some(reported) => Some(reported),
            None => ask(app, &id).await?,
        };
        let (outcome, reason) =
            reported.map_or(((State::Unknown, false), None), |it| ((it.state.into(), it.maybe_delivered), it.reason));
        let mut notes = app.journal.lock();
        notes.sent.entry(row).and_modify(|sent| (sent.state, sent.maybe_delivered) = outcome);
        match reason {
            Some(reason) => notes.reasons.insert(row, reason),
            None => notes.reasons.remove(&row),
        };
    }
    let notes = app.journal.lock();
    Ok(app.rows.iter().all(|row| notes.sent.get(row).is_some_and(|sent| is_settled(sent, &notes))))
}

/// A sender may take minutes to learn that a message was collected, and the lab knows at once.
fn is_settled(sent: &Sent, notes: &Notes) -> bool {
    match sent.state {
        State::Collected | State::Failed | State::Refused => true,
        State::Unknown => !is_unanswered(sent),
        State::Delivered => notes.collected.contains_key(&sent.id),
        State::Waiting | State::Sending | State::Held | State::Overdue => false,
    }
}

async fn list(app: &Application) -> Result<FxHashMap<String, Message>> {
    let (mut all, mut after) = (FxHashMap::default(), String::new());
    loop {
        let page = app.api.json::<Messages<Message>>(&format!("/v1/messages?limit={PAGE}{after}")).await?.messages;
        let next = page.get(PAGE - 1).map(|last| format!("&after={}", escape(&last.cursor)));
        all.extend(page.into_iter().map(|reported| (reported.id.clone(), reported)));
        let Some(next) = next else { return Ok(all) };
        after = next;
    }
}

/// `None` if the office does not know the id.
async fn ask(app: &Application, id: &str) -> Result<Option<Message>> {
    let (status, body) =
        app.api.send(app.api.request(Method::GET, &format!("/v1/messages/{id}")), Bytes::new()).await?;
    ensure!(matches!(status, StatusCode::OK | StatusCode::NOT_FOUND), "asking after {id} gave {status}");
    Ok((status == StatusCode::OK).then(|| serde_json::from_slice(&body)).transpose()?)
}
