//! How much of a message a coalition can see, over all its pieces, rescues and sealed copies, and by the rules of today.

use crate::Api;
use crate::admin::roster::operator_name;
use crate::types::{ExposureView, OperatorShares, SharingView};
use splitmesh_flow::{Exposure, SharingKind};
use splitmesh_roster::Roster;
use splitmesh_store::{Error, Result, SentRow};
use std::collections::BTreeMap;

/// If a ledger cannot be read, and no other member may have it, it has only the figures stored with the first key.
pub fn of_message(api: &Api, row: &SentRow) -> Result<Option<ExposureView>> {
    let [direct, sealed] = match api.office.reader().all_ledgers(row) {
        Err(error @ Error::Unavailable(_)) => return Err(error),
        ledgers => ledgers.unwrap_or_default(),
    };
    if direct.is_empty() && (row.exposure.is_some() || sealed.is_empty()) {
        return Ok(as_keyed(api, row));
    }
    let roster = api.office.roster();
    let sharings =
        Vec::from_iter(direct.iter().chain(&sealed).map(|it| (it.shape.kind(), it.ledger.exposure(roster.rules()))));
    Ok(view(&sharings, &roster).map(|view| ExposureView { sealed: sealed.len() as u32, ..view }))
}

/// For the row's first sharing alone, by the rules of that time.
pub fn as_keyed(api: &Api, row: &SentRow) -> Option<ExposureView> {
    let first = view(&[(SharingKind::default(), row.exposure.clone()?)], &api.office.roster())?;
    // The row does not say its kind.
    Some(ExposureView { kind: None, sharings: Vec::new(), ..first })
}

/// The first sharing stands for all, unless another is further past its cap.
fn view(sharings: &[(SharingKind, Exposure)], roster: &Roster) -> Option<ExposureView> {
    let (_, worst) = sharings.iter().rev().max_by_key(|(_, it)| it.worst_coalition.saturating_sub(it.z))?;
    let (mut most, mut alike) = (BTreeMap::<_, u16>::new(), BTreeMap::<_, u32>::new());
    for (kind, Exposure { z, k, worst_coalition, by_operator }) in sharings {
        *alike.entry((*z, *k, *worst_coalition, *kind)).or_default() += 1;
        for &(operator, shares) in by_operator {
            most.entry(operator).and_modify(|most| *most = shares.max(*most)).or_insert(shares);
        }
    }
    let named = |(id, shares)| OperatorShares { operator: operator_name(roster, id), shares };
    let counted = |((z, k, worst_coalition, kind), count)| SharingView { kind, z, k, worst_coalition, count };
    Some(ExposureView {
        kind: sharings.iter().map(|(kind, _)| *kind).max(),
        z: worst.z,
        k: worst.k,
        worst_coalition: worst.worst_coalition,
        by_operator: most.into_iter().map(named).collect(),
        sharings: alike.into_iter().map(counted).collect(),
        sealed: 0,
    })
}
