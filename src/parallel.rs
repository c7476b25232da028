//! Work that mostly waits, on a disk or a socket, done on several threads.

use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

/// A file system folds syncs that wait together into one write to its journal.
pub const SYNCS_AT_ONCE: usize = 16;

/// Keeps the items' order. Each is a job of its own, so that none queues behind one that waits.
pub fn map<T: Sync, R: Send>(items: &[T], threads: usize, work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let pool = ThreadPoolBuilder::new().num_threads(threads.min(items.len()).max(1)).build();
    pool.expect("cannot start a thread").install(|| items.par_iter().with_max_len(1).map(&work).collect())
}
