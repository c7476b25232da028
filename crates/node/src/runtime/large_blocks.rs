//! Keeps the large buffers that were last freed, for the next of their size.
//!
//! glibc maps each afresh, and the faults of its pages took a third of a large file's time: journal/large-file-speed.md.
//! While any is kept, a new one is always made from it. So there are never more than were lately in use at once.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// What `malloc` gives every block.
const ALIGN: usize = 16;
const MOST_BLOCKS: usize = 8;

/// The allocator. Until [`keep_within`] is called, it is the system's.
pub struct LargeBlocks;

static LEAST_SIZE: AtomicUsize = AtomicUsize::new(usize::MAX);
static KEPT: Mutex<Kept> = Mutex::new(Kept { blocks: [None; MOST_BLOCKS], most_bytes: 0 });

/// From [`System`], and used by nobody.
#[derive(Clone, Copy)]
struct Block {
    address: usize,
    layout: Layout,
    /// It has been here since the last sweep.
    is_idle: bool,
}

struct Kept {
    blocks: [Option<Block>; MOST_BLOCKS],
    most_bytes: usize,
}

impl Kept {
    fn put(&mut self, block: Block) -> bool {
        let bytes: usize = self.blocks.iter().flatten().chain([&block]).map(|it| it.layout.size()).sum();
        let free = self.blocks.iter_mut().find(|place| place.is_none()).filter(|_| bytes <= self.most_bytes);
        free.map(|place| *place = Some(block)).is_some()
    }

    fn take_nearest(&mut self, wanted: Layout) -> Option<Block> {
        let fitting =
            self.blocks.iter_mut().filter(|place| place.is_some_and(|it| it.layout.align() == wanted.align()));
        fitting.min_by_key(|place| place.map(|it| it.layout.size().abs_diff(wanted.size())))?.take()
    }

    fn take_idle(&mut self) -> [Option<Block>; MOST_BLOCKS] {
        self.blocks.each_mut().map(|place| place.take_if(|block| std::mem::replace(&mut block.is_idle, true)))
    }
}

/// Nothing allocates or panics under this lock.
fn kept() -> MutexGuard<'static, Kept> {
    KEPT.lock().unwrap_or_else(PoisonError::into_inner)
}

fn is_large(layout: Layout) -> bool {
    layout.size() >= LEAST_SIZE.load(Relaxed) && layout.align() <= ALIGN
}

/// Somebody must then [`sweep`].
pub(super) fn keep_within(least_size: usize, most_bytes: usize) {
    kept().most_bytes = most_bytes;
    LEAST_SIZE.store(least_size, Relaxed);
}

pub(super) fn are_any_kept() -> bool {
    kept().blocks.iter().any(Option::is_some)
}

/// Frees those that nothing has taken since the last sweep.
#[allow(unsafe_code)]
pub(super) fn sweep() {
    let idle = kept().take_idle();
    // SAFETY: each came from `System` with this layout, and is no longer kept.
    idle.into_iter().flatten().for_each(|block| unsafe { System.dealloc(block.address as *mut u8, block.layout) });
}

// SAFETY: every block comes from `System`, with the layout that its owner has. A kept one has no other owner.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for LargeBlocks {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(block) = is_large(layout).then(|| kept().take_nearest(layout)).flatten() else {
            // SAFETY: the caller's promise is the same.
            return unsafe { System.alloc(layout) };
        };
        // SAFETY: the block has the wanted alignment, and is still ours if it cannot be resized.
        unsafe {
            let resized = System.realloc(block.address as *mut u8, block.layout, layout.size());
            if resized.is_null() {
                System.dealloc(block.address as *mut u8, block.layout);
            }
            resized
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise is the same, and the block has that size.
        unsafe {
            if !is_large(layout) || !are_any_kept() {
                return System.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !(is_large(layout) && kept().put(Block { address: block as usize, layout, is_idle: false })) {
            // SAFETY: the caller's promise is the same.
            unsafe { System.dealloc(block, layout) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_nearest_block_serves_within_the_limit_and_an_idle_one_goes_at_the_second_sweep() {
        let layout = |size| Layout::from_size_align(size, 1).unwrap();
        let mut kept = Kept { blocks: [None; MOST_BLOCKS], most_bytes: 1000 };
        let puts =
            [400, 250, 400, 300].map(|size| kept.put(Block { address: size, layout: layout(size), is_idle: false }));
        assert_eq!(puts, [true, true, false, true]);
        assert_eq!(kept.take_nearest(layout(310)).map(|block| block.address), Some(300));
        assert!(kept.take_nearest(Layout::from_size_align(400, 8).unwrap()).is_none());
        assert_eq!([(); 3].map(|()| kept.take_idle().into_iter().flatten().count()), [0, 2, 0]);
    }
}
