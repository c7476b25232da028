//! The ids of all messages that have appeared in a drop folder, since a restore of the office can bring any of them back.

use super::make_folder;
use splitmesh_durable::sync_name;
use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};

const HANDED: &str = ".handed";

/// One of 256, so that a search reads little.
fn list_for(root: &Path, id: &str) -> PathBuf {
    root.join(HANDED).join(&blake3::hash(id.as_bytes()).to_hex()[..2])
}

/// Without its last character, a torn line could be another message's id.
fn line_of(id: &str) -> String {
    format!("{id};")
}

pub fn has(root: &Path, id: &str) -> io::Result<bool> {
    let (list, wanted) = match File::open(list_for(root, id)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        list => (BufReader::new(list?), line_of(id)),
    };
    let found = list.split(b'\n').find(|line| line.as_ref().map_or(true, |line| line == wanted.as_bytes()));
    Ok(found.transpose()?.is_some())
}

pub fn add(root: &Path, id: &str) -> io::Result<()> {
    make_folder(&root.join(HANDED), 0o700)?;
    let path = list_for(root, id);
    let mut list = File::options().append(true).create(true).open(&path)?;
    if list.metadata()?.len() == 0 {
        sync_name(&path)?;
    }
    list.write_all(format!("\n{}", line_of(id)).as_bytes())?;
    list.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_line_names_no_message_and_hides_no_later_one() -> io::Result<()> {
        let (folder, id) = (tempfile::tempdir()?, "1-0-9f2c41d07be85a63-1");
        let root = folder.path();
        make_folder(&root.join(HANDED), 0o700)?;
        std::fs::write(list_for(root, id), format!("\n{id}2;\n{id}"))?;
        assert!(!has(root, id)?);
        add(root, id)?;
        assert!(has(root, id)?);
        Ok(())
    }
}
