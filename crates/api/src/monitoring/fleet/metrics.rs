//! The fleet for Prometheus.

use crate::Api;
use crate::error::Result;
use crate::state::Reports;
use crate::types::{Fleet, FleetRelay, WaitMs};
use splitmesh_node::metrics::Metrics;
use splitmesh_protocol::wire::Health;
use std::collections::BTreeMap;

pub async fn add(api: &Api, metrics: &mut Metrics) -> Result<()> {
    if !super::is_observer(api) {
        return Ok(());
    }
    let (reports, now_s) = super::reports(api).await?;
    let fleet = super::view(api, &reports, now_s).await?;
    add_health(api, &reports, metrics);
    add_waits(&fleet, metrics);
    add_relays(&fleet.relays, metrics);
    let states = fleet.by_settings().into_iter().map(|(state, offices)| (state.to_string(), offices.len()));
    let help = "Offices by how far they have got with their settings from headquarters.";
    metrics.gauges("splitmesh_fleet_settings_offices", help, "state", states);
    Ok(())
}

fn add_health(api: &Api, reports: &Reports, metrics: &mut Metrics) {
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
    let mut versions = BTreeMap::<&str, u64>::new();
    offices().filter_map(|(_, health)| health).for_each(|health| *versions.entry(&health.version).or_default() += 1);
    metrics.gauges("splitmesh_fleet_offices", "Offices by the version that they last reported.", "version", versions);
}

/// A percentile of no mail has no sample, since zero would read as quick.
fn add_waits(fleet: &Fleet, metrics: &mut Metrics) {
    let offices = || fleet.offices.iter().filter(|office| office.is_current());
    let mut add = |percentile: &str, ms: fn(WaitMs) -> u64| {
        let seconds = |wait| ms(wait) as f64 / 1000.0;
        if let Some(wait) = fleet.wait_ms {
            let help = "From acceptance to the receipt for delivery, over all offices' mail of the last hour.";
            metrics.gauge(&format!("splitmesh_fleet_wait_{percentile}_seconds"), help, seconds(wait));
        }
        let each = offices().filter_map(|office| Some((&office.name, seconds(office.wait_ms?))));
        let help = "From acceptance to the receipt for delivery, over the mail that it sent.";
        metrics.gauges(&format!("splitmesh_fleet_office_wait_{percentile}_seconds"), help, "office", each);
    };
    add("p50", |wait| wait.p50);
    add("p99", |wait| wait.p99);
    let delivered = fleet.wait_ms.map_or(0, |wait| wait.messages);
    metrics.gauge("splitmesh_fleet_delivered_messages", "The messages behind those percentiles.", delivered);
    // Names can repeat, and a series must not.
    let mut waiting = BTreeMap::<[&str; 3], u64>::new();
    for (office, mail) in offices().flat_map(|office| office.waiting.iter().map(move |mail| (office, mail))) {
        *waiting.entry([&office.name, mail.to.as_deref().unwrap_or_default(), &mail.reason]).or_default() +=
            mail.messages;
    }
    let help = "Mail that is held up. `to` is empty for the recipients that its office had no room to name.";
    metrics.gauges_by("splitmesh_fleet_waiting_messages", help, ["office", "to", "reason"], waiting);
}

fn add_relays(relays: &[FleetRelay], metrics: &mut Metrics) {
    let suspects = relays.iter().filter(|relay| relay.suspect && !relay.banned).count();
    metrics.gauge("splitmesh_fleet_suspect_relays", "Relays that are found to jam, and not banned.", suspects as u64);
    let mut down = BTreeMap::<[&str; 2], u32>::new();
    for (relay, is_down) in relays.iter().filter_map(|relay| Some((relay, relay.is_down?))) {
        *down.entry([&relay.operator, &relay.name]).or_default() += u32::from(is_down);
    }
    metrics.gauges_by("splitmesh_fleet_relay_down", "1 if the observer cannot reach it.", ["operator", "relay"], down);
}
