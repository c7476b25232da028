//! An office's HTTP API. `openapi.json` describes it, and `docs/api.md` shows it in use.
//!
//! | part | job |
//! | --- | --- |
//! | `server`, `routes` | Connections, and the handler of each path. Start here |
//! | `access` | Tokens, and what each may do |
//! | `outbox`, `inbox` | Sending mail, and reading it |
//! | `monitoring`, `admin` | How the office and the fleet are doing; the roster, backups and audits |
//! | `support` | An observer's questions to other offices, and their answers |
//! | `settings` | Settings from headquarters, at an observer and at each office |
//! | `page`, `mail` | The staff page's files, and the office's side of it |
//! | `porch` | The page of an office that has yet to join, or to be unlocked |
//! | `members` | Several processes that answer as one office |
//! | `state`, `office`, `http` | What handlers share: their state, the way to the store, and bodies and parameters |
//! | `types`, `error` | The JSON |

mod access;
mod admin;
mod error;
mod http;
mod inbox;
mod mail;
mod members;
mod monitoring;
mod office;
mod outbox;
mod page;
pub mod porch;
mod routes;
mod server;
mod settings;
mod state;
mod support;
mod types;

pub use access::proof;
pub use access::session::claim_in_credential;
pub use access::tokens::{
    Revocations, Scope, StoppedTokens, Suspension, Way, check_name as check_token_name, keep_listed_in_backup,
};
pub use members::group::{GroupStatus, MemberStatus, Phase, Role};
pub use outbox::tus::subject_in_metadata;
pub use server::Server;
pub use server::tls::{Certificate, Expiry};
pub use splitmesh_store::{Replay, Spool};
use state::{Api, App};
pub use support::answering::{Doctor, Examination};
pub use support::talk::{Answer, Question, read_reply, read_request};
pub use types::*;
