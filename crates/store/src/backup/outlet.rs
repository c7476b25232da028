//! Lets the rows of a snapshot run ahead of a slow reader. While a transaction is open, the database's log can only grow.

use crate::{Disk, Spool};
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

pub struct Outlet<W> {
    out: W,
    /// With the room that it may still take.
    spool: Option<(Spool, u64)>,
}

impl<W: Write> Outlet<W> {
    pub fn new(out: W) -> Self {
        Self { out, spool: None }
    }

    /// Until [`Self::catch_up`], bytes wait in up to half of the disk that mail could take. A disk that is full or
    /// failing must still be backed up, so they then wait for the reader.
    pub fn run_ahead(&mut self, dir: &Path, bodies: &File) {
        let room = Disk::measure(bodies, u64::MAX).map(|disk| disk.inbox_room() / 2);
        self.spool = Spool::create(dir).ok().zip(room.ok());
    }

    pub fn catch_up(&mut self) -> io::Result<()> {
        self.spool.take().map_or(Ok(()), |(spool, _)| io::copy(&mut spool.replay_as_it_is(), &mut self.out).map(drop))
    }
}

impl<W: Write> Write for Outlet<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some((spool, room)) = self.spool.as_mut().filter(|(_, room)| bytes.len() as u64 <= *room)
            && let Ok(taken) = spool.write(bytes)
        {
            *room -= taken as u64;
            return Ok(taken);
        }
        self.catch_up().and_then(|()| self.out.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.catch_up().and_then(|()| self.out.flush())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_keep_their_order_when_the_room_runs_out() {
        let bytes = Vec::from_iter((0..300_000).map(|at| (at % 251) as u8));
        for room in [0, 150_000, 1 << 20] {
            let spool = Some((Spool::create(&std::env::temp_dir()).unwrap(), room));
            let mut outlet = Outlet { out: Vec::new(), spool };
            bytes.chunks(999).for_each(|chunk| outlet.write_all(chunk).unwrap());
            assert_eq!(outlet.out.is_empty(), room > 300_000);
            outlet.flush().unwrap();
            assert!(outlet.out == bytes);
        }
    }
}
