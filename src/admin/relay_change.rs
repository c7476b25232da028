//! A change of a relay's addresses, rate, site or name. It keeps its key and its slot, and signs the new entry itself.

use super::Report;
use super::init::{REQUEST_FILE, listener_for, request_report, second_listener};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitmesh_durable::Access;
use splitmesh_flow::Slot;
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::RelaySettings;
use splitmesh_roster::{Enrolment, NetworkId, RelayEntry};
use std::net::SocketAddr;

#[derive(Serialize, Deserialize)]
pub struct RelayChange {
    pub network: NetworkId,
    pub slot: Slot,
    pub before: RelayEntry,
    pub after: RelayEntry,
    pub listen: Option<SocketAddr>,
    pub metrics: Option<SocketAddr>,
}

impl RelayChange {
    /// On the relay's host, where it may be running. Safe to repeat.
    pub fn carry_out(self, folder: &Folder) -> Result<Report> {
        let (identity, roster, dir) = (folder.identity()?, folder.roster()?, folder.path().display());
        // A key must never ask for a second slot.
        let is_holder = roster.network() == self.network && roster.slots_of(identity.public()).eq([self.slot]);
        ensure!(
            is_holder && self.after.key == identity.public(),
            "{dir} does not hold the relay {:?}: give its folder, or `replace` it",
            self.before.name
        );
        let own: RelaySettings = folder.settings()?;
        let settings = self.settings_after(&own)?;
        if settings != own {
            folder.replace_settings(&settings)?;
            folder.give_to_owner(&folder.settings_path())?;
            remark!("splitmesh: where the relay in {dir} listens has changed. Restart it.");
        }
        let report = request_report(&Enrolment::new(&identity, self.network, self.slot, self.after))?;
        let kept = folder.path().join(REQUEST_FILE);
        splitmesh_durable::replace(&kept, Access::Public, report.text().as_bytes())
            .and_then(|()| folder.give_to_owner(&kept))
            .with_context(|| format!("cannot write {}", kept.display()))?;
        Ok(report)
    }

    /// A listener that was set by hand, as behind a port forward, stays unless its address needs another.
    fn settings_after(&self, own: &RelaySettings) -> Result<RelaySettings> {
        let (was, is) = (listener_for(&self.before.address)?, listener_for(&self.after.address)?);
        let moved =
            if own.listen == was || own.listen == is { is } else { SocketAddr::new(own.listen.ip(), is.port()) };
        let stays = was.port() == is.port() && own.listen != was;
        let listen = self.listen.unwrap_or(if stays { own.listen } else { moved });
        let is_second_kept = self.before.second_address == self.after.second_address && listen == own.listen;
        let second_listen = if is_second_kept { own.second_listen } else { second_listener(&self.after, listen)? };
        Ok(RelaySettings { listen, second_listen, metrics: self.metrics.or(own.metrics) })
    }
}
