//! Frames over mutual TLS. Each is its call, the lengths of its head and blob, and then those two.

use crate::config::{Connector, Socket, Wrap};
use crate::host::{Connection, Frame, Network, Traffic};
use crate::tuning::Tuning;
use bytes::{BufMut, Bytes};
use futures_util::future::{BoxFuture, join_all};
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::sync::Arc;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// rustls would otherwise make a system call for every 4 KiB that it reads.
const SOCKET_BUFFER: usize = 128 << 10;
#[cfg(target_os = "linux")]
const KERNEL_UNSENT: u32 = 4 << 20;
const FRAMES_AHEAD: usize = 64;
/// Bounds what strangers can make a member hold.
const HANDSHAKES: usize = 256;
/// The byte before TLS, by which a connection goes to its threads. Up to 0.7 it changed with the meaning of the
/// log's entries. It never changes again: [editions](crate::Edition) keep members from applying them differently.
const FOR_THE_LOG: u8 = b'o';
const FOR_CONTENT: u8 = b'f';
/// Every version from 0.6 on shakes hands after this one, and then closes.
const ANY_VERSION: u8 = b'?';
/// With those of 0.5, 0.4 and 0.3.
const OTHER_VERSIONS: [&[u8]; 4] = [&[ANY_VERSION], b"l", b"L", b""];

#[derive(Clone)]
pub struct Sockets {
    pub connector: Connector,
    pub wrap: Option<Wrap>,
    pub tuning: Arc<Tuning>,
}

/// Where the connections for one kind of traffic run, and who takes them.
#[derive(Clone)]
pub struct Server {
    pub runtime: Handle,
    pub accepted: mpsc::UnboundedSender<Connection>,
}

impl Sockets {
    pub async fn accept(self, listener: TcpListener, log: Server, content: Server) {
        let handshakes = Arc::new(Semaphore::new(HANDSHAKES));
        while let Ok(permit) = handshakes.clone().acquire_owned().await {
            let Ok((mut stream, _)) = listener.accept().await else {
                sleep(self.tuning.retry).await;
                continue;
            };
            let (sockets, log, content) = (self.clone(), log.clone(), content.clone());
            tokio::spawn(async move {
                let patience = sockets.tuning.control_patience;
                let Server { runtime, accepted } = match timeout(patience, stream.read_u8()).await?? {
                    FOR_THE_LOG => log,
                    FOR_CONTENT => content,
                    ANY_VERSION => Server { accepted: mpsc::unbounded_channel().0, ..log },
                    _ => return Err(io::ErrorKind::InvalidData.into()),
                };
                let stream = stream.into_std()?;
                runtime.spawn(async move {
                    let socket = sockets.prepare(TcpStream::from_std(stream)?)?;
                    let handshake = TlsAcceptor::from(sockets.connector.server.clone()).accept(socket);
                    let stream = timeout(patience, handshake).await??;
                    drop((permit, accepted.send(sockets.open(stream.into())?)));
                    io::Result::Ok(())
                });
                io::Result::Ok(())
            });
        }
    }

    fn prepare(&self, stream: TcpStream) -> io::Result<impl Socket + use<>> {
        stream.set_nodelay(true)?;
        // A link to a relay keeps little unsent, to queue fairly. Here that would only wake the writer for every few packets.
        #[cfg(target_os = "linux")]
        SockRef::from(&stream).set_tcp_notsent_lowat(KERNEL_UNSENT)?;
        // Only the end that dials has timeouts of its own.
        let probes =
            TcpKeepalive::new().with_time(self.tuning.replica_patience).with_interval(self.tuning.disk_patience);
        SockRef::from(&stream).set_tcp_keepalive(&probes)?;
        let socket: Box<dyn Socket> = match &self.wrap {
            Some(wrap) => wrap(stream),
            None => Box::new(stream),
        };
        Ok(BufReader::with_capacity(SOCKET_BUFFER, socket))
    }

    fn open(&self, mut stream: TlsStream<impl Socket + 'static>) -> io::Result<Connection> {
        (self.connector.check_peer)(stream.get_ref().1)?;
        match &mut stream {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(SOCKET_BUFFER)),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(SOCKET_BUFFER)),
        }
        let (outgoing, to_write) = mpsc::unbounded_channel();
        let (read, incoming) = mpsc::channel(FRAMES_AHEAD);
        let tuning = self.tuning.clone();
        tokio::spawn(async move {
            let (reader, writer) = tokio::io::split(stream);
            tokio::select! {
                biased;
                () = read.closed() => {}
                _ = write_frames(writer, to_write) => {}
                _ = read_frames(reader, &read, &tuning) => {}
            }
        });
        Ok(Connection { outgoing, incoming })
    }
}

impl Sockets {
    fn dial(&self, address: &str, opening: &'static [u8]) -> BoxFuture<'static, io::Result<Connection>> {
        let (sockets, dialling) = (self.clone(), (self.connector.dial)(address));
        Box::pin(async move {
            let mut stream = TcpStream::from_std(dialling.await?)?;
            stream.write_all(opening).await?;
            let name = ServerName::from(stream.peer_addr()?.ip());
            let stream =
                TlsConnector::from(sockets.connector.client.clone()).connect(name, sockets.prepare(stream)?).await?;
            sockets.open(stream.into())
        })
    }

    /// Whether a holder of the office's key runs there, and only under another version.
    pub async fn finds_other_version(&self, address: &str) -> bool {
        let shake = |opening| timeout(self.tuning.control_patience, self.dial(address, opening));
        let (own, others) = tokio::join!(shake(&[FOR_THE_LOG]), join_all(OTHER_VERSIONS.map(shake)));
        let has_key =
            |shaken: &io::Result<_>| shaken.as_ref().err().is_none_or(|it| it.kind() == io::ErrorKind::Unsupported);
        !matches!(own, Ok(Ok(_))) && others.iter().flatten().any(has_key)
    }
}

impl Network for Sockets {
    fn connect(&self, address: &str, traffic: Traffic) -> BoxFuture<'static, io::Result<Connection>> {
        self.dial(address, if traffic == Traffic::Log { &[FOR_THE_LOG] } else { &[FOR_CONTENT] })
    }
}

async fn write_frames(writer: impl AsyncWrite + Unpin, mut frames: mpsc::UnboundedReceiver<Frame>) -> io::Result<()> {
    let mut writer = BufWriter::new(writer);
    while let Some(frame) = frames.recv().await {
        writer.write_u64(frame.call).await?;
        for part in [&frame.head, &frame.blob] {
            writer.write_u32(part.len().try_into().map_err(io::Error::other)?).await?;
        }
        writer.write_all(&frame.head).await?;
        writer.write_all(&frame.blob).await?;
        if frames.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}

async fn read_frames(
    mut reader: impl AsyncRead + Unpin,
    frames: &mpsc::Sender<Frame>,
    tuning: &Tuning,
) -> io::Result<()> {
    let (longest, mut signalled_at) = (tuning.longest_body + tuning.batch_bytes, Instant::now());
    let mut on_part = || {
        if signalled_at.elapsed() >= tuning.tick {
            signalled_at = Instant::now();
            _ = frames.try_send(Frame::default());
        }
    };
    loop {
        let call = reader.read_u64().await?;
        let (head_len, blob_len) = (reader.read_u32().await? as usize, reader.read_u32().await? as usize);
        if head_len.max(blob_len) > longest {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let head = read_bytes(&mut reader, head_len, &mut on_part).await?;
        let blob = read_bytes(&mut reader, blob_len, &mut on_part).await?;
        frames.send(Frame { call, head, blob }).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
    }
}

/// Calls `on_part` whenever some have come and more are to.
async fn read_bytes(reader: &mut (impl AsyncRead + Unpin), len: usize, mut on_part: impl FnMut()) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity(len).limit(len);
    while bytes.has_remaining_mut() {
        if reader.read_buf(&mut bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if bytes.has_remaining_mut() {
            on_part();
        }
    }
    Ok(bytes.into_inner().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_frame_that_is_slow_to_arrive_gives_signs_of_life_meanwhile() {
        let (tuning, (mut near, far), (read, mut frames)) =
            (Tuning::default(), tokio::io::duplex(64), mpsc::channel(64));
        let write = async {
            near.write_all(&[&7u64.to_be_bytes()[..], &[0; 4], &5u32.to_be_bytes()].concat()).await.unwrap();
            for _ in 0..5 {
                sleep(tuning.tick).await;
                near.write_u8(1).await.unwrap();
            }
            drop(near);
        };
        assert!(tokio::join!(write, read_frames(far, &read, &tuning)).1.is_err());
        let calls: Vec<_> = std::iter::from_fn(|| Some(frames.try_recv().ok()?.call)).collect();
        assert_eq!(calls, [0, 0, 0, 0, 7]);
    }
}
