//! Connections on which the other end has proved that it is the office. See [`splitmesh_api::proof`].

use rustls::{ClientConfig, ClientConnection};
use splitmesh_api::proof::{self, PROOF_HEADER};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;
use ureq::unversioned::transport::{Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, Transport};

const LONGEST_CONNECT: Duration = Duration::from_secs(5);
const LONGEST_ANSWER: u64 = 4096;

#[derive(Debug, thiserror::Error)]
#[error("it gave no proof that it holds the token")]
pub struct Unproven;

pub struct ProvenConnector {
    pub address: SocketAddr,
    pub token: String,
    pub tls: Option<Arc<ClientConfig>>,
}

impl std::fmt::Debug for ProvenConnector {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "ProvenConnector({})", self.address)
    }
}

impl Connector for ProvenConnector {
    type Out = Connection;

    fn connect(&self, details: &ConnectionDetails, _: Option<()>) -> Result<Option<Connection>, ureq::Error> {
        let socket = TcpStream::connect_timeout(&self.address, LONGEST_CONNECT)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(details.timeout.not_zero().map(|timeout| *timeout))?;
        let tls = self.tls.clone().map(|config| ClientConnection::new(config, self.address.ip().into()));
        let mut stream = Stream { socket, tls: tls.transpose().map_err(io::Error::other)? };
        match self.is_office(&mut stream) {
            Ok(true) => {}
            // What does not speak TLS gives invalid data.
            Err(error) if error.kind() != ErrorKind::InvalidData => return Err(error.into()),
            _ => return Err(ureq::Error::Other(Box::new(Unproven))),
        }
        let buffers = LazyBuffers::new(details.config.input_buffer_size(), details.config.output_buffer_size());
        Ok(Some(Connection { stream, buffers }))
    }
}

impl ProvenConnector {
    fn is_office(&self, stream: &mut Stream) -> io::Result<bool> {
        let mut challenge = [0; 16];
        getrandom::fill(&mut challenge)?;
        let challenge = hex::encode(challenge);
        let request = format!("HEAD /healthz?challenge={challenge} HTTP/1.1\r\nHost: {}\r\n\r\n", self.address);
        stream.send(request.as_bytes())?;

        let proof = proof::expected(&self.token, &challenge, stream.socket.local_addr()?, stream.socket.peer_addr()?);
        let (wanted, mut is_proven, mut has_answered) = (format!("{PROOF_HEADER}: {proof}\r"), false, false);
        for line in BufReader::new(stream.take(LONGEST_ANSWER)).split(b'\n') {
            match line? {
                line if line == b"\r" => return Ok(is_proven),
                line => (is_proven, has_answered) = (is_proven || line == wanted.as_bytes(), true),
            }
        }
        if has_answered { Ok(false) } else { Err(ErrorKind::UnexpectedEof.into()) }
    }
}

#[derive(Debug)]
struct Stream {
    socket: TcpStream,
    tls: Option<ClientConnection>,
}

impl Stream {
    fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.socket.write_all(bytes) };
        let mut stream = rustls::Stream::new(tls, &mut self.socket);
        stream.write_all(bytes).and_then(|()| stream.flush())
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => rustls::Stream::new(tls, &mut self.socket).read(buffer),
            None => self.socket.read(buffer),
        }
    }
}

/// ureq keeps its own TCP transport private, and the proof needs the socket's addresses.
#[derive(Debug)]
pub struct Connection {
    stream: Stream,
    buffers: LazyBuffers,
}

impl Transport for Connection {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.stream.socket.set_write_timeout(timeout.not_zero().map(|timeout| *timeout))?;
        Ok(self.stream.send(&self.buffers.output()[..amount])?)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        self.stream.socket.set_read_timeout(timeout.not_zero().map(|timeout| *timeout))?;
        // A read with a timeout is interrupted when the shell stops and resumes the command.
        let amount = loop {
            match self.stream.read(self.buffers.input_append_buf()) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                read => break read?,
            }
        };
        self.buffers.input_appended(amount);
        Ok(amount > 0)
    }

    fn is_open(&mut self) -> bool {
        let socket = &self.stream.socket;
        let peeked = socket.set_nonblocking(true).and_then(|()| socket.peek(&mut [0]));
        peeked.is_err_and(|error| error.kind() == ErrorKind::WouldBlock) && socket.set_nonblocking(false).is_ok()
    }

    fn is_tls(&self) -> bool {
        self.stream.tls.is_some()
    }
}
