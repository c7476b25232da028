//! How long a connection waits for its client.
//!
//! Sockets buffer hundreds of small messages, so a client that works on each as it reads seems to have stopped, and then to
//! be idle. No limit of minutes can tell it from one that has.

use hyper::rt::{Sleep, Timer};
use hyper_util::rt::TokioTimer;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A client that stops reading holds memory, or keeps a backup open, for no longer than this.
pub const LONGEST_UNREAD: Duration = Duration::from_secs(45);
/// As long as the longest lease of a claim.
const TIME_TO_WORK: Duration = Duration::from_secs(24 * 3600);

/// An extension of an answer that its client works through. The answer must hold nothing that others wait for.
#[derive(Clone, Copy)]
pub struct WorkedThrough;

/// Follows a connection's latest answer. As hyper's timer, it also puts off the limit on the wait for the next request.
#[derive(Clone, Default)]
pub struct Patience(Arc<AtomicBool>);

impl Patience {
    pub fn follow<B>(&self, answer: &hyper::Response<B>) {
        self.0.store(answer.extensions().get::<WorkedThrough>().is_some(), Relaxed);
    }

    fn extra(&self) -> Duration {
        if self.0.load(Relaxed) { TIME_TO_WORK } else { Duration::ZERO }
    }

    /// The stream begins with a limit of [`LONGEST_UNREAD`], which `set_limit` changes.
    pub fn govern<S>(&self, stream: S, set_limit: fn(&mut S, Duration) -> io::Result<()>) -> Governed<S> {
        Governed { stream, set_limit, patience: self.clone(), extra: Duration::ZERO }
    }
}

impl Timer for Patience {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        TokioTimer::new().sleep(duration + self.extra())
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        self.sleep(deadline.saturating_duration_since(Instant::now()))
    }
}

pub struct Governed<S> {
    stream: S,
    set_limit: fn(&mut S, Duration) -> io::Result<()>,
    patience: Patience,
    extra: Duration,
}

impl<S: AsyncRead + Unpin> AsyncRead for Governed<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Governed<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, cx: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        let Self { stream, set_limit, patience, extra } = self.get_mut();
        if std::mem::replace(extra, patience.extra()) != *extra {
            set_limit(stream, LONGEST_UNREAD + *extra)?;
        }
        Pin::new(stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
