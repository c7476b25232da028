//! Once faults have stopped, mail for an office with a mailbox must settle though the two are never on together.

use super::discard_what_cannot_heal;
use crate::check::Promise;
use crate::sim::Sim;
use crate::workload::{Action, Node, Target};
use anyhow::Result;
use splitmesh_protocol::store::Outgoing;
use std::time::Duration;

const PAIR: [usize; 2] = [0, 1];
const SHIFT: Duration = Duration::from_secs(180);
/// Each is a shift of both offices. It takes one to find a gap, one to fill it and one for the receipt, and that can
/// come up once for lost mail, once for a proof of order and once for damage.
const DAYS: usize = 9;

pub fn settle_apart(sim: &mut Sim, members: &[usize]) -> Result<()> {
    let target = |office| Target::Node(Node::Office(office));
    PAIR.into_iter().try_for_each(|office| sim.act(Action::Stop(target(office))))?;
    let mut days = 0;
    while days < 2 || days < DAYS && first_unsettled(sim).is_some() {
        for office in PAIR {
            sim.act(Action::Start(target(office)))?;
            sim.run_for(SHIFT);
            discard_what_cannot_heal(sim, members);
            // A thin link may need longer for all that there is.
            sim.run_until(10 * SHIFT, |sim| !has_parcels_under_way(sim, office));
            sim.run_for(SHIFT / 10);
            sim.act(Action::Stop(target(office)))?;
        }
        days += 1;
    }
    match first_unsettled(sim) {
        Some(stuck) => sim.checker.breach(Promise::ExactlyOnce, format_args!("{stuck:x?} never settled by mailbox")),
        None => {
            sim.checker.count(if days > 3 { "settled apart in over 3 days" } else { "settled apart within 3 days" })
        }
    }
    PAIR.into_iter().try_for_each(|office| sim.act(Action::Start(target(office))))
}

fn has_parcels_under_way(sim: &Sim, office: usize) -> bool {
    let mut all =
        (0..sim.offices()).filter(|from| *from == office || !PAIR.contains(from)).flat_map(|from| sim.unsettled(from));
    all.any(|sent| {
        sent.stream.is_of_parcels()
            && [sent.id.from, sent.id.to]
                .iter()
                .all(|end| end.0 as usize == office || !PAIR.contains(&(end.0 as usize)))
    })
}

fn first_unsettled(sim: &Sim) -> Option<Outgoing> {
    let has_mailbox = |office: usize| PAIR.contains(&office) && sim.office_node(office).config.mailbox.is_some();
    let mut all = PAIR.into_iter().flat_map(|from| sim.unsettled(from));
    all.find(|sent| !sent.stream.is_of_parcels() && has_mailbox(sent.id.to.0 as usize))
}
