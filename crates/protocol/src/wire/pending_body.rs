//! A control frame is signed and sealed last of all, so that a hub's link threads can do it.

use std::fmt;
use std::sync::{Arc, LazyLock};

type Seal = Box<dyn FnOnce() -> Vec<u8> + Send>;

/// Clones share the bytes, so a body is sealed once however many lanes it takes.
#[derive(Clone)]
pub struct PendingBody {
    len: usize,
    bytes: Arc<LazyLock<Vec<u8>, Seal>>,
}

impl PendingBody {
    /// `seal` gives `len` bytes.
    pub(crate) fn new(len: usize, seal: impl FnOnce() -> Vec<u8> + Send + 'static) -> Self {
        Self { len, bytes: Arc::new(LazyLock::new(Box::new(seal))) }
    }

    pub(crate) fn byte_len(&self) -> usize {
        self.len
    }

    pub(super) fn sealed(&self) -> &[u8] {
        debug_assert_eq!(self.bytes.len(), self.len);
        &self.bytes
    }
}

impl fmt::Debug for PendingBody {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "PendingBody({} bytes)", self.len)
    }
}
