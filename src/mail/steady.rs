//! Reads a file that another program may be writing, and gives all of it only if the file once held just those bytes.

use std::fs::{File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;

/// Differs for another file, and mostly for the same one once it has been written to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version([u64; 5]);

impl Version {
    pub fn of(metadata: &Metadata) -> Self {
        Self([metadata.dev(), metadata.ino(), metadata.len(), metadata.mtime() as u64, metadata.mtime_nsec() as u64])
    }
}

/// A write through a memory map may leave a file's time as it was, so two readings must agree as well.
pub struct SteadyFile {
    file: File,
    pub version: Version,
    start: u64,
    pub size: u64,
    pub digest: blake3::Hash,
}

impl SteadyFile {
    /// From the file's position to its end. The first reading is made here, so that no request waits for it.
    pub fn new(mut file: File) -> io::Result<Self> {
        let (metadata, start, mut hasher) = (file.metadata()?, file.stream_position()?, blake3::Hasher::new());
        hasher.update_reader((&file).take(metadata.len().saturating_sub(start)))?;
        Ok(Self { file, version: Version::of(&metadata), start, size: hasher.count(), digest: hasher.finalize() })
    }

    /// It fails in place of the last bytes if the file has changed, so that no mixture is accepted.
    pub fn bytes(&self) -> io::Result<impl Read + '_> {
        (&self.file).seek(SeekFrom::Start(self.start))?;
        Ok(Reading { of: self, hasher: blake3::Hasher::new() })
    }
}

struct Reading<'a> {
    of: &'a SteadyFile,
    hasher: blake3::Hasher,
}

impl Read for Reading<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let SteadyFile { file, version, size, digest, .. } = self.of;
        let len = file.take(size - self.hasher.count()).read(buffer)?;
        let has_ended = self.hasher.update(&buffer[..len]).count() == *size || len == 0 && !buffer.is_empty();
        if has_ended && (self.hasher.finalize() != *digest || Version::of(&file.metadata()?) != *version) {
            return Err(io::Error::other("it changed while it was being read"));
        }
        Ok(len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    #[test]
    fn a_file_is_read_from_its_position_and_only_while_its_bytes_stay() -> io::Result<()> {
        let mut file = tempfile::tempfile()?;
        file.write_all_at(b"head,rest", 0)?;
        file.seek(SeekFrom::Start(5))?;
        let (steady, time) = (SteadyFile::new(file.try_clone()?)?, file.metadata()?.modified()?);
        assert_eq!(io::read_to_string(steady.bytes()?)?, "rest");
        file.write_all_at(b"b", 5)?;
        file.set_modified(time)?;
        assert!(io::read_to_string(steady.bytes()?).unwrap_err().to_string().contains("changed"));
        Ok(())
    }
}
