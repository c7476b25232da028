//! What `send` was given: the bytes of one message, or a file that must go in pieces.

use anyhow::{Context, Result, ensure};
use splitmesh_api::{FileDigest, Piece, Spool};
use splitmesh_sharing::MAX_BODY;
use std::fs::{File, Metadata};
use std::io::{self, IsTerminal, Read, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

pub enum Input {
    Message(Vec<u8>),
    Large(LargeFile),
}

pub struct LargeFile {
    pub size: u64,
    pub sha256: [u8; 32],
    pub bytes: Box<dyn Read>,
    /// For a regular file, which may change while it is read, and can be read again by a later `send`.
    pub origin: Option<(File, Version)>,
}

/// Differs for another file, and for the same one once it has been written to.
#[derive(Debug, PartialEq, Eq)]
pub struct Version([u64; 5]);

impl Version {
    pub fn of(metadata: &Metadata) -> Self {
        Self([metadata.dev(), metadata.ino(), metadata.len(), metadata.mtime() as u64, metadata.mtime_nsec() as u64])
    }
}

/// `None` is standard input. A long stream waits in `spool_dir`, so that nothing is sent of one that is too long.
pub fn read(path: Option<&Path>, spool_dir: &Path) -> Result<Input> {
    let name = path.map_or("standard input".into(), Path::to_string_lossy);
    let check_size = |size| {
        ensure!(size <= Piece::LARGEST_FILE, "{name} is over the limit of {} GiB", Piece::LARGEST_FILE >> 30);
        Ok(size)
    };
    let mut stream: Box<dyn Read> = match path {
        Some(path) => {
            let mut file = File::open(path).with_context(|| format!("cannot open {name}"))?;
            let metadata = file.metadata()?;
            if metadata.is_file() && metadata.len() > MAX_BODY as u64 {
                let (size, origin) = (check_size(metadata.len())?, Some((file.try_clone()?, Version::of(&metadata))));
                let (_, sha256) = measure(&name, (&file).take(size), io::sink())?;
                file.rewind()?;
                return Ok(Input::Large(LargeFile { size, sha256, bytes: Box::new(file), origin }));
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
    let cannot_spool = || format!("cannot copy {name} into {}", spool_dir.display());
    let mut spool = Spool::create(spool_dir).with_context(cannot_spool)?;
    let rest = head.chain(stream).take(Piece::LARGEST_FILE + 1);
    let (size, sha256) = measure(&name, rest, &mut spool).with_context(cannot_spool)?;
    Ok(Input::Large(LargeFile { size: check_size(size)?, sha256, bytes: Box::new(spool.replay()?), origin: None }))
}

/// The length and the digest of all that `input` has, which goes on to `copy`.
fn measure(name: &str, mut input: impl Read, mut copy: impl Write) -> Result<(u64, [u8; 32])> {
    let _progress = crate::output::spinner(format!("reading {name}"));
    let (mut size, mut digest, mut bytes) = (0, FileDigest::default(), Vec::new());
    while (&mut input).take(Piece::LEN).read_to_end(&mut bytes).with_context(|| format!("cannot read {name}"))? > 0 {
        size += bytes.len() as u64;
        digest.update(&bytes);
        copy.write_all(&bytes)?;
        bytes.clear();
    }
    Ok((size, digest.finish()))
}
