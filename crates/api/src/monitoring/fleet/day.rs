//! The fleet's last day, which the store keeps for the page's plot.

use crate::Api;
use crate::error::Result;
use crate::types::{Fleet, FleetSample};
use std::sync::Arc;
use std::time::Duration;

const DOCUMENT: &str = "fleet-day";
const DAY_S: u64 = 24 * 3600;
const STEP_S: u64 = 5 * 60;
/// The first look comes this long after a start, when the links have been made.
const LOOK_EVERY: Duration = Duration::from_secs(30);

pub fn sample(fleet: &Fleet, at: u64) -> FleetSample {
    let current = fleet.offices.iter().filter(|office| office.is_current());
    FleetSample {
        at,
        wait_ms: fleet.wait_ms,
        waiting_messages: current.flat_map(|office| &office.waiting).map(|mail| mail.messages).sum(),
        offices_in_trouble: fleet.offices.iter().filter(|office| office.trouble.is_some()).count() as u32,
        relays_down: fleet.relays.iter().filter(|relay| relay.is_down == Some(true)).count() as u32,
    }
}

/// The stored samples of the day before `present`, and that one.
pub fn up_to(api: &Api, present: FleetSample) -> Vec<FleetSample> {
    extended(stored(api).unwrap_or_default(), present)
}

/// Samples from the future are of a clock that was wrong, and would hold up all true ones.
fn extended(mut day: Vec<FleetSample>, present: FleetSample) -> Vec<FleetSample> {
    day.retain(|sample| (present.at.saturating_sub(DAY_S)..present.at).contains(&sample.at));
    day.push(present);
    day
}

/// A day that is damaged begins afresh. One that cannot be read just now is left alone.
fn stored(api: &Api) -> Result<Vec<FleetSample>> {
    let bytes = match api.office.reader().document(DOCUMENT) {
        Err(error) if error.is_damage() => None,
        read => read?,
    };
    Ok(bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default())
}

pub async fn keep(api: Arc<Api>) {
    let mut roster = api.office.signals.roster.subscribe();
    while roster.wait_for(|roster| roster.observers().any(|id| id == api.office.id)).await.is_ok() {
        tokio::time::sleep(LOOK_EVERY).await;
        if api.office.keeper_term().is_some()
            && let Err(error) = add_if_due(&api).await
        {
            tracing::debug!(%error, "cannot save the fleet's day");
        }
    }
}

/// Only by the relays' time, since a wrong clock would drop the whole day.
async fn add_if_due(api: &Api) -> Result<()> {
    let Some(time) = api.office.ask(|office, _, now| office.report_clock(now)).await? else { return Ok(()) };
    let (day, now_s) = (stored(api)?, time.as_secs());
    if day.last().is_some_and(|last| last.at / STEP_S == now_s / STEP_S) {
        return Ok(());
    }
    let fleet = super::view(api, &super::reports(api).await?.0, now_s).await?;
    let bytes = postcard::to_stdvec(&extended(day, sample(&fleet, now_s))).expect("plain data always encodes");
    api.office.note(vec![(DOCUMENT.into(), Some(bytes))]).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_day_keeps_neither_older_samples_nor_later_ones() {
        let at = |at| FleetSample { at, wait_ms: None, waiting_messages: 0, offices_in_trouble: 0, relays_down: 0 };
        let day = (0..1000).fold(vec![at(u64::MAX)], |day, step| extended(day, at(step * STEP_S)));
        assert_eq!((day.len(), day[0].at, day[288].at), (289, 711 * STEP_S, 999 * STEP_S));
    }
}
