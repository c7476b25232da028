//! `/v1/inbox/bodies`: each message's entry as a line of JSON, and then its bytes.

use super::leases::EarlierClaims;
use super::{AS_ATTACHMENT, Inbox, ListQuery};
use crate::access::Access;
use crate::error::{Error, Result};
use crate::http::download::{self, Loaded, Part};
use crate::http::listing::{Page, Source, Walk};
use crate::http::params::{self, Query};
use crate::members::peers;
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
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Read together, which at a member is one request to each that holds any of them.
const LEAST_BATCH_BYTES: u64 = 1 << 20;
const MOST_BATCH_BYTES: u64 = 8 << 20;
const BATCH_MESSAGES: usize = 256;
/// A batch that takes longer to read has waited for another member.
const LONG_READ: Duration = Duration::from_millis(10);
/// Twice this is still within a batch's turn in memory.
const QUICK_SEND: Duration = Duration::from_millis(40);

pub async fn listed(api: App, access: Access, Query(query): Query<ListQuery>) -> Result<impl IntoResponse> {
    let limit = query.limit;
    let (inbox, after) = Inbox::open(api.0.clone(), &access, query).await?;
    let rows = Rest::Listed(Walk::new(Rows(inbox), after, limit).into());
    respond(Batches { api: api.0, rows, unread: VecDeque::new(), is_vouched_for: false, most_bytes: LEAST_BATCH_BYTES })
        .await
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
    peers::vouch(&api).await?;
    respond(Batches {
        api: api.0,
        rows: Rest::Named(orders),
        unread,
        is_vouched_for: true,
        most_bytes: LEAST_BATCH_BYTES,
    })
    .await
}

/// The answer ends before a message that cannot be read, so that no cursor passes it.
async fn respond(mut batches: Batches) -> Result<impl IntoResponse> {
    let mut next = batches.first().await?;
    let body = download::respond(|mut download| async move {
        while let Batch::Read(loaded, rest) = next {
            let began = Instant::now();
            download.send(loaded, &batches.api).await?;
            if let Some((id, range)) = rest {
                download.send_range(id, range, &batches.api).await?;
            }
            let sending = began.elapsed();
            next = batches.next().await?;
            if batches.api.office.group().is_some() {
                batches.most_bytes = next_batch_bytes(batches.most_bytes, began.elapsed() - sending, sending);
            }
        }
        download.flush().await
    });
    Ok((AS_ATTACHMENT, axum::Extension(WorkedThrough), body))
}

fn line(api: &Api, row: &InboxRow, envelope: Envelope, claims: &mut EarlierClaims) -> Part {
    let mut line = serde_json::to_vec(&inbox::entry(api, row, envelope, claims)).expect("it is plain data");
    line.push(b'\n');
    line.into()
}

/// A round trip for each megabyte would hold a quick client to 10 MB a second on a busy link.
fn next_batch_bytes(bytes: u64, reading: Duration, sending: Duration) -> u64 {
    let next = match reading > LONG_READ {
        true if sending < QUICK_SEND => bytes * 2,
        true if sending < QUICK_SEND * 2 => bytes,
        _ => bytes / 2,
    };
    next.clamp(LEAST_BATCH_BYTES, MOST_BATCH_BYTES)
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

struct Batches {
    api: Arc<Api>,
    rows: Rest,
    unread: VecDeque<InboxRow>,
    /// A majority has matched what `unread` was read from. On a busy member that takes a commit's time, which must
    /// not be spent on every megabyte.
    is_vouched_for: bool,
    most_bytes: u64,
}

impl Batches {
    /// With nothing to give yet, it waits for a damaged message to be fetched again, and then fails aloud.
    async fn first(&mut self) -> Result<Batch> {
        loop {
            match self.next().await? {
                Batch::Stopped(store::Error::Damaged(_)) => {
                    let id = self.unread.pop_front().expect("it stopped at this row").message.id;
                    inbox::await_healing(&self.api, id).await?;
                    if inbox::load(&self.api, id, 0..0).await?.is_some() {
                        self.api.office.reader().in_inbox(id)?.into_iter().for_each(|row| self.unread.push_front(row));
                        self.is_vouched_for = false;
                    }
                }
                Batch::Stopped(error) => return Err(Error::from(error)),
                batch => return Ok(batch),
            }
        }
    }

    async fn next(&mut self) -> Result<Batch> {
        let (api, mut parts, claims) = (self.api.clone(), VecDeque::new(), &mut EarlierClaims::default());
        loop {
            let (count, bytes) = self.fill().await?;
            if count == 0 {
                return Ok(Batch::End);
            }
            if self.unread[0].is_file() {
                match self.start_of_file().await? {
                    Some(batch) => return Ok(batch),
                    None => continue,
                }
            }
            let memory = api.downloads.reserve(bytes as usize).await?;
            for content in api.office.bodies(&self.unread.make_contiguous()[..count]).await {
                let content = match content {
                    Err(error) if parts.is_empty() => return Ok(Batch::Stopped(error)),
                    Err(_) => break,
                    Ok(content) => content,
                };
                let mut row = self.unread.pop_front().expect("each content has its row");
                row.message.damaged = false;
                // That it has been collected is news from a later entry.
                self.is_vouched_for &= content.is_some();
                if let Some(Content { envelope, body }) = content {
                    let body_of = Some((row.message.id, body.len() as u32));
                    parts.extend([line(&api, &row, envelope, claims), Part { bytes: body, body_of }]);
                }
            }
            if !parts.is_empty() {
                if !std::mem::replace(&mut self.is_vouched_for, true) {
                    peers::vouch(&api).await?;
                }
                return Ok(Batch::Read(Loaded { parts, memory }, None));
            }
        }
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
            self.is_vouched_for = false;
        }
        Ok(())
    }

    /// How many of the unread rows make the next batch, and their bytes.
    async fn fill(&mut self) -> Result<(usize, u64)> {
        let (mut count, mut bytes) = (0, 0);
        while count < BATCH_MESSAGES {
            if count == self.unread.len() {
                self.read_more_rows().await?;
            }
            // A large file goes by itself.
            let row = self.unread.get(count).filter(|row| count == 0 || !(row.is_file() || self.unread[0].is_file()));
            let len = row.map(|row| u64::from(row.bytes()));
            let Some(len) = len.filter(|len| count == 0 || bytes + len <= self.most_bytes) else { break };
            (count, bytes) = (count + 1, bytes + len);
        }
        Ok((count, bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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

    #[test]
    fn batches_grow_only_while_a_quick_client_waits_for_other_members() {
        let settled_mib = |from: u64, reading_ms, client_mib_s: u64| {
            let next = |bytes: u64, _| {
                let sending = Duration::from_millis((bytes >> 20) * 1000 / client_mib_s);
                next_batch_bytes(bytes, Duration::from_millis(reading_ms), sending)
            };
            (0..10).fold(from << 20, next) >> 20
        };
        assert_eq!([settled_mib(1, 100, 500), settled_mib(1, 100, 50), settled_mib(8, 100, 5)], [8, 2, 1]);
        assert_eq!(settled_mib(8, 2, 500), 1);
    }
}
