//! What `send` was given: bytes that fit in memory, or a large file that is read as it is handed over.

use crate::mail::steady::{SteadyFile, Version};
use anyhow::{Context, Result, ensure};
use splitmesh_api::{LARGEST_MESSAGE, Replay, Spool};
use splitmesh_sharing::MAX_BODY;
use std::fs::File;
use std::io::{self, IsTerminal, Read, Seek};
use std::os::fd::AsFd;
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
    /// It can be read again by a later `send`.
    Regular(SteadyFile),
    Stream(Replay),
}

impl LargeFile {
    pub fn version(&self) -> Option<&Version> {
        if let Origin::Regular(file) = &self.origin { Some(&file.version) } else { None }
    }

    pub fn digest(&self) -> Option<blake3::Hash> {
        if let Origin::Regular(file) = &self.origin { Some(file.digest) } else { None }
    }

    /// From the start.
    pub fn bytes(&mut self) -> io::Result<Box<dyn Read + '_>> {
        Ok(match &self.origin {
            Origin::Stream(replay) => Box::new(replay.clone()),
            Origin::Regular(file) => Box::new(file.bytes()?),
        })
    }
}

/// `None` is standard input. A long stream waits in `spool_dir`, since it may pause for longer than the office waits.
pub fn read(path: Option<&Path>, spool_dir: &Path) -> Result<Input> {
    let name = path.map_or("standard input".into(), Path::to_string_lossy);
    let cannot_read = || format!("cannot read {name}");
    let within_limit = |size| {
        ensure!(size <= LARGEST_MESSAGE, "{name} is over the limit of {} GiB", LARGEST_MESSAGE >> 30);
        Ok(size)
    };
    let mut stream = match path {
        Some(path) => File::open(path).with_context(|| format!("cannot open {name}"))?,
        None => io::stdin().as_fd().try_clone_to_owned()?.into(),
    };
    let metadata = stream.metadata()?;
    ensure!(!metadata.is_dir(), "{name} is a folder, or a stream that is closed: name a file");
    // Those in /proc have no length, and other bytes at each reading.
    if metadata.is_file() && metadata.len() > 0 {
        within_limit(metadata.len().saturating_sub(stream.stream_position()?))?;
        let (file, mut body) = (SteadyFile::new(stream).with_context(cannot_read)?, Vec::new());
        if file.size > MAX_BODY as u64 {
            return Ok(Input::Large(LargeFile { size: file.size, origin: Origin::Regular(file) }));
        }
        file.bytes()?.read_to_end(&mut body).with_context(cannot_read)?;
        return Ok(Input::Message(body));
    }
    if path.is_none() && io::stdin().is_terminal() {
        remark!("Type the message, then press Ctrl-D on a line of its own.");
    }
    let mut head = Vec::new();
    (&mut stream).take(MAX_BODY as u64 + 1).read_to_end(&mut head).with_context(cannot_read)?;
    if head.len() <= MAX_BODY {
        return Ok(Input::Message(head));
    }
    let _progress = crate::output::spinner(format!("reading {name}"));
    let cannot_spool = || format!("cannot copy {name} into {}", spool_dir.display());
    let mut spool = Spool::create(spool_dir).with_context(cannot_spool)?;
    let size = io::copy(&mut head.chain(stream).take(LARGEST_MESSAGE + 1), &mut spool).with_context(cannot_spool)?;
    let origin = Origin::Stream(spool.replay().with_context(cannot_spool)?);
    Ok(Input::Large(LargeFile { size: within_limit(size)?, origin }))
}
