//! Forms each office of several members as its administrator would: the first starts alone, and the others join it.

use super::Run;
use super::client::Api;
use super::fleet::Fleet;
use super::startup::{POLL, watching};
use crate::workload::{Node, Office, Process};
use anyhow::{Result, ensure};
use hyper::header::CONTENT_TYPE;
use hyper::{Method, StatusCode};
use splitmesh_group::{Connector, Role, Seat, Status, admin};
use splitmesh_node::net::member_connector;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

impl Run<'_> {
    /// Starts this host's members. Hosts go through the offices in one order, so none waits for another in a circle.
    pub(super) async fn seat_members(&self, fleet: &mut Fleet) -> Result<()> {
        let members: Vec<_> = fleet.nodes.keys().copied().filter(|process| self.workload.is_member(*process)).collect();
        for process in members {
            let (Node::Office(office), folder) = (process.node, self.folder(process)) else { continue };
            let is_seated = folder.seat()?.is_some();
            if is_seated || process.member == 0 {
                fleet.enact(&[process])?;
            }
            if is_seated {
                continue;
            }
            let first = watching(fleet, self.found(office)).await??;
            if process.member > 0 {
                let (connector, address) = (member_connector(&folder.identity()?)?, self.layout.address(process));
                let seat = watching(fleet, join(first.clone(), connector, process.member, address)).await??;
                folder.create_seat(&Seat { listen: Some(self.layout.listen(process)), ..seat })?;
                fleet.enact(&[process])?;
            }
            let office = &self.workload.offices[office];
            if process.member + 1 == office.members {
                watching(fleet, settle(first, member_connector(&folder.identity()?)?, office)).await??;
            }
        }
        Ok(())
    }

    /// The first member's seat. Asking again changes nothing.
    async fn found(&self, office: usize) -> Result<Seat> {
        let first = Process::from(Node::Office(office));
        let api = Api::new(vec![self.layout.api(first)], &self.token(office), false)?;
        let body = serde_json::json!({ "address": self.layout.address(first), "listen": self.layout.listen(first) });
        loop {
            let request = api.request(Method::POST, "/v1/members").header(CONTENT_TYPE, "application/json");
            match api.send(request, body.to_string().into()).await {
                Ok((status, answer)) if !status.is_server_error() => {
                    ensure!(status == StatusCode::OK, "cannot found a group: {}", String::from_utf8_lossy(&answer));
                    return Ok(serde_json::from_slice(&answer)?);
                }
                _ => sleep(POLL).await,
            }
        }
    }
}

/// Joins once `earlier` members serve, so that `hq#2` is the group's own member 2.
async fn join(first: Seat, connector: Connector, earlier: u16, address: String) -> Result<Seat> {
    loop {
        let (first, connector, address) = (first.clone(), connector.clone(), address.clone());
        let attempt = move || {
            let statuses = admin::list(&first, &connector).ok()?;
            let is_turn = statuses.iter().any(|status| status.view.serving.len() >= earlier.into());
            is_turn.then(|| admin::add(&first, &connector, &address).ok())?
        };
        match spawn_blocking(attempt).await? {
            Some(seat) => return Ok(seat),
            None => sleep(POLL).await,
        }
    }
}

/// Returns once all serve, and the office bears as many losses as it is to, and a zone's if it can.
async fn settle(first: Seat, connector: Connector, office: &Office) -> Result<()> {
    let (Office { members, tolerates, .. }, spread) = (office.clone(), office.spread());
    let zones =
        Vec::from_iter((0..members).filter_map(|member| Some((member + 1, office.zone_of(member)?.to_string()))));
    loop {
        let (first, connector, zones) = (first.clone(), connector.clone(), zones.clone());
        let attempt = move || {
            tolerates.map(|losses| admin::tolerate(&first, &connector, losses)).transpose().ok()?;
            zones.iter().try_for_each(|(member, zone)| admin::zone(&first, &connector, *member, zone)).ok()?;
            let is_settled = |status: &Status| {
                let voters = status.members.iter().filter(|member| member.role != Role::Learner).count();
                status.view.serving.len() == usize::from(members)
                    && status.tolerates == spread.tolerance
                    && voters <= spread.voters
                    && status.mail_outlives_zone == (!zones.is_empty() && spread.least_zones > 1)
            };
            admin::list(&first, &connector).ok()?.iter().all(is_settled).then_some(())
        };
        match spawn_blocking(attempt).await? {
            Some(()) => return Ok(()),
            None => sleep(POLL).await,
        }
    }
}
