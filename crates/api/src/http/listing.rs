//! Lists of any length, read a page at a time so that a long one takes little memory and holds nobody up.

use crate::error::{Error, Result};
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::Incarnation;
use std::collections::VecDeque;
use std::num::NonZeroUsize;

const PAGE: usize = 500;

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    #[default]
    Oldest,
    Newest,
}

pub struct Page<T> {
    pub items: Vec<T>,
    /// Where the next page starts, if there may be one.
    pub resume_after: Option<u64>,
}

/// An order means something only on the disk that this incarnation had.
pub fn cursor(issuer: Incarnation, order: u64) -> String {
    format!("{:016x}-{order}", issuer.0)
}

pub fn parse_cursor(cursor: &str) -> Option<(Incarnation, u64)> {
    let (issuer, order) = cursor.split_once('-')?;
    Some((Incarnation(u64::from_str_radix(issuer, 16).ok()?), order.parse().ok()?))
}

/// The cursor of the last row, if the store gave all the rows that were asked of it.
pub fn resume_after<R>(rows: &[R], asked: usize, cursor: impl Fn(&R) -> u64) -> Option<u64> {
    rows.last().filter(|_| rows.len() == asked).map(cursor)
}

pub trait Source: Send + Sync + 'static {
    type Item: Send;

    /// Looks at no more than `rows` rows, and gives those of them that are wanted.
    fn page(&self, after: Option<u64>, rows: usize) -> impl Future<Output = Result<Page<Self::Item>>> + Send;
}

/// A source's items, up to a limit.
pub struct Walk<S: Source> {
    source: S,
    after: Option<u64>,
    /// Zero at the end of the list too.
    wanted: usize,
    pages_read: usize,
    unseen: VecDeque<S::Item>,
}

impl<S: Source> Walk<S> {
    pub fn new(source: S, after: Option<u64>, limit: Option<NonZeroUsize>) -> Self {
        let wanted = limit.map_or(usize::MAX, NonZeroUsize::get);
        Self { source, after, wanted, pages_read: 0, unseen: VecDeque::new() }
    }

    pub async fn next(&mut self) -> Result<Option<S::Item>> {
        while self.unseen.is_empty() && self.wanted > 0 {
            self.unseen = self.next_page().await?.into();
        }
        Ok(self.unseen.pop_front())
    }

    async fn next_page(&mut self) -> Result<Vec<S::Item>> {
        // If the first page fell short, a filter is at work, and a small limit says nothing of how far there is to go.
        let rows = if self.pages_read == 0 { PAGE.min(self.wanted) } else { PAGE };
        if self.pages_read > 0 {
            tokio::task::yield_now().await;
        }
        let Page { mut items, resume_after } = self.source.page(self.after, rows).await?;
        items.truncate(self.wanted);
        self.wanted = if resume_after.is_some() { self.wanted - items.len() } else { 0 };
        (self.after, self.pages_read) = (resume_after, self.pages_read + 1);
        Ok(items)
    }
}

/// Answers `{"NAME": [...]}`. An error after the first page cuts the answer short, which no client takes for JSON.
pub async fn respond(
    name: &str,
    source: impl Source<Item: Serialize>,
    after: Option<u64>,
    limit: Option<NonZeroUsize>,
) -> Result<Response> {
    let mut list = List { walk: Walk::new(source, after, limit), is_empty: true };
    let first = list.append_page(format!("{{\"{name}\":[").into_bytes()).await?;
    let body = if list.walk.wanted == 0 {
        Body::from(first)
    } else {
        let rest = stream::try_unfold(list, |mut list| async move {
            if list.walk.wanted == 0 {
                return Ok::<_, Error>(None);
            }
            Ok(Some((list.append_page(Vec::new()).await?, list)))
        });
        Body::from_stream(stream::iter([Ok(first)]).chain(rest))
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

struct List<S: Source> {
    walk: Walk<S>,
    is_empty: bool,
}

impl<S: Source<Item: Serialize>> List<S> {
    async fn append_page(&mut self, mut json: Vec<u8>) -> Result<Vec<u8>> {
        for item in self.walk.next_page().await? {
            json.extend((!self.is_empty).then_some(b','));
            serde_json::to_writer(&mut json, &item).expect("items hold only what JSON can");
            self.is_empty = false;
        }
        if self.walk.wanted == 0 {
            json.extend(b"]}");
        }
        Ok(json)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    const ROWS: u64 = 100_000;

    /// Wants only its last two rows, and counts the pages that are asked of it.
    struct Sparse(Arc<AtomicUsize>);

    impl Source for Sparse {
        type Item = u64;

        async fn page(&self, after: Option<u64>, asked: usize) -> Result<Page<u64>> {
            self.0.fetch_add(1, Ordering::Relaxed);
            let rows: Vec<u64> = (after.unwrap_or(0) + 1..=ROWS).take(asked).collect();
            let resume_after = resume_after(&rows, asked, |row| *row);
            Ok(Page { items: rows.into_iter().filter(|row| *row >= ROWS - 1).collect(), resume_after })
        }
    }

    #[tokio::test]
    async fn a_limit_does_not_slow_a_filter() {
        let pages_for = async |limit, expected: &str| {
            let pages = Arc::new(AtomicUsize::new(0));
            let answer = respond("rows", Sparse(pages.clone()), None, NonZeroUsize::new(limit)).await.unwrap();
            assert_eq!(axum::body::to_bytes(answer.into_body(), 100).await.unwrap(), expected);
            pages.load(Ordering::Relaxed)
        };
        assert!(pages_for(1, r#"{"rows":[99999]}"#).await <= pages_for(0, r#"{"rows":[99999,100000]}"#).await);
    }
}
