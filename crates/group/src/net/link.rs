//! The dialling end of one connection. It is never redialled: once it fails, all its calls fail.

use super::wire::{Hello, Reply, Request, Speaker, frame};
use crate::codec::decode;
use crate::host::{Connection, Frame, Network, Traffic};
use crate::task::spawn;
use crate::tuning::Tuning;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

/// Stands in for no limit.
pub const FOR_EVER: Duration = Duration::from_secs(365 * 24 * 3600);
/// The call of a frame that asks for a sign of life. Its reply shows no progress.
const PROBE: u64 = u64::MAX;

#[derive(Clone)]
pub struct Dialler {
    pub network: Arc<dyn Network>,
    pub hello: Hello,
    pub tuning: Arc<Tuning>,
}

/// Dropping it closes the connection.
pub struct Link {
    frames: mpsc::UnboundedSender<Frame>,
    calls: Arc<Mutex<Calls>>,
    patience: Duration,
    slowest_disk: usize,
    /// Says how it ended, if the other end ended it.
    pub broken: Option<oneshot::Receiver<Break>>,
    _on_drop: oneshot::Sender<()>,
}

#[derive(Clone, Copy, Debug)]
pub enum Break {
    /// The dial failed, or was hung up on before any greeting.
    Refused,
    Closed,
}

#[derive(Default)]
struct Calls {
    open: BTreeMap<u64, Call>,
    count: u64,
    backlog: usize,
    failed_at: Option<Instant>,
    /// When more of a long frame last arrived, at either end.
    moved_at: Option<Instant>,
}

impl Calls {
    fn is_overdue(&self, now: Instant) -> bool {
        let oldest = self.open.values().find(|call| call.patience < FOR_EVER);
        oldest.is_some_and(|call| call.sent_at.max(self.moved_at.unwrap_or(call.sent_at)) + call.patience <= now)
    }
}

/// Fails the calls however the link's task ends, even with its runtime.
struct FailOnDrop(Arc<Mutex<Calls>>);

impl Drop for FailOnDrop {
    fn drop(&mut self) {
        *self.0.lock() = Calls { failed_at: Some(Instant::now()), ..Calls::default() };
    }
}

struct Call {
    bytes: usize,
    sent_at: Instant,
    patience: Duration,
    reply: oneshot::Sender<(Reply, Bytes)>,
}

impl Dialler {
    /// The link fails if `admit` refuses the process that answers, if a call waits longer than `patience` while no bytes
    /// move, or if the connection goes silent under a call.
    pub fn dial(
        &self,
        address: &str,
        traffic: Traffic,
        patience: Duration,
        admit: impl FnOnce(Speaker) -> bool + Send + 'static,
    ) -> Link {
        let ((frames, to_send), (on_drop, dropped)) = (mpsc::unbounded_channel(), oneshot::channel());
        let (calls, dialler, address) = (Arc::<Mutex<Calls>>::default(), self.clone(), address.to_owned());
        let ((tell_break, broken), slowest_disk) = (oneshot::channel(), self.tuning.slowest_disk);
        let link =
            Link { frames, calls: calls.clone(), patience, slowest_disk, broken: Some(broken), _on_drop: on_drop };
        let calls = FailOnDrop(calls);
        spawn(async move {
            let calls = calls;
            let life = async {
                let greeting = timeout(dialler.tuning.control_patience, dialler.greet(&address, traffic)).await.ok()?;
                let Some((connection, speaker)) = greeting else { return Some(Break::Refused) };
                admit(speaker).then_some(())?;
                carry(connection, to_send, &calls.0, &dialler.tuning).await
            };
            tokio::select! { biased; _ = dropped => {}, how = life => drop(how.map(|how| tell_break.send(how))) }
        });
        link
    }

    async fn greet(&self, address: &str, traffic: Traffic) -> Option<(Connection, Speaker)> {
        let connecting = self.network.connect(address, traffic);
        let mut connection = connecting.await.inspect_err(|error| tracing::debug!(%error, address, "no link")).ok()?;
        connection.outgoing.send(frame(0, &self.hello, Bytes::new())).ok()?;
        let hello: Hello = decode(&connection.incoming.recv().await?.head)?;
        Some((connection, hello.speaker.filter(|_| hello.group == self.hello.group)?))
    }
}

/// A member can answer pulses while one connection to it is dead, and an answer may rightly take long. So a connection
/// that is quiet under a call is asked for a sign of life.
async fn carry(
    mut connection: Connection,
    mut to_send: mpsc::UnboundedReceiver<Frame>,
    calls: &Mutex<Calls>,
    tuning: &Tuning,
) -> Option<Break> {
    let (mut tick, mut is_ticking, mut quiet_ticks) = (pin!(sleep(tuning.tick)), true, 0);
    loop {
        tokio::select! {
            biased;
            frame = connection.incoming.recv() => {
                let Some(frame) = frame else { return Some(Break::Closed) };
                quiet_ticks = 0;
                let mut calls = calls.lock();
                if frame.call == Frame::default().call {
                    calls.moved_at = Some(Instant::now());
                } else if let Some(call) = calls.open.remove(&frame.call) {
                    calls.backlog -= call.bytes;
                    _ = call.reply.send((decode(&frame.head).unwrap_or(Reply::Unable), frame.blob));
                }
            }
            frame = to_send.recv() => {
                connection.outgoing.send(frame?).ok()?;
                if !std::mem::replace(&mut is_ticking, true) {
                    tick.as_mut().reset(Instant::now() + tuning.tick);
                }
            }
            () = &mut tick, if is_ticking => {
                let now = Instant::now();
                is_ticking = !calls.lock().open.is_empty();
                quiet_ticks = if is_ticking { quiet_ticks + 1 } else { 0 };
                if calls.lock().is_overdue(now) || quiet_ticks > 2 * tuning.silence {
                    return None;
                }
                if quiet_ticks == 2 {
                    connection.outgoing.send(Frame { call: PROBE, ..Frame::default() }).ok()?;
                }
                tick.as_mut().reset(now + tuning.tick);
            }
        }
    }
}

impl Link {
    /// Sends at once, so requests arrive in the order of the calls. `None` means that the link failed.
    pub fn call(&self, request: &Request, blob: Bytes) -> impl Future<Output = Option<(Reply, Bytes)>> + Send + use<> {
        let (reply, wait) = oneshot::channel();
        let mut frame = frame(0, request, blob);
        let mut calls = self.calls.lock();
        if calls.failed_at.is_none() {
            let bytes = frame.head.len() + frame.blob.len();
            calls.count += 1;
            calls.backlog += bytes;
            frame.call = calls.count;
            let patience = match request {
                // Its bytes go on to the other voters, out of this link's sight. A repeat would only queue behind them.
                Request::Submit(_) => FOR_EVER,
                _ => self.patience + Duration::from_secs((calls.backlog / self.slowest_disk) as u64),
            };
            calls.open.insert(frame.call, Call { bytes, sent_at: Instant::now(), patience, reply });
            _ = self.frames.send(frame);
        }
        async { wait.await.ok() }
    }

    /// For a request that has no reply.
    pub fn notify(&self, request: &Request) {
        _ = self.frames.send(frame(0, request, Bytes::new()));
    }

    /// Bytes of requests that await their replies.
    pub fn backlog(&self) -> usize {
        self.calls.lock().backlog
    }

    pub fn moved_at(&self) -> Option<Instant> {
        self.calls.lock().moved_at
    }

    /// Whether it failed long enough ago to dial again.
    pub fn is_spent(&self, pause: Duration) -> bool {
        self.calls.lock().failed_at.is_some_and(|failure| failure.elapsed() >= pause)
    }
}
