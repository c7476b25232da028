//! Plain TCP under one edge-triggered poll. A socket is registered once, for life.

use super::alarm::Alarm;
use super::transport::{Event, SocketId, Transport, Waker};
use anyhow::{Context, Result};
use mio::net::{TcpListener, TcpStream};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook_mio::v1_0::Signals;
use slab::Slab;
use socket2::{Domain, Socket, TcpKeepalive, Type};
use splitmesh_protocol::LinkTuning;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

const WAKER: Token = Token(usize::MAX);
const SIGNALS: Token = Token(usize::MAX - 1);
const LISTENER: Token = Token(usize::MAX - 2);
const ALARM: Token = Token(usize::MAX - 3);

const EVENTS_PER_WAIT: usize = 256;
const ACCEPTS_PER_WAIT: usize = 64;
const ACCEPT_RETRY: Duration = Duration::from_millis(250);
/// Every office dials a new relay at about the same time.
const BACKLOG: i32 = 4096;
/// What the kernel may hold unsent for one socket. The rest waits in the machine, which queues fairly.
/// Bytes in flight are not limited, so a long path still fills.
#[cfg(target_os = "linux")]
const KERNEL_UNSENT: u32 = 32 << 10;

/// The kernel's probe costs 52 bytes each way, where a ping would cost three times that and wake the relay.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(LinkTuning::KEEPALIVE).with_interval(Duration::from_secs(5)).with_retries(12);

pub struct Tcp {
    poll: Poll,
    events: Events,
    waker: Waker,
    alarm: Alarm,
    signals: Option<Signals>,
    listeners: Vec<TcpListener>,
    last_listener: usize,
    /// Set while connections may be left in the backlog, of which the poll will not tell again.
    accept_within: Option<Duration>,
    streams: Slab<TcpStream>,
}

impl Tcp {
    /// For a node that has a process to itself: it may open all the files that it is allowed,
    /// and SIGTERM and SIGINT stop it.
    pub fn for_process(listen: Option<SocketAddr>) -> Result<Self> {
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
        let mut signals = Signals::new([SIGTERM, SIGINT]).context("cannot handle signals")?;
        crate::restart::note_signals().context("cannot handle signals")?;
        let mut tcp = Self::new(listen)?;
        tcp.poll.registry().register(&mut signals, SIGNALS, Interest::READABLE)?;
        tcp.signals = Some(signals);
        Ok(tcp)
    }

    pub fn new(listen: Option<SocketAddr>) -> Result<Self> {
        let poll = Poll::new().context("cannot create a poll")?;
        let waker = Waker::new(mio::Waker::new(poll.registry(), WAKER)?);
        let alarm = Alarm::new().context("cannot create a timer")?;
        poll.registry().register(&mut SourceFd(&alarm.as_raw_fd()), ALARM, Interest::READABLE)?;
        let mut tcp = Self {
            listeners: Vec::new(),
            last_listener: 0,
            poll,
            events: Events::with_capacity(EVENTS_PER_WAIT),
            waker,
            alarm,
            signals: None,
            accept_within: None,
            streams: Slab::new(),
        };
        listen.into_iter().try_for_each(|address| tcp.listen(address))?;
        Ok(tcp)
    }

    /// `[::]` is every interface, on IPv6 and IPv4.
    pub fn listen(&mut self, address: SocketAddr) -> Result<()> {
        let listener = match listen_on(&self.poll, address) {
            Err(error) if error.raw_os_error() == Some(libc::EAFNOSUPPORT) && address.ip() == Ipv6Addr::UNSPECIFIED => {
                listen_on(&self.poll, (Ipv4Addr::UNSPECIFIED, address.port()).into())
            }
            listener => listener,
        };
        let context = || format!("cannot listen on {address}; check `listen` and `second_listen` in the settings");
        self.listeners.push(listener.with_context(context)?);
        Ok(())
    }

    pub fn listening_on(&self) -> Option<SocketAddr> {
        self.listeners.first()?.local_addr().ok()
    }

    /// True if `wait` has work that its descriptor does not show.
    pub fn has_backlog(&self) -> bool {
        self.accept_within.is_some()
    }

    /// Takes a socket away, for another `Tcp` to [`adopt`](Self::adopt).
    pub fn release(&mut self, socket: SocketId) -> io::Result<TcpStream> {
        let mut stream = self.streams.try_remove(socket.0).ok_or(ErrorKind::NotConnected)?;
        self.poll.registry().deregister(&mut stream)?;
        Ok(stream)
    }

    pub fn adopt(&mut self, mut stream: TcpStream) -> io::Result<SocketId> {
        let token = Token(self.streams.vacant_key());
        self.poll.registry().register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(SocketId(self.streams.insert(stream)))
    }

    fn accept(&mut self, events: &mut Vec<Event>) {
        let was_failing = self.accept_within.replace(Duration::ZERO) == Some(ACCEPT_RETRY);
        for _ in 0..ACCEPTS_PER_WAIT {
            match self.accept_one().and_then(|(stream, _)| self.adopt(stream)) {
                Ok(socket) => events.push(Event::Accepted(socket)),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.accept_within = None;
                    return;
                }
                Err(error) => {
                    if !was_failing {
                        tracing::warn!(%error, "cannot accept connections; is the hard limit on open files too low?");
                    }
                    self.accept_within = Some(ACCEPT_RETRY);
                    return;
                }
            }
        }
    }

    /// The listeners take turns, so that a flood on one cannot starve another.
    fn accept_one(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        let would_block =
            |accepted: &io::Result<_>| accepted.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        self.last_listener += 1;
        let turns =
            self.listeners.iter().cycle().skip(self.last_listener % self.listeners.len()).take(self.listeners.len());
        turns
            .map(TcpListener::accept)
            .find(|accepted| !would_block(accepted))
            .unwrap_or(Err(ErrorKind::WouldBlock.into()))
    }

    fn stream(&self, socket: SocketId) -> io::Result<&TcpStream> {
        self.streams.get(socket.0).ok_or_else(|| ErrorKind::NotConnected.into())
    }
}

impl Transport for Tcp {
    fn sibling(&self) -> Result<Self> {
        Self::new(None)
    }

    fn waker(&self) -> Waker {
        self.waker.clone()
    }

    fn wait(&mut self, timeout: Duration, events: &mut Vec<Event>) -> io::Result<()> {
        let timeout = self.accept_within.map_or(timeout, |within| within.min(timeout));
        match self.poll.poll(&mut self.events, self.alarm.take_over(timeout)?) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            polled => polled?,
        }
        let mut incoming = self.has_backlog();
        for event in &self.events {
            match event.token() {
                WAKER | ALARM => {}
                SIGNALS => self.waker.stop(),
                LISTENER => incoming = true,
                Token(index) if event.is_read_closed() || event.is_error() => {
                    events.push(Event::HungUp(SocketId(index)))
                }
                Token(index) => {
                    events.extend(event.is_writable().then_some(Event::Writable(SocketId(index))));
                    events.extend(event.is_readable().then_some(Event::Readable(SocketId(index))));
                }
            }
        }
        if incoming {
            self.accept(events);
        }
        Ok(())
    }

    fn dial(&mut self, address: SocketAddr) -> io::Result<SocketId> {
        let socket = tuned_socket(address)?;
        socket.set_tcp_keepalive(&KEEPALIVE)?;
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
            _ => self.adopt(TcpStream::from_std(socket.into())),
        }
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream(socket)?.read(buffer)
    }

    fn write(&mut self, socket: SocketId, bytes: &[u8]) -> io::Result<usize> {
        self.stream(socket)?.write(bytes)
    }

    fn close(&mut self, socket: SocketId) {
        self.streams.try_remove(socket.0);
    }

    #[cfg(target_os = "linux")]
    fn resend_often(&mut self, socket: SocketId, is_on: bool) {
        if let Err(error) = self.stream(socket).and_then(|stream| cap_resend_pause(stream, is_on)) {
            tracing::debug!(%error, "cannot set TCP's longest pause between resends, which needs Linux 6.15");
        }
    }

    /// The headers of all its packets, with acknowledgements and probes, and what it has sent again.
    #[cfg(target_os = "linux")]
    fn overhead(&self, socket: SocketId) -> Option<super::ByteCounts> {
        const HAS_TIMESTAMPS: u8 = 1;
        let stream = self.stream(socket).ok()?;
        let (info, ip_header) = (tcp_info(stream)?, if stream.local_addr().ok()?.is_ipv6() { 40 } else { 20 });
        let headers = ip_header + if info.tcpi_options & HAS_TIMESTAMPS == 0 { 20 } else { 32 };
        Some(super::ByteCounts {
            sent_bytes: u64::from(info.tcpi_segs_out) * headers + info.tcpi_bytes_retrans,
            received_bytes: u64::from(info.tcpi_segs_in) * headers,
        })
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn tcp_info(stream: &TcpStream) -> Option<libc::tcp_info> {
    let (mut info, mut len) =
        (std::mem::MaybeUninit::<libc::tcp_info>::zeroed(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `len` bytes of `info`, whose fields are all numbers.
    unsafe {
        let outcome =
            libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut len);
        (outcome == 0).then(|| info.assume_init())
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn cap_resend_pause(stream: &TcpStream, is_on: bool) -> io::Result<()> {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    // The least that the kernel takes, and its default.
    let longest_ms: libc::c_int = if is_on { 1_000 } else { 120_000 };
    let (value, len) = (std::ptr::from_ref(&longest_ms).cast(), size_of_val(&longest_ms) as libc::socklen_t);
    // SAFETY: the kernel reads `len` bytes at `value`, which outlives the call.
    if unsafe { libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, len) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // The kernel counts resends, and would give the connection up after 15 s.
    socket2::SockRef::from(stream).set_tcp_user_timeout(is_on.then_some(Duration::from_secs(120)))
}

/// Readable when [`Transport::wait`] has something to tell.
impl AsFd for Tcp {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }
}

/// Accepted sockets inherit the listener's options.
fn listen_on(poll: &Poll, address: SocketAddr) -> io::Result<TcpListener> {
    let socket = tuned_socket(address)?;
    socket.set_reuse_address(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    let mut listener = TcpListener::from_std(socket.into());
    poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
    Ok(listener)
}

fn tuned_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(KERNEL_UNSENT)?;
    Ok(socket)
}
