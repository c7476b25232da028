//! Asks an operator's relays which of them are gone, and swaps roster updates with each.

use crate::parallel;
use anyhow::{Result, bail};
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_protocol::wire::Frame;
use splitmesh_roster::{Applied, Identity, PublicKey, RelayEntry, Roster, Signer, Update};
use std::time::Duration;

const CALL_TIME: Duration = Duration::from_secs(5);
const CALLS_AT_ONCE: usize = 64;
/// A relay may be a jammer, so these bound what it can cost.
const LONGEST_REPLY: u64 = 16 << 20;
const MOST_BAD_UPDATES: usize = 64;

type Call = splitmesh_node::net::Call<2>;

pub struct Roll {
    pub absent: Vec<PublicKey>,
    /// Whether enough relays have a quorum for any to be found absent.
    pub can_judge: bool,
    /// From each relay, unchecked.
    updates: Vec<Vec<Update>>,
}

impl Roll {
    /// Says whether any update was new.
    pub fn refresh(&self, roster: &mut Roster) -> bool {
        let mut has_news = false;
        for updates in &self.updates {
            let outcomes = updates.iter().map(|update| roster.apply(update));
            let outcomes = outcomes.inspect(|outcome| has_news |= matches!(outcome, Ok(Applied::New)));
            outcomes.filter_map(Result::err).filter(|error| !error.is_outdated()).take(MOST_BAD_UPDATES).for_each(drop);
        }
        has_news
    }
}

/// From a relay that has proved its key.
#[derive(Default)]
struct Reply {
    /// `None` unless it has a quorum.
    in_touch: Option<Vec<u16>>,
    updates: Vec<Update>,
}

/// A relay is absent if it does not answer, and most of the operator's relays have a quorum and miss it too. So neither a
/// cut around the caller nor a side with no quorum makes any absent, and a few liars can neither add nor hide one.
pub fn call(identity: &Identity, roster: &Roster, operator: OperatorId) -> Roll {
    let relays = Vec::from_iter(roster.relays().filter(|(slot, _)| slot.operator == operator));
    let ask = |(_, relay): &(Slot, &RelayEntry)| {
        let call = relay.addresses().find_map(|address| Call::dial(identity, address, relay.key, CALL_TIME).ok())?;
        Some(exchange(call, roster, operator).unwrap_or_default())
    };
    let replies = parallel::map(&relays, CALLS_AT_ONCE, ask);
    let witnesses = || replies.iter().flatten().filter_map(|reply| reply.in_touch.as_ref());
    let is_most = |count: usize| 2 * count > relays.len();
    let is_missed = |slot: &Slot| is_most(witnesses().filter(|in_touch| !in_touch.contains(&slot.index)).count());
    let absent = relays.iter().zip(&replies).filter(|((slot, _), reply)| reply.is_none() && is_missed(slot));
    Roll {
        absent: absent.map(|((_, relay), _)| relay.key).collect(),
        can_judge: is_most(witnesses().count()),
        updates: replies.into_iter().flatten().map(|reply| reply.updates).collect(),
    }
}

/// A relay begins by asking whoever is no member for updates.
fn exchange(mut call: Call, roster: &Roster, operator: OperatorId) -> Result<Reply> {
    let (mut updates, mut room) = (Vec::new(), LONGEST_REPLY);
    loop {
        let bytes = call.receive(room)?;
        room -= bytes.len() as u64;
        match Frame::parse(&bytes)? {
            Frame::Sync { versions, .. } => {
                let is_ours = |update: &Update| [Signer::Root, Signer::Operator(operator)].contains(&update.signer());
                for update in roster.updates_since(&versions).into_iter().filter(is_ours) {
                    call.send(&Frame::Update(Box::new(update)).encode())?;
                }
                call.send(&Frame::RollCall(roster.versions_answering(&versions)).encode())?;
            }
            Frame::Update(update) => updates.push(*update),
            Frame::Roll { has_quorum, in_touch } => {
                return Ok(Reply { in_touch: has_quorum.then_some(in_touch), updates });
            }
            _ => bail!("the relay does not take this key for its operator's"),
        }
    }
}
