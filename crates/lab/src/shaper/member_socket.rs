//! A socket between two members, which falls silent while its own member is cut off from the others.

use crate::node::Panel;
use splitmesh_group::Socket;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

pub const HEAL_CHECK: Duration = Duration::from_millis(20);

pub struct MemberSocket {
    stream: Box<dyn Socket>,
    panel: Arc<Panel>,
    /// One for each direction, since a timer wakes only one task.
    next_look: [Option<Pin<Box<Sleep>>>; 2],
}

const READ: usize = 0;
const WRITE: usize = 1;

impl MemberSocket {
    pub fn new(stream: Box<dyn Socket>, panel: Arc<Panel>) -> Self {
        Self { stream, panel, next_look: [None, None] }
    }

    fn when_whole(&mut self, direction: usize, context: &mut Context) -> Poll<Pin<&mut Box<dyn Socket>>> {
        while self.panel.is_isolated() {
            ready!(self.next_look[direction].get_or_insert_with(|| Box::pin(sleep(HEAL_CHECK))).as_mut().poll(context));
            self.next_look[direction] = None;
        }
        Poll::Ready(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for MemberSocket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(self.get_mut().when_whole(READ, context)).poll_read(context, buffer)
    }
}

impl AsyncWrite for MemberSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.get_mut().when_whole(WRITE, context)).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.get_mut().when_whole(WRITE, context)).poll_shutdown(context)
    }
}
