//! Puts the program's code on huge pages.
//!
//! A node wakes for one frame, and runs a little code on each of a hundred pages whose addresses the processor has
//! forgotten. Finding those again is about a sixth of its time. The code stays shared and backed by its file, so this
//! needs a file system that caches huge pages, as XFS does, and ext4 from Linux 6.16: journal/cold-code.md.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};

const HUGE_PAGE: u64 = 2 << 20;

// Only whole huge pages count, so the code begins on one, and the section that follows it does too.
std::arch::global_asm!(
    ".pushsection .text.huge_code_start, \"axR\"",
    ".balign {huge_page}",
    ".zero 4",
    ".popsection",
    ".pushsection .huge_code_end, \"ax\"",
    ".balign {huge_page}",
    ".zero 4",
    ".popsection",
    huge_page = const HUGE_PAGE,
);

/// Call before any thread is started. A debug build is left alone, since this would wipe a debugger's breakpoints.
pub fn load() {
    if cfg!(all(target_pointer_width = "64", not(debug_assertions))) {
        // The program is only slower without.
        let _ = try_load();
    }
}

fn try_load() -> io::Result<()> {
    let (address, segment) = code_segment().ok_or(io::ErrorKind::NotFound)?;
    let program = File::open("/proc/self/exe")?;
    // The cache keeps what has yet to be written, as just after an upgrade.
    program.sync_data()?;
    // SAFETY: the segment is mapped from that file and never written, so what is dropped comes back the same.
    unsafe { drop_small_pages(address as *mut _, segment.p_memsz as usize, program.as_raw_fd(), segment.p_offset) };
    Ok(())
}

/// The cache also keeps what is mapped, so nothing in the huge pages may run between these calls.
#[inline(never)]
#[unsafe(link_section = ".huge_code_end")]
unsafe fn drop_small_pages(code: *mut libc::c_void, len: usize, program: RawFd, offset: u64) {
    // SAFETY: the caller's.
    unsafe {
        if libc::madvise(code, len, libc::MADV_HUGEPAGE) == 0 {
            libc::madvise(code, len, libc::MADV_DONTNEED);
            libc::posix_fadvise(program, offset as libc::off_t, len as libc::off_t, libc::POSIX_FADV_DONTNEED);
        }
    }
}

/// With the address at which it is loaded.
fn code_segment() -> Option<(u64, libc::Elf64_Phdr)> {
    // SAFETY: the kernel names the program's own headers, which stay mapped.
    let headers: &[libc::Elf64_Phdr] = unsafe {
        std::slice::from_raw_parts(libc::getauxval(libc::AT_PHDR) as *const _, libc::getauxval(libc::AT_PHNUM) as usize)
    };
    unsafe extern "C" {
        /// The file's first byte, by the linker. A static program has no `PT_PHDR` to go by.
        static __ehdr_start: u8;
    }
    let first = headers.iter().find(|it| it.p_type == libc::PT_LOAD && it.p_offset == 0)?;
    let base = &raw const __ehdr_start as u64 - first.p_vaddr;
    let is_code = |it: &&libc::Elf64_Phdr| it.p_type == libc::PT_LOAD && it.p_flags == libc::PF_R | libc::PF_X;
    let code = headers.iter().filter(is_code).max_by_key(|it| it.p_memsz)?;
    Some((base + code.p_vaddr, *code))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_code_lies_on_whole_huge_pages_and_still_runs_once_it_is_loaded_again() {
        let (address, segment) = code_segment().unwrap();
        assert_eq!([address, segment.p_offset].map(|at| at % HUGE_PAGE), [0, 0]);
        let whole_pages = address..(address + segment.p_memsz) / HUGE_PAGE * HUGE_PAGE;
        assert!(!whole_pages.is_empty());
        assert!(!whole_pages.contains(&(drop_small_pages as *const () as u64)));
        try_load().unwrap();
        let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let own = maps.split_once(&format!("\n{address:x}-")).map_or(&*maps, |(_, rest)| rest);
        let flags = own.lines().find(|line| line.starts_with("VmFlags:")).unwrap();
        assert_eq!(flags.contains(" hg"), std::fs::exists("/sys/kernel/mm/transparent_hugepage").unwrap());
    }
}
