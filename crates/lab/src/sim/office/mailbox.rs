//! A mailbox that cheats. It always says that it holds a parcel, whatever it does with it.

use super::{Issuer, OfficeNode};
use crate::sim::context::Context;
use splitmesh_protocol::store::{Command, Draft, Handling};
use splitmesh_protocol::wire::Address;
use splitmesh_roster::OfficeId;

/// Copies of the parcels that have passed through, which no rollback takes away.
#[derive(Default)]
pub struct Hoard(Vec<Draft>);

impl Hoard {
    /// Keeps a copy of a parcel that is about to be stored, and with the given chance drops it or alters it.
    pub fn tamper(&mut self, context: &mut Context, command: &mut Command, chance: f64) {
        let Command::TakeParcel { handling, .. } = command else { return };
        let Handling::Forward(draft, _, labels) = handling else { return };
        self.0.push(Draft::clone(draft));
        if context.random.f64() >= chance {
            return;
        }
        if context.random.u8(..4) == 0 {
            let mut bytes = draft.content.body.to_vec();
            let at = context.random.usize(..bytes.len());
            bytes[at] ^= 1 << context.random.u8(..8);
            (draft.content.body, *labels) = (bytes.into(), Default::default());
            context.count("parcel altered by its mailbox");
        } else {
            *handling = Handling::Opened;
            context.count("parcel kept back by its mailbox");
        }
    }
}

impl OfficeNode {
    pub fn hoarded(&self) -> impl Iterator<Item = &[u8]> {
        self.hoard.0.iter().map(|draft| &draft.content.body[..])
    }

    /// Left to choose, it most often takes a recent parcel, and now and then sends it back to the office that made it.
    pub fn replay_parcel(&mut self, context: &mut Context, nth: Option<usize>) {
        let (Some(process), hoard @ [_, ..]) = (&mut self.process, &self.hoard.0[..]) else { return };
        let among = if context.random.bool() { hoard.len().min(4) } else { hoard.len() };
        let mut draft = hoard[nth.unwrap_or(hoard.len() - 1 - context.random.usize(..among))].clone();
        if let Some(Address { from, to }) =
            Address::of(&draft.content.body).filter(|_| nth.is_none() && context.random.u8(..8) == 0)
        {
            let swapped = [to, from].map(|OfficeId(id)| id.to_le_bytes());
            draft.content.body = [swapped.as_flattened(), &draft.content.body[size_of_val(&swapped)..]].concat().into();
            draft.to = from;
        }
        context.count("parcel replayed by its mailbox");
        process.issue(Issuer::Client, Command::Deposit(draft.to, vec![(draft, None)]));
    }
}
