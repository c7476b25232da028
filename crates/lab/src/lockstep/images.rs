//! All the files under a folder, to put back later.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

pub type Image = BTreeMap<PathBuf, Vec<u8>>;

pub fn read_image(dir: &Path) -> io::Result<Image> {
    let mut image = Image::new();
    for entry in dir.exists().then(|| fs::read_dir(dir)).transpose()?.into_iter().flatten() {
        let path = entry?.path();
        image.extend(if path.is_dir() { read_image(&path)? } else { [(path.clone(), fs::read(path)?)].into() });
    }
    Ok(image)
}

pub fn write_image(dir: &Path, image: &Image) -> io::Result<()> {
    let create = |dir: &Path| DirBuilder::new().recursive(true).mode(0o700).create(dir);
    fs::remove_dir_all(dir)?;
    for (path, bytes) in image {
        path.parent().map_or(Ok(()), create)?;
        File::options().write(true).create_new(true).mode(0o600).open(path)?.write_all(bytes)?;
    }
    create(dir)
}
