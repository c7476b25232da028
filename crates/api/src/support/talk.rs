//! What is in a dispatch: a number that pairs a reply with its request, and then JSON. Later versions may add fields
//! and questions.

use crate::types::{Code, Diagnosis, RemoteMessage, RemoteStatus};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitmesh_node::central::Sheets;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "ask", rename_all = "snake_case")]
pub enum Question {
    Status,
    Doctor,
    Message { id: String },
    Settings { sheets: Sheets },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Status(Box<RemoteStatus>),
    Doctor(Diagnosis),
    Message(RemoteMessage),
    /// What has become of them is in its next report.
    SettingsHeard,
    UnknownQuestion,
    /// Without its text, which nobody has vetted.
    Failed(Code),
}

impl Question {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Status => "status",
            Self::Doctor => "doctor",
            Self::Message { .. } => "message",
            Self::Settings { .. } => "settings",
        }
    }
}

pub fn write(exchange: u64, words: &impl Serialize) -> Vec<u8> {
    [&exchange.to_le_bytes()[..], &serde_json::to_vec(words).expect("plain data always encodes")].concat()
}

pub fn exchange_of(bytes: &[u8]) -> Option<u64> {
    bytes.first_chunk().copied().map(u64::from_le_bytes)
}

fn read<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    serde_json::from_slice(bytes.get(size_of::<u64>()..)?).ok()
}

pub fn read_request(bytes: &[u8]) -> Option<Question> {
    read(bytes)
}

pub fn read_reply(bytes: &[u8]) -> Option<Answer> {
    read(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn a_later_versions_field_is_skipped_and_its_question_can_be_declined() {
        assert_eq!(read_request(&write(7, &json!({ "ask": "status", "more": 1 }))), Some(Question::Status));
        let unknown = write(7, &json!({ "ask": "weather", "signed": "00" }));
        assert_eq!((exchange_of(&unknown), read_request(&unknown)), (Some(7), None));
    }
}
