//! Writes the log on a thread of its own, so that a reader that has stopped costs lines and holds up no mail.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

const MOST_LINES: usize = 4096;
const LONGEST_FLUSH: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Counts {
    waiting: AtomicU64,
    dropped: AtomicU64,
}

#[derive(Clone)]
pub struct Queue {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

impl Queue {
    pub fn to(mut out: impl Write + Send + 'static) -> io::Result<Self> {
        let ((lines, queued), counts) = (mpsc::sync_channel::<Vec<u8>>(MOST_LINES), Arc::<Counts>::default());
        let queue = Self { lines, counts: counts.clone() };
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for line in queued {
                // A full log disk must not stop a node either.
                let _ = out.write_all(&line);
                if counts.waiting.fetch_sub(1, Relaxed) == 1
                    && let lines @ 1.. = counts.dropped.swap(0, Relaxed)
                {
                    tracing::warn!(lines, "dropped lines of the log, which was not being read");
                }
            }
        })?;
        Ok(queue)
    }

    /// Waits a short while for all lines to be written.
    pub fn drain(&self) {
        let began = Instant::now();
        while self.counts.waiting.load(Relaxed) > 0 && began.elapsed() < LONGEST_FLUSH {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// Each write is one whole line.
impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.counts.waiting.fetch_add(1, Relaxed);
        if self.lines.try_send(line.into()).is_err() {
            self.counts.dropped.fetch_add(1, Relaxed);
            self.counts.waiting.fetch_sub(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
