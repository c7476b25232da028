//! What an office tells its peers of its links.

use super::Bits;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Serialize};
use splitmesh_flow::{OperatorId, Slot};

/// Where an office can be reached.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct LinkReport {
    #[n(0)]
    pub version: u32,
    /// By operator.
    #[cbor(n(1), encode_with = "encode_slots", decode_with = "decode_slots")]
    pub slots: Vec<(OperatorId, Bits)>,
    /// One-way delay in milliseconds to the relays of each site.
    #[n(2)]
    pub site_delays: Vec<(u16, u16)>,
    #[n(3)]
    pub downlink_kbit_s: Option<u32>,
    /// The office is still linking, and will send a fuller report.
    #[cbor(n(4), default)]
    pub is_partial: bool,
    /// It has lost links that it wants, and they may come back.
    #[cbor(n(5), default)]
    pub is_short: bool,
    /// The packets in a thousand that its access link loses, if that is enough to plan for.
    #[n(6)]
    pub loss_per_mille: Option<u8>,
}

impl LinkReport {
    pub const MAX_SITES: usize = 64;

    /// A report from a peer must pass this before it is used.
    pub fn is_within_limits(&self) -> bool {
        self.site_delays.len() <= Self::MAX_SITES && self.slots.is_sorted_by(|a, b| a.0 < b.0)
    }

    /// The delay to the nearest site.
    pub fn nearest(&self) -> crate::Time {
        crate::Time::from_millis(self.site_delays.iter().map(|(_, delay)| u64::from(*delay)).min().unwrap_or(0))
    }

    /// The delay to the farthest site.
    pub fn farthest(&self) -> crate::Time {
        crate::Time::from_millis(self.site_delays.iter().map(|(_, delay)| u64::from(*delay)).max().unwrap_or(0))
    }

    /// `slots` must be in order.
    pub fn listing(slots: impl Iterator<Item = Slot>) -> Vec<(OperatorId, Bits)> {
        let mut listing: Vec<(OperatorId, Bits)> = Vec::new();
        for slot in slots {
            match listing.last_mut() {
                Some((operator, bits)) if *operator == slot.operator => bits.insert(slot.index),
                _ => listing.push((slot.operator, Bits::from_iter([slot.index]))),
            }
        }
        listing
    }

    pub fn has(&self, slot: Slot) -> bool {
        let found = self.slots.binary_search_by_key(&slot.operator, |(operator, _)| *operator);
        found.is_ok_and(|at| self.slots[at].1.contains(slot.index))
    }

    pub fn delay_to(&self, site: u16) -> Option<u16> {
        self.site_delays.iter().find(|(listed, _)| *listed == site).map(|(_, delay)| *delay)
    }
}

pub(super) fn encode_slots<C, W: encode::Write>(
    slots: &[(OperatorId, Bits)],
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), encode::Error<W::Error>> {
    encoder.encode(encode::MapIter::new(slots.iter().map(|(operator, bits)| (operator.0, bits))))?.ok()
}

pub(super) fn decode_slots<C>(decoder: &mut Decoder, _: &mut C) -> Result<Vec<(OperatorId, Bits)>, decode::Error> {
    decoder.map_iter()?.map(|entry| entry.map(|(operator, bits)| (OperatorId(operator), bits))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_survives_the_wire_and_a_field_from_a_newer_node() {
        let slots = LinkReport::listing(
            [(1, 0), (1, 9), (4, 2)].map(|(id, index)| Slot { operator: OperatorId(id), index }).into_iter(),
        );
        let report = LinkReport {
            version: 3,
            slots,
            site_delays: vec![(7, 40)],
            downlink_kbit_s: Some(256),
            is_partial: true,
            is_short: true,
            loss_per_mille: None,
        };
        let mut bytes = minicbor::to_vec(&report).unwrap();
        assert_eq!(minicbor::decode::<LinkReport>(&bytes).unwrap(), report);
        bytes[0] += 1;
        minicbor::Encoder::new(&mut bytes).u8(99).unwrap().str("newer").unwrap();
        assert_eq!(minicbor::decode::<LinkReport>(&bytes).unwrap(), report);
    }
}
