//! A ledger from a damaged disk: if it passes the check, what its permit clears is within the cap.
#![no_main]

use splitmesh_flow::{Lane, Ledger, Operator, OperatorId, Policy, Rules, Slot};
use std::collections::BTreeSet;

const OPERATORS: u16 = 6;
const SLOTS: u16 = 4;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((&choice, bytes)) = bytes.split_first() else { return };
    let Ok(ledger) = postcard::from_bytes::<Ledger>(bytes) else { return };
    let policy = Policy { spies: u16::from(choice & 1), jammers: u16::from(choice >> 1 & 1) };
    let owners = 1 + u16::from(choice >> 2) % OPERATORS;
    let operator = |id| (OperatorId(id), Operator { owner: OperatorId(id % owners), slots: SLOTS });
    let rules = Rules { policy, operators: (0..OPERATORS).map(operator).collect(), ..Rules::default() };
    let Ok(checked) = ledger.check(&rules) else { return };
    let permit = checked.written_as(0).synced(0).unwrap();
    let ledger = permit.ledger();

    let listed = (0..OPERATORS).flat_map(|id| (0..SLOTS).map(move |index| Slot { operator: OperatorId(id), index }));
    let slots: BTreeSet<Slot> = listed.chain(ledger.lanes().iter().flat_map(|lane| lane.slots())).collect();
    let mut seen = vec![BTreeSet::new(); usize::from(owners)];
    for first in slots {
        let cleared = |index: &u16| permit.clear(*index, Lane { first, second: None }).is_some();
        let shares: Vec<u16> = (0..=ledger.n()).filter(cleared).collect();
        assert!(shares.len() <= 1, "one slot may see two shares");
        seen[usize::from(rules.owner(first.operator).0)].extend(shares);
    }
    let worst = seen.iter().map(BTreeSet::len).max().unwrap() + policy.coalition_relays();
    assert!(worst <= usize::from(ledger.z()));
    assert_eq!(usize::from(ledger.exposure(&rules).worst_coalition), worst);
    assert!(ledger.first_wave() - policy.jammers >= ledger.z() + ledger.k());
});
