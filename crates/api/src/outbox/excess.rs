//! Tells the office which parts of the outbox have outgrown their limits. Only the API knows those of the tokens.

use crate::Api;
use crate::access::payer_for;
use splitmesh_protocol::store::{Account, Excess, Footprint};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const PAUSE: Duration = Duration::from_millis(20);
/// Each word wakes all of the office's conversations.
const SHORTEST_EXCESS: Duration = Duration::from_millis(250);
/// The office erases keys a batch at a time, and a member's is made anew when it rejoins the others.
const REMIND_EVERY: Duration = Duration::from_secs(5);

pub async fn watch(api: Arc<Api>) {
    let (office, mut limits) = (&api.office, TokenLimits::default());
    let (mut footprints, mut told, mut told_at) =
        (office.signals.footprint.subscribe(), Excess::default(), Instant::now());
    loop {
        let (footprint, limit) = (footprints.borrow_and_update().clone(), office.outbox_room.limits(office).bytes);
        limits.cover(&api, &footprint);
        let excess = footprint.excess(limit, office.outbox_room.spares_give_way(), |account| limits.of(account, limit));
        if excess != told || excess != Excess::default() && told_at.elapsed() >= REMIND_EVERY {
            (told, told_at) = (excess.clone(), Instant::now());
            let _ = office.ask(|office, _, _| office.set_excess(excess)).await;
            if told != Excess::default() {
                sleep(SHORTEST_EXCESS).await;
            }
        }
        let looked_at = Instant::now();
        let longest = if told == Excess::default() { Duration::MAX } else { REMIND_EVERY };
        let _ = timeout(longest, footprints.changed()).await;
        if let Some(rest) = PAUSE.checked_sub(looked_at.elapsed()) {
            sleep(rest).await;
        }
    }
}

/// Of the accounts that have mail. A token's limit stays as it is while the office runs.
#[derive(Default)]
struct TokenLimits(BTreeMap<Account, Option<u64>>);

impl TokenLimits {
    fn cover(&mut self, api: &Api, footprint: &Footprint) {
        let of_tokens = || footprint.accounts.keys().filter(|account| **account > Account::MAILBOX);
        if of_tokens().any(|account| !self.0.contains_key(account))
            && let Ok(tokens) = api.tokens.all()
        {
            let payers = tokens.flatten().map(|token| payer_for(&token)).map(|it| (it.account, it.limit_bytes));
            self.0 = of_tokens().map(|account| (*account, None)).collect();
            self.0.extend(payers);
        }
    }

    fn of(&self, account: Account, outbox_limit: u64) -> u64 {
        self.0.get(&account).map_or(u64::MAX, |own| own.unwrap_or(outbox_limit / 2))
    }
}
