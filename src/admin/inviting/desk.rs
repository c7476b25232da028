//! The delegate's side of the reception, and `splitmesh delegate reception`.
//!
//! A desk has a lock of its own, which is taken before the signatory's. No call is made under the signatory's, or a
//! seized reception could hold up a revocation.

use super::book::{Book, Place, create_subfolder, read_sealed, write_sealed};
use super::{LONGEST_TRANSFER, Role, TRANSFER_TIME, call_reception, unix_now};
use crate::admin::joining::Call;
use crate::admin::signatory::SignatoryArgs;
use crate::admin::{Report, delegate};
use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde_json::json;
use splitmesh_invitation::{Application, DelegateRequest, Filed, MOST_APPLICATIONS, Refusal, encode};
use splitmesh_node::net::{Proxy, ProxySetting};
use splitmesh_roster::{Identity, PublicKey, Roster, check_address};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

const FOLDER: &str = "invitations";

#[derive(clap::Args)]
pub struct ReceptionArgs {
    /// The folder with the delegate's key
    #[arg(long)]
    dir: PathBuf,
    /// Where new offices and this machine reach it, as host:port
    address: String,
    /// The proxy through which this machine reaches it, or "none" [default: as HTTPS_PROXY says]
    #[arg(long, value_name = "URL")]
    proxy: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use the reception at {0}")]
pub struct ReceptionFailed(String);

pub struct Desk {
    pub book: Book,
    pub identity: Identity,
    /// As it was when the signatory was last open.
    pub roster: Roster,
    dir: PathBuf,
    _turn: File,
}

/// Safe to repeat, and all that a new reception at the same address needs.
pub fn name_reception(ReceptionArgs { dir, address, proxy }: ReceptionArgs) -> Result<Report> {
    check_address(&address)?;
    way_out(&proxy)?;
    let desk = Desk::open_with(&dir, Some(Place { address: address.clone(), proxy }))?;
    desk.post()?;
    desk.save()?;
    Ok(Report::new(
        format!("The reception at {address} answers, and invitations name it."),
        json!({ "address": address }),
    ))
}

fn way_out(url: &Option<String>) -> Result<Proxy> {
    Proxy::choose(url.clone().map(ProxySetting::One).as_ref(), None)
}

impl Desk {
    pub fn open(dir: &Path) -> Result<Self> {
        Self::open_with(dir, None)
    }

    fn open_with(dir: &Path, place: Option<Place>) -> Result<Self> {
        let signatory = || delegate::open(SignatoryArgs::at(dir));
        let (identity, own) = (signatory()?.identity, dir.join(FOLDER));
        let take_turn = || {
            create_subfolder(&own)?;
            File::open(&own).and_then(|turn| turn.lock().map(|()| turn))
        };
        let turn = take_turn().with_context(|| format!("cannot lock {}", own.display()))?;
        let mut book = match (read_sealed::<Book>(&own.join("book"), &identity)?, place) {
            (book, Some(reception)) => Book { reception, entries: book.map_or(Vec::new(), |book| book.entries) },
            (book, None) => {
                book.context("invitations need a reception: name one with `splitmesh delegate reception`")?
            }
        };
        book.forget_old_entries(unix_now());
        Ok(Self { book, identity, roster: signatory()?.roster, dir: dir.into(), _turn: turn })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn save(&self) -> Result<()> {
        write_sealed(&self.dir.join(FOLDER).join("book"), &self.identity, &self.book)
    }

    fn visit<T>(&self, errand: impl FnOnce(&mut Call) -> Result<T>) -> Result<T> {
        let Place { address, proxy } = &self.book.reception;
        let visit = || {
            let mut call = call_reception(&self.identity, address, &way_out(proxy)?, Role::Delegate)?;
            postcard::from_bytes::<Result<(), Refusal>>(&call.receive(2)?)??;
            errand(&mut call)
        };
        visit().context(ReceptionFailed(address.clone()))
    }

    /// Brings the reception up to date. Gives how many applications it has for each invitation.
    pub fn post(&self) -> Result<BTreeMap<PublicKey, usize>> {
        let board = self.book.board(&self.identity, &self.roster);
        self.visit(|call| {
            let (digest, counts): (Option<[u8; 32]>, _) = ask(call, &DelegateRequest::Look)?;
            if digest != Some(board.digest()) {
                call.allow(TRANSFER_TIME);
                ask::<Result<(), Refusal>>(call, &DelegateRequest::Post(board))??;
            }
            Ok(counts)
        })
    }

    /// The genuine applications for each of these invitations.
    pub fn collect(&self, invitations: Vec<PublicKey>) -> Result<BTreeMap<PublicKey, Vec<Application>>> {
        let mut filed: BTreeMap<PublicKey, Vec<Filed>> = self.visit(|call| {
            call.allow(TRANSFER_TIME);
            ask(call, &DelegateRequest::Collect(invitations.clone()))
        })?;
        let open = |key| {
            let filed = filed.remove(&key).into_iter().flatten().take(MOST_APPLICATIONS);
            (key, filed.filter_map(|it| Application::open(&it.sealed, &self.identity, key)).collect())
        };
        Ok(invitations.into_iter().map(open).collect())
    }
}

fn ask<T: DeserializeOwned>(call: &mut Call, request: &DelegateRequest) -> Result<T> {
    call.send(&encode(request))?;
    Ok(postcard::from_bytes(&call.receive(LONGEST_TRANSFER)?)?)
}
