//! Every office's last report, at an observer: as JSON and for Prometheus.

use super::error::{Error, Result};
use super::health;
use super::inbox::rfc3339;
use super::state::Reports;
use super::types::{Code, Fleet, FleetOffice};
use super::{Api, App};
use crate::metrics::Metrics;
use axum::Json;
use splitmesh_protocol::wire::Health;

/// `None` unless this office is an observer.
async fn reports(api: &Api) -> Result<Option<Reports>> {
    let is_observer = api.office.roster().observers().any(|id| id == api.office.id);
    Ok(if is_observer { Some(health::saved(api).await?) } else { None })
}

pub async fn json(api: App) -> Result<Json<Fleet>> {
    let not_named = || {
        Error::new(
            Code::Forbidden,
            "only an observer sees the fleet: the delegate names one with `splitmesh delegate observer`",
        )
    };
    let reports = reports(&api).await?.ok_or_else(not_named)?;
    let roster = api.office.roster();
    let offices = roster.offices().map(|(id, office)| {
        let health = reports.get(&id);
        FleetOffice {
            name: office.name.clone(),
            site: office.card.site.clone(),
            revoked: office.revoked,
            last_contact: health.and_then(|health| rfc3339(health.sent_at.saturating_mul(1000))),
            version: health.map(|health| health.version.clone()),
            undelivered: health.map(|health| health.undelivered),
            oldest_waiting_s: health.map(|health| health.oldest_waiting_s),
            uncollected: health.map(|health| health.uncollected),
            safe_plan: health.map(|health| health.safe_plan),
            disk_free_bytes: health.map(|health| health.disk_free_bytes),
            disk_full: health.map(|health| health.disk_full),
            disk_failing: health.map(|health| health.disk_failing),
        }
    });
    Ok(Json(Fleet { offices: offices.collect() }))
}

pub async fn add_metrics(api: &Api, metrics: &mut Metrics) -> Result<()> {
    let Some(reports) = reports(api).await? else { return Ok(()) };
    let roster = api.office.roster();
    let offices =
        || roster.offices().filter(|(_, office)| !office.revoked).map(|(id, office)| (&office.name, reports.get(&id)));
    let contacts = offices().map(|(name, health)| (name, health.map_or(0, |health| health.sent_at)));
    metrics.gauges(
        "splitmesh_fleet_last_contact_seconds",
        "Unix time of each office's last report, or 0.",
        "office",
        contacts,
    );
    let mut add = |name: &str, help, value: fn(&Health) -> u64| {
        let samples = offices().filter_map(|(name, health)| Some((name, value(health?))));
        metrics.gauges(&format!("splitmesh_fleet_{name}"), help, "office", samples);
    };
    add("undelivered_messages", "Its messages that were neither delivered nor failed.", |health| health.undelivered);
    add("oldest_waiting_seconds", "The longest wait among them.", |health| health.oldest_waiting_s.into());
    add("inbox_messages", "Its messages that were not collected.", |health| health.uncollected);
    add("safe_plan", "1 if it had a safe plan.", |health| health.safe_plan.into());
    add("disk_free_bytes", "Free space on its disk.", |health| health.disk_free_bytes);
    add("disk_full", "1 if it refused new messages for lack of disk.", |health| health.disk_full.into());
    add("disk_failing", "1 if its writes were failing.", |health| health.disk_failing.into());
    let mut versions = std::collections::BTreeMap::<&str, u64>::new();
    offices().filter_map(|(_, health)| health).for_each(|health| *versions.entry(&health.version).or_default() += 1);
    metrics.gauges("splitmesh_fleet_offices", "Offices by the version that they last reported.", "version", versions);
    Ok(())
}
