//! The applications at this host's offices: they send on time, read at once, and at the end ask what became of it all.

mod api;
mod reader;
mod sender;
mod states;

pub use api::Api;

use super::Clock;
use super::journal::Journal;
use super::layout::Layout;
use crate::workload::{Process, Workload};
use anyhow::Result;
use futures_util::future::join_all;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// How soon a client tries an office again that is down.
const RETRY: Duration = Duration::from_millis(50);
/// How long an office gets to answer the last questions.
const LAST_ANSWER: Duration = Duration::from_secs(5);
/// How long the readers get to empty their inboxes at the end.
const LAST_READ: Duration = Duration::from_secs(30);
const STATE_POLL: Duration = Duration::from_millis(500);
/// Asking after every message is work for the offices, so it waits this long for the last ones to arrive first.
const QUIET_MS: f64 = 5_000.0;

/// By office.
pub type Apis = BTreeMap<usize, Arc<Api>>;
/// Of each plain office and each member on this host.
pub type OwnApis = BTreeMap<Process, Arc<Api>>;

/// What all of one office's clients share.
struct Application {
    workload: Arc<Workload>,
    office: usize,
    /// Its traffic.
    rows: Vec<usize>,
    /// For each member, whether this host reads its parts of the inbox.
    reads_for: Vec<bool>,
    api: Arc<Api>,
    journal: Arc<Journal>,
    clock: Clock,
    seed: u64,
}

pub struct Clients {
    applications: Vec<Arc<Application>>,
    senders: JoinSet<Result<()>>,
    readers: JoinSet<Result<()>>,
    health_checks: JoinSet<()>,
    ending: watch::Sender<bool>,
}

impl Clients {
    pub fn start(
        workload: &Arc<Workload>,
        layout: &Layout,
        apis: &Apis,
        journal: &Arc<Journal>,
        clock: Clock,
        seed: u64,
    ) -> Self {
        let mut rows = vec![Vec::new(); workload.offices.len()];
        layout.rows(workload).for_each(|row| rows[workload.traffic[row].from].push(row));
        let mut clients = Self {
            applications: Vec::new(),
            senders: JoinSet::new(),
            readers: JoinSet::new(),
            health_checks: JoinSet::new(),
            ending: watch::Sender::new(false),
        };
        for api in apis.values().filter(|api| api.has_members()) {
            let api = api.clone();
            clients.health_checks.spawn(async move { api.check_health().await });
        }
        for (&office, api) in apis {
            let (workload, api, journal, rows) =
                (workload.clone(), api.clone(), journal.clone(), std::mem::take(&mut rows[office]));
            let members = 0..workload.offices[office].members.into();
            let reads_for = members.map(|member| layout.has_client_for(office, member)).collect();
            let app = Arc::new(Application { workload, office, rows, reads_for, api, journal, clock, seed });
            sender::start(&app, &mut clients.senders);
            clients.readers.spawn(reader::read(app.clone(), clients.ending.subscribe()));
            clients.applications.push(app);
        }
        clients.senders.spawn(measure_lag(journal.clone()));
        clients
    }

    /// Ends when every message has settled, or at `deadline`. One host cannot tell that `other_hosts` are done.
    pub async fn finish(mut self, deadline: Instant, other_hosts: bool) -> Result<()> {
        let settled = timeout_at(deadline, until_settled(&self.applications)).await.is_ok();
        if other_hosts {
            sleep_until(deadline).await;
        }
        self.senders.abort_all();
        while let Some(outcome) = self.senders.join_next().await {
            outcome.or_else(|error| if error.is_cancelled() { Ok(Ok(())) } else { Err(error) })??;
        }
        if !settled {
            join_all(self.applications.iter().map(|app| timeout(LAST_ANSWER, states::refresh(app)))).await;
        }
        // Readers outlast the last question on every host, so whatever was reported delivered can have been read.
        if other_hosts {
            sleep_until(deadline + LAST_ANSWER + STATE_POLL).await;
        }
        self.ending.send_replace(true);
        let last_read = Instant::now() + LAST_READ;
        while let Ok(Some(outcome)) = timeout_at(last_read, self.readers.join_next()).await {
            outcome??;
        }
        Ok(())
    }

    /// When the readers on every host have ended.
    pub fn last_read_by(deadline: Instant) -> Instant {
        deadline + LAST_ANSWER + STATE_POLL + LAST_READ
    }
}

async fn measure_lag(journal: Arc<Journal>) -> Result<()> {
    loop {
        let due = Instant::now() + RETRY;
        sleep_until(due).await;
        journal.lock().lags_ms.push(due.elapsed().as_secs_f64() * 1e3);
    }
}

async fn until_settled(applications: &[Arc<Application>]) {
    let Some(Application { workload, journal, clock, .. }) = applications.first().map(|app| &**app) else { return };
    sleep_until(clock.at(workload.last_event_ms())).await;
    let unread = || workload.traffic.len().saturating_sub(journal.lock().collected.len());
    while unread() > 0 && clock.now_ms() < workload.last_event_ms() + QUIET_MS {
        sleep(RETRY).await;
    }
    let mut watchers = JoinSet::new();
    for app in applications {
        let app = app.clone();
        watchers.spawn(async move {
            let mut pause = STATE_POLL;
            while !states::refresh(&app).await.unwrap_or(false) {
                sleep(pause).await;
                pause = (pause + STATE_POLL).min(LAST_ANSWER);
            }
        });
    }
    watchers.join_all().await;
}

/// By process and purpose, for those that answer.
pub async fn bytes_by_purpose(apis: &OwnApis) -> BTreeMap<Process, BTreeMap<String, u64>> {
    let ask = async |(&process, api): (&Process, &Arc<Api>)| {
        let mut status: serde_json::Value = timeout(LAST_ANSWER, api.json("/v1/status")).await.ok()?.ok()?;
        Some((process, serde_json::from_value(status.pointer_mut("/counters/sent_bytes")?.take()).ok()?))
    };
    join_all(apis.iter().map(ask)).await.into_iter().flatten().collect()
}

/// An office that has restarted counts from 0 again.
pub fn bytes_since<K: Ord>(
    before: &BTreeMap<K, BTreeMap<String, u64>>,
    after: &BTreeMap<K, BTreeMap<String, u64>>,
) -> BTreeMap<String, u64> {
    let mut totals = BTreeMap::new();
    for (office, purposes) in after {
        for (purpose, &bytes) in purposes {
            let at_zero = before.get(office).and_then(|purposes| purposes.get(purpose)).copied().unwrap_or(0);
            *totals.entry(purpose.clone()).or_default() += bytes.checked_sub(at_zero).unwrap_or(bytes);
        }
    }
    totals
}
