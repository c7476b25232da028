//! What all requests share.

use crate::access::tokens::Tokens;
use crate::http::budget::Budget;
use crate::members::group::GroupStatus;
use crate::office::Office;
use splitmesh_node::traffic::Traffic;
use splitmesh_protocol::wire::Health;
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::{Mutex, Semaphore};

pub struct Api {
    pub office: Office,
    pub folder: splitmesh_node::folder::Folder,
    /// As they were at the start.
    pub settings: splitmesh_node::settings::OfficeSettings,
    pub from_headquarters: crate::settings::State,
    pub doctor: Option<crate::Doctor>,
    pub traffic: Arc<Traffic>,
    pub proxy: splitmesh_node::net::Proxy,
    pub busy: splitmesh_node::metrics::BusyMeter,
    pub tokens: Arc<Tokens>,
    pub founding: tokio::sync::Mutex<()>,
    /// Held from looking a bulletin's key up until the bulletin is recorded under it.
    pub keyed_bulletin: Mutex<()>,
    pub uploads: Budget,
    pub downloads: Budget,
    /// Tells the uploads that requests to this process have begun from those that it has found.
    pub run: u32,
    pub claims: parking_lot::Mutex<crate::inbox::claim::Index>,
    pub waiting_lists: crate::inbox::waiting::Lists,
    pub listener: Option<crate::inbox::parts::Listener>,
    pub certificate: Option<Arc<crate::Certificate>>,
    pub turns: crate::inbox::turn::Turns,
    /// A plain office's running time.
    pub clock: splitmesh_store::Clock,
    /// The fleet's reports as the store has them, once they have been read.
    pub saved_reports: Mutex<Option<Reports>>,
    pub recent_waits: crate::monitoring::waits::Recent,
    /// Held for each page of a search of the sent mail, which takes a thread and a connection to the store.
    pub searching: Arc<Mutex<()>>,
    /// One at a time, since each takes a thread and keeps settled messages from being erased.
    pub backups: Arc<Semaphore>,
}

pub type Reports = BTreeMap<OfficeId, Health>;

pub type App = axum::extract::State<Arc<Api>>;

impl Api {
    pub fn group(&self) -> Option<GroupStatus> {
        self.office.group().map(|group| group.status().borrow().clone().into())
    }

    pub fn is_revoked(&self) -> bool {
        self.office.signals.is_revoked.load(Relaxed)
    }

    pub fn is_standing_down(&self) -> bool {
        self.office.signals.is_standing_down.load(Relaxed)
    }
}
