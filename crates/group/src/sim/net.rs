//! Connections that behave as TCP's do: in order, stalled by a cut, and closed when a process dies.

use super::pause;
use crate::host::{Connection, Frame, Network, Traffic};
use crate::task::simulated::spawn_as;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

/// A machine.
pub type Site = usize;

const PACKET: usize = 1400;
const PACKET_TIME: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Cuts {
    /// From the first to the second.
    pub paths: BTreeSet<(Site, Site)>,
    /// As `paths`, but only for new connections.
    pub dials: BTreeSet<(Site, Site)>,
    /// As `dials`, and also for the connections that the first has already made.
    pub walls: BTreeSet<(Site, Site)>,
    /// As `paths`, but only for frames that fill a packet.
    pub narrow: BTreeSet<(Site, Site)>,
    /// These carry a packet in [`PACKET_TIME`].
    pub thin: BTreeSet<(Site, Site)>,
    pub unpowered: BTreeSet<Site>,
    /// Raising a site's count breaks its connections, and loses what is under way.
    pub resets: BTreeMap<Site, u32>,
    /// Raising a count leaves the connections that the site has dialled for this traffic open, and silent for good.
    pub hushes: BTreeMap<(Site, Traffic), u32>,
}

impl Cuts {
    fn is_open(&self, from: Site, to: Site) -> bool {
        !self.paths.contains(&(from, to)) && !self.unpowered.contains(&from) && !self.unpowered.contains(&to)
    }
}

#[derive(Default)]
pub struct Net {
    pub cuts: watch::Sender<Cuts>,
    pub listeners: Mutex<BTreeMap<String, (Site, mpsc::UnboundedSender<Connection>)>>,
    /// The longest delay of a frame, and of one with content, in milliseconds.
    pub delays: Mutex<(u64, u64)>,
    /// Every frame takes this much longer.
    pub distance: Mutex<Duration>,
}

pub struct Port {
    pub net: Arc<Net>,
    pub site: Site,
}

impl Network for Port {
    fn connect(&self, address: &str, traffic: Traffic) -> BoxFuture<'static, io::Result<Connection>> {
        let (net, from, address) = (self.net.clone(), self.site, address.to_owned());
        Box::pin(async move {
            let delay = net.delays.lock().0;
            pause(0..=3 * delay).await;
            let (to, listener) = net.listeners.lock().get(&address).cloned().ok_or(io::ErrorKind::ConnectionRefused)?;
            let is_open =
                |cuts: &Cuts| cuts.is_open(from, to) && cuts.is_open(to, from) && !cuts.dials.contains(&(from, to));
            _ = net.cuts.subscribe().wait_for(is_open).await;
            let lay = |ends| net.lay(ends, (from, traffic));
            let ((outgoing, far_incoming), (far_outgoing, incoming)) = (lay((from, to)), lay((to, from)));
            let far = Connection { outgoing: far_outgoing, incoming: far_incoming };
            listener.send(far).map_err(|_| io::ErrorKind::ConnectionRefused)?;
            Ok(Connection { outgoing, incoming })
        })
    }
}

impl Net {
    /// One direction of a connection.
    fn lay(
        self: &Arc<Self>,
        (from, to): (Site, Site),
        dial: (Site, Traffic),
    ) -> (mpsc::UnboundedSender<Frame>, mpsc::Receiver<Frame>) {
        let ((sender, mut sent), (arrived, receiver)) = (mpsc::unbounded_channel::<Frame>(), mpsc::channel(16));
        let (net, mut cuts) = (self.clone(), self.cuts.subscribe());
        let resets = move |cuts: &Cuts| [from, to].map(|site| cuts.resets.get(&site).copied());
        let hushes = move |cuts: &Cuts| cuts.hushes.get(&dial).copied();
        let (at_first, hushes_at_first) = (resets(&cuts.borrow()), hushes(&cuts.borrow()));
        let called = if dial.0 == from { to } else { from };
        let (set_off, mut under_way) = mpsc::unbounded_channel();
        spawn_as(0, async move {
            loop {
                let mut frames = Vec::new();
                let is_closed = sent.recv_many(&mut frames, usize::MAX).await == 0;
                let (delay, content_delay) = *net.delays.lock();
                let longest = if frames.iter().all(|frame| frame.blob.is_empty()) { delay } else { content_delay };
                let due = Instant::now() + *net.distance.lock() + Duration::from_millis(fastrand::u64(..=longest));
                if set_off.send((due, frames)).is_err() || is_closed {
                    return;
                }
            }
        });
        spawn_as(0, async move {
            while let Some((due, frames)) = under_way.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                let is_open = |cuts: &Cuts| {
                    cuts.is_open(from, to) && hushes(cuts) == hushes_at_first && !cuts.walls.contains(&(dial.0, called))
                };
                if resets(&cuts.wait_for(is_open).await.unwrap()) != at_first {
                    return;
                }
                for frame in frames {
                    for _ in 0..(frame.head.len() + frame.blob.len()) / PACKET {
                        if cuts.borrow().narrow.contains(&(from, to)) {
                            _ = cuts.wait_for(|cuts| !cuts.narrow.contains(&(from, to))).await;
                        }
                        if cuts.borrow().thin.contains(&(from, to)) {
                            sleep_until(Instant::now() + PACKET_TIME).await;
                            _ = arrived.try_send(Frame::default());
                        }
                    }
                    _ = arrived.send(frame).await;
                }
            }
        });
        (sender, receiver)
    }
}
