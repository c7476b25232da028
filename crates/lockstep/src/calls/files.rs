//! Calls that change what a power cut would leave of a file.

use super::{Caller, Outcome, fails};
use crate::disk::Disk;
use crate::kernel::Wait;
use std::os::unix::ffi::OsStrExt;

const SHARED_MEMORY: &[u8] = b"/dev/shm";
const BLOCK: u64 = 4096;
const BLOCKS: u64 = 1 << 20;

impl Caller<'_> {
    fn disk(&mut self) -> &mut Disk {
        let machine = self.kernel.process(self.process).machine;
        self.kernel.disks.entry(machine).or_default()
    }

    /// What follows `/dev/shm` in that path, unless it leads into a folder there, such as a machine's disk.
    pub fn name_in_memory(&mut self, path: u64) -> Option<Vec<u8>> {
        let name = self.memory().read_text(path).strip_prefix(SHARED_MEMORY)?.to_vec();
        name.iter().skip(1).all(|byte| *byte != b'/').then_some(name)
    }

    /// For a call with a path as that argument. Each machine has a `/dev/shm` of its own.
    pub fn with_own_memory(&mut self, argument: usize) -> Outcome {
        let [mut arguments @ .., _, _, _] = self.call.args();
        let Some(name) = self.name_in_memory(arguments[argument]) else { return Outcome::LeftToLinux };
        let machine = self.kernel.process(self.process).machine;
        let path = [self.kernel.shared_memory(machine).as_os_str().as_bytes(), &name, &[0]].concat();
        arguments[argument] = self.call.free_stack();
        self.memory().write(arguments[argument], &path);
        Outcome::Returns(self.tracee.run_instead(self.call, self.call.number(), arguments))
    }

    pub fn read_file(&mut self, descriptor: u64) -> Outcome {
        let (path, mut rng, faults) = (self.tracee.path_of(descriptor), self.kernel.rng.fork(), self.disk().faults);
        if faults.strikes(faults.failed_reads_percent, &path, &mut rng) {
            fails(libc::EIO)
        } else {
            Outcome::LeftToLinux
        }
    }

    pub fn write_file(&mut self, descriptor: u64, offset: u64, len: u64) -> Outcome {
        let (path, mut rng, faults) = (self.tracee.path_of(descriptor), self.kernel.rng.fork(), self.disk().faults);
        if faults.strikes(faults.failed_writes_percent, &path, &mut rng) {
            return fails(libc::EIO);
        }
        self.disk().before_write(&path, offset..offset + len).map_or_else(fails, |()| self.pass_until_ready())
    }

    pub fn write_parts(&mut self, descriptor: u64, offset: u64, (parts, count): (u64, u64)) -> Outcome {
        let len = self.memory().read_words(parts, 2 * count).chunks(2).map(|part| part[1]).sum();
        self.write_file(descriptor, offset, len)
    }

    /// It takes effect at some moment of the call, so a power cut or another write can come on either side of that.
    pub fn sync(&mut self, descriptor: u64) -> Outcome {
        let (path, longest) = (self.tracee.path_of(descriptor), self.disk().faults.longest_sync);
        let (until, mut rng) = (self.kernel.now + self.kernel.up_to(longest / 2), self.kernel.rng.fork());
        let synced = self.kernel.thread(self.thread).has_waited.then(|| self.disk().sync(&path, &mut rng));
        Outcome::Waits(Wait::Time, Some((until, synced.map(|synced| -i64::from(synced.err().unwrap_or(0))))))
    }

    pub fn truncate(&mut self, descriptor: u64, len: u64) -> Outcome {
        let path = self.tracee.path_of(descriptor);
        self.disk().before_truncation(&path, len);
        Outcome::LeftToLinux
    }

    pub fn advise(&mut self, descriptor: u64, advice: i32) -> Outcome {
        if advice == libc::POSIX_FADV_DONTNEED {
            let path = self.tracee.path_of(descriptor);
            self.disk().forget_cache(&path);
        }
        Outcome::Returns(0)
    }

    pub fn describe_disk(&mut self, buffer: u64) -> Outcome {
        let free = if self.disk().faults.is_full { 0 } else { BLOCKS };
        // A `struct statfs`, with no type, counts of files, id or flags.
        self.memory().write_words(buffer, &[0, BLOCK, BLOCKS, free, free, 0, 0, 0, 255, BLOCK, 0, 0, 0, 0, 0]);
        Outcome::Returns(0)
    }
}
