//! Has the office ask the relays for the time afresh whenever this machine's clock has gained on the leader's.

use crate::runtime::Mailbox;
use splitmesh_group::Group;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// An ordinary crystal takes hours to gain this.
const MOST_GAIN: Duration = Duration::from_millis(500);

pub async fn run(group: Group, driver: Mailbox) {
    let mut told = group.clock_gain();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if group.clock_gain() > told + MOST_GAIN {
            told = group.clock_gain();
            driver.ask(|office, _, now| office.on_clock_gain(now)).await;
        }
    }
}
