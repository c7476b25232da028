//! Raft's requests, as they go out.

use super::types::{Types, own_membership};
use crate::agreed::checkpoint::Checkpoint;
use crate::agreed::entry::{MemberId, Vote};
use crate::net::peers::{Lane, Peers};
use crate::net::wire::{RaftRequest, Reply, Request};
use crate::storage::log::Log;
use futures_util::future::{BoxFuture, ready};
use futures_util::stream::{self, BoxStream, FuturesOrdered};
use futures_util::{FutureExt, Stream, StreamExt};
use openraft::alias::{SnapshotOf, VoteOf};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{BasicNode, RaftNetworkFactory, RaftNetworkV2};
use std::sync::Arc;
use tokio::sync::watch;

/// To a slow member. A second of the busiest log.
const MOST_UNDER_WAY: usize = 4096;

type Appended = Result<AppendResult<Types>, RPCError<Types>>;

#[derive(Clone)]
pub struct Clients {
    pub peers: Arc<Peers>,
    pub log: Arc<Log>,
    pub applied: watch::Receiver<Arc<Checkpoint>>,
    /// Under which this process led until Raft stopped. It hands over to itself, so that no lease holds up the election.
    pub former_lead: Option<Vote>,
}

pub struct Client {
    clients: Clients,
    member: MemberId,
}

impl RaftNetworkFactory<Types> for Clients {
    type Network = Client;

    async fn new_client(&mut self, member: MemberId, node: &BasicNode) -> Client {
        self.peers.set_address(member, &node.addr);
        Client { clients: self.clone(), member }
    }
}

fn unreachable<E: From<Unreachable<Types>>>() -> E {
    Unreachable::from_string("no answer").into()
}

impl Client {
    async fn send(&self, lane: Lane, request: RaftRequest) -> Option<Reply> {
        self.clients.peers.tell(self.member, lane, &Request::Raft(request)).await
    }

    /// Sends as the leader of `vote`, who may first have to vouch for the follower's history.
    async fn lead(&self, vote: Vote, lane: Lane, request: RaftRequest) -> Option<Reply> {
        let (peers, request) = (&self.clients.peers, Request::Raft(request));
        let reply = peers.tell(self.member, lane, &request).await?;
        let Reply::Vouch(entry) = reply else { return Some(reply) };
        // If its place is purged, a later snapshot will replace all that the follower has.
        let is_held = self.clients.log.contains(entry).unwrap_or(Some(entry) <= self.clients.log.purged());
        (self.clients.log.vote() == vote).then_some(())?;
        self.send(lane, RaftRequest::Vouch { vote, entry, is_held }).await?;
        peers.tell(self.member, lane, &request).await
    }

    /// One that is catching up gets large requests, which must not pile up.
    fn most_appends(&self) -> usize {
        let applied = self.clients.applied.borrow().clone();
        match applied.session_of(self.member) {
            None => 1,
            Some(_) if applied.roll.slow.contains(&self.member) => MOST_UNDER_WAY,
            // Word of a commit goes between each two rounds.
            Some(_) => 2 * self.clients.peers.rounds_to([self.member]) - 1,
        }
    }

    async fn append(&self, lane: Lane, request: AppendEntriesRequest<Types>) -> Appended {
        let vote = request.vote.into();
        let request = RaftRequest::Append {
            vote,
            previous: request.prev_log_id.map(Into::into),
            entries: request.entries.into_iter().map(Into::into).collect(),
            committed: request.leader_commit.map(Into::into),
        };
        match self.lead(vote, lane, request).await {
            Some(Reply::Appended(last)) => Ok(Ok(last.map(Into::into))),
            Some(Reply::Conflict(id, hint)) => {
                let hint = hint.map(|ids| ConflictHint::new(ids.into_iter().map(Into::into).collect()));
                Ok(Err(AppendError::Conflict { log_id: id.into(), hint }))
            }
            Some(Reply::OwnVote(higher)) => Ok(Err(AppendError::HigherVote(higher.into()))),
            _ => Err(unreachable()),
        }
    }

    async fn canvass(
        &self,
        request: VoteRequest<Types>,
        is_trial: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let (vote, last) = (request.vote.into(), request.last_log_id.map(Into::into));
        let handed_over_by = request.leadership_transfer_from.map(Into::into).or(self.clients.former_lead);
        // A vote waits for the voter's disk, and a trial does not.
        let lane = if is_trial { Lane::Control } else { Lane::Log };
        match self.send(lane, RaftRequest::Vote { vote, last, handed_over_by, is_trial }).await {
            Some(Reply::Voted { vote, last, is_granted }) => {
                Ok(VoteResponse { vote: vote.into(), vote_granted: is_granted, last_log_id: last.map(Into::into) })
            }
            _ => Err(unreachable()),
        }
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let lane = if request.entries.is_empty() { Lane::Control } else { Lane::Log };
        self.append(lane, request).await
    }

    /// A near member gets one request at a time, so that what gathers meanwhile shares a sync. One whose disk is slow gets
    /// each at once: it applies what the others have committed without waiting for its own syncs.
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Appended>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let client = &*self;
        let send = move |request: AppendEntriesRequest<Types>, is_alone: bool| {
            let lane = if request.entries.is_empty() && is_alone { Lane::Control } else { Lane::Log };
            let last = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
            client
                .append(lane, request)
                .map(move |result| (result.as_ref().is_ok_and(|it| *it == Ok(last)), result))
                .boxed()
        };
        let results = stream::unfold(Some((requests.fuse(), FuturesOrdered::new())), move |state| async move {
            let (mut requests, mut under_way) = state?;
            loop {
                let has_room = under_way.len() < client.most_appends();
                tokio::select! {
                    biased;
                    Some((goes_on, result)) = under_way.next() => {
                        return Some((result, bool::then_some(goes_on, (requests, under_way))));
                    }
                    Some(request) = requests.next(), if has_room => under_way.push_back(send(request, under_way.is_empty())),
                    else => return None,
                }
            }
        });
        ready(Ok(results.boxed())).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(request, true).await
    }

    /// Repeats the same request until the follower has pulled that far. A new one would move the goal.
    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, ()>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let (vote, stored) = (vote.into(), snapshot.meta.last_membership);
        let last = snapshot.meta.last_log_id.ok_or_else(unreachable::<StreamingError<Types>>)?.into();
        let membership = own_membership(stored.log_id().map(Into::into), stored.membership());
        let request = RaftRequest::Snapshot { vote, last, membership };
        let sending = async {
            loop {
                match self.lead(vote, Lane::Log, request.clone()).await {
                    Some(Reply::OwnVote(vote)) => return Ok(SnapshotResponse::new(vote.into())),
                    Some(Reply::Done) => {}
                    _ => return Err(unreachable()),
                }
            }
        };
        tokio::select! { biased; closed = cancel => Err(closed.into()), sent = sending => sent }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let (vote, to) = ((*request.from_leader()).into(), *request.to_node_id());
        let last = request.last_log_id().map(|&id| id.into());
        match self.send(Lane::Log, RaftRequest::HandOver { vote, to, last }).await {
            Some(Reply::Done) => Ok(Ok(())),
            _ => Err(unreachable()),
        }
    }
}
