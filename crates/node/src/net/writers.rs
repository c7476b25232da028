//! Socket writes on other threads, for a hub. A message is a hundred writes, and each costs the
//! kernel far more than it costs the link thread to encrypt.
//!
//! A socket has at most one write put off. Whoever next needs the socket finishes that write first,
//! so bytes stay in order, and `WouldBlock` still comes only from the kernel, with its promise of an event.

use super::transport::SocketId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::io::{self, Write};
use std::net::TcpStream;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::{mem, thread};

/// Writes handed over at once. Waking a thread costs about as much as one of them.
const BATCH: usize = 24;
const WORTH_A_THREAD: usize = 4;

type Batch = Vec<Arc<Mutex<Outlet>>>;

struct Outlet {
    /// A second descriptor, taken away when the socket closes.
    stream: Option<TcpStream>,
    unsent: Vec<u8>,
}

impl Outlet {
    /// After an error the bytes stay, so the link thread meets the same error and nothing is skipped.
    fn flush(&mut self) -> io::Result<()> {
        while let Some(mut stream) = self.stream.as_ref().filter(|_| !self.unsent.is_empty()) {
            self.unsent = self.unsent[stream.write(&self.unsent)?..].to_vec();
        }
        Ok(())
    }
}

fn flush_all(batch: Batch) {
    batch.iter().for_each(|outlet| drop(outlet.lock().flush()));
}

/// The threads end when this is dropped.
pub struct Writers {
    outlets: FxHashMap<usize, Arc<Mutex<Outlet>>>,
    batch: Batch,
    threads: crossbeam_channel::Sender<Batch>,
}

impl Writers {
    pub fn start(count: u16) -> io::Result<Option<Self>> {
        let (threads, batches) = crossbeam_channel::bounded::<Batch>(8 * usize::from(count));
        for _ in 0..count {
            let batches = batches.clone();
            thread::Builder::new().name("writer".into()).spawn(move || batches.iter().for_each(flush_all))?;
        }
        Ok((count > 0).then(|| Self { outlets: FxHashMap::default(), batch: Vec::new(), threads }))
    }

    /// Takes all of the bytes or none.
    pub fn write(&mut self, socket: SocketId, descriptor: BorrowedFd, bytes: &[u8]) -> io::Result<usize> {
        let outlet = match self.outlets.entry(socket.0) {
            Entry::Occupied(outlet) => outlet.into_mut(),
            Entry::Vacant(place) => {
                let stream = Some(descriptor.try_clone_to_owned()?.into());
                place.insert(Arc::new(Mutex::new(Outlet { stream, unsent: Vec::new() })))
            }
        };
        let mut locked = outlet.lock();
        locked.flush()?;
        locked.unsent = bytes.to_vec();
        drop(locked);
        self.batch.push(outlet.clone());
        if self.batch.len() == BATCH {
            self.hand_over();
        }
        Ok(bytes.len())
    }

    /// Call before sleeping.
    pub fn hand_over(&mut self) {
        let batch = mem::take(&mut self.batch);
        if batch.len() < WORTH_A_THREAD {
            flush_all(batch);
        } else if let Err(refused) = self.threads.try_send(batch) {
            flush_all(refused.into_inner());
        }
    }

    pub fn on_writable(&mut self, socket: SocketId) {
        flush_all(self.outlets.get(&socket.0).cloned().into_iter().collect());
    }

    /// Writes what the socket will take, and lets go of it.
    pub fn forget(&mut self, socket: SocketId) {
        if let Some(outlet) = self.outlets.remove(&socket.0) {
            let mut outlet = outlet.lock();
            let _ = outlet.flush();
            outlet.stream = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::net::{Event, Tcp, Transport};
    use std::io::{ErrorKind, Read};
    use std::net::TcpListener;
    use std::time::Duration;

    #[test]
    fn bytes_arrive_whole_and_in_order_though_the_sockets_fill() {
        let mut bytes = vec![0; 2 << 20];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut tcp = Tcp::new(None).unwrap().with_writers(2).unwrap();
        let mut unsent: Vec<_> =
            (0..30).map(|_| (tcp.dial(listener.local_addr().unwrap()).unwrap(), &bytes[..])).collect();
        std::thread::scope(|scope| {
            let (mut reader, mut refusals, mut full) = (None, 0, Vec::new());
            while !reader.as_ref().is_some_and(std::thread::ScopedJoinHandle::is_finished) {
                for (socket, rest) in unsent.iter_mut().filter(|(_, rest)| !rest.is_empty()) {
                    if full.contains(socket) {
                        continue;
                    }
                    match tcp.write(*socket, &rest[..rest.len().min(50_001)]) {
                        Err(error) if error.kind() == ErrorKind::WouldBlock => full.push(*socket),
                        written => *rest = &rest[written.unwrap()..],
                    }
                }
                refusals = refusals.max(full.len());
                // Nobody reads until every socket is full.
                if refusals == unsent.len() && reader.is_none() {
                    reader = Some(
                        scope.spawn(|| listener.incoming().take(30).all(|stream| has_sent(stream.unwrap(), &bytes))),
                    );
                }
                let mut events = Vec::new();
                tcp.wait(if full.len() == 30 { Duration::from_millis(1) } else { Duration::ZERO }, &mut events)
                    .unwrap();
                full.retain(|socket| !events.contains(&Event::Writable(*socket)));
            }
            assert!(reader.unwrap().join().unwrap());
        });
    }

    fn has_sent(mut stream: std::net::TcpStream, expected: &[u8]) -> bool {
        let mut received = vec![0; expected.len()];
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        stream.read_exact(&mut received).is_ok() && received == expected
    }
}
