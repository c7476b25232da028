//! HTTP over the socket in an office's folder. Unlike its port, no other user can take that while the office is down.

use splitmesh_node::folder::Folder;
use std::io::{ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use ureq::unversioned::transport::{Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, Transport};

#[derive(Debug)]
pub struct FolderConnector(pub Folder);

impl Connector for FolderConnector {
    type Out = Connection;

    fn connect(&self, details: &ConnectionDetails, _: Option<()>) -> Result<Option<Connection>, ureq::Error> {
        let buffers = LazyBuffers::new(details.config.input_buffer_size(), details.config.output_buffer_size());
        Ok(Some(Connection { socket: self.0.connect()?, buffers }))
    }
}

#[derive(Debug)]
pub struct Connection {
    socket: UnixStream,
    buffers: LazyBuffers,
}

impl Transport for Connection {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.socket.set_write_timeout(timeout.not_zero().map(|timeout| *timeout))?;
        Ok(self.socket.write_all(&self.buffers.output()[..amount])?)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        self.socket.set_read_timeout(timeout.not_zero().map(|timeout| *timeout))?;
        // A read with a timeout is interrupted when the shell stops and resumes the command.
        let amount = loop {
            match self.socket.read(self.buffers.input_append_buf()) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                read => break read?,
            }
        };
        self.buffers.input_appended(amount);
        Ok(amount > 0)
    }

    /// Only an idle connection is asked, and one that has anything to read is of no more use.
    fn is_open(&mut self) -> bool {
        let read = self.socket.set_nonblocking(true).and_then(|()| self.socket.read(&mut [0]));
        read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock) && self.socket.set_nonblocking(false).is_ok()
    }
}
