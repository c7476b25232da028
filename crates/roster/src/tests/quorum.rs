use super::*;
use crate::quorum::Quorum;

/// Up to seven operators, some of them tiny, under the default policy.
fn fleet(rng: &mut fastrand::Rng) -> (Roster, Vec<usize>) {
    let sizes: Vec<usize> =
        (0..rng.u8(2..8)).map(|_| if rng.u8(..3) == 0 { rng.usize(1..5) } else { rng.usize(5..45) }).collect();
    let mut blueprint = Blueprint::uniform(sizes.len() as u16, 45 * sizes.len() as u16, 1);
    blueprint.relays.retain(|relay| usize::from(relay.slot.index) < sizes[usize::from(relay.slot.operator.0)]);
    (Founded::new(&blueprint, Keys::Seeded(1)).unwrap().roster, sizes)
}

fn is_met(quorum: &Quorum, relays: &[usize]) -> bool {
    quorum.is_met_by((0..).map(OperatorId).zip(relays.iter().copied()))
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
            let (split, out) = (rng.u8(..), rng.usize(..sizes.len()));
            let side = |bit| {
                Vec::from_iter((0..sizes.len()).map(|at| if split >> at & 1 == bit { sizes[at] } else { jammers[at] }))
            };
            assert!(!has_plan(&sizes) || !is_met(&quorum, &side(0)) || !is_met(&quorum, &side(1)), "{sizes:?}");

            let up = Vec::from_iter((0..sizes.len()).map(|at| if at == out { 0 } else { sizes[at] }));
            let honest = Vec::from_iter(up.iter().zip(&jammers).map(|(up, jammers)| up.saturating_sub(*jammers)));
            assert!(!has_plan(&up) || is_met(&quorum, &honest), "{sizes:?} without operator {out}");
            outages += usize::from(has_plan(&up));
        }
    }
    assert!(outages > 1000);
}
