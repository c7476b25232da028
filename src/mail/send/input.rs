//! What `send` was given: bytes that fit in memory, or a large file that is read as it is handed over.

use anyhow::{Context, Result, ensure};
use splitmesh_api::{LARGEST_MESSAGE, Replay, Spool};
use splitmesh_sharing::MAX_BODY;
use std::fs::{File, Metadata};
use std::io::{self, IsTerminal, Read, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

pub enum Input {
    Message(Vec<u8>),
    Large(LargeFile),
}

pub struct LargeFile {
    pub size: u64,
    origin: Origin,
}

enum Origin {
    /// It may change while it is read, and can be read again by a later `send`.
    Regular(File, Version),
    Stream(Replay),
}

/// Differs for another file, and for the same one once it has been written to.
#[derive(Debug, PartialEq, Eq)]
pub struct Version([u64; 5]);

impl Version {
    pub fn of(metadata: &Metadata) -> Self {
        Self([metadata.dev(), metadata.ino(), metadata.len(), metadata.mtime() as u64, metadata.mtime_nsec() as u64])
    }
}

impl LargeFile {
    pub fn version(&self) -> Option<&Version> {
        if let Origin::Regular(_, version) = &self.origin { Some(version) } else { None }
    }

    /// From the start.
    pub fn bytes(&mut self) -> io::Result<Box<dyn Read + '_>> {
        match &mut self.origin {
            Origin::Stream(replay) => Ok(Box::new(replay.clone())),
            Origin::Regular(file, version) => {
                file.rewind()?;
                Ok(Box::new(Unchanged::new(file, version)))
            }
        }
    }
}

/// It withholds the last bytes of a file that has changed, so that no mixture is accepted.
pub struct Unchanged<'a> {
    file: &'a File,
    version: &'a Version,
    left: u64,
}

impl<'a> Unchanged<'a> {
    pub fn new(file: &'a File, version: &'a Version) -> Self {
        let Version([_, _, len, ..]) = *version;
        Self { file, version, left: len }
    }
}

impl Read for Unchanged<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.file.take(self.left).read(buffer)?;
        self.left -= len as u64;
        if (len == 0 || self.left == 0) && Version::of(&self.file.metadata()?) != *self.version {
            return Err(io::Error::other("it changed while it was being read"));
        }
        Ok(len)
    }
}

/// `None` is standard input. A long stream waits in `spool_dir`, since it may pause for longer than the office waits.
pub fn read(path: Option<&Path>, spool_dir: &Path) -> Result<Input> {
    let name = path.map_or("standard input".into(), Path::to_string_lossy);
    let large = |size, origin| {
        ensure!(size <= LARGEST_MESSAGE, "{name} is over the limit of {} GiB", LARGEST_MESSAGE >> 30);
        Ok(Input::Large(LargeFile { size, origin }))
    };
    let mut stream: Box<dyn Read> = match path {
        Some(path) => {
            let file = File::open(path).with_context(|| format!("cannot open {name}"))?;
            let metadata = file.metadata()?;
            if metadata.is_file() && metadata.len() > MAX_BODY as u64 {
                return large(metadata.len(), Origin::Regular(file, Version::of(&metadata)));
            }
            Box::new(file)
        }
        None => Box::new(io::stdin()),
    };
    if path.is_none() && io::stdin().is_terminal() {
        eprintln!("Type the message, then press Ctrl-D on a line of its own.");
    }
    let mut head = Vec::new();
    (&mut stream).take(MAX_BODY as u64 + 1).read_to_end(&mut head).with_context(|| format!("cannot read {name}"))?;
    if head.len() <= MAX_BODY {
        return Ok(Input::Message(head));
    }
    let _progress = crate::output::spinner(format!("reading {name}"));
    let cannot_spool = || format!("cannot copy {name} into {}", spool_dir.display());
    let mut spool = Spool::create(spool_dir).with_context(cannot_spool)?;
    let size = io::copy(&mut head.chain(stream).take(LARGEST_MESSAGE + 1), &mut spool).with_context(cannot_spool)?;
    large(size, Origin::Stream(spool.replay().with_context(cannot_spool)?))
}
