//! Records which messages one id stands for: the pieces of a file, or a bulletin that was accepted in several goes.

use super::Api;
use super::error::{Error, Result};
use super::types::Code;
use crate::store::{DocumentEdit, SentRow};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::MessageId;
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
        let bytes = api.office.reader().document(&format!("{PREFIX}{name}"))?;
        let bundle = bytes.map(|bytes| postcard::from_bytes(&bytes)).transpose();
        bundle.map_err(|error| Error::new(Code::Corrupt, format!("the record of {name} cannot be read: {error}")))
    }

    pub fn put(&self, name: &str) -> DocumentEdit {
        (format!("{PREFIX}{name}"), Some(postcard::to_stdvec(self).expect("plain data always encodes")))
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
    let (names, mut outlived) = (api.office.reader().document_names("")?, Vec::new());
    for name in names {
        if let Some(bundle) = name.strip_prefix(PREFIX).and_then(|name| Bundle::load(api, name).ok()?) {
            let is_forgotten = |id: &MessageId| matches!(api.office.reader().sent(*id), Ok(None));
            outlived.extend(bundle.messages.iter().rev().all(is_forgotten).then_some((name, None)));
            tokio::task::yield_now().await;
        } else if name.starts_with(OLD_LEASES) {
            outlived.push((name, None));
        }
    }
    if outlived.is_empty() { Ok(()) } else { api.office.note(outlived).await }
}
