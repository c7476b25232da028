//! An observer's side: it offers each office its sheets for as long as that office's report shows others.
//!
//! So nothing is queued, and nothing has a deadline. An office that was off, is new, has changed its group, has been
//! upgraded or has lost its folder is served in one way: by its next report.

use super::applying;
use super::book::{self, Book};
use crate::Api;
use crate::error::Result;
use crate::members::peers;
use crate::monitoring::fleet::{SILENT_AFTER_S, is_observer};
use crate::support::exchange;
use crate::support::talk::{self, Question};
use splitmesh_protocol::wire::SettingsReport;
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

const ROUND: Duration = Duration::from_secs(1);
/// Each office that takes settings shakes hands with all its relays again.
const LEAST_SPACING: Duration = Duration::from_millis(50);
/// About what an offer takes on 48 relays, and twice what it does on 120.
const KBIT_AN_OFFER: u32 = 320;
/// An offer to an office that has just gone off holds its place for [`exchange::PATIENCE`].
const MOST_UNDER_WAY: usize = 400;
/// The first leaves an office the time to report. An offer costs it about as much as a small message each way.
const PAUSES: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(24 * 3600)];

/// An office whose report shows other sheets than it should have.
#[derive(Clone, Copy)]
struct Lag {
    office: OfficeId,
    /// The fingerprint that is due, and what it reports.
    case: (u64, Option<SettingsReport>),
    heard_at: u64,
}

struct Attempt {
    lag: Lag,
    /// For this case.
    count: u32,
    began: Instant,
    /// `None` while it is under way.
    was_answered: Option<bool>,
}

#[derive(Default)]
struct Attempts(BTreeMap<OfficeId, Attempt>);

/// Dispatches are not paced as mail is, so they get a quarter of a line whose rate is declared.
fn spacing(uplink_kbit_s: Option<u32>) -> Duration {
    uplink_kbit_s.map_or(LEAST_SPACING, |rate| LEAST_SPACING.max(Duration::from_secs(4) * KBIT_AN_OFFER / rate))
}

impl Attempts {
    fn earlier(&self, lag: &Lag) -> Option<&Attempt> {
        self.0.get(&lag.office).filter(|attempt| attempt.lag.case == lag.case)
    }

    /// Those that have been tried least come first, so that offices which are off hold up no others.
    fn due(&self, mut lags: Vec<Lag>, now: Instant) -> Vec<Lag> {
        let is_due = |lag: &Lag, attempt: &Attempt| {
            let pause = PAUSES[0].saturating_mul(2u32.saturating_pow(attempt.count - 1)).min(PAUSES[1]);
            let is_back = attempt.was_answered == Some(false) && lag.heard_at > attempt.lag.heard_at;
            is_back || now >= attempt.began + pause
        };
        lags.retain(|lag| self.0.get(&lag.office).is_none_or(|attempt| attempt.was_answered.is_some()));
        lags.retain(|lag| self.earlier(lag).is_none_or(|attempt| is_due(lag, attempt)));
        lags.sort_by_key(|lag| self.earlier(lag).map(|attempt| attempt.count));
        lags
    }

    fn begin(&mut self, lag: Lag, now: Instant) {
        let count = self.earlier(&lag).map_or(1, |attempt| attempt.count + 1);
        self.0.insert(lag.office, Attempt { lag, count, began: now, was_answered: None });
    }

    fn end(&mut self, office: OfficeId, was_answered: bool) {
        self.0.entry(office).and_modify(|attempt| attempt.was_answered = Some(was_answered));
    }
}

pub async fn run(api: Arc<Api>) {
    let (mut roster, mut attempts, mut under_way) =
        (api.office.signals.roster.subscribe(), Attempts::default(), JoinSet::new());
    while roster.wait_for(|roster| roster.observers().any(|id| id == api.office.id)).await.is_ok() {
        sleep(ROUND.max(spacing(api.settings.uplink_kbit_s))).await;
        while let Some(Ok((office, was_answered))) = under_way.try_join_next() {
            attempts.end(office, was_answered);
        }
        if let Err(error) = round(&api, &mut attempts, &mut under_way).await {
            tracing::debug!(%error, "cannot offer settings");
        }
    }
}

async fn round(api: &Arc<Api>, attempts: &mut Attempts, under_way: &mut JoinSet<(OfficeId, bool)>) -> Result<()> {
    let book = book::load(api)?;
    if !is_observer(api) || !book.sheets.are_of_present_key(&api.office.roster()) {
        return Ok(());
    }
    let Some(mut lags) = lags(api, book.clone()).await? else { return Ok(()) };
    // An office that has caught up starts afresh if it falls behind again.
    attempts
        .0
        .retain(|office, it| it.was_answered.is_none() || lags.binary_search_by_key(office, |lag| lag.office).is_ok());
    lags.retain(|lag| is_served_here(api, lag.office));
    let due = attempts.due(lags, Instant::now());
    if due.is_empty() || !api.office.ask(|office, _, now| office.status(now).can_send).await? {
        return Ok(());
    }
    let spacing = spacing(api.settings.uplink_kbit_s);
    let delays = (0..).map(|nth| spacing * nth).take_while(|delay| *delay < ROUND);
    for (delay, lag) in delays.zip(due).take(MOST_UNDER_WAY - under_way.len()) {
        attempts.begin(lag, Instant::now());
        let (api, book) = (api.clone(), book.clone());
        under_way.spawn(async move {
            sleep(delay).await;
            (lag.office, offer(&api, &book, lag.office).await)
        });
    }
    Ok(())
}

/// By office, and only those that could answer. `None` until relays have told the time.
async fn lags(api: &Api, book: Arc<Book>) -> Result<Option<Vec<Lag>>> {
    let lags = api.office.ask(move |office, _, now| {
        let now_s = office.report_clock(now)?.as_secs();
        let lags = office.health_reports().iter().filter_map(|(&office, health)| {
            let case = (book.due_to(office, Some(health))?, health.settings);
            let is_there = now_s.saturating_sub(health.sent_at) <= SILENT_AFTER_S && health.safe_plan;
            (is_there && health.takes_dispatches()).then_some(Lag { office, case, heard_at: health.sent_at })
        });
        Some(lags.collect())
    });
    Ok(lags.await?)
}

/// Each member serves the offices whose reports come to it.
fn is_served_here(api: &Api, office: OfficeId) -> bool {
    match office == api.office.id {
        true => api.office.keeper_term().is_some(),
        false => peers::owner_of(api, office).is_none_or(|owner| owner == peers::own_id(api)),
    }
}

/// Says whether the office answered.
async fn offer(api: &Api, book: &Book, office: OfficeId) -> bool {
    let sheets = book.sheets.for_office(office, &api.office.roster());
    if office == api.office.id {
        applying::take(api, sheets).await;
        return true;
    }
    let Ok(number) = getrandom::u64() else { return false };
    let tried = exchange::run(api, office, talk::write(number, &Question::Settings { sheets })).await;
    let unsent = |why: &_| tracing::warn!(office = api.office.office_name(office), %why, "cannot offer its settings");
    tried.inspect_err(unsent).is_ok_and(|reply| reply.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which an office is offered one thing for three days.
    fn offers(answers: bool, heard_at: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut attempts, start, office) = (Attempts::default(), Instant::now(), OfficeId(1));
        let is_offered = |second: &u64| {
            let (now, lag) =
                (start + Duration::from_secs(*second), Lag { office, case: (7, None), heard_at: heard_at(*second) });
            let is_due = !attempts.due(vec![lag], now).is_empty();
            if is_due {
                attempts.begin(lag, now);
                assert!(attempts.due(vec![Lag { case: (8, None), ..lag }], now).is_empty());
                attempts.end(office, answers);
                assert_eq!(attempts.due(vec![Lag { case: (8, None), ..lag }], now).len(), 1);
            }
            is_due
        };
        (0..3 * 24 * 3600).step_by(10).filter(is_offered).collect()
    }

    #[test]
    fn an_office_that_declines_is_asked_ever_more_seldom_and_one_that_was_off_as_it_returns() {
        let declining = offers(true, |second| second / 900);
        assert_eq!((&declining[..4], declining.len()), (&[0, 30, 90, 210][..], 14));
        assert!(offers(false, |second| u64::from(second >= 100_000)).contains(&100_000));
    }
}
