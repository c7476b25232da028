//! A blocking connection with a deadline, made through the proxy if there is one.

use super::probe::ProbeError;
use super::proxy::Proxy;
use super::resolver::alternate_families;
use super::session::Session;
use super::tunnel::{Step, Tunnel, TunnelError};
use splitmesh_protocol::Time;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

/// What a gateway gets for each of connecting and opening the tunnel, while another is left to try.
const TURN: Duration = Duration::from_secs(4);

pub struct Stream {
    socket: TcpStream,
    pub deadline: Instant,
    cover: Option<Box<Session>>,
    /// Out of the cover, and not yet read.
    uncovered: VecDeque<u8>,
}

impl Stream {
    pub fn new(socket: TcpStream, time: Duration) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self { socket, deadline: Instant::now() + time, cover: None, uncovered: VecDeque::new() })
    }

    /// Connecting, the proxy and all that follows each get `time`.
    pub fn connect(proxy: &Proxy, target: &str, time: Duration) -> Result<Self, ProbeError> {
        if proxy.is_direct(target) {
            return Self::connect_directly(target, time);
        }
        let (order, mut failures) = (proxy.standings().order(target), Vec::new());
        for &gateway in &order {
            let turn = if order.last() == Some(&gateway) { time } else { time.min(TURN) };
            let tunnel = proxy.tunnel(gateway, target).ok_or(ProbeError::Resolve(ErrorKind::InvalidInput.into()))?;
            let stream = Self::connect_directly(&proxy.gateways()[gateway].address, turn);
            match stream.map_err(unreachable).and_then(|stream| stream.open(tunnel)) {
                Ok(stream) => {
                    proxy.standings().on_open(Time::ZERO, gateway, target, Time::ZERO);
                    return Ok(Self { deadline: Instant::now() + time, ..stream });
                }
                Err(error) if order.len() == 1 => return Err(error),
                Err(error) => {
                    proxy.standings().on_failure(Time::ZERO, gateway, error.to_string());
                    failures.push(format!("{}: {error}", proxy.gateways()[gateway]));
                }
            }
        }
        Err(ProbeError::NoGateway(failures.join("; ")))
    }

    fn connect_directly(address: &str, time: Duration) -> Result<Self, ProbeError> {
        let mut failure = ProbeError::Resolve(ErrorKind::NotFound.into());
        for address in alternate_families(address.to_socket_addrs().map_err(ProbeError::Resolve)?) {
            match TcpStream::connect_timeout(&address, time).and_then(|socket| Self::new(socket, time)) {
                Ok(stream) => return Ok(stream),
                Err(error) => failure = ProbeError::Connect(error),
            }
        }
        Err(failure)
    }

    fn open(mut self, mut tunnel: Tunnel) -> Result<Self, ProbeError> {
        let (mut step, mut received) = (Step::Send(tunnel.begin()?), [0; 4096]);
        while step != Step::Open {
            let sent = if let Step::Send(message) = &step { self.write_all(message) } else { Ok(()) };
            step = match sent.and_then(|()| self.read(&mut received)) {
                Ok(len) => tunnel.on_bytes(&mut received[..len])?,
                // A proxy is silent for as long as its own connection does not go through.
                Err(error) if tunnel.has_asked() => return Err(TunnelError::Refused(error.to_string()).into()),
                Err(error) => return Err(unreachable(ProbeError::Silent(error))),
            };
        }
        Ok(Self { cover: tunnel.into_cover(), ..self })
    }

    fn time_left(&self) -> io::Result<Option<Duration>> {
        Ok(Some(self.deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?))
    }

    fn read_socket(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.socket.set_read_timeout(self.time_left()?)?;
        match self.socket.read(buffer) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Err(ErrorKind::TimedOut.into()),
            read => read,
        }
    }

    fn write_socket(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            self.socket.set_write_timeout(self.time_left()?)?;
            bytes = &bytes[self.socket.write(bytes)?..];
        }
        Ok(())
    }
}

fn unreachable(cause: ProbeError) -> ProbeError {
    ProbeError::ProxyUnreachable(Box::new(cause))
}

/// The end of the stream is an error.
impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.uncovered.is_empty() {
            let len = self.read_socket(buffer)?;
            let Some(cover) = &mut self.cover else { return Ok(len) };
            let (mut uncovered, mut owed) = (Vec::new(), Vec::new());
            // The last bytes may come together with the gateway's word that it is closing.
            if let Err(error) = cover.decrypt(&mut buffer[..len], &mut uncovered, &mut owed)
                && uncovered.is_empty()
            {
                return Err(io::Error::other(error));
            }
            self.uncovered = uncovered.into();
            self.write_socket(&owed)?;
        }
        self.uncovered.read(buffer)
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(cover) = &mut self.cover else { return self.write_socket(bytes).map(|()| bytes.len()) };
        let mut wire = Vec::new();
        cover.encrypt(bytes, &mut wire).map_err(io::Error::other)?;
        self.write_socket(&wire).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
