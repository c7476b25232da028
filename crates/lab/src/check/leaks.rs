//! Promise 3 beyond counting shares: what the bytes that relays saw give away.

use super::{Promise, Verdict};
use crate::record::{Observed, ShareBytes, SharingRef, Stock};
use crate::tap::SampleKind;
use crate::workload::Workload;
use rustc_hash::FxHashMap;

/// A shorter name would turn up in random bytes by chance.
const SHORTEST_NAME: usize = 6;
/// How many bytes at each end of a control frame are judged place by place.
const PLACES: usize = 256;

pub fn check(workload: &Workload, observed: &Observed, verdict: &mut Verdict) {
    check_shares(observed, verdict);
    check_stock(observed.stock(), verdict);
    for name in workload.channels.iter().filter(|name| name.len() >= SHORTEST_NAME) {
        if observed.samples().iter().any(|sample| sample.bytes.windows(name.len()).any(|it| it == name.as_bytes())) {
            verdict.breach(Promise::Secrecy, format!("a relay could read the channel name {name:?}"));
        }
    }
    if let Some(detail) = pattern_in_control_frames(observed) {
        verdict.breach(Promise::Secrecy, detail);
    }
}

fn check_shares(observed: &Observed, verdict: &mut Verdict) {
    let id = |sharing: SharingRef| &observed.sharings()[sharing.0 as usize].id;
    let place = |bytes: &ShareBytes| (bytes.sharing, bytes.index, bytes.stripe, bytes.stocked);
    let mut all = observed.share_bytes().to_vec();
    all.sort_unstable();
    all.dedup();
    let mut heads = FxHashMap::default();
    for versions in all.chunk_by(|a, b| place(a) == place(b)) {
        let ShareBytes { sharing, index, head, .. } = versions[0];
        if versions.len() > 1 {
            verdict.breach(Promise::Secrecy, format!("share {index} of {} changed its bytes", id(sharing)));
        }
        if let Some(other) = head.and_then(|head| heads.insert(head, sharing)) {
            verdict.breach(Promise::Secrecy, format!("{} uses key that {} has used", id(sharing), id(other)));
        }
    }
}

fn check_stock(stock: &Stock, verdict: &mut Verdict) {
    let mut spendings: Vec<_> = stock.spendings.iter().collect();
    spendings.sort_by_key(|spending| (spending.stock(), spending.start));
    for [earlier, later] in spendings.array_windows() {
        if earlier.stock() == later.stock() && later.start < earlier.end() && earlier.id != later.id {
            verdict.breach(Promise::Secrecy, format!("{} spends stock that {} has spent", later.id, earlier.id));
        }
    }
    let mut heads = FxHashMap::default();
    for (seen, _) in &stock.rows {
        let place = (seen.stock, seen.start, seen.row);
        if seen.head.and_then(|head| heads.insert(head, place)).is_some_and(|other| other != place) {
            verdict.breach(Promise::Secrecy, format!("the same bytes served twice as stock, once as {place:?}"));
        }
    }
}

/// After the byte that gives its kind, a control frame must pass for random. A name, a time or a length in the clear
/// makes some value too common at some place, or among all the bytes.
fn pattern_in_control_frames(observed: &Observed) -> Option<String> {
    let control = observed.samples().iter().filter(|sample| sample.kind == SampleKind::Control);
    let mut frames: Vec<&[u8]> = control.filter_map(|sample| sample.bytes.get(1..)).collect();
    frames.sort_unstable();
    frames.dedup();
    let at_place = |place: usize| {
        let from_start = too_common(frames.iter().filter_map(|frame| frame.get(place)));
        let from_end = || too_common(frames.iter().filter_map(|frame| frame.iter().nth_back(place)));
        Some(format!("{}, {} bytes from one end", from_start.or_else(from_end)?, place + 1))
    };
    let pattern = (0..PLACES).find_map(at_place).or_else(|| too_common(frames.iter().copied().flatten()))?;
    Some(format!("control frames show something in the clear: {pattern}"))
}

/// Random bytes cross this bound less than once in 10^12 tries.
fn too_common<'a>(bytes: impl Iterator<Item = &'a u8>) -> Option<String> {
    let mut counts = [0_u32; 256];
    bytes.for_each(|&byte| counts[usize::from(byte)] += 1);
    let (all, (most, value)) = (counts.iter().sum::<u32>(), counts.into_iter().zip(0_u32..).max()?);
    let expected = f64::from(all) / 256.0;
    (f64::from(most) > expected + 8.0 * expected.sqrt() + 12.0)
        .then(|| format!("{most} of {all} bytes are {value:#04x}"))
}
