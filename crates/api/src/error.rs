//! Every failure is `{"error": CODE, "message": TEXT}`.

pub use super::types::ErrorBody as Error;
use crate::types::Code;
use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use splitmesh_node::runtime::{Failure, Handle, Stopping};
use splitmesh_protocol::store::{MAX_CHANNELS, Refusal};
use splitmesh_store as store;

pub type Result<T> = std::result::Result<T, Error>;

/// In characters. A message may quote a request, which may be of any length.
const LONGEST_MESSAGE: usize = 400;

impl Code {
    fn status(self) -> StatusCode {
        match self {
            Self::BadRequest => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::Forbidden | Self::Revoked => StatusCode::FORBIDDEN,
            Self::NotFound | Self::UnknownRecipient | Self::UnknownMessage | Self::UnknownUpload => {
                StatusCode::NOT_FOUND
            }
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::Timeout => StatusCode::REQUEST_TIMEOUT,
            Self::AmbiguousRecipient
            | Self::IdempotencyConflict
            | Self::DraftConflict
            | Self::TooLate
            | Self::OfficeTooOld
            | Self::WrongOffset => StatusCode::CONFLICT,
            Self::UnsupportedVersion => StatusCode::PRECONDITION_FAILED,
            Self::BadRange => StatusCode::RANGE_NOT_SATISFIABLE,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::UnsupportedEncoding => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Self::RosterRefused => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Corrupt | Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Busy | Self::StandingDown | Self::OutcomeUnknown | Self::DiskError => StatusCode::SERVICE_UNAVAILABLE,
            Self::NoAnswer => StatusCode::GATEWAY_TIMEOUT,
            Self::OutboxFull | Self::DiskFull => StatusCode::INSUFFICIENT_STORAGE,
        }
    }
}

impl Error {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        let mut message = message.into();
        let starts: Vec<_> = message.char_indices().map(|(at, _)| at).take(LONGEST_MESSAGE + 1).collect();
        if starts.len() > LONGEST_MESSAGE {
            let tail = message.char_indices().nth_back(LONGEST_MESSAGE / 2).map_or(0, |(at, _)| at);
            message = format!("{}...{}", &message[..starts[LONGEST_MESSAGE / 2]], &message[tail..]);
        }
        Self { error: code, message, never_fits: false }
    }

    pub fn bad_request(message: impl Into<String>) -> Self {
        Self::new(Code::BadRequest, message)
    }

    pub fn in_part(self, index: usize) -> Self {
        Self::new(self.error, format!("part {}: {}", index + 1, self.message))
    }

    pub fn refused(failure: Failure, office: &Handle) -> Self {
        let advice = "wait for recipients to collect some, cancel some, or raise the limit in the settings";
        match failure {
            Failure::Refused(Refusal::KeyConflict(index)) => Self::new(
                Code::IdempotencyConflict,
                format!(
                    "the idempotency key of message {} was used for other bytes, recipient, channel or batch",
                    index + 1
                ),
            ),
            Failure::Refused(Refusal::OutboxFull) => {
                Self::new(Code::OutboxFull, format!("the outbox is full: {advice}"))
            }
            Failure::Refused(Refusal::AccountFull { .. }) => Self::new(
                Code::OutboxFull,
                "this token's part of the outbox is full: wait for recipients to collect some, cancel some, or make a token with a larger `--outbox-mb`",
            ),
            Failure::Refused(Refusal::RecipientFull(to, _)) => Self::new(
                Code::OutboxFull,
                format!("the outbox holds all that it may for {}: {advice}", office.office_name(to)),
            ),
            Failure::Refused(Refusal::TooManyChannels(to, _)) => Self::new(
                Code::OutboxFull,
                format!(
                    "too many channels of that priority have uncollected mail for {}, of {MAX_CHANNELS} in all and seven eighths of that for one token: use one of those or the default channel, or have that office collect its mail",
                    office.office_name(to)
                ),
            ),
            Failure::Refused(Refusal::NoRoom(cause)) => {
                Self::new(Code::DiskFull, format!("this office cannot write to its disk ({cause}): free some space"))
            }
            Failure::Refused(Refusal::NoSuchUpload) => {
                Self::new(Code::UnknownUpload, "that upload has expired or been ended")
            }
            Failure::Refused(Refusal::WrongOffset) => {
                Self::new(Code::WrongOffset, "another request has added to that upload")
            }
            Failure::Refused(Refusal::TooLarge) => Self::new(Code::TooLarge, "the file is too large"),
            Failure::Refused(Refusal::NeverFits) => Self {
                never_fits: true,
                ..Self::new(
                    Code::OutboxFull,
                    "it is more than the outbox may hold for a recipient or for this token: send less at once, or raise `outbox_mb` or the token's `--outbox-mb`",
                )
            },
            Failure::Refused(Refusal::TooManyUploads) => {
                Self::new(Code::OutboxFull, "this token has too many unfinished uploads")
            }
            Failure::Refused(Refusal::UploadAccepted(message)) => {
                Self::new(Code::TooLate, format!("it has been accepted as {message}: cancel that message"))
            }
            Failure::Outdated => Self::new(Code::IdempotencyConflict, "another request changed it at the same moment"),
            Failure::Disk(cause) => {
                Self::new(Code::DiskError, format!("this office's disk failed ({cause}), and nothing was changed"))
            }
            Failure::OutcomeUnknown(cause) => Self::new(
                Code::OutcomeUnknown,
                format!(
                    "this office's disk failed ({cause}), and the request may have taken effect: try again, under the same idempotency key"
                ),
            ),
            Failure::NotServing { may_have_effect: false } => Self::new(
                Code::Busy,
                "this member is cut off from the others or catching up, and nothing was changed: try another",
            ),
            Failure::NotServing { may_have_effect: true } => Self::new(
                Code::OutcomeUnknown,
                "a member failed, and the request may have taken effect: try again, under the same idempotency key",
            ),
            Failure::Damaged(what) => store::Error::Damaged(what).into(),
        }
    }
}

impl From<store::Error> for Error {
    fn from(error: store::Error) -> Self {
        if matches!(error, store::Error::Unavailable(_)) {
            return Self::new(Code::Busy, error.to_string());
        }
        tracing::error!(%error, "cannot read the store");
        Self::new(if error.is_damage() { Code::Corrupt } else { Code::Internal }, error.to_string())
    }
}

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::new(if error.is_cancelled() { Code::Busy } else { Code::Internal }, error.to_string())
    }
}

impl From<Stopping> for Error {
    fn from(_: Stopping) -> Self {
        Self::new(Code::Busy, "this office is stopping: try again, under the same idempotency key")
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let challenge = (self.error == Code::Unauthorized).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        let retry = (self.error == Code::Busy).then_some([(header::RETRY_AFTER, "1")]);
        (self.error.status(), challenge, retry, Json(self)).into_response()
    }
}
