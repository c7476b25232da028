//! Keeps the large buffers that were last freed, for the next of their size.
//!
//! glibc maps each afresh, and the faults of its pages took a third of a large file's time: journal/large-file-speed.md.
//! They take only memory that mail leaves of the budget. The allocator above this one has wiped them.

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
static KEPT: Mutex<Kept> = Mutex::new(Kept { blocks: [None; MOST_BLOCKS], most_bytes: 0, lent_bytes: 0 });

/// From [`System`], and used by nobody.
#[derive(Clone, Copy)]
struct Block {
    address: usize,
    layout: Layout,
    /// It has been here since the last sweep.
    is_idle: bool,
}

struct Kept {
    blocks: Blocks,
    most_bytes: usize,
    lent_bytes: usize,
}

type Blocks = [Option<Block>; MOST_BLOCKS];

impl Kept {
    fn bytes(&self) -> usize {
        self.blocks.iter().flatten().map(|it| it.layout.size()).sum()
    }

    fn put(&mut self, block: Block) -> bool {
        let fits = self.bytes() + block.layout.size() <= self.most_bytes.min(self.lent_bytes);
        let free = self.blocks.iter_mut().find(|place| place.is_none()).filter(|_| fits);
        free.map(|place| *place = Some(block)).is_some()
    }

    /// Returns those that no longer fit.
    fn lend(&mut self, bytes: usize) -> Blocks {
        self.lent_bytes = bytes;
        let mut excess = self.bytes().saturating_sub(bytes);
        self.blocks.each_mut().map(|place| {
            place.take_if(|_| excess > 0).inspect(|block| excess = excess.saturating_sub(block.layout.size()))
        })
    }

    fn take_nearest(&mut self, wanted: Layout) -> Option<Block> {
        let fitting =
            self.blocks.iter_mut().filter(|place| place.is_some_and(|it| it.layout.align() == wanted.align()));
        fitting.min_by_key(|place| place.map(|it| it.layout.size().abs_diff(wanted.size())))?.take()
    }

    fn take_idle(&mut self) -> Blocks {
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

/// Somebody must then [`lend`] and [`sweep`].
pub(super) fn keep_within(least_size: usize, most_bytes: usize) {
    kept().most_bytes = most_bytes;
    LEAST_SIZE.store(least_size, Relaxed);
}

pub(super) fn are_any_kept() -> bool {
    kept().blocks.iter().any(Option::is_some)
}

/// Frees those that nothing has taken since the last sweep.
pub(super) fn sweep() {
    let idle = kept().take_idle();
    free(idle);
}

/// From now on they may take so much.
pub(super) fn lend(bytes: usize) {
    let excess = kept().lend(bytes);
    free(excess);
}

#[allow(unsafe_code)]
fn free(blocks: Blocks) {
    // SAFETY: each came from `System` with this layout, and is no longer kept.
    blocks.into_iter().flatten().for_each(|block| unsafe { System.dealloc(block.address as *mut u8, block.layout) });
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
        let mut kept = Kept { blocks: [None; MOST_BLOCKS], most_bytes: 1000, lent_bytes: usize::MAX };
        let puts =
            [400, 250, 400, 300].map(|size| kept.put(Block { address: size, layout: layout(size), is_idle: false }));
        assert_eq!(puts, [true, true, false, true]);
        assert_eq!(kept.take_nearest(layout(310)).map(|block| block.address), Some(300));
        assert!(kept.take_nearest(Layout::from_size_align(400, 8).unwrap()).is_none());
        assert_eq!([(); 3].map(|()| kept.take_idle().into_iter().flatten().count()), [0, 2, 0]);
    }

    #[test]
    fn blocks_take_no_more_than_is_lent_and_go_when_mail_needs_their_room() {
        let block = Block { address: 0, layout: Layout::from_size_align(300, 1).unwrap(), is_idle: false };
        let mut kept = Kept { blocks: [None; MOST_BLOCKS], most_bytes: 9000, lent_bytes: 1000 };
        assert_eq!([block; 4].map(|block| kept.put(block)), [true, true, true, false]);
        assert_eq!([900, 599, 0].map(|bytes| kept.lend(bytes).into_iter().flatten().count()), [0, 2, 1]);
        assert!(!kept.put(block));
    }
}
