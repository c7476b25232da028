//! Checks of this machine: the folder, the disk and the process.

use super::Finding;
use anyhow::Result;
use indicatif::HumanBytes;
use splitmesh_node::api::{Status, StoreStatus};
use splitmesh_node::folder::Folder;
use std::io::{self, ErrorKind, Write};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::PermissionsExt;

/// An office keeps up to 64 MiB in reserve, and a message can be 8 MiB.
const LEAST_FREE: u64 = 72 << 20;

pub fn secrets(folder: &Folder) -> Result<Finding> {
    for path in [folder.identity_path(), folder.token_path()].iter().filter(|path| path.exists()) {
        if path.metadata()?.permissions().mode() & 0o077 != 0 {
            let (detail, advice) = (format!("other users can read {}", path.display()), "Give it mode 0600.");
            return Ok(Finding::bad("folder", "exposed_secret", detail, advice));
        }
    }
    Ok(Finding::good("folder", "complete, and its secrets are private"))
}

pub fn disk(folder: &Folder, store: Option<&StoreStatus>) -> Result<Finding> {
    let data = folder.data_path();
    let path = if data.is_dir() { &data } else { folder.path() };
    let space = rustix::fs::statvfs(path)?;
    // A quota, a read-only mount and a lack of inodes show only on a write.
    let trial = tempfile::tempfile_in(path).and_then(|mut file| file.write_all(&[1; 4096]).and(file.sync_all()));
    Ok(judge_disk(space.f_bavail.saturating_mul(space.f_frsize), trial.err(), store))
}

fn judge_disk(free: u64, trial: Option<io::Error>, store: Option<&StoreStatus>) -> Finding {
    let no_room =
        matches!(trial.as_ref().map(io::Error::kind), Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded));
    let refusal = store.and_then(|store| store.write_error.clone().or(store.disk_refusal.clone()));
    let office_found_full = refusal.is_some() || store.is_some_and(|store| store.disk_full);
    let error = refusal.or(trial.map(|error| error.to_string()));
    if free < LEAST_FREE || no_room || office_found_full {
        let cause = error.map(|error| format!("; {error}")).unwrap_or_default();
        let detail = format!("the disk or its quota is full, or nearly so ({} free{cause})", HumanBytes(free));
        let advice = "Free some space, outside the node's folder. It resumes by itself, with its backlog intact.";
        return Finding::bad("disk", "disk_full", detail, advice);
    }
    match error {
        Some(error) => {
            let advice = "Check the folder's owner, the mount and the disk's health.";
            Finding::bad("disk", "disk_error", format!("writing fails: {error}"), advice)
        }
        None => Finding::good("disk", format!("{} free", HumanBytes(free))),
    }
}

pub fn office_process(folder: &Folder, api: SocketAddr, answer: &Result<Status>) -> Finding {
    match answer {
        Ok(_) => Finding::good("process", format!("running, with its API on {api}")),
        Err(_) if TcpListener::bind(api).is_err() => {
            let detail = format!("{api} is not free, and what has it does not answer as this office");
            let advice = "Stop the program that has the port, or change `api` in settings.toml.";
            Finding::bad("process", "port_taken", detail, advice)
        }
        Err(_) => not_running(folder, "office"),
    }
}

pub fn not_running(folder: &Folder, role: &str) -> Finding {
    let advice = format!("Start it: splitmesh {role} --dir {}", folder.path().display());
    Finding::bad("process", "not_running", format!("the {role} is not running"), advice)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_is_told_from_a_failing_one() {
        let plenty = 1 << 40;
        let problem = |free, trial: Option<ErrorKind>| judge_disk(free, trial.map(Into::into), None).problem;
        assert_eq!(problem(plenty, None), None);
        assert_eq!(problem(1 << 20, None), Some("disk_full"));
        assert_eq!(problem(plenty, Some(ErrorKind::QuotaExceeded)), Some("disk_full"));
        assert_eq!(problem(plenty, Some(ErrorKind::ReadOnlyFilesystem)), Some("disk_error"));
    }
}
