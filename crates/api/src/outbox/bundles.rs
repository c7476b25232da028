//! Records which messages one id stands for: a bulletin that was accepted in several goes, or an [old file](super::old_files).

use crate::Api;
use crate::error::{Error, Result};
use crate::types::Code;
use serde::{Deserialize, Serialize};
use splitmesh_node::runtime::Precondition;
use splitmesh_protocol::MessageId;
use splitmesh_store::{DocumentEdit, SentRow};
use std::sync::Arc;
use std::time::Duration;

const PREFIX: &str = "bundle/";
const SWEEP_EVERY: Duration = Duration::from_secs(6 * 3600);
/// Where version 0.3 noted leases.
const OLD_LEASES: &str = "lease/";

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Bundle {
    pub id: String,
    pub messages: Vec<MessageId>,
}

impl Bundle {
    /// `name` is its id, or another name that it has been filed under.
    pub fn load(api: &Api, name: &str) -> Result<Option<Self>> {
        Self::load_to_change(api, name).map(|(bundle, _)| bundle)
    }

    /// With the precondition that no other request changes it first.
    pub fn load_to_change(api: &Api, name: &str) -> Result<(Option<Self>, Precondition)> {
        let document = format!("{PREFIX}{name}");
        let bytes = api.office.reader().document(&document)?;
        let unreadable = |error| Error::new(Code::Corrupt, format!("the record of {name} cannot be read: {error}"));
        let bundle = bytes.as_deref().map(postcard::from_bytes).transpose().map_err(unreadable)?;
        Ok((bundle, Precondition::new(document, bytes.as_deref())))
    }

    pub fn put(&self, name: &str) -> DocumentEdit {
        (format!("{PREFIX}{name}"), Some(postcard::to_stdvec(self).expect("plain data always encodes")))
    }

    /// Whether it has any name that begins so. That reads every document.
    pub fn is_filed_within(&self, api: &Api, start: &str) -> Result<bool> {
        let documents = api.office.reader().document_names(&format!("{PREFIX}{start}"))?;
        for document in documents {
            if Self::load(api, &document[PREFIX.len()..])?.is_some_and(|filed| filed.id == self.id) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn erase(name: &str) -> DocumentEdit {
        (format!("{PREFIX}{name}"), None)
    }

    /// Those of its messages that the history still has.
    pub fn rows(&self, api: &Api) -> Result<Vec<SentRow>> {
        let reader = api.office.reader();
        self.messages.iter().filter_map(|id| reader.sent(*id).transpose()).map(|row| Ok(row?)).collect()
    }
}

/// A record lasts as long as the history has any of its messages.
pub async fn sweep(api: Arc<Api>) {
    loop {
        if api.office.keeper_term().is_some()
            && let Err(error) = erase_outlived(&api).await
        {
            tracing::warn!(%error, "cannot erase the records of forgotten files and bulletins yet");
        }
        tokio::time::sleep(SWEEP_EVERY).await;
    }
}

async fn erase_outlived(api: &Api) -> Result<()> {
    let (names, mut outlived, mut provided) = (api.office.reader().document_names("")?, Vec::new(), Vec::new());
    for name in names {
        if let Some(Ok((Some(bundle), unchanged))) = name.strip_prefix(PREFIX).map(|it| Bundle::load_to_change(api, it))
        {
            let is_forgotten = |id: &MessageId| matches!(api.office.reader().sent(*id), Ok(None));
            if bundle.messages.iter().rev().all(is_forgotten) {
                outlived.push((name, None));
                provided.push(unchanged);
            }
            tokio::task::yield_now().await;
        } else if name.starts_with(OLD_LEASES) {
            outlived.push((name, None));
        }
    }
    if outlived.is_empty() { Ok(()) } else { api.office.note_provided(provided, outlived).await.map(drop) }
}
