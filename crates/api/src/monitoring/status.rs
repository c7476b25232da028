//! How the office is doing, as JSON and for Prometheus.

use crate::access::Access;
use crate::access::tokens::Way;
use crate::error::Result;
use crate::types::{Right, Status, StoreStatus, TokenInfo, WarningCount};
use crate::{Api, App};
use axum::Json;
use splitmesh_node::metrics::Metrics;
use splitmesh_node::net::Notices;
use splitmesh_node::runtime::Peers;
use splitmesh_node::traffic::TrafficStatus;
use splitmesh_protocol::store::is_disk_short;
use splitmesh_protocol::{OfficeStatus, OperatorStatus, Pace};
use splitmesh_sharing::MAX_BODY;

const OUTBOX_FULL: &str = "the outbox is full: wait for mail to be delivered, cancel some, or raise its limits";

pub async fn json(api: App) -> Result<Json<Status>> {
    Ok(Json(with_verdict(gather(&api).await?)))
}

/// Adds what the store and the members have against sending to what the links have.
pub fn with_verdict(mut status: Status) -> Status {
    let disk_trouble = match &status.store.write_error {
        Some(cause) => Some(format!("this office cannot write to its disk: {cause}")),
        None => status.store.disk_full.then(|| "this office's disk is full: free some space".into()),
    };
    let trouble = disk_trouble
        .or_else(|| status.group.as_ref()?.why_not())
        .or_else(|| status.store.outbox_full.then(|| OUTBOX_FULL.into()));
    if trouble.is_some() && !status.office.revoked {
        (status.office.can_send, status.office.why_not) = (false, trouble);
    }
    status
}

/// What any token may know: its own scope, and whether mail can leave.
pub async fn of_token(api: App, access: Access) -> Result<Json<TokenInfo>> {
    let own_refusal = api.office.outbox_room.refusal_of(access.payer().account);
    let Json(Status { name: office, office: OfficeStatus { can_send, why_not, .. }, .. }) = json(api).await?;
    let rights = [Right::Send, Right::Read, Right::Metrics, Right::Admin];
    let (send_channels, read_channels) = (access.channels(Way::Send), access.channels(Way::Read));
    let mut channels = send_channels.clone().or(read_channels.clone());
    channels.iter_mut().for_each(|names| names.retain(|name| access.allows(Way::Read, Some(name))));
    Ok(Json(TokenInfo {
        name: access.name().map(str::to_owned),
        can: rights.into_iter().filter(|right| access.can(*right)).collect(),
        channels,
        send_channels,
        read_channels,
        office,
        can_send: can_send && own_refusal.is_none(),
        why_not: why_not.or(own_refusal),
    }))
}

pub async fn gather(api: &Api) -> Result<Status> {
    let (mut office, roster_error, warnings) = (api.office)
        .ask(|office, notices, now| {
            let warnings = notices.counts().iter().zip(notices.latest().values());
            let warnings = warnings.map(|((&kind, &count), latest)| WarningCount {
                kind: kind.into(),
                message: latest.clone(),
                count,
            });
            (office.status(now), notices.roster_error().map(str::to_owned), warnings.collect())
        })
        .await?;
    for (undelivered, oldest_waiting_s) in crate::members::peers::undelivered(api).await {
        office.undelivered += undelivered;
        office.oldest_waiting_s = office.oldest_waiting_s.max(oldest_waiting_s);
    }
    let name = api.office.office_name(api.office.id);
    let sent = &mut office.counters.sent_bytes;
    sent.upkeep = api.traffic.upkeep_bytes(sent.first_wave + sent.repair + sent.stock + sent.control);
    Ok(Status {
        name,
        version: env!("CARGO_PKG_VERSION").into(),
        api: api.listener.map(|it| it.address),
        api_has_tls: api.listener.is_some_and(|it| it.has_tls),
        certificate_error: api.certificate.as_ref().and_then(|it| it.fault()),
        office,
        store: store_status(api).await?,
        group: api.group(),
        traffic: api.traffic.status(),
        gateways: api.proxy.status(),
        settings: crate::settings::applying::status(api),
        roster_error,
        warnings,
    })
}

async fn store_status(api: &Api) -> Result<StoreStatus> {
    let outbox_full = api.office.outbox_room.is_full(&api.office).await?;
    let reader = api.office.reader();
    let (totals, disk, history) = (reader.totals()?, reader.disk()?, reader.history_use()?);
    let stall = api.office.signals.stall.borrow().clone();
    let refusal = api.office.signals.disk_refusal();
    let (disk_refusal, failure) =
        (refusal.clone().filter(|it| it.is_lack_of_room), refusal.filter(|it| !it.is_lack_of_room));
    // A disk that fills comes to rest with room for less than the next message.
    let next_message = if disk_refusal.is_some() { MAX_BODY as u64 } else { 0 };
    let with_keys = next_message + api.office.signals.room_for_keys(next_message);
    Ok(StoreStatus {
        outbox_messages: totals.header.outbox_entries(),
        outbox_bytes: totals.header.outbox_bytes,
        inbox_messages: totals.header.inbox_entries(),
        inbox_bytes: totals.header.inbox_bytes,
        commits: totals.commits,
        history_bytes: history.bytes,
        history_limit_bytes: history.limit_bytes,
        history_forgotten_early: history.forgotten_early,
        disk_free_bytes: disk.free,
        disk_full: !disk.can_accept(with_keys) || stall.as_ref().is_some_and(|stall| stall.is_lack_of_room),
        no_room_for_inbox: is_disk_short(disk.inbox_room()),
        write_error: stall.or(failure).map(|stall| stall.cause),
        disk_refusal: disk_refusal.map(|refusal| refusal.cause),
        outbox_full,
        outbox_refusal: api.office.outbox_room.refusal(),
    })
}

impl StoreStatus {
    /// Whether sends or incoming mail are refused for that cause. The metric, `doctor` and the fleet all go by this.
    pub fn lacks_disk(&self) -> bool {
        self.disk_full || self.disk_refusal.is_some() || self.no_room_for_inbox
    }
}

pub async fn metrics(api: &Api) -> Result<Metrics> {
    let (busy, status) = (api.busy.fractions().await, gather(api).await?);
    let mut metrics = Metrics::default();
    sending_metrics(&mut metrics, &status.office);
    link_metrics(&mut metrics, &status.office);
    pace_metrics(&mut metrics, api.office.ask(|office, _, _| office.pace()).await?);
    api.office.peers.iter().for_each(|peers| log_metrics(&mut metrics, peers));
    traffic_metrics(&mut metrics, &status.traffic);
    store_metrics(&mut metrics, &status.store);
    api.office.signals.outcomes.add_metrics(&mut metrics);
    let help = "How much of its recent time the busiest thread of this name ran, or waited for a core.";
    metrics.gauges("splitmesh_busy_fraction", help, "thread", busy);
    status.group.iter().for_each(|group| group.add_metrics(&mut metrics));
    // The other metrics matter most when the store cannot be read.
    let suspended = api.tokens.suspended_names().unwrap_or_default().into_iter().map(|name| (name, 1u32));
    metrics.gauges("splitmesh_token_suspended", "1 for each scoped token that is suspended.", "token", suspended);
    let warnings = Notices::series(|kind| Some(status.warnings.iter().find(|warning| warning.kind == kind)?.count));
    metrics.counters("splitmesh_warnings_total", "Warnings, rollbacks among them.", "kind", warnings);
    Ok(metrics)
}

fn sending_metrics(metrics: &mut Metrics, office: &OfficeStatus) {
    let counters = &office.counters;
    metrics
        .gauge("splitmesh_safe_plan", "1 if the live links allow a safe plan.", u32::from(office.can_send))
        .gauge(
            "splitmesh_operators_to_spare",
            "How many more operators can fail before mail stops.",
            u32::from(office.margin.operators.unwrap_or(0)),
        )
        .gauge(
            "splitmesh_quorum_in_reach",
            "1 if the live links allow a safe plan and a quorum.",
            u32::from(office.margin.operators_without_anchor.is_some()),
        )
        .gauge(
            "splitmesh_anchor_vouches",
            "1 if relays say that the anchor vouches to them.",
            u32::from(office.margin.anchor_vouches),
        )
        .gauge("splitmesh_undelivered_messages", "Messages neither delivered nor failed.", office.undelivered)
        .gauge(
            "splitmesh_oldest_waiting_seconds",
            "The longest that a recipient has taken none of them.",
            office.oldest_waiting_s,
        )
        .gauge("splitmesh_memory_bytes", "Memory held for messages in flight.", office.memory_bytes)
        .gauge("splitmesh_memory_budget_bytes", "The limit on that memory.", office.memory_budget_bytes)
        .counter("splitmesh_keyed_messages_total", "Messages given a key and a ledger.", counters.messages_keyed)
        .counter("splitmesh_received_messages_total", "Messages rebuilt from shares.", counters.messages_received)
        .counter("splitmesh_repairs_total", "Rounds of sending missing shares.", counters.repairs)
        .counter("splitmesh_rescues_total", "Messages shared afresh, as their lanes had gone.", counters.rescues)
        .counter("splitmesh_evictions_total", "Partial messages dropped to make room.", counters.evictions);
}

fn link_metrics(metrics: &mut Metrics, office: &OfficeStatus) {
    let by_operator =
        |value: fn(&OperatorStatus) -> u64| office.operators.iter().map(move |each| (&each.name, value(each)));
    let (counters, sent) = (&office.counters, &office.counters.sent_bytes);
    let by_purpose = [
        ("first_wave", sent.first_wave),
        ("repair", sent.repair),
        ("stock", sent.stock),
        ("control", sent.control),
        ("upkeep", sent.upkeep),
    ];
    let bad_shares = by_operator(|operator| operator.bad_shares);
    metrics
        .gauges("splitmesh_links_up", "Live links.", "operator", by_operator(|operator| operator.links_up as u64))
        .gauges("splitmesh_links_down", "Dead links.", "operator", by_operator(|operator| operator.links_down as u64))
        .counters(
            "splitmesh_bad_shares_total",
            "Frames that failed their tag on a lane of this operator alone.",
            "operator",
            bad_shares,
        )
        .counters("splitmesh_sent_bytes_total", "Bytes written to the sockets of links.", "purpose", by_purpose)
        .counter("splitmesh_sent_frames_total", "Frames sent.", counters.sent_frames)
        .counter("splitmesh_received_frames_total", "Frames received.", counters.received_frames)
        .counter("splitmesh_dropped_frames_total", "Frames dropped.", counters.dropped_frames);
}

fn pace_metrics(metrics: &mut Metrics, pace: Pace) {
    let rates = [("up", pace.uplink_kbit_s), ("down", pace.downlink_kbit_s)];
    let rates = rates.into_iter().filter_map(|(direction, kbit_s)| Some((direction, u64::from(kbit_s?) * 1000 / 8)));
    metrics
        .gauges("splitmesh_rate_bytes_per_second", "What it takes its line to carry, if known.", "direction", rates)
        .gauge("splitmesh_work_bytes", "Incoming mail that is granted or not yet durable, as work.", pace.work)
        .gauge("splitmesh_work_window_bytes", "The work beyond which senders wait.", pace.work_window);
}

fn log_metrics(metrics: &mut Metrics, peers: &Peers) {
    let pace = (peers.log_pace)();
    metrics
        .gauge("splitmesh_log_bytes", "This member's commands that are on their way through the log.", pace.taken)
        .gauge("splitmesh_log_window_bytes", "The limit on those.", pace.window)
        .gauge("splitmesh_log_window_full", "1 while commands wait for that limit.", u32::from(pace.is_waited_for))
        .gauge("splitmesh_log_seconds", "How long the quickest of them lately took.", pace.round_trip.as_secs_f64())
        .gauge(
            "splitmesh_log_backlog_seconds",
            "What the slowest member has left to apply, which narrows the limit.",
            pace.backlog.as_secs_f64(),
        );
}

fn traffic_metrics(metrics: &mut Metrics, traffic: &TrafficStatus) {
    let month = [("sent", traffic.this_month.sent_bytes), ("received", traffic.this_month.received_bytes)];
    metrics
        .counter(
            "splitmesh_received_bytes_total",
            "Bytes read from the sockets of links.",
            traffic.since_start.received_bytes,
        )
        .gauges("splitmesh_month_bytes", "Bytes on the links in this calendar month, in UTC.", "direction", month);
    if let Some(budget) = traffic.budget {
        metrics
            .gauge("splitmesh_month_budget_bytes", "The most for both directions together.", budget.limit_bytes)
            .gauge("splitmesh_month_reserve_bytes", "The part kept for urgent mail and upkeep.", budget.reserve_bytes)
            .gauge("splitmesh_month_budget_spent", "1 while only urgent mail moves.", u32::from(traffic.budget_spent));
    }
}

fn store_metrics(metrics: &mut Metrics, store: &StoreStatus) {
    metrics
        .gauge("splitmesh_outbox_messages", "Accepted messages that are not settled.", store.outbox_messages)
        .gauge("splitmesh_outbox_bytes", "Their bodies and keys, as stored.", store.outbox_bytes)
        .gauge(
            "splitmesh_outbox_full",
            "1 while the outbox refuses any sends.",
            u32::from(store.outbox_full || store.outbox_refusal.is_some()),
        )
        .gauge("splitmesh_inbox_messages", "Delivered messages that are not collected.", store.inbox_messages)
        .gauge("splitmesh_inbox_bytes", "Their bodies.", store.inbox_bytes)
        .gauge("splitmesh_history_bytes", "Space in use in the database.", store.history_bytes)
        .gauge("splitmesh_history_limit_bytes", "The limit on that space.", store.history_limit_bytes)
        .counter("splitmesh_history_forgotten_early_total", "Ledgers that it cut short.", store.history_forgotten_early)
        .gauge("splitmesh_disk_free_bytes", "Free space on the store's disk.", store.disk_free_bytes)
        .gauge(
            "splitmesh_disk_full",
            "1 while mail is refused for lack of disk, either way.",
            u32::from(store.lacks_disk()),
        )
        .gauge("splitmesh_disk_failing", "1 while writes to the disk fail.", u32::from(store.write_error.is_some()))
        .counter("splitmesh_commits_total", "Commits in the life of the store.", store.commits);
}
