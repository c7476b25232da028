//! The threads that share the work on one message. The bytes that come out never depend on them.

use rayon::ThreadPool;
use rayon::prelude::*;

/// Less work than this is over before another thread has woken.
const LEAST_FOR_A_THREAD: usize = 256 << 10;
/// BLAKE3 fills its vectors only from input that starts at a multiple of this.
const HASH_STRIDE: usize = 16 << 10;

#[derive(Clone, Copy, Debug)]
pub enum Threads<'a> {
    /// The calling thread does it all.
    Current,
    Pool(&'a ThreadPool),
}

impl Threads<'_> {
    /// Into how many parts to cut work on this many bytes.
    pub(crate) fn parts(self, bytes: usize) -> usize {
        match self {
            Threads::Current => 1,
            Threads::Pool(pool) => (bytes / LEAST_FOR_A_THREAD).clamp(1, pool.current_num_threads()),
        }
    }

    pub(crate) fn map<T: Send, R: Send>(self, parts: Vec<T>, work: impl Fn(T) -> R + Send + Sync) -> Vec<R> {
        match self {
            Threads::Pool(pool) if parts.len() > 1 => pool.install(|| parts.into_par_iter().map(work).collect()),
            _ => parts.into_iter().map(work).collect(),
        }
    }

    /// BLAKE3 of `head` and then `rest`.
    pub(crate) fn hash(self, head: &[u8], rest: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        let (first, rest) = rest.split_at(rest.len().min(head.len().next_multiple_of(HASH_STRIDE) - head.len()));
        hasher.update(&[head, first].concat());
        match self {
            Threads::Pool(pool) if self.parts(rest.len() / 2) > 1 => pool.install(|| hasher.update_rayon(rest)),
            _ => hasher.update(rest),
        };
        hasher.finalize()
    }
}
