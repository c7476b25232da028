//! What an observer may be told. Free text is withheld unless it is known to hold only offices' names, ids and numbers.
//! The patterns here name every field, so that a new one does not leave before somebody has judged it.

use crate::members::group::GroupStatus;
use crate::types::{Message, RemoteMessage, Status, StoreStatus, WarningCount};
use splitmesh_store::SentRow;

const WITHHELD: &str = "the details are shown only at that office";

/// The kinds of warning that quote no error, token or setting.
const PLAIN_WARNINGS: [&str; 25] = [
    "refused",
    "wrong_relay",
    "standing_down",
    "twin_started",
    "taking_over",
    "muted",
    "junk_flood",
    "relay_shunned",
    "store_replaced",
    "store_rolled_back",
    "outbox_lost",
    "outbox_rolled_back",
    "impersonated",
    "sender_replaced",
    "inbox_rolled_back",
    "recipient_rolled_back",
    "undecodable",
    "stalled",
    "inbox_full",
    "held_mail_dropped",
    "damaged",
    "spares_released",
    "spares_forgotten",
    "lease_lapsed",
    "other_version",
];

fn withheld(text: Option<String>) -> Option<String> {
    text.map(|_| WITHHELD.into())
}

pub fn status(status: Status) -> Status {
    // The state machine, whose word `office` is, never learns a channel's name or a token's.
    let Status {
        name,
        version,
        api,
        api_has_tls,
        certificate_error,
        office,
        store,
        group,
        traffic,
        gateways,
        settings,
        roster_error,
        warnings,
    } = status;
    Status {
        name,
        version,
        api,
        api_has_tls,
        certificate_error: withheld(certificate_error),
        office,
        store: store_status(store),
        group: group.map(|group| GroupStatus { refusal: withheld(group.refusal), ..group }),
        traffic,
        // They have no login, and a failure quotes only the gateway.
        gateways,
        // Headquarters has signed the values, and `why` is in fixed words.
        settings,
        roster_error: withheld(roster_error),
        warnings: warnings.into_iter().map(warning).collect(),
    }
}

fn store_status(store: StoreStatus) -> StoreStatus {
    let StoreStatus {
        outbox_messages: _,
        outbox_bytes: _,
        inbox_messages: _,
        inbox_bytes: _,
        commits: _,
        history_bytes: _,
        history_limit_bytes: _,
        history_forgotten_early: _,
        disk_free_bytes: _,
        disk_full: _,
        no_room_for_inbox: _,
        outbox_full: _,
        write_error,
        disk_refusal,
        outbox_refusal,
    } = store;
    let [write_error, disk_refusal, outbox_refusal] = [write_error, disk_refusal, outbox_refusal].map(withheld);
    StoreStatus { write_error, disk_refusal, outbox_refusal, ..store }
}

fn warning(WarningCount { kind, message, count }: WarningCount) -> WarningCount {
    let message = if PLAIN_WARNINGS.contains(&&*kind) { message } else { format!("{kind}: {WITHHELD}") };
    WarningCount { kind, message, count }
}

/// A rejection's text is as secret as mail, and would show as the message's reason.
pub fn row(mut row: SentRow) -> SentRow {
    row.rejection = None;
    row
}

/// Of a [`row`].
pub fn message(message: Message) -> RemoteMessage {
    let Message {
        id, to, state, reason, maybe_delivered, priority, bytes, bytes_arrived, accepted_at, after_ms, ..
    } = message;
    RemoteMessage { id, to, state, reason, maybe_delivered, priority, bytes, bytes_arrived, accepted_at, after_ms }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_protocol::Warning;

    #[test]
    fn only_the_listed_kinds_of_warning_keep_their_text() {
        assert!(PLAIN_WARNINGS.iter().all(|kind| Warning::KINDS.contains(kind)));
        let told =
            |kind: &str| warning(WarningCount { kind: kind.into(), message: "payroll".into(), count: 1 }).message;
        assert_eq!(told("stalled"), "payroll");
        assert!(
            ["send_refused", "scratch_failed", "of_a_later_version"].iter().all(|kind| !told(kind).contains("payroll"))
        );
    }
}
