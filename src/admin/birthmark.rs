//! Tells a key's own folder, before it has signed any office, from a copy of it.
//!
//! A backup from that time knows no office either, and must not found the network a second time. So the folder has a file
//! that holds its own time of birth, which no copy shares.

use splitmesh_durable::sync_name;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

const FILE: &str = "birthmark";

fn mark_of(file: &Metadata) -> String {
    let born = file.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok()).filter(|at| !at.is_zero());
    born.map_or(file.ino().into(), |at| at.as_nanos()).to_string()
}

pub fn make(dir: &Path) -> io::Result<()> {
    let mut file = File::create(dir.join(FILE))?;
    file.write_all(mark_of(&file.metadata()?).as_bytes())?;
    file.sync_all().and(sync_name(&dir.join(FILE)))
}

pub fn is_true(dir: &Path) -> bool {
    let path = dir.join(FILE);
    fs::metadata(&path).is_ok_and(|file| fs::read_to_string(&path).is_ok_and(|mark| mark == mark_of(&file)))
}

pub fn remove(dir: &Path) -> io::Result<()> {
    match fs::remove_file(dir.join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and(sync_name(&dir.join(FILE))),
    }
}
