use super::*;
use crate::voting::electorate::{Electorate, Voters};
use crate::voting::quorum::{Bounds, Lead};
use crate::voting::quorum::{Quorum, UNOPPOSED};
use std::collections::BTreeMap;
use std::iter::repeat_n;

/// Up to seven operators, some of them tiny, under the default policy.
fn fleet(rng: &mut fastrand::Rng) -> (Roster, Vec<usize>) {
    let sizes: Vec<usize> =
        (0..rng.u8(2..8)).map(|_| if rng.u8(..3) == 0 { rng.usize(1..5) } else { rng.usize(5..45) }).collect();
    let mut blueprint = Blueprint::uniform(sizes.len() as u16, 45 * sizes.len() as u16, 1);
    blueprint.relays.retain(|relay| usize::from(relay.slot.index) < sizes[usize::from(relay.slot.operator.0)]);
    (Founded::new(&blueprint, Keys::Seeded(1)).unwrap().roster, sizes)
}

/// Jammers are in touch with the side, and claim every vote.
fn is_met(quorum: &Quorum, sizes: &[usize], honest: &[usize], jammers: &[usize]) -> bool {
    quorum.is_met_by((0..).map(OperatorId).zip(honest.iter().zip(jammers)).flat_map(|(id, (honest, jammers))| {
        let lead = 2 * (honest + jammers) as i16 - sizes[usize::from(id.0)] as i16;
        repeat_n((id, lead), *honest).chain(repeat_n((id, UNOPPOSED), *jammers))
    }))
}

#[test]
fn no_split_has_a_quorum_on_both_sides_and_no_outage_that_leaves_a_plan_has_none() {
    let (mut rng, mut outages) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..40 {
        let (roster, sizes) = fleet(&mut rng);
        let (quorum, policy) = (Quorum::of(&roster), roster.rules().policy);
        let has_plan =
            |relays: &[usize]| relays.iter().sum::<usize>() - relays.iter().max().unwrap() >= policy.lanes_needed();
        for _ in 0..200 {
            let mut jammers = vec![0; sizes.len()];
            for _ in 0..policy.jammers {
                let at = rng.usize(..sizes.len());
                jammers[at] = sizes[at].min(jammers[at] + 1);
            }
            // An operator is on one side, or cut anywhere, or cut near its middle.
            let cut = |(size, jammers): (&usize, &usize)| {
                let honest = size - jammers;
                let near = [0, honest, rng.usize(..=honest), honest.min(honest / 2 + rng.usize(..2))][rng.usize(..4)];
                (near, honest - near)
            };
            let (near, far): (Vec<_>, Vec<_>) = sizes.iter().zip(&jammers).map(cut).unzip();
            let have_both = is_met(&quorum, &sizes, &near, &jammers) && is_met(&quorum, &sizes, &far, &jammers);
            assert!(!has_plan(&sizes) || !have_both, "{near:?} and {far:?}, with jammers {jammers:?}");

            let out = rng.usize(..sizes.len());
            let up = Vec::from_iter((0..sizes.len()).map(|at| if at == out { 0 } else { sizes[at] }));
            let honest = Vec::from_iter(up.iter().zip(&jammers).map(|(up, jammers)| up.saturating_sub(*jammers)));
            assert!(
                !has_plan(&up) || is_met(&quorum, &sizes, &honest, &vec![0; sizes.len()]),
                "{sizes:?} without operator {out}"
            );
            outages += usize::from(has_plan(&up));
        }
    }
    assert!(outages > 1000);
}

/// Whether both sides of a split have a quorum once the first operator has added a relay on the near side. The last has
/// the jammers, which are on both.
fn one_more_relay_leaves_two_quorums(near: &[usize], far: &[usize], jammers: usize) -> bool {
    let jammers = [vec![0; near.len() - 1], vec![jammers]].concat();
    let sizes = Vec::from_iter((0..near.len()).map(|at| near[at] + far[at] + jammers[at]));
    let mut blueprint = Blueprint::uniform(near.len() as u16, 55 * near.len() as u16, 1);
    let added = blueprint.relays[sizes[0] * near.len()].clone();
    blueprint.relays.retain(|relay| usize::from(relay.slot.index) < sizes[usize::from(relay.slot.operator.0)]);
    let mut net = Founded::new(&blueprint, Keys::Seeded(1)).unwrap();
    let (of_far, settled) = (Quorum::of(&net.roster), Voters::of(&net.roster));
    net.enrol_relay(&added).unwrap();
    let of_near = Electorate::new(&net.roster, Some(settled));
    let grown = |counts: &[usize]| [&[counts[0] + 1], &counts[1..]].concat();
    is_met(of_near.quorum(), &grown(&sizes), &grown(near), &jammers) && is_met(&of_far, &sizes, far, &jammers)
}

#[test]
fn the_62nd_relay_gives_the_smaller_side_of_a_split_no_quorum() {
    let (near, far) = ([2, 3, 2, 2, 2, 2, 2, 2, 0, 0, 0, 0], [0, 0, 0, 0, 0, 0, 0, 0, 11, 11, 11, 11]);
    assert!(!one_more_relay_leaves_two_quorums(&near, &far, 0));
}

#[test]
fn one_more_relay_in_an_uneven_fleet_makes_no_second_quorum() {
    let (near, far) = ([3, 3, 0, 1, 0, 4, 0, 4, 1], [0, 1, 55, 0, 36, 0, 1, 0, 0]);
    assert!(!one_more_relay_leaves_two_quorums(&near, &far, 0));
}

/// With that relay, an operator has at most 5 votes where it had 6.
#[test]
fn one_more_relay_and_jammers_on_both_sides_make_no_second_quorum() {
    let (near, far) = ([3, 3, 3, 3, 0, 0, 0, 0], [0, 0, 0, 0, 1, 20, 20, 15]);
    assert!(!one_more_relay_leaves_two_quorums(&near, &far, 5), "two quorums");
}

#[test]
fn a_quorum_of_a_changing_fleet_is_one_of_each_fleet_within_its_bounds() {
    let (mut rng, mut met) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..20_000 {
        let (jammers, largest) = (Bounds::exactly(rng.usize(..4)), rng.usize(2..9));
        let (mut sizes, mut claims) = (BTreeMap::new(), Vec::new());
        for id in (0..rng.u16(2..6)).map(OperatorId) {
            let most = rng.usize(1..=largest);
            let least = most - rng.usize(..=most.min(2));
            let with = least - rng.usize(..=least.min(1));
            sizes.insert(id, Bounds { least, most });
            claims.extend(std::iter::repeat_n((id, (2 * with) as Lead - most as Lead), with));
        }
        let is_met = Quorum::within(sizes.clone(), jammers).is_met_by(claims.clone());
        for _ in (0..20).filter(|_| is_met) {
            let fleet =
                BTreeMap::from_iter(sizes.iter().map(|(id, it)| (*id, Bounds::exactly(rng.usize(it.least..=it.most)))));
            let least_true =
                |(id, lead): &(OperatorId, Lead)| (*id, lead + (fleet[id].most as Lead + lead).rem_euclid(2));
            assert!(
                Quorum::within(fleet.clone(), jammers).is_met_by(claims.iter().map(least_true)),
                "{sizes:?} {fleet:?}"
            );
            met += 1;
        }
    }
    assert!(met > 10_000, "{met}");
}
