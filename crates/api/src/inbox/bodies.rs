//! `/v1/inbox/bodies`: each message's entry as a line of JSON, and then its bytes.

use super::leases::EarlierClaims;
use super::{AS_ATTACHMENT, Inbox, ListQuery};
use crate::access::Access;
use crate::error::{Error, Result};
use crate::http::budget::end_of_turn;
use crate::http::download::{self, Download, Loaded, Part};
use crate::http::listing::{Page, Source, Walk};
use crate::http::params::{self, Query};
use crate::members::peers::{self, Vouched};
use crate::{Api, App, inbox};
use axum::body::Body;
use axum::response::IntoResponse;
use splitmesh_node::http::WorkedThrough;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Content;
use splitmesh_sharing::Envelope;
use splitmesh_store::{self as store, InboxRow};
use std::collections::VecDeque;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;
use tokio::time::timeout_at;

/// Read together, which at a member is one request to each that holds any of them.
const BATCH_BYTES: u64 = 1 << 20;
const BATCH_MESSAGES: usize = 256;
/// The batches that a member fetches at once. One round trip for each would hold a client to 50 MB a second between zones.
const FIRST_DEPTH: usize = 4;
const MOST_DEPTH: usize = 12;

pub async fn listed(api: App, access: Access, Query(query): Query<ListQuery>) -> Result<impl IntoResponse> {
    let limit = query.limit;
    let (inbox, after) = Inbox::open(api.0.clone(), &access, query).await?;
    let rows = Rest::Listed(Walk::new(Rows(inbox), after, limit).into());
    respond(Batches::new(api.0, rows, VecDeque::new())).await
}

/// In the order of the ids, without those that are not in the inbox.
pub async fn named(api: App, access: Access, body: Body) -> Result<impl IntoResponse> {
    let (mut unread, mut orders) = (VecDeque::new(), VecDeque::new());
    for id in params::ids(&api, body).await? {
        inbox::check_addressed_here(&api, id)?;
        match inbox::opened(&api, &access, id)? {
            Some(row) if unread.len() < BATCH_MESSAGES => unread.push_back(row),
            row => orders.extend(row.map(|row| row.message.order)),
        }
    }
    respond(Batches::new(api.0, Rest::Named(orders), unread)).await
}

/// The answer ends before a message that cannot be read, so that no cursor passes it.
async fn respond(mut batches: Batches) -> Result<impl IntoResponse> {
    let mut next = batches.first().await?;
    let body = download::respond(|mut download| async move {
        while let Batch::Read(loaded, rest) = next {
            batches.send(loaded, &mut download).await?;
            if let Some((id, range)) = rest {
                download.send_range(id, range, &batches.api).await?;
            }
            next = batches.next().await?;
        }
        download.flush().await
    });
    Ok((AS_ATTACHMENT, axum::Extension(WorkedThrough), axum::Extension(Vouched), body))
}

fn line(api: &Api, row: &InboxRow, envelope: Envelope, claims: &mut EarlierClaims) -> Part {
    let mut line = serde_json::to_vec(&inbox::entry(api, row, envelope, claims)).expect("it is plain data");
    line.push(b'\n');
    line.into()
}

struct Rows(Inbox);

impl Source for Rows {
    type Item = InboxRow;

    async fn page(&self, after: Option<u64>, asked: usize) -> Result<Page<InboxRow>> {
        self.0.rows(after, asked)
    }
}

/// The rows that come after those at hand.
enum Rest {
    Listed(Box<Walk<Rows>>),
    /// By inbox order, since a slow client must not keep all the rows in memory.
    Named(VecDeque<u64>),
}

impl Rest {
    async fn next(&mut self, api: &Api) -> Result<Option<InboxRow>> {
        let orders = match self {
            Self::Listed(rows) => return rows.next().await,
            Self::Named(orders) => orders,
        };
        while let Some(order) = orders.pop_front() {
            let filter = store::InboxFilter { after: order.checked_sub(1), ..Default::default() };
            if let Some(row) = api.office.reader().list_inbox(filter, 1)?.pop().filter(|row| row.message.order == order)
            {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }
}

enum Batch {
    /// With the rest of a large file, of which it has the start.
    Read(Loaded, Option<(MessageId, Range<u32>)>),
    /// The next message cannot be read now.
    Stopped(store::Error),
    End,
}

/// A batch that is being read. Dropping it ends that.
struct Fetch {
    rows: Arc<[InboxRow]>,
    task: JoinSet<Result<Fetched>>,
}

struct Fetched {
    loaded: Loaded,
    /// The first row that could not be read, and why.
    stopped: Option<(usize, store::Error)>,
}

/// It ends only once a majority has matched all that it shows, and all that it leaves out as collected.
async fn fetch(api: Arc<Api>, rows: Arc<[InboxRow]>, memory: OwnedSemaphorePermit) -> Result<Fetched> {
    let (mut parts, mut stopped, claims) = (VecDeque::new(), None, &mut EarlierClaims::default());
    for (index, content) in api.office.bodies(&rows).await.into_iter().enumerate() {
        match content {
            Ok(Some(Content { envelope, body })) => {
                let (mut row, len) = (rows[index].clone(), body.len() as u32);
                row.message.damaged = false;
                parts.push_back(line(&api, &row, envelope, claims));
                parts.push_back(Part { bytes: body, body_of: Some((row.message.id, len)) });
            }
            Ok(None) => {}
            Err(error) => {
                stopped = Some((index, error));
                break;
            }
        }
    }
    peers::vouch(&api).await.map(|()| Fetched { loaded: Loaded { parts, memory }, stopped })
}

struct Batches {
    api: Arc<Api>,
    /// The rows of the answer, in their order: those being fetched, those at hand, and the rest.
    fetches: VecDeque<Fetch>,
    unread: VecDeque<InboxRow>,
    rows: Rest,
    /// How many batches may be fetched at once.
    depth: usize,
}

impl Batches {
    fn new(api: Arc<Api>, rows: Rest, unread: VecDeque<InboxRow>) -> Self {
        Self { api, fetches: VecDeque::new(), unread, rows, depth: FIRST_DEPTH }
    }

    /// With nothing to give yet, it waits for a damaged message to be fetched again, and then fails aloud.
    async fn first(&mut self) -> Result<Batch> {
        loop {
            match self.next().await? {
                Batch::Stopped(store::Error::Damaged(_)) => {
                    let id = self.unread.pop_front().expect("it stopped at this row").message.id;
                    inbox::await_healing(&self.api, id).await?;
                    if inbox::load(&self.api, id, 0..0).await?.is_some() {
                        self.api.office.reader().in_inbox(id)?.into_iter().for_each(|row| self.unread.push_front(row));
                    }
                }
                Batch::Stopped(error) => return Err(Error::from(error)),
                Batch::End => return peers::vouch(&self.api).await.map(|()| Batch::End),
                batch => return Ok(batch),
            }
        }
    }

    async fn next(&mut self) -> Result<Batch> {
        loop {
            self.begin_fetches().await?;
            let Some(Fetch { rows, mut task }) = self.fetches.pop_front() else {
                if self.unread.is_empty() {
                    return Ok(Batch::End);
                }
                match self.start_of_file().await? {
                    Some(batch) => return Ok(batch),
                    None => continue,
                }
            };
            let Fetched { loaded, stopped } = task.join_next().await.expect("it has one task")??;
            if let Some((index, error)) = stopped {
                self.give_up_fetches();
                self.put_back(&rows[index..]);
                if loaded.parts.is_empty() {
                    return Ok(Batch::Stopped(error));
                }
            }
            if !loaded.parts.is_empty() {
                return Ok(Batch::Read(loaded, None));
            }
        }
    }

    /// Up to the next large file. Only the batch that the client waits for waits for memory.
    async fn begin_fetches(&mut self) -> Result<()> {
        let depth = if self.api.office.group().is_some() { self.depth } else { 1 };
        while self.fetches.len() < depth {
            let (count, bytes) = self.fill().await?;
            let memory = match self.fetches.is_empty() {
                _ if count == 0 => None,
                true => Some(self.api.downloads.reserve(bytes as usize).await?),
                false => self.api.downloads.reserve_spare(bytes as usize),
            };
            let Some(memory) = memory else { break };
            let (rows, mut task) = (Arc::from_iter(self.unread.drain(..count)), JoinSet::new());
            task.spawn(fetch(self.api.clone(), Arc::clone(&rows), memory));
            self.fetches.push_back(Fetch { rows, task });
        }
        Ok(())
    }

    fn give_up_fetches(&mut self) {
        while let Some(Fetch { rows, .. }) = self.fetches.pop_back() {
            self.put_back(&rows);
        }
    }

    fn put_back(&mut self, rows: &[InboxRow]) {
        rows.iter().rev().for_each(|row| self.unread.push_front(row.clone()));
    }

    /// A client that outlasts its turn in memory loses what was fetched ahead for it.
    async fn send(&mut self, loaded: Loaded, download: &mut Download) -> Result<()> {
        let (api, end) = (self.api.clone(), end_of_turn(loaded.len() as usize));
        let mut sending = pin!(download.send(loaded, &api));
        let Ok(sent) = timeout_at(end, &mut sending).await else {
            self.give_up_fetches();
            self.depth = 1;
            return sending.await;
        };
        self.depth = MOST_DEPTH.min(self.depth + 1);
        sent
    }

    /// `None` if the file has been collected. Damage that shows only later breaks the answer off.
    async fn start_of_file(&mut self) -> Result<Option<Batch>> {
        let (api, row) = (&self.api, &self.unread[0]);
        let (id, len) = (row.message.id, row.bytes());
        if inbox::is_damaged(&api.office, row) {
            return Ok(Some(Batch::Stopped(store::Error::Damaged(id.to_string()))));
        }
        let envelope = match api.office.envelopes(std::slice::from_ref(row)).await.remove(0) {
            Err(error) => return Ok(Some(Batch::Stopped(error))),
            Ok(envelope) => envelope,
        };
        let batch = inbox::load(api, id, 0..len).await?.zip(envelope).map(|(mut start, envelope)| {
            let rest = start.len()..len;
            start.parts.push_front(line(api, row, envelope, &mut EarlierClaims::default()));
            Batch::Read(start, Some((id, rest)))
        });
        self.unread.pop_front();
        peers::vouch(api).await.map(|()| batch)
    }

    async fn read_more_rows(&mut self) -> Result<()> {
        for _ in 0..BATCH_MESSAGES {
            let Some(row) = self.rows.next(&self.api).await? else { break };
            self.unread.push_back(row);
        }
        Ok(())
    }

    /// How many of the unread rows make the next batch, and their bytes. A large file is in none.
    ///
    /// It also reads the row after those, so the list's end is known before its last batch is vouched for.
    async fn fill(&mut self) -> Result<(usize, u64)> {
        let (mut count, mut bytes) = (0, 0);
        loop {
            if count + 1 >= self.unread.len() {
                self.read_more_rows().await?;
            }
            let row = self.unread.get(count).filter(|row| count < BATCH_MESSAGES && !row.is_file());
            let len = row.map(|row| u64::from(row.bytes())).filter(|len| count == 0 || bytes + len <= BATCH_BYTES);
            let Some(len) = len else { return Ok((count, bytes)) };
            (count, bytes) = (count + 1, bytes + len);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    /// Whether a client gets all of a long answer and then another, if it works for 1,000 s before each.
    async fn outlasts_slow_work(mark: Option<axum::Extension<WorkedThrough>>) -> std::io::Result<usize> {
        use splitmesh_node::http::{Connections, listener::accept_local};
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        const LEN: usize = 16 << 20;
        let (dir, request) = (tempfile::tempdir()?, b"GET / HTTP/1.1\r\n\r\n");
        let router = axum::Router::new().fallback(move || async move { (mark, vec![0; LEN]) });
        let path = dir.path().join("socket");
        tokio::spawn(accept_local(tokio::net::UnixListener::bind(&path)?, router, Connections::new(64)));
        let work = async || {
            tokio::time::pause();
            for _ in 0..100 {
                tokio::time::sleep(Duration::from_secs(10)).await;
            }
            tokio::time::resume();
        };
        let mut client = tokio::net::UnixStream::connect(&path).await?;
        client.write_all(request).await?;
        while client.read_u8().await? != 0 {}
        work().await;
        client.read_exact(&mut vec![0; LEN - 1]).await?;
        work().await;
        client.write_all(request).await?;
        client.read_exact(&mut [0]).await
    }

    #[tokio::test]
    async fn only_a_client_that_works_through_its_answer_may_be_slow() {
        outlasts_slow_work(Some(axum::Extension(WorkedThrough))).await.unwrap();
        outlasts_slow_work(None).await.unwrap_err();
    }
}
