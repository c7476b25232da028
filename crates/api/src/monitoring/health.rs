//! Reports this office's health to the fleet's observers and, at an observer, keeps the reports across restarts.

use super::{status, waits};
use crate::Api;
use crate::error::Result;
use crate::settings::applying;
use crate::state::Reports;
use crate::types::Status;
use splitmesh_protocol::wire::{Backlog, Health};
use splitmesh_roster::{OfficeId, Roster};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::time::{Instant, sleep, timeout};

/// After a start or a change, reports come soon and then ever more seldom, since an observer may be starting too.
const FIRST_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_PAUSE: Duration = Duration::from_secs(15 * 60);
const LOOK_FOR_CHANGE: Duration = Duration::from_secs(15);
/// An office that has not made its links in this time reports as it is.
const LINKING: Duration = Duration::from_secs(15);
/// A change in what is held up is told no sooner than this after a report, for each observer that must be told.
const LEAST_PAUSE_FOR_MAIL: Duration = Duration::from_secs(30);
const SAVE_PERIOD: Duration = Duration::from_secs(60);
const DOCUMENT: &str = "fleet";

pub async fn report(api: Arc<Api>) {
    let mut roster = api.office.signals.roster.subscribe();
    let (mut told, mut pause, mut due) = (None, FIRST_PAUSE, Instant::now());
    let mut linking_since = None;
    let (mut told_of_mail, mut told_at) = (BTreeSet::new(), Instant::now());
    while let Ok(observers) =
        roster.wait_for(|roster| !observers_in(roster).is_empty()).await.map(|roster| observers_in(&roster))
    {
        let mut wait = LOOK_FOR_CHANGE;
        let status = status::gather(&api).await;
        let is_linking = status.as_ref().is_ok_and(|status| status.office.links_up > 0 && !status.office.links_settled);
        linking_since = is_linking.then(|| linking_since.unwrap_or_else(Instant::now));
        match status {
            // An office that is still making its first links would report a fault that it does not have.
            Ok(_) if linking_since.is_some_and(|since: Instant| since.elapsed() < LINKING) => wait = FIRST_PAUSE / 4,
            Ok(status) => {
                let backlogs = Backlog::summary(waits::backlogs(&api).await.unwrap_or_default());
                let held_up = BTreeSet::from_iter(backlogs.iter().map(|backlog| (backlog.to, backlog.reason())));
                let health = Health { settings: applying::report(&api).await, ..health_of(&api, &status, backlogs) };
                let signals = Some((
                    observers.clone(),
                    status.office.links_up > 0,
                    health.safe_plan,
                    health.disk_full,
                    health.disk_failing,
                    health.budget_spent,
                    health.operators_to_spare,
                    health.settings,
                ));
                if told != signals {
                    (told, pause, due) = (signals, FIRST_PAUSE, Instant::now());
                }
                let is_due = Instant::now() >= due;
                if is_due {
                    (due, pause) = (Instant::now() + pause, LONGEST_PAUSE.min(4 * pause));
                }
                let may_tell_of_mail = told_at.elapsed() >= LEAST_PAUSE_FOR_MAIL * observers.len() as u32;
                if is_due || may_tell_of_mail && told_of_mail != held_up {
                    let _ = api.office.ask(|office, _, now| office.report_health(now, health)).await;
                    (told_of_mail, told_at) = (held_up, Instant::now());
                }
                wait = wait.min(due - Instant::now());
            }
            Err(error) => tracing::debug!(?error, "cannot tell this office's health"),
        }
        let _ = timeout(wait, roster.wait_for(|roster| observers_in(roster) != observers)).await;
    }
}

fn observers_in(roster: &Roster) -> Vec<OfficeId> {
    roster.observers().collect()
}

fn health_of(api: &Api, status: &Status, backlogs: Vec<Backlog>) -> Health {
    let (office, store) = (&status.office, &status.store);
    Health {
        sent_at: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
        version: status.version.clone(),
        undelivered: office.undelivered as u64,
        oldest_waiting_s: office.oldest_waiting_s as u32,
        uncollected: store.inbox_messages,
        safe_plan: office.can_send,
        disk_free_bytes: store.disk_free_bytes,
        disk_full: store.lacks_disk(),
        disk_failing: store.write_error.is_some(),
        budget_spent: Some(status.traffic.budget_spent),
        operators_to_spare: office.margin.operators,
        waits: Some(waits::of_last_hour(api)).filter(|waits| waits.count() > 0),
        backlogs: Some(backlogs).filter(|backlogs| !backlogs.is_empty()),
        settings: None,
        reporter: None,
    }
}

/// An office that has gone silent matters most, and only the store remembers when it was last heard.
pub async fn keep(api: Arc<Api>) {
    let mut roster = api.office.signals.roster.subscribe();
    while roster.wait_for(|roster| roster.observers().any(|id| id == api.office.id)).await.is_ok() {
        let _ = saved(&api).await;
        sleep(SAVE_PERIOD).await;
    }
}

/// The latest reports, saved first if the disk allows, so that a restart does not take back what a reader has seen.
pub async fn saved(api: &Api) -> Result<Reports> {
    let mut on_disk = api.saved_reports.lock().await;
    if on_disk.is_none() {
        let loaded = load(api).inspect_err(|error| tracing::warn!(%error, "cannot read the fleet's last reports"));
        let restored = on_disk.insert(loaded.unwrap_or_default()).clone();
        api.office.ask(|office, _, _| office.restore_health_reports(restored)).await?;
    }
    let heard_by_others = crate::members::peers::reports(api).await;
    let merge = |office: &mut splitmesh_protocol::Office, _: &_, _| {
        heard_by_others.into_iter().for_each(|reports| office.restore_health_reports(reports));
        office.health_reports().clone()
    };
    let reports = api.office.ask(merge).await?;
    if on_disk.as_ref() != Some(&reports) && api.office.keeper_term().is_some() {
        let bytes = serde_json::to_vec(&reports).expect("plain data always encodes");
        if api.office.edit_documents(vec![(DOCUMENT.into(), Some(bytes))]).await?.is_ok() {
            *on_disk = Some(reports.clone());
        }
    }
    Ok(reports)
}

fn load(api: &Api) -> anyhow::Result<Reports> {
    let bytes = api.office.reader().document(DOCUMENT)?;
    Ok(bytes.map(|bytes| serde_json::from_slice(&bytes)).transpose()?.unwrap_or_default())
}
