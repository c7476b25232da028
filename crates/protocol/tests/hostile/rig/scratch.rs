//! A scratch disk that outlives its office, so that what is spilled does not count as the office's heap.

use splitmesh_protocol::{Scratch, Spilled};
use std::io;
use std::sync::{Arc, Mutex};

type Blocks = Vec<Vec<u8>>;

#[derive(Clone, Default)]
pub struct ScratchDisk(Arc<Mutex<Vec<Blocks>>>);

struct Written(ScratchDisk, usize);

impl Scratch for ScratchDisk {
    fn write(&self, blocks: &[Vec<u8>]) -> io::Result<Box<dyn Spilled>> {
        let mut writes = self.0.lock().unwrap();
        writes.push(blocks.to_vec());
        Ok(Box::new(Written(self.clone(), writes.len() - 1)))
    }
}

impl Spilled for Written {
    fn read(self: Box<Self>) -> io::Result<Blocks> {
        Ok(std::mem::take(&mut self.0.0.lock().unwrap()[self.1]))
    }
}
