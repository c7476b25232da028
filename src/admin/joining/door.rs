//! Takes calls from anybody, each on a thread of its own, and bounds those of strangers.

use std::collections::VecDeque;
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);

/// A caller is a stranger for as long as `take_call` keeps its `Arc`. The oldest gives way, so idle connections lock
/// nobody out.
pub fn keep_open(
    listener: &TcpListener,
    most_strangers: usize,
    take_call: impl Fn(Arc<TcpStream>, IpAddr) -> anyhow::Result<()> + Sync,
) -> ! {
    let (take_call, mut strangers) = (&take_call, VecDeque::<Weak<TcpStream>>::new());
    thread::scope(|scope| {
        loop {
            let accepted = listener.accept().and_then(|(stream, caller)| {
                let stranger = Arc::new(stream);
                strangers.push_back(Arc::downgrade(&stranger));
                thread::Builder::new().spawn_scoped(scope, move || take_call(stranger, caller.ip().to_canonical()))
            });
            if let Err(error) = accepted {
                tracing::warn!(%error, "cannot take a call");
                thread::sleep(PAUSE_AFTER_FAILURE);
            }
            strangers.retain(|stranger| stranger.strong_count() > 0);
            if strangers.len() > most_strangers {
                let _ = strangers.pop_front().and_then(|oldest| oldest.upgrade()).map(|it| it.shutdown(Shutdown::Both));
            }
        }
    })
}
