//! `splitmesh reception`, and `init reception`. It keeps no key at all: each start draws one for TLS.

use super::{LONGEST_TRANSFER, Role, TRANSFER_TIME, unix_now};
use crate::admin::Report;
use crate::admin::joining::{CALL_TIME, Call, door};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use splitmesh_durable::Access;
use splitmesh_invitation::{Answer, Board, DelegateRequest, Filed, LONGEST_REQUEST, Reception, Refusal, encode};
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::Settings;
use splitmesh_roster::{Identity, PublicKey};
use std::collections::BTreeMap;
use std::fs;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;

const BOARD: &str = "board";
const APPLICATIONS: &str = "applications";
/// Of callers that are neither the delegate nor admitted. Each has two descriptors, and the usual limit is 1,024.
const MOST_STRANGERS: usize = 384;
/// Each holds a copy of the roster.
const MOST_DOWNLOADS: usize = 64;
const MOST_DOWNLOADS_AN_OFFICE: usize = 4;

#[derive(clap::Args)]
pub struct InitArgs {
    /// The new folder
    #[arg(long)]
    dir: PathBuf,
    /// The delegate's public key
    #[arg(long, value_name = "KEY")]
    delegate: PublicKey,
    /// Where new offices and the delegate connect
    #[arg(long, default_value = "0.0.0.0:7380")]
    listen: SocketAddr,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ReceptionSettings {
    listen: SocketAddr,
    delegate: String,
}

impl Settings for ReceptionSettings {
    fn validate(&self) -> Result<()> {
        ensure!(self.listen.port() != 0, "`listen` needs a fixed port, the one that invitations name");
        self.delegate.parse::<PublicKey>().map(drop).context("`delegate`")
    }
}

fn refuse_keys(folder: &Folder) -> Result<()> {
    let dir = folder.path().display();
    ensure!(!folder.identity_path().exists(), "{dir} holds a key, and a reception must not: give it its own folder");
    Ok(())
}

/// Safe to repeat.
pub fn init(InitArgs { dir, delegate, listen }: InitArgs) -> Result<Report> {
    let (folder, settings) = (Folder::at(&dir), ReceptionSettings { listen, delegate: delegate.to_string() });
    refuse_keys(&folder)?;
    if !folder.settings().is_ok_and(|own: ReceptionSettings| own == settings) {
        folder.create_settings(&settings)?;
    }
    let line = format!("Start `splitmesh reception --dir {}`, then run `splitmesh delegate reception`.", dir.display());
    Ok(Report::new(line, json!({ "listen": listen })))
}

struct Service {
    dir: PathBuf,
    identity: Identity,
    delegate: PublicKey,
    reception: Mutex<Option<Reception>>,
    /// The digest of the board as the delegate last posted it to this process.
    posted: Mutex<Option<[u8; 32]>>,
    /// The invitation of each that is under way.
    downloads: Mutex<Vec<PublicKey>>,
}

pub fn run(dir: &Path) -> Result<()> {
    let folder = Folder::at(dir);
    refuse_keys(&folder)?;
    ensure!(folder.settings_path().exists(), "make {} with `splitmesh init reception` first", dir.display());
    let (_lock, ReceptionSettings { listen, delegate }) = (folder.lock_patiently()?, folder.settings()?);
    let service = Service {
        dir: dir.into(),
        identity: Identity::generate()?,
        delegate: delegate.parse()?,
        reception: Mutex::default(),
        posted: Mutex::default(),
        downloads: Mutex::default(),
    };
    service.load().with_context(|| format!("cannot use {}", dir.display()))?;
    let listener = TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
    tracing::info!(%listen, "reception started");
    door::keep_open(&listener, MOST_STRANGERS, |stranger, _| service.take_call(stranger))
}

/// A file that is lost or damaged costs nothing: the delegate posts again, and a waiting office applies again.
fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let bytes = fs::read(path).ok()?;
    let (hash, body) = bytes.split_first_chunk::<32>()?;
    postcard::from_bytes(body).ok().filter(|_| blake3::hash(body) == *hash)
}

fn write(path: &Path, value: &impl Serialize) -> Result<(), Refusal> {
    let body = encode(value);
    splitmesh_durable::replace(path, Access::Private, &[blake3::hash(&body).as_bytes(), &body[..]].concat())
        .inspect_err(|error| tracing::error!(%error, path = %path.display(), "cannot write"))
        .or(Err(Refusal::Failed))
}

impl Service {
    fn applications_path(&self, invitation: PublicKey) -> PathBuf {
        self.dir.join(APPLICATIONS).join(invitation.to_string())
    }

    fn load(&self) -> Result<()> {
        splitmesh_durable::create_folder(&self.dir.join(APPLICATIONS))?;
        splitmesh_durable::erase_abandoned_drafts(&self.dir)?;
        splitmesh_durable::erase_abandoned_drafts(&self.dir.join(APPLICATIONS))?;
        let files = fs::read_dir(self.dir.join(APPLICATIONS))?.flatten();
        let filed = files.filter_map(|file| Some((file.file_name().to_str()?.parse().ok()?, read(&file.path())?)));
        *self.reception.lock() = read(&self.dir.join(BOARD)).map(|board| self.put_up(board, filed.collect()));
        Ok(())
    }

    fn put_up(&self, board: Board, applications: BTreeMap<PublicKey, Vec<Filed>>) -> Reception {
        let before = Vec::from_iter(applications.keys().copied());
        let reception = Reception::new(board, applications);
        for settled in before.into_iter().filter(|key| !reception.applications().contains_key(key)) {
            // The next start tries again.
            let _ = fs::remove_file(self.applications_path(settled));
        }
        reception
    }

    fn take_call(&self, stranger: Arc<TcpStream>) -> Result<()> {
        let mut call = Call::accept(&self.identity, stranger.try_clone()?, CALL_TIME)?;
        let (caller, role) = (call.peer()?, postcard::from_bytes(&call.receive(1)?)?);
        if let Role::Delegate = role {
            let verdict = if caller == self.delegate { Ok(()) } else { Err(Refusal::OtherDelegate) };
            call.send(&encode(&verdict))?;
            verdict?;
            drop(stranger);
            call.allow(TRANSFER_TIME);
            loop {
                let request = postcard::from_bytes(&call.receive(LONGEST_TRANSFER)?)?;
                call.send(&self.answer_delegate(request))?;
            }
        }
        let request = postcard::from_bytes(&call.receive(LONGEST_REQUEST)?)?;
        let keep = |all: &[Filed]| {
            tracing::info!(invitation = %caller, applications = all.len(), "an office has applied");
            write(&self.applications_path(caller), &all)
        };
        let answered = self.reception.lock().as_mut().ok_or(Refusal::NoBoard).and_then(|reception| {
            let answer = reception.answer(caller, request, unix_now(), keep)?;
            let download = matches!(answer, Answer::Welcome(_)).then(|| self.begin_download(caller)).transpose()?;
            Ok((answer, download.map(|download| (download, reception.board().sealed_roster.clone()))))
        });
        call.send(&encode(&answered.as_ref().map(|(answer, _)| answer)))?;
        if let Ok((_, Some((_download, roster)))) = answered {
            drop(stranger);
            call.allow(TRANSFER_TIME);
            call.send(&roster)?;
        }
        Ok(())
    }

    fn begin_download(&self, invitation: PublicKey) -> Result<Download<'_>, Refusal> {
        let mut all = self.downloads.lock();
        let own = all.iter().filter(|key| **key == invitation).count();
        if all.len() >= MOST_DOWNLOADS || own >= MOST_DOWNLOADS_AN_OFFICE {
            return Err(Refusal::Busy);
        }
        all.push(invitation);
        Ok(Download { service: self, invitation })
    }

    fn answer_delegate(&self, request: DelegateRequest) -> Vec<u8> {
        let (mut reception, none) = (self.reception.lock(), BTreeMap::new());
        let held = reception.as_ref().map_or(&none, Reception::applications);
        match request {
            DelegateRequest::Look => {
                let counts = BTreeMap::from_iter(held.iter().map(|(key, filed)| (key, filed.len())));
                encode(&(*self.posted.lock(), counts))
            }
            DelegateRequest::Collect(keys) => {
                encode(&BTreeMap::from_iter(keys.iter().filter_map(|key| held.get_key_value(key))))
            }
            DelegateRequest::Post(mut board) => {
                let digest = board.digest();
                reception.iter().for_each(|earlier| board.keep_endings_of(earlier.board()));
                let (written, held) = (write(&self.dir.join(BOARD), &board), held.clone());
                if written.is_ok() {
                    tracing::info!(invitations = board.invitations.len(), "the delegate has posted");
                    (*reception, *self.posted.lock()) = (Some(self.put_up(board, held)), Some(digest));
                }
                encode(&written)
            }
        }
    }
}

struct Download<'a> {
    service: &'a Service,
    invitation: PublicKey,
}

impl Drop for Download<'_> {
    fn drop(&mut self) {
        let mut all = self.service.downloads.lock();
        let own = all.iter().position(|key| *key == self.invitation).expect("a download is listed while it lasts");
        all.swap_remove(own);
    }
}
