//! `api.sock`, where an office serves its API with no port. Only one who can write in the folder can take its place.

use super::Folder;
use rustix::fs::{Mode, OFlags};
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};

const NAME: &str = "api.sock";

impl Folder {
    pub fn socket_path(&self) -> PathBuf {
        self.path.join(NAME)
    }

    /// Call with the folder locked. Every request needs a token, so the folder's permissions alone say who may connect.
    pub fn listen(&self) -> io::Result<UnixListener> {
        self.remove_socket()?;
        let folder = open_name(&self.path, OFlags::DIRECTORY)?;
        let listener = UnixListener::bind(short_path(&folder).join(NAME))?;
        // Root must not follow a link that the folder's owner has put there meanwhile.
        let socket = open_name(&self.socket_path(), OFlags::NOFOLLOW)?;
        fs::set_permissions(short_path(&socket), Permissions::from_mode(0o666)).map(|()| listener)
    }

    pub fn connect(&self) -> io::Result<UnixStream> {
        let socket = open_name(&self.socket_path(), OFlags::empty())?;
        UnixStream::connect(short_path(&socket))
    }

    pub fn remove_socket(&self) -> io::Result<()> {
        fs::remove_file(self.socket_path())
            .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })
    }
}

fn open_name(path: &Path, flags: OFlags) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, flags | OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

/// A socket's address holds only 107 bytes, and a folder's path may be longer.
fn short_path(file: &OwnedFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_socket_works_at_any_depth_and_replaces_one_that_was_left() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path().join("deep".repeat(60)));
        fs::create_dir(folder.path()).unwrap();
        drop(folder.listen().unwrap());
        let _listener = folder.listen().unwrap();
        assert!(folder.connect().is_ok());
        assert_eq!(folder.socket_path().metadata().unwrap().permissions().mode() & 0o777, 0o666);
        folder.remove_socket().unwrap();
        assert_eq!(folder.connect().unwrap_err().kind(), ErrorKind::NotFound);
    }
}
