//! Every office's last report, at an observer. `relays` adds the relays, `day` the past, and `metrics` words it for Prometheus.

pub mod day;
pub mod metrics;
mod relays;

use super::{health, waits};
use crate::error::{Error, Result};
use crate::inbox::rfc3339;
use crate::settings::book;
use crate::state::Reports;
use crate::types::{Code, Fleet, FleetOffice, Trouble};
use crate::{Api, App};
use axum::Json;
use splitmesh_protocol::wire::{Health, Waits};
use std::time::SystemTime;

/// Three reports in a row have not come.
pub const SILENT_AFTER_S: u64 = 50 * 60;

pub fn is_observer(api: &Api) -> bool {
    api.office.roster().observers().any(|id| id == api.office.id)
}

pub fn require_observer(api: &Api) -> Result<()> {
    let why = "only an observer sees the fleet: the delegate names one with `splitmesh delegate observer`";
    is_observer(api).then_some(()).ok_or_else(|| Error::new(Code::Forbidden, why))
}

/// Each under its office's present key, and the Unix time by the clock that dates them.
pub async fn reports(api: &Api) -> Result<(Reports, u64)> {
    let mut reports = health::saved(api).await?;
    reports.retain(|id, health| api.office.roster().office(*id).is_some_and(|office| health.is_of(office)));
    let network_time = api.office.ask(|office, _, now| office.report_clock(now)).await?;
    Ok((reports, network_time.or(SystemTime::UNIX_EPOCH.elapsed().ok()).unwrap_or_default().as_secs()))
}

pub async fn json(api: App) -> Result<Json<Fleet>> {
    require_observer(&api)?;
    let (reports, now_s) = reports(&api).await?;
    let mut fleet = view(&api, &reports, now_s).await?;
    fleet.day = day::up_to(&api, day::sample(&fleet, now_s));
    Ok(Json(fleet))
}

/// All but the day.
async fn view(api: &Api, reports: &Reports, now_s: u64) -> Result<Fleet> {
    let (relays, book, roster) = (relays::list(api).await?, book::load(api).unwrap_or_default(), api.office.roster());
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
            wait_ms: health.and_then(|health| waits::percentiles(health.waits.as_ref()?)),
            waiting: waits::named(&roster, health.and_then(|health| health.backlogs.as_deref()).unwrap_or_default()),
            silent_s: health.map(|health| now_s.saturating_sub(health.sent_at)),
            trouble: trouble(health, now_s).filter(|_| !office.revoked),
            settings: book.standing_of(id, health).filter(|_| !office.revoked),
        }
    });
    let offices = Vec::from_iter(offices);
    let current = roster.offices().zip(&offices).filter(|(_, office)| office.is_current());
    let merged = Waits::merged(current.filter_map(|((id, _), _)| reports.get(&id)?.waits.as_ref()));
    Ok(Fleet { offices, relays, wait_ms: waits::percentiles(&merged), day: Vec::new() })
}

impl FleetOffice {
    /// Whether its report still counts in the fleet's sums.
    pub fn is_current(&self) -> bool {
        !self.revoked && !matches!(self.trouble, Some(Trouble::NeverHeard | Trouble::Silent))
    }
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
