//! Lists of any length, sent a page at a time so that a long one takes little memory and holds nobody up.

use super::error::{Error, Result};
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use serde::Serialize;
use std::num::NonZeroUsize;

const PAGE: usize = 500;

pub struct Page<T> {
    pub items: Vec<T>,
    /// Where the next page starts, if there may be one.
    pub resume_after: Option<u64>,
}

/// The cursor of the last row, if the store gave all the rows that were asked of it.
pub fn resume_after<R>(rows: &[R], asked: usize, cursor: impl Fn(&R) -> u64) -> Option<u64> {
    rows.last().filter(|_| rows.len() == asked).map(cursor)
}

pub trait Source: Send + Sync + 'static {
    type Item: Serialize;

    /// Looks at no more than `rows` rows.
    fn page(&self, after: Option<u64>, rows: usize) -> impl Future<Output = Result<Page<Self::Item>>> + Send;
}

/// Answers `{"NAME": [...]}`. An error after the first page cuts the answer short, which no client takes for JSON.
pub async fn respond(
    name: &str,
    source: impl Source,
    after: Option<u64>,
    limit: Option<NonZeroUsize>,
) -> Result<Response> {
    let limit = limit.map_or(usize::MAX, NonZeroUsize::get);
    let mut list = List { source, after, limit, listed: 0, is_done: false };
    let first = list.append_page(format!("{{\"{name}\":[").into_bytes()).await?;
    let body = if list.is_done {
        Body::from(first)
    } else {
        let rest = stream::try_unfold(list, |mut list| async move {
            if list.is_done {
                return Ok::<_, Error>(None);
            }
            tokio::task::yield_now().await;
            Ok(Some((list.append_page(Vec::new()).await?, list)))
        });
        Body::from_stream(stream::iter([Ok(first)]).chain(rest))
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

struct List<S> {
    source: S,
    after: Option<u64>,
    limit: usize,
    listed: usize,
    is_done: bool,
}

impl<S: Source> List<S> {
    async fn append_page(&mut self, mut json: Vec<u8>) -> Result<Vec<u8>> {
        let page = self.source.page(self.after, PAGE.min(self.limit - self.listed)).await?;
        for item in page.items {
            json.extend((self.listed > 0).then_some(b','));
            serde_json::to_writer(&mut json, &item).expect("items hold only what JSON can");
            self.listed += 1;
        }
        self.after = page.resume_after;
        self.is_done = self.after.is_none() || self.listed == self.limit;
        if self.is_done {
            json.extend(b"]}");
        }
        Ok(json)
    }
}
