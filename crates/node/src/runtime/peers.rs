//! The other members of an office, as one member's API sees them.

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use splitmesh_group::{Group, MemberId};
use splitmesh_placement::LogPace;
use splitmesh_protocol::ShardMap;
use splitmesh_protocol::store::Limits;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;
use tokio::sync::{mpsc, oneshot, watch};

/// A question for the API, and where its answer goes.
pub type Question = (Bytes, oneshot::Sender<Bytes>);

/// Where this member stands, by the entries that it has applied.
#[derive(Clone, Default, PartialEq)]
pub struct ViewState {
    pub is_in_view: bool,
    pub shard_map: ShardMap,
    pub keeper_term: Option<u32>,
}

pub struct Peers {
    pub own_id: MemberId,
    pub group: Group,
    pub view_state: watch::Receiver<ViewState>,
    pub is_overloaded: Arc<AtomicBool>,
    pub log_pace: Box<dyn Fn() -> LogPace + Send + Sync>,
    /// On the outbox: the smallest of any member's.
    pub limits: Arc<Mutex<Limits>>,
    pub spares_give_way: Arc<AtomicBool>,
    /// When this member last asked the others for roster updates, while it served.
    pub roster_fetched_at: Mutex<Option<Instant>>,
    questions: Mutex<Option<mpsc::UnboundedReceiver<Question>>>,
}

impl Peers {
    pub fn new(
        own_id: MemberId,
        group: Group,
        view_state: watch::Receiver<ViewState>,
        is_overloaded: Arc<AtomicBool>,
        log_pace: Box<dyn Fn() -> LogPace + Send + Sync>,
        (limits, spares_give_way): (Arc<Mutex<Limits>>, Arc<AtomicBool>),
        questions: mpsc::UnboundedReceiver<Question>,
    ) -> Self {
        Self {
            own_id,
            group,
            view_state,
            is_overloaded,
            log_pace,
            limits,
            spares_give_way,
            roster_fetched_at: Mutex::default(),
            questions: Mutex::new(Some(questions)),
        }
    }

    /// Only the first call gets them.
    pub fn take_questions(&self) -> Option<mpsc::UnboundedReceiver<Question>> {
        self.questions.lock().take()
    }

    /// The others that hold conversations.
    pub fn others(&self) -> Vec<MemberId> {
        self.view_state.borrow().shard_map.owners().into_iter().filter(|member| *member != self.own_id).collect()
    }

    /// Asks another member's API. `None` if it fails, or has lost its conversations before it answers.
    pub async fn ask<T: DeserializeOwned>(&self, member: MemberId, question: &impl Serialize) -> Option<T> {
        let mut view_state = self.view_state.clone();
        let is_gone =
            |view_state: &ViewState| !view_state.is_in_view || !view_state.shard_map.owners().contains(&member);
        let gone = std::pin::pin!(async { drop(view_state.wait_for(is_gone).await) });
        let answer = std::pin::pin!(self.group.ask(member, postcard::to_stdvec(question).ok()?.into()));
        let futures_util::future::Either::Left((answer, _)) = futures_util::future::select(answer, gone).await else {
            return None;
        };
        postcard::from_bytes(&answer.ok()?).ok()
    }
}
