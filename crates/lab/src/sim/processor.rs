//! The time that frames take a host's processor, which other hosts may share. It is free unless a run says otherwise.

use super::events::Nanos;
use super::network::HostIndex;
use rustc_hash::FxHashMap;

/// Takes a fixed time over each frame, in or out. What arrives meanwhile waits in its sockets.
#[derive(Default)]
pub struct Processor {
    pub per_frame: Nanos,
    free_at: Nanos,
    /// Work that the hosts which share it have yet to be told of.
    uncharged: Nanos,
}

impl Processor {
    /// When it is done with `frames` more that are ready at `now`.
    pub fn work(&mut self, now: Nanos, frames: usize) -> Nanos {
        let work = self.per_frame * frames as Nanos;
        (self.free_at, self.uncharged) = (self.free_at.max(now) + work, self.uncharged + work);
        self.free_at
    }

    /// Writing puts off what has yet to be read.
    pub fn note_write(&mut self) {
        self.work(0, 1);
    }
}

/// Each serves its hosts first come, first served. Hosts run apart within a window of time, so each waits for
/// the work that the others brought in earlier windows.
#[derive(Default)]
pub struct SharedProcessors {
    of_host: FxHashMap<HostIndex, usize>,
    free_at: Vec<Nanos>,
}

impl SharedProcessors {
    pub fn add(&mut self, hosts: Vec<HostIndex>) {
        self.of_host.extend(hosts.into_iter().map(|host| (host, self.free_at.len())));
        self.free_at.push(0);
    }

    /// Call before a host runs.
    pub fn queue(&self, host: HostIndex, own: &mut Processor) {
        if let Some(shared) = self.of_host.get(&host) {
            own.free_at = own.free_at.max(self.free_at[*shared]);
        }
    }

    /// Call after it has run in the window that began at `start`.
    pub fn charge(&mut self, start: Nanos, host: HostIndex, own: &mut Processor) {
        let work = std::mem::take(&mut own.uncharged);
        if let Some(shared) = self.of_host.get(&host) {
            self.free_at[*shared] = self.free_at[*shared].max(start) + work;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_waits_for_those_that_share_its_processor_and_for_no_other() {
        let mut hosts = [0; 3].map(|_| Processor { per_frame: 10, ..Processor::default() });
        let mut shared = SharedProcessors::default();
        shared.add(vec![0, 1]);
        let done_at = [0, 1, 2].map(|host| {
            shared.queue(host, &mut hosts[host]);
            let done_at = hosts[host].work(0, 5);
            shared.charge(0, host, &mut hosts[host]);
            done_at
        });
        assert_eq!(done_at, [50, 100, 50]);
    }
}
