//! Every office's last report, at an observer: as JSON and for Prometheus.

mod relays;

use super::health;
use crate::error::{Error, Result};
use crate::inbox::rfc3339;
use crate::state::Reports;
use crate::types::{Code, Fleet, FleetOffice, Trouble};
use crate::{Api, App};
use axum::Json;
use splitmesh_node::metrics::Metrics;
use splitmesh_protocol::wire::Health;
use std::time::SystemTime;

/// Three reports in a row have not come.
const SILENT_AFTER_S: u64 = 50 * 60;

/// `None` unless this office is an observer.
async fn reports(api: &Api) -> Result<Option<Reports>> {
    if !api.office.roster().observers().any(|id| id == api.office.id) {
        return Ok(None);
    }
    let (mut reports, roster) = (health::saved(api).await?, api.office.roster());
    reports.retain(|id, health| roster.office(*id).is_some_and(|office| health.is_of(office)));
    Ok(Some(reports))
}

pub async fn json(api: App) -> Result<Json<Fleet>> {
    let not_named = || {
        Error::new(
            Code::Forbidden,
            "only an observer sees the fleet: the delegate names one with `splitmesh delegate observer`",
        )
    };
    let reports = reports(&api).await?.ok_or_else(not_named)?;
    let network_time = api.office.ask(|office, _, now| office.report_clock(now)).await?;
    let now_s = network_time.or(SystemTime::UNIX_EPOCH.elapsed().ok()).unwrap_or_default().as_secs();
    let (relays, roster) = (relays::list(&api).await?, api.office.roster());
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
            budget_spent: health.and_then(|health| health.budget_spent),
            operators_to_spare: health.and_then(|health| health.operators_to_spare),
            silent_s: health.map(|health| now_s.saturating_sub(health.sent_at)),
            trouble: trouble(health, now_s).filter(|_| !office.revoked),
        }
    });
    Ok(Json(Fleet { offices: offices.collect(), relays }))
}

fn trouble(health: Option<&Health>, now_s: u64) -> Option<Trouble> {
    let Some(health) = health else { return Some(Trouble::NeverHeard) };
    let signs = [
        (now_s.saturating_sub(health.sent_at) > SILENT_AFTER_S, Trouble::Silent),
        (health.disk_full, Trouble::DiskFull),
        (health.disk_failing, Trouble::DiskFailing),
        (!health.safe_plan, Trouble::NoSafePlan),
        (health.budget_spent == Some(true), Trouble::BudgetSpent),
    ];
    signs.into_iter().find_map(|(is_so, trouble)| is_so.then_some(trouble))
}

pub async fn add_metrics(api: &Api, metrics: &mut Metrics) -> Result<()> {
    let Some(reports) = reports(api).await? else { return Ok(()) };
    let suspects = relays::list(api).await?.into_iter().filter(|relay| relay.suspect && !relay.banned);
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
    add("operators_to_spare", "How many more operators could fail before its mail stopped.", |health| {
        health.operators_to_spare.unwrap_or(0).into()
    });
    add("disk_free_bytes", "Free space on its disk.", |health| health.disk_free_bytes);
    add("disk_full", "1 if it refused new messages for lack of disk.", |health| health.disk_full.into());
    add("disk_failing", "1 if its writes were failing.", |health| health.disk_failing.into());
    add("budget_spent", "1 if its monthly budget was spent.", |health| (health.budget_spent == Some(true)).into());
    let mut versions = std::collections::BTreeMap::<&str, u64>::new();
    offices().filter_map(|(_, health)| health).for_each(|health| *versions.entry(&health.version).or_default() += 1);
    metrics.gauges("splitmesh_fleet_offices", "Offices by the version that they last reported.", "version", versions);
    metrics.gauge(
        "splitmesh_fleet_suspect_relays",
        "Relays that are found to jam, and not banned.",
        suspects.count() as u64,
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_office_is_silent_after_fifty_minutes_whatever_it_last_said() {
        let report = r#"{"sent_at": 0, "version": "0.3.0", "undelivered": 0, "oldest_waiting_s": 0, "uncollected": 0,
            "safe_plan": true, "disk_free_bytes": 0, "disk_full": true, "disk_failing": false}"#;
        let saved_by_an_earlier_version: Health = serde_json::from_str(report).unwrap();
        let troubles = [50, 51].map(|minutes| trouble(Some(&saved_by_an_earlier_version), minutes * 60));
        assert_eq!(troubles, [Some(Trouble::DiskFull), Some(Trouble::Silent)]);
    }
}
