//! Delay and a rate between the members of an office.
//!
//! Each member charges what it sends and what it receives to its own link. Only the end that dials knows whom it is
//! talking to, so that end adds the delay, both ways.

use super::monotonic_now;
use super::pipe::Pipe;
use crate::node::MemberLinks;
use splitmesh_group::Socket;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;

const CHUNK: usize = 64 << 10;
const PACKET: usize = 1448;
const CHUNKS_IN_FLIGHT: usize = 4096;
/// A shorter wait for the rate is left to add up, since no timer could keep it.
const TIMER_STEP: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub struct MemberLines {
    far: Vec<SocketAddr>,
    delay: Duration,
    has_rate: bool,
    /// What a connection books of the link at once. A pulse waits behind so much of each.
    turn: usize,
    uplink: Pipe,
    downlink: Pipe,
}

impl MemberLines {
    pub fn new(links: &MemberLinks) -> io::Result<Self> {
        let far = links.in_other_zones.iter().map(|address| address.to_socket_addrs());
        Ok(Self {
            far: far.collect::<io::Result<Vec<_>>>()?.into_iter().flatten().collect(),
            delay: Duration::from_micros(links.zone_delay_us.into()),
            has_rate: links.bit_s.is_some(),
            turn: links.bit_s.map_or(CHUNK, |bit_s| (bit_s as usize / 8 / 1000).clamp(PACKET, CHUNK)),
            uplink: Pipe::new(links.bit_s),
            downlink: Pipe::new(links.bit_s),
        })
    }

    pub fn shape(&self, mut stream: TcpStream) -> Box<dyn Socket> {
        let is_far = stream.peer_addr().is_ok_and(|peer| self.far.contains(&peer));
        let delay = if is_far { self.delay } else { Duration::ZERO };
        if delay.is_zero() && !self.has_rate {
            return Box::new(stream);
        }
        let ((members_end, own_end), Self { uplink, downlink, turn, .. }) =
            (tokio::io::duplex(4 * CHUNK), self.clone());
        tokio::spawn(async move {
            let ((from_member, to_member), (from_peer, to_peer)) = (tokio::io::split(own_end), stream.split());
            tokio::try_join!(
                carry(from_member, to_peer, &uplink, turn, delay),
                carry(from_peer, to_member, &downlink, turn, delay)
            )
        });
        Box::new(members_end)
    }
}

async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    link: &Pipe,
    turn: usize,
    delay: Duration,
) -> io::Result<()> {
    let (sent, mut in_flight) = mpsc::channel(CHUNKS_IN_FLIGHT);
    let send = async move {
        let mut buffer = vec![0; turn];
        while let Ok(len @ 1..) = from.read(&mut buffer).await {
            let leaves_at = link.carry(monotonic_now(), len);
            _ = sent.send((leaves_at + delay, buffer[..len].to_vec())).await;
            // A connection books no more of the link than keeps it busy, so that the others get their turns.
            approach(leaves_at.saturating_sub(2 * TIMER_STEP)).await;
        }
        Ok(())
    };
    let deliver = async {
        while let Some((due, bytes)) = in_flight.recv().await {
            approach(due).await;
            to.write_all(&bytes).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(send, deliver).map(drop)
}

/// Returns within about a timer's step of that time, early or late.
async fn approach(time: Duration) {
    if let Some(wait) = time.checked_sub(monotonic_now() + TIMER_STEP) {
        tokio::time::sleep(wait).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Instant;
    use tokio::net::TcpListener;

    /// How long two connections at once take to have so many bytes each echoed.
    async fn echo_time(bytes: usize, links: impl Fn(String) -> MemberLinks) -> Duration {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (lines, began) = (MemberLines::new(&links(address.to_string())).unwrap(), Instant::now());
        let echo = async || {
            let (mut reader, mut writer) = tokio::io::split(lines.shape(TcpStream::connect(address).await?));
            let (mut heard, mut said) = listener.accept().await?.0.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut heard, &mut said).await });
            let (sent, mut back) = (Vec::from_iter((0..bytes).map(|at| (at % 251) as u8)), Vec::new());
            let write = async { writer.write_all(&sent).await.and(writer.shutdown().await) };
            tokio::try_join!(write, reader.read_to_end(&mut back))?;
            io::Result::Ok(back == sent)
        };
        assert_eq!(tokio::try_join!(echo(), echo()).unwrap(), (true, true));
        began.elapsed()
    }

    #[tokio::test]
    async fn only_another_zone_is_delayed_and_that_both_ways() {
        let far = |address| MemberLinks { in_other_zones: vec![address], zone_delay_us: 101_000, bit_s: None };
        assert!(echo_time(1, far).await >= Duration::from_millis(200));
        let near = |_| MemberLinks { zone_delay_us: 60_000_000, ..MemberLinks::default() };
        assert!(echo_time(1, near).await < Duration::from_secs(60));
    }

    #[tokio::test]
    async fn a_thin_line_passes_a_large_write_on_packet_by_packet() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let lines = MemberLines::new(&MemberLinks { bit_s: Some(10_000), ..MemberLinks::default() }).unwrap();
        let mut line = lines.shape(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        let mut bytes = vec![0; CHUNK];
        line.write_all(&bytes).await.unwrap();
        let first = listener.accept().await.unwrap().0.read(&mut bytes).await.unwrap();
        assert!((1..CHUNK / 4).contains(&first), "{first} bytes came at once");
    }

    #[tokio::test]
    async fn a_members_connections_share_its_rate() {
        let links = |_| MemberLinks { bit_s: Some(80_000_000), ..MemberLinks::default() };
        assert!(echo_time(1_000_000, links).await >= Duration::from_millis(200));
    }
}
