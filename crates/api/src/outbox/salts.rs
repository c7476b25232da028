//! Salts new mail, so that its recipient's receipts can show what has arrived and tell nobody else.

use crate::error::{Error, Result};
use crate::office::Staged;
use crate::types::Code;
use splitmesh_protocol::store::{Content, Draft};
use splitmesh_sharing::Salt;

/// More than this is hashed on another thread.
const HASHED_IN_PLACE: usize = 256 << 10;

pub fn random() -> Result<Salt> {
    let mut salt = Salt::default();
    getrandom::fill(&mut salt).map_err(|error| Error::new(Code::Internal, error.to_string()))?;
    Ok(salt)
}

async fn hash<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    Ok(if bytes <= HASHED_IN_PLACE { work() } else { tokio::task::spawn_blocking(work).await? })
}

pub async fn salted_piece(mut piece: Content, salt: Option<Salt>) -> Result<Content> {
    hash(piece.body.len(), move || {
        piece.salt_with(salt);
        piece
    })
    .await
}

/// Drafts in a row with one body have one salt, so that it is hashed once.
pub async fn salted(mut drafts: Vec<Draft>, staged: Option<Staged>) -> Result<Vec<Draft>> {
    let bytes = drafts.iter().filter(|it| !it.payer.repeats_body).map(|it| it.content.body.len()).sum();
    hash(bytes, move || {
        for sharers in drafts.chunk_by_mut(|_, next| next.payer.repeats_body) {
            let salt = staged.map_or_else(|| random().map(Some), |staged| Ok(staged.salt))?;
            sharers[0].content.salt_with(salt);
            let body = sharers[0].content.envelope.commitment.map(|it| it.body);
            for Draft { content, .. } in &mut sharers[1..] {
                content.envelope.salt = salt;
                content.envelope.commit_to_hashed(body);
            }
        }
        Ok(drafts)
    })
    .await?
}
