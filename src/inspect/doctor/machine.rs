//! Checks of this machine: the folder, the disk and the process.

use super::Finding;
use super::relays::Prober;
use crate::admin::{UNLOCKED_ADVICE, UNLOCKED_RISK};
use crate::client::local_address;
use anyhow::Result;
use indicatif::HumanBytes;
use splitmesh_api::{Certificate, Status, StoreStatus};
use splitmesh_node::folder::{Folder, KeyPlace};
use splitmesh_node::settings::{API_IS_UNSET, OfficeSettings, RelaySettings};
use splitmesh_roster::{PublicKey, Roster};
use splitmesh_store::SUSPECT_MARK;
use std::io::{self, ErrorKind, Write};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::Command;

/// For a node that cannot be asked. An office keeps up to 64 MiB in reserve, and a message can be 8 MiB.
const LEAST_FREE: u64 = 72 << 20;

const MENDING: &str = "Check the disk's health. If the database has a bad page, take a backup and restart the office, \
                       which repairs what it safely can. If that does not help, run `splitmesh repair`.";

pub fn secrets(folder: &Folder) -> Result<Finding> {
    for path in [folder.identity_path(), folder.token_path()].iter().filter(|path| path.exists()) {
        let mode = path.metadata()?.permissions().mode() & 0o777;
        if mode & 0o077 != 0 {
            let detail = format!("{} has mode {mode:04o}, which does not keep it to its owner", path.display());
            return Ok(Finding::bad("folder", "exposed_secret", detail, "Give it mode 0600."));
        }
    }
    Ok(Finding::good("folder", "its files can be read, and its secrets are private"))
}

pub fn encryption(folder: &Folder) -> Result<Finding> {
    let locked_under = |secret: &str| Finding::good("at rest", format!("its key is locked under {secret}"));
    Ok(match folder.key_place()? {
        None => Finding::warning("at rest", "key_beside_data", UNLOCKED_RISK, UNLOCKED_ADVICE),
        Some(KeyPlace::Passphrase) => locked_under("a passphrase"),
        Some(KeyPlace::Credential) if has_tpm() => locked_under("a systemd credential"),
        Some(KeyPlace::Credential) => {
            let detail = "its key is locked under a systemd credential, and with no TPM this disk alone opens that";
            Finding::warning("at rest", "key_beside_data", detail, UNLOCKED_ADVICE)
        }
        Some(KeyPlace::File(path)) => {
            let device = folder.path().metadata()?.dev();
            if path.metadata().is_ok_and(|secret| secret.dev() == device) {
                let detail =
                    format!("its key is locked under {}, which whoever takes this disk has too", path.display());
                Finding::warning("at rest", "key_beside_data", detail, UNLOCKED_ADVICE)
            } else {
                locked_under(&path.display().to_string())
            }
        }
    })
}

fn has_tpm() -> bool {
    Command::new("systemd-creds").arg("has-tpm2").output().is_ok_and(|done| done.status.success())
}

pub fn tls(folder: &Folder, settings: &OfficeSettings, status: Option<&Status>) -> Option<Finding> {
    let correct = "Correct that file or setting, and let the office's user read it: the office cannot start like this.";
    if let Some(error) = status.and_then(|status| status.certificate_error.as_ref()) {
        return Some(Finding::bad(
            "api",
            "bad_certificate",
            format!("it serves its last certificate: {error}"),
            correct,
        ));
    }
    let renew = "Renew it, and replace its files. The office takes them up at the next connection.";
    match Certificate::load(folder, settings).map(|certificate| certificate.as_ref().map(Certificate::expiry)) {
        Ok(Some(expiry)) if expiry.is_past() => {
            Some(Finding::bad("api", "certificate_expired", format!("its certificate expired at {expiry}"), renew))
        }
        Ok(Some(expiry)) if expiry.is_near() => {
            Some(Finding::warning("api", "certificate_expiring", format!("its certificate expires at {expiry}"), renew))
        }
        Ok(Some(expiry)) => {
            Some(Finding::good("api", format!("its certificate matches its key, and lasts until {expiry}")))
        }
        Ok(None) => {
            let api = settings.api_address().or(status.and_then(|it| it.api)).filter(|api| !api.ip().is_loopback())?;
            let detail = format!("the API listens on {api} without TLS, so tokens and mail cross the network in clear");
            Some(Finding::warning(
                "api",
                "api_in_clear",
                detail,
                "Set `tls_certificate` and `tls_key` in settings.toml.",
            ))
        }
        Err(error) => Some(Finding::bad("api", "bad_certificate", format!("{error:#}"), correct)),
    }
}

pub fn disk(folder: &Folder, store: Option<&StoreStatus>) -> Result<Finding> {
    let data = folder.data_path();
    let path = if data.is_dir() { &data } else { folder.path() };
    let space = rustix::fs::statvfs(path)?;
    // A quota, a read-only mount and a lack of inodes show only on a write.
    let trial = tempfile::tempfile_in(path).and_then(|mut file| file.write_all(&[1; 4096]).and(file.sync_all()));
    let finding = judge_disk(space.f_bavail.saturating_mul(space.f_frsize), trial.err(), store);
    if finding.problem.is_none() && data.join(SUSPECT_MARK).exists() {
        return Ok(Finding::bad("disk", "disk_error", "a page of the database could not be read", MENDING));
    }
    Ok(finding)
}

fn judge_disk(free: u64, trial: Option<io::Error>, store: Option<&StoreStatus>) -> Finding {
    let no_room =
        matches!(trial.as_ref().map(io::Error::kind), Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded));
    let refusal = store.and_then(|store| store.disk_refusal.clone());
    let is_full = no_room || store.map_or(free < LEAST_FREE, StoreStatus::lacks_disk);
    let error = refusal.or(store.and_then(|store| store.write_error.clone())).or(trial.map(|error| error.to_string()));
    if is_full {
        let closed = store.filter(|store| store.no_room_for_inbox).map(|_| "incoming mail waits at its senders".into());
        let cause = error.or(closed).map(|error| format!("; {error}")).unwrap_or_default();
        let detail = format!("the disk or its quota is full, or nearly so ({} free{cause})", HumanBytes(free));
        let advice = "Free some space, outside the node's folder. It resumes by itself, with its backlog intact.";
        return Finding::bad("disk", "disk_full", detail, advice);
    }
    match error {
        Some(error) => {
            let advice = format!("Check the folder's owner, its quota and the mount. {MENDING}");
            Finding::bad("disk", "disk_error", format!("writing fails: {error}"), advice)
        }
        None => Finding::good("disk", format!("{} free", HumanBytes(free))),
    }
}

pub fn office_process(folder: &Folder, settings: &OfficeSettings, answer: &Result<Status>) -> Finding {
    match answer.as_ref().map(|status| status.api) {
        Ok(Some(api)) => Finding::good("process", format!("running, with its API on {api}")),
        Ok(None) => Finding::good("process", "running, with its API on api.sock and no port"),
        Err(_) if settings.api.is_none() && folder.lock().is_ok() => {
            let advice = format!("Start its service, if it has one. To run it by hand: {API_IS_UNSET}.");
            Finding::bad("process", "not_running", "the office is not running", advice)
        }
        Err(error) => silent(folder, "office", "api", settings.api_address(), &format!("{error:#}")),
    }
}

pub fn relay_process(
    folder: &Folder,
    prober: &Prober,
    roster: &Roster,
    key: PublicKey,
    settings: &RelaySettings,
) -> Finding {
    let answers_at = |address: &str| prober.fault_at(address, key).is_none();
    let second = settings.second_listen.map(|second| ("second_listen", second));
    let mut listeners = std::iter::once(("listen", settings.listen)).chain(second);
    if let Some((setting, address)) = listeners.find(|(_, address)| !answers_at(&local_address(*address).to_string())) {
        return silent(folder, "relay", setting, Some(address), &format!("{address} does not prove its key"));
    }
    let own = roster.relays().filter(|(_, relay)| relay.key == key);
    match own.flat_map(|(_, relay)| relay.addresses()).find(|address| !answers_at(address)) {
        None => Finding::good("process", format!("running on {}", settings.listen)),
        Some(address) => {
            let detail = format!("it runs, but this machine does not reach it at {address}, its address in the roster");
            let advice = "Open or forward that port, for incoming TCP. Some routers do so only for other machines.";
            Finding::bad("process", "blocked_port", detail, advice)
        }
    }
}

/// Why a node gives no answer at the address in one of its settings. Only the folder's lock shows that it runs.
fn silent(folder: &Folder, role: &str, setting: &str, address: Option<SocketAddr>, seen: &str) -> Finding {
    if folder.lock().is_err() {
        let advice = "Restart it if it is stuck, or if its settings or its token have changed since it started.";
        return Finding::bad("process", "not_answering", format!("the {role} is running, but {seen}"), advice);
    }
    match address.and_then(|address| Some((address, TcpListener::bind(address).err()?.kind()))) {
        Some((address, ErrorKind::AddrInUse)) => {
            let advice = format!(
                "Start its service, if systemd holds the port for it. Otherwise stop the program that has the port, or change `{setting}` in settings.toml."
            );
            Finding::bad("process", "port_taken", format!("the {role} is not running, and {address} is taken"), advice)
        }
        Some((address, ErrorKind::AddrNotAvailable)) => {
            let detail = format!("the {role} is not running, and {} is not this machine's address", address.ip());
            Finding::bad("process", "bad_address", detail, format!("Change `{setting}` in settings.toml."))
        }
        _ => {
            let advice = format!("Start it, as the folder's owner: splitmesh {role} --dir {}", folder.path().display());
            Finding::bad("process", "not_running", format!("the {role} is not running"), advice)
        }
    }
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

    #[test]
    fn an_address_of_another_machine_is_not_taken_for_a_taken_port() {
        let folder = tempfile::tempdir().unwrap();
        let finding = silent(&Folder::at(folder.path()), "office", "api", "192.0.2.1:7480".parse().ok(), "");
        assert_eq!(finding.problem, Some("bad_address"));
    }
}
