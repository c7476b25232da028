//! Streams a backup of the running store.

use crate::App;
use crate::access::Access;
use crate::error::{Error, Result};
use crate::types::Code;
use axum::body::Body;
use axum::http::header;
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use std::io::{self, BufWriter, Write};
use tokio::sync::mpsc;

const CHUNK: usize = 256 << 10;

pub async fn stream(api: App, access: Access) -> Result<impl IntoResponse> {
    access.require_all_channels()?;
    let turn = api.backups.clone().try_acquire_owned();
    let turn =
        turn.map_err(|_| Error::new(Code::Busy, "another backup is being taken: try again when it has ended"))?;
    let (chunks, mut received) = mpsc::channel(4);
    let backups = api.office.backups.clone();
    tokio::task::spawn_blocking(move || {
        let written = backups.write(BufWriter::with_capacity(CHUNK, Pipe(&chunks)));
        drop(turn);
        if let Err(error) = written {
            tracing::error!(%error, "a backup failed");
            // This breaks the connection, and in any case what was sent has no digest at its end.
            let _ = chunks.blocking_send(Err(error));
        }
    });
    // Until its first bytes, it can still be refused in words.
    let first = match received.recv().await {
        Some(Err(error @ splitmesh_store::Error::Unavailable(_))) => return Err(error.into()),
        first => first,
    };
    let rest = stream::poll_fn(move |context| received.poll_recv(context));
    let headers = [(header::CONTENT_TYPE, "application/octet-stream"), (header::CONTENT_DISPOSITION, "attachment")];
    Ok((headers, Body::from_stream(stream::iter(first).chain(rest))))
}

struct Pipe<'a>(&'a mpsc::Sender<splitmesh_store::Result<Vec<u8>>>);

impl Write for Pipe<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(bytes.to_vec())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
