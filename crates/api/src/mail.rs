//! The office's side of the staff page: letters, drafts, marks and search. `docs/page.md` describes it.

mod allowance;
mod changes;
mod countdowns;
mod drafts;
mod erasing;
mod folders;
mod index;
pub(crate) mod letter;
pub(crate) mod marks;
mod received;
mod sending;
mod sent;
mod state;
mod sweep;
mod sync;
mod view;
mod words;

use crate::Api;
use axum::Router;
use axum::routing::{get, post, put};
use state::Mail;
use std::sync::Arc;

/// Also starts the task that erases what is due.
pub fn routes(api: Arc<Api>) -> Router<Arc<Api>> {
    let mail = Arc::new(Mail::new(api));
    tokio::spawn(sweep::run(mail.clone()));
    Router::new()
        .route("/v1/mail", get(folders::list).patch(changes::mark))
        .route("/v1/mail/{id}", get(folders::show).put(drafts::save).delete(changes::erase))
        .route("/v1/mail/{id}/files/{file}/{index}", put(drafts::put_chunk).get(drafts::chunk))
        .route("/v1/mail/{id}/send", post(sending::send))
        .route("/v1/mail/{id}/cancel", post(changes::cancel))
        .with_state(mail)
}
