//! Plain TCP under one edge-triggered poll. A socket is registered once, for life.

use super::transport::{Event, SocketId, Transport, Waker};
use anyhow::{Context, Result};
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook_mio::v1_0::Signals;
use slab::Slab;
use splitmesh_planted::knobs as k;
use socket2::{Domain, Socket, Type};
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

const WAKER: Token = Token(usize::MAX);
const SIGNALS: Token = Token(usize::MAX - 1);
const LISTENER: Token = Token(usize::MAX - 2);

const EVENTS_PER_WAIT: usize = 256;
const ACCEPTS_PER_WAIT: usize = 64;
const ACCEPT_RETRY: Duration = Duration::from_millis(250);
/// Every office dials a new relay at about the same time.
const BACKLOG: i32 = 4096;
/// What the kernel may hold unsent for one socket. The rest waits in the machine, which queues fairly.
/// Bytes in flight are not limited, so a long path still fills.
#[cfg(target_os = "linux")]
const KERNEL_UNSENT: u32 = 32 << 10;

pub struct Tcp {
    poll: Poll,
    events: Events,
    waker: Waker,
    signals: Option<Signals>,
    listener: Option<TcpListener>,
    /// Set while connections may be left in the backlog, of which the poll will not tell again.
    accept_within: Option<Duration>,
    streams: Slab<TcpStream>,
    generation: u64,
    cc: u64,
    huge: u64,
    timer: i32,
    armed: Option<std::time::Instant>,
}

#[allow(unsafe_code)]
impl Tcp {
    fn follow_knobs(&mut self) {
        if std::mem::replace(&mut self.generation, k::get(k::GEN)) == self.generation {
            return;
        }
        if std::mem::replace(&mut self.cc, k::get(k::CC)) != self.cc {
            for (_, stream) in &self.streams {
                let name = ["bbr", "reno", "cubic"][self.cc as usize];
                let _ = socket2::SockRef::from(stream).set_tcp_congestion(name.as_bytes());
            }
        }
        let new = k::get(k::X) & !self.huge;
        self.huge |= new;
        if new != 0 {
            for line in std::fs::read_to_string("/proc/self/maps").unwrap().lines() {
                let (from, to) = line.split(' ').next().unwrap().split_once('-').unwrap();
                let [from, to] = [from, to].map(|hex| usize::from_str_radix(hex, 16).unwrap());
                let text = line.contains("splitmesh-lab") && !line.contains("rw-p");
                if new & 1 != 0 && text || new & 2 != 0 && line.contains("[heap]") {
                    let (from, to) = (from.next_multiple_of(2 << 20), to & !((2 << 20) - 1));
                    if from < to {
                        unsafe {
                            libc::madvise(from as _, to - from, libc::MADV_HUGEPAGE);
                            if text {
                                libc::madvise(from as _, to - from, libc::MADV_DONTNEED);
                            } else {
                                libc::madvise(from as _, to - from, 25);
                            }
                        }
                    }
                }
            }
        }
    }

    fn timeout(&mut self, timeout: Duration) -> Option<Duration> {
        if k::get(k::TIMERFD) == 0 || timeout.is_zero() {
            return Some(timeout);
        }
        let now = std::time::Instant::now();
        if self.timer < 0 {
            self.timer = unsafe { libc::timerfd_create(libc::CLOCK_MONOTONIC, libc::TFD_NONBLOCK) };
            self.poll.registry().register(&mut mio::unix::SourceFd(&self.timer), WAKER, Interest::READABLE).unwrap();
        }
        if self.armed.is_none_or(|at| at <= now || at > now + timeout + Duration::from_millis(1)) {
            self.armed = Some(now + timeout);
            let it_value = libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos() as _ };
            let spec = libc::itimerspec { it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 }, it_value };
            unsafe { libc::timerfd_settime(self.timer, 0, &spec, std::ptr::null_mut()) };
        }
        None
    }
}

impl Tcp {
    /// For a node that has a process to itself: it may open all the files that it is allowed,
    /// and SIGTERM and SIGINT stop it.
    pub fn for_process(listen: Option<SocketAddr>) -> Result<Self> {
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
        let mut signals = Signals::new([SIGTERM, SIGINT]).context("cannot handle signals")?;
        let mut tcp = Self::new(listen)?;
        tcp.poll.registry().register(&mut signals, SIGNALS, Interest::READABLE)?;
        tcp.signals = Some(signals);
        Ok(tcp)
    }

    pub fn new(listen: Option<SocketAddr>) -> Result<Self> {
        let poll = Poll::new().context("cannot create a poll")?;
        let waker = Waker::new(mio::Waker::new(poll.registry(), WAKER)?);
        let listener = listen.map(|address| {
            listen_on(&poll, address)
                .with_context(|| format!("cannot listen on {address}; check `listen` in the settings"))
        });
        Ok(Self {
            listener: listener.transpose()?,
            poll,
            events: Events::with_capacity(EVENTS_PER_WAIT),
            waker,
            signals: None,
            accept_within: None,
            streams: Slab::new(),
            generation: 0,
            cc: 0,
            huge: 0,
            timer: -1,
            armed: None,
        })
    }

    pub fn listening_on(&self) -> Option<SocketAddr> {
        self.listener.as_ref()?.local_addr().ok()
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
            let Some(listener) = &self.listener else { return };
            match listener.accept().and_then(|(stream, _)| self.adopt(stream)) {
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
        self.follow_knobs();
        let timeout = self.timeout(timeout);
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            polled => polled?,
        }
        let mut incoming = self.has_backlog();
        for event in &self.events {
            match event.token() {
                WAKER => {}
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
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
            _ => self.adopt(TcpStream::from_std(socket.into())),
        }
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        if k::get(k::QUICK) > 0 {
            let _ = socket2::SockRef::from(self.stream(socket)?).set_tcp_quickack(false);
        }
        self.stream(socket)?.read(buffer)
    }

    fn write(&mut self, socket: SocketId, bytes: &[u8]) -> io::Result<usize> {
        self.stream(socket)?.write(bytes)
    }

    fn close(&mut self, socket: SocketId) {
        self.streams.try_remove(socket.0);
    }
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
