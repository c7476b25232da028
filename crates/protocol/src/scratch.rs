//! Room on a disk for bytes that need not outlive the process.

/// Any call may fail, and what was written is then lost.
pub trait Scratch: Send + Sync {
    fn allocate(&self, len: usize) -> Box<dyn Extent>;
}

/// Its room is freed when it is dropped.
pub trait Extent: Send + Sync {
    fn write(&self, at: usize, bytes: &[u8]) -> std::io::Result<()>;
    fn read(&self, at: usize, bytes: &mut [u8]) -> std::io::Result<()>;
}
