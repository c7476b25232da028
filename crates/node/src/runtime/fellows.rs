//! The other members of an office, as one member's API sees them.

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use splitmesh_group::{Group, MemberId};
use splitmesh_protocol::Deal;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use tokio::sync::{mpsc, oneshot, watch};

/// A question for the API, and where its answer goes.
pub type Question = (Bytes, oneshot::Sender<Bytes>);

/// Where this member stands, by the entries that it has applied.
#[derive(Clone, Default, PartialEq)]
pub struct ViewState {
    pub is_in_view: bool,
    pub deal: Deal,
    pub keeper_term: Option<u32>,
}

pub struct Fellows {
    pub own_id: MemberId,
    pub group: Group,
    pub standing: watch::Receiver<ViewState>,
    pub is_overloaded: Arc<AtomicBool>,
    questions: Mutex<Option<mpsc::UnboundedReceiver<Question>>>,
}

impl Fellows {
    pub fn new(
        own_id: MemberId,
        group: Group,
        standing: watch::Receiver<ViewState>,
        is_overloaded: Arc<AtomicBool>,
        questions: mpsc::UnboundedReceiver<Question>,
    ) -> Self {
        Self { own_id, group, standing, is_overloaded, questions: Mutex::new(Some(questions)) }
    }

    /// Only the first call gets them.
    pub fn take_questions(&self) -> Option<mpsc::UnboundedReceiver<Question>> {
        self.questions.lock().take()
    }

    /// The others that hold conversations.
    pub fn others(&self) -> Vec<MemberId> {
        self.standing.borrow().deal.owners().into_iter().filter(|member| *member != self.own_id).collect()
    }

    /// Asks another member's API. `None` if it fails, or has lost its conversations before it answers.
    pub async fn ask<T: DeserializeOwned>(&self, member: MemberId, question: &impl Serialize) -> Option<T> {
        let mut standing = self.standing.clone();
        let is_gone = |standing: &ViewState| !standing.is_in_view || !standing.deal.owners().contains(&member);
        let gone = std::pin::pin!(async { drop(standing.wait_for(is_gone).await) });
        let answer = std::pin::pin!(self.group.ask(member, postcard::to_stdvec(question).ok()?.into()));
        let futures_util::future::Either::Left((answer, _)) = futures_util::future::select(answer, gone).await else {
            return None;
        };
        postcard::from_bytes(&answer.ok()?).ok()
    }
}
