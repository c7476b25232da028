use super::*;
use crate::quorum::Quorum;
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
fn is_met(quorum: &Quorum, honest: &[usize], jammers: &[usize]) -> bool {
    quorum.is_met_by((0..).map(OperatorId).zip(honest.iter().zip(jammers)).flat_map(|(id, (honest, jammers))| {
        let votes = quorum.votes_on_side(id, honest + jammers);
        repeat_n((id, votes), *honest).chain(repeat_n((id, usize::MAX), *jammers))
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
            let have_both = is_met(&quorum, &near, &jammers) && is_met(&quorum, &far, &jammers);
            assert!(!has_plan(&sizes) || !have_both, "{near:?} and {far:?}, with jammers {jammers:?}");

            let out = rng.usize(..sizes.len());
            let up = Vec::from_iter((0..sizes.len()).map(|at| if at == out { 0 } else { sizes[at] }));
            let honest = Vec::from_iter(up.iter().zip(&jammers).map(|(up, jammers)| up.saturating_sub(*jammers)));
            assert!(
                !has_plan(&up) || is_met(&quorum, &honest, &vec![0; sizes.len()]),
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
    let has_quorum = |side: &[usize], added: usize| {
        let size = |at: usize| near[at] + far[at] + jammers[at] + if at == 0 { added } else { 0 };
        let mut blueprint = Blueprint::uniform(near.len() as u16, 55 * near.len() as u16, 1);
        blueprint.relays.retain(|relay| usize::from(relay.slot.index) < size(relay.slot.operator.0.into()));
        let side = [&[side[0] + added], &side[1..]].concat();
        is_met(&Quorum::of(&Founded::new(&blueprint, Keys::Seeded(1)).unwrap().roster), &side, &jammers)
    };
    has_quorum(near, 1) && has_quorum(far, 0)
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

/// An open bug: with that relay, an operator has at most 5 votes where it had 6.
#[test]
#[should_panic(expected = "two quorums")]
fn one_more_relay_and_jammers_on_both_sides_make_no_second_quorum() {
    let (near, far) = ([3, 3, 3, 3, 0, 0, 0, 0], [0, 0, 0, 0, 1, 20, 20, 15]);
    assert!(!one_more_relay_leaves_two_quorums(&near, &far, 5), "two quorums");
}
