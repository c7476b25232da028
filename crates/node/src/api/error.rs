//! Every failure is `{"error": CODE, "message": TEXT}`.

use crate::office::{Handle, Stopping};
use crate::store::{self, Refusal};
use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Serialize;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    BadRequest,
    Unauthorized,
    NotFound,
    UnknownRecipient,
    UnknownMessage,
    MethodNotAllowed,
    Timeout,
    IdempotencyConflict,
    TooLate,
    TooLarge,
    RosterRefused,
    Corrupt,
    Internal,
    Busy,
    OutcomeUnknown,
    OutboxFull,
    DiskFull,
}

impl Code {
    fn status(self) -> StatusCode {
        match self {
            Self::BadRequest => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::NotFound | Self::UnknownRecipient | Self::UnknownMessage => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::Timeout => StatusCode::REQUEST_TIMEOUT,
            Self::IdempotencyConflict | Self::TooLate => StatusCode::CONFLICT,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::RosterRefused => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Corrupt | Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Busy | Self::OutcomeUnknown => StatusCode::SERVICE_UNAVAILABLE,
            Self::OutboxFull | Self::DiskFull => StatusCode::INSUFFICIENT_STORAGE,
        }
    }
}

#[derive(Debug, Serialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    error: Code,
    message: String,
}

impl Error {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { error: code, message: message.into() }
    }

    pub fn bad_request(message: impl Into<String>) -> Self {
        Self::new(Code::BadRequest, message)
    }

    pub fn in_part(self, index: usize) -> Self {
        Self::new(self.error, format!("part {}: {}", index + 1, self.message))
    }

    pub fn refused(refusal: Refusal, office: &Handle) -> Self {
        let advice = "wait for some to be collected, cancel some, or raise the limit in the settings";
        match refusal {
            Refusal::KeyConflict(index) => Self::new(
                Code::IdempotencyConflict,
                format!("the idempotency key of message {} was used for other bytes, recipient or batch", index + 1),
            ),
            Refusal::OutboxFull => Self::new(Code::OutboxFull, format!("the outbox is full: {advice}")),
            Refusal::RecipientFull(to) => Self::new(
                Code::OutboxFull,
                format!("the outbox holds all that it may for {}: {advice}", office.office_name(to)),
            ),
            Refusal::Disk(cause) => {
                Self::new(Code::DiskFull, format!("this office cannot write to its disk ({cause}): free some space"))
            }
            Refusal::OutcomeUnknown(cause) => Self::new(
                Code::OutcomeUnknown,
                format!(
                    "this office's disk failed ({cause}), and the request may have taken effect: try again, under the same idempotency key"
                ),
            ),
            Refusal::Damaged(what) => store::Error::Damaged(what).into(),
        }
    }
}

impl From<store::Error> for Error {
    fn from(error: store::Error) -> Self {
        tracing::error!(%error, "cannot read the store");
        Self::new(
            if matches!(error, store::Error::Damaged(_)) { Code::Corrupt } else { Code::Internal },
            error.to_string(),
        )
    }
}

impl From<Stopping> for Error {
    fn from(_: Stopping) -> Self {
        Self::new(Code::Busy, "this office is stopping: try again, under the same idempotency key")
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        (self.error.status(), Json(self)).into_response()
    }
}
