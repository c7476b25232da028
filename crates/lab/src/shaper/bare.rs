//! The production sockets with their bytes counted, for a run that has nothing to delay, cut or block.

use super::wire_bytes;
use crate::node::Panel;
use splitmesh_node::net::{Event, SocketId, Tcp, Transport, Waker};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// It stamps nothing, so it cannot talk to a [`Shaper`](super::Shaper).
pub struct Bare {
    pub tcp: Tcp,
    pub panel: Arc<Panel>,
}

impl Transport for Bare {
    fn sibling(&self) -> anyhow::Result<Self> {
        Ok(Self { tcp: self.tcp.sibling()?, panel: self.panel.clone() })
    }

    fn waker(&self) -> Waker {
        self.tcp.waker()
    }

    fn wait(&mut self, timeout: Duration, events: &mut Vec<Event>) -> io::Result<()> {
        self.tcp.wait(timeout, events)
    }

    fn dial(&mut self, address: SocketAddr) -> io::Result<SocketId> {
        self.tcp.dial(address)
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        self.tcp.read(socket, buffer).inspect(|&len| self.panel.count_down(wire_bytes(len)))
    }

    fn write(&mut self, socket: SocketId, bytes: &[u8]) -> io::Result<usize> {
        self.tcp.write(socket, bytes).inspect(|&len| self.panel.count_up(wire_bytes(len)))
    }

    fn close(&mut self, socket: SocketId) {
        self.tcp.close(socket);
    }

    fn resend_often(&mut self, socket: SocketId, is_on: bool) {
        self.tcp.resend_often(socket, is_on);
    }
}
