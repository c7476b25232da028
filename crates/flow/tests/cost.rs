//! What plans cost, against known figures, a search of every cap, and a second solver.

mod common;

use clarabel::algebra::CscMatrix;
use clarabel::solver::{DefaultSettings, DefaultSolver, IPSolver, NonnegativeConeT, SolverStatus};
use common::*;

/// For 12 equal operators: relays, `z`, and share bytes per message byte bare, with 2 slack, and with a reserve too.
const KNOWN: [(u16, u16, [f64; 3]); 5] = [
    (48, 30, [4.00, 4.80, 7.33]),
    (72, 32, [2.12, 2.25, 2.54]),
    (120, 36, [1.54, 1.58, 1.67]),
    (240, 46, [1.28, 1.29, 1.33]),
    (600, 76, [1.16, 1.16, 1.18]),
];

fn assert_rounds_to(value: f64, known: f64) {
    assert!((value - known).abs() < 0.005_01, "{value} is not {known}");
}

/// The least cost with one share a relay.
fn best_cost(fleet: &[u16]) -> Option<f64> {
    let costs = (1..=*fleet.iter().max()?).filter_map(|cap| {
        let shares: u16 = fleet.iter().map(|&relays| relays.min(cap)).sum();
        Some(f64::from(shares) / f64::from(shares.checked_sub(cap + 32).filter(|&k| k > 0)?))
    });
    costs.min_by(f64::total_cmp)
}

/// A linear program over variables that are not negative, with rows of the form `Σ a·x ≤ b`.
#[derive(Default)]
struct Rows {
    costs: Vec<f64>,
    rows: Vec<(Terms, f64)>,
}

type Terms = Vec<(usize, f64)>;

impl Rows {
    fn variable(&mut self, cost: f64) -> usize {
        self.costs.push(cost);
        self.rows.push((vec![(self.costs.len() - 1, -1.0)], 0.0));
        self.costs.len() - 1
    }

    /// Terms that are at least the sum of the `count` largest of `flows`.
    fn largest(&mut self, count: f64, flows: &[usize]) -> Terms {
        let threshold = self.variable(0.0);
        let mut terms = vec![(threshold, count)];
        for &flow in flows {
            let excess = self.variable(0.0);
            self.rows.push((vec![(flow, 1.0), (threshold, -1.0), (excess, -1.0)], 0.0));
            terms.push((excess, 1.0));
        }
        terms
    }

    fn minimum(&self) -> Option<f64> {
        let (mut rows, mut columns, mut values) = (Vec::new(), Vec::new(), Vec::new());
        for (row, (terms, _)) in self.rows.iter().enumerate() {
            for &(column, value) in terms {
                rows.push(row);
                columns.push(column);
                values.push(value);
            }
        }
        let (height, width) = (self.rows.len(), self.costs.len());
        let matrix = CscMatrix::new_from_triplets(height, width, rows, columns, values);
        let bounds: Vec<f64> = self.rows.iter().map(|row| row.1).collect();
        let settings = DefaultSettings { verbose: false, ..DefaultSettings::default() };
        let (linear, cones) = (CscMatrix::zeros((width, width)), [NonnegativeConeT(height)]);
        let mut solver = DefaultSolver::new(&linear, &self.costs, &matrix, &bounds, &cones, settings).unwrap();
        solver.solve();
        assert!(matches!(solver.solution.status, SolverStatus::Solved | SolverStatus::PrimalInfeasible));
        (solver.solution.status == SolverStatus::Solved).then_some(solver.solution.obj_val)
    }
}

/// Clarabel's optimum for the whole program, with no classes: any flow on each relay, for a message of size 1.
fn fractional_cost(fleet: &[u16], slack: f64) -> Option<f64> {
    let mut rows = Rows::default();
    let z = rows.variable(0.0);
    let flows: Vec<Vec<usize>> =
        fleet.iter().map(|&relays| (0..relays).map(|_| rows.variable(1.0)).collect()).collect();
    let all = flows.concat();
    for own in &flows {
        let outside: Vec<usize> = all.iter().copied().filter(|flow| !own.contains(flow)).collect();
        let seen = rows.largest(26.0, &outside).into_iter().chain(own.iter().map(|&flow| (flow, 1.0)));
        rows.rows.push((seen.chain([(z, -1.0)]).collect(), 0.0));
    }
    let lost = rows.largest(6.0 + slack, &all).into_iter().chain([(z, 1.0)]);
    rows.rows.push((lost.chain(all.iter().map(|&flow| (flow, -1.0))).collect(), -1.0));
    rows.minimum()
}

fn lopsided_fleet(rng: &mut fastrand::Rng, relays: usize) -> Vec<u16> {
    let skew = 1.0 + 3.0 * rng.f64();
    let mut fleet = vec![0; rng.usize(2..25)];
    for _ in 0..relays {
        let operator = (rng.f64().powf(skew) * fleet.len() as f64) as usize;
        fleet[operator] += 1;
    }
    fleet.retain(|&relays| relays > 0);
    fleet
}

#[test]
fn plans_match_the_known_figures() {
    // Large enough to want every relay, and small enough to afford the whole reserve.
    let sizes = [32 << 10, 256 << 10, LARGE, LARGE, 8 << 20];
    for ((relays, z, [bare, with_slack, with_reserve]), payload_len) in KNOWN.into_iter().zip(sizes) {
        let ledger = plan_over(&[relays / 12; 12], payload_len).unwrap();
        assert_eq!((ledger.n(), ledger.z()), (relays, z));
        assert_rounds_to(cost(&ledger), with_reserve);
        assert!(ledger.survives_any_operator(&rules(&[relays / 12; 12])));

        let (n, fragments_with_no_reserve) = (f64::from(relays), f64::from(ledger.k() + relays - ledger.first_wave()));
        assert_rounds_to(n / fragments_with_no_reserve, with_slack);
        assert_rounds_to(n / (fragments_with_no_reserve + 2.0), bare);
    }
}

#[test]
fn a_second_solver_finds_the_known_figures_with_no_classes() {
    for (relays, _, [bare, with_slack, _]) in &KNOWN[..4] {
        assert_rounds_to(fractional_cost(&[relays / 12; 12], 0.0).unwrap(), *bare);
        assert_rounds_to(fractional_cost(&[relays / 12; 12], 2.0).unwrap(), *with_slack);
    }
}

#[test]
fn a_second_solver_agrees_on_which_fleets_have_a_plan_and_on_its_cost() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut refused, mut compared) = (0, 0);
    for _ in 0..60 {
        let relays = rng.usize(30..140);
        let fleet = lopsided_fleet(&mut rng, relays);
        let (plan, optimum) = (plan_over(&fleet, LARGE), fractional_cost(&fleet, 0.0));
        assert_eq!(plan.is_ok(), optimum.is_some(), "{fleet:?}");
        let (Ok(ledger), Some(optimum)) = (plan, optimum) else {
            refused += 1;
            continue;
        };
        assert!(cost(&ledger) > optimum - 1e-4, "{fleet:?}: no safe plan beats the optimum");
        if optimum < 2.5 {
            assert!(cost(&ledger) < optimum * 1.15 * 1.01, "{fleet:?}: {} against {optimum}", cost(&ledger));
            compared += 1;
        }
    }
    assert!(refused > 5 && compared > 10, "{refused} {compared}");
}

#[test]
fn a_large_message_is_within_15_percent_of_the_best_on_lopsided_fleets() {
    let mut rng = fastrand::Rng::with_seed(2);
    let (mut under_two, mut trimmed) = (0, 0);
    for _ in 0..1000 {
        let relays = *rng.choice(&[60, 120, 240, 240, 600]).unwrap();
        let fleet = lopsided_fleet(&mut rng, relays);
        let (plan, best) = (plan_over(&fleet, LARGE), best_cost(&fleet));
        assert_eq!(plan.is_ok(), best.is_some(), "{fleet:?}");
        let (Ok(ledger), Some(best)) = (plan, best) else { continue };
        assert!(cost(&ledger) <= best * 1.15 + 1e-9, "{fleet:?}: {} against {best}", cost(&ledger));
        under_two += usize::from(best < 2.0);
        trimmed += usize::from(!ledger.survives_any_operator(&rules(&fleet)));
    }
    assert!(under_two > 300 && trimmed > 100, "{under_two} {trimmed}");
}

#[test]
fn the_reserve_is_trimmed_before_the_slack_and_only_for_large_messages() {
    let margins = |relays_each, payload_len| {
        let ledger = plan_over(&[relays_each; 12], payload_len).unwrap();
        (ledger.first_wave() - 6 - ledger.z() - ledger.k(), ledger.n() - ledger.first_wave())
    };
    assert_eq!(
        [10, 6, 5, 4, 3].map(|relays_each| margins(relays_each, LARGE)),
        [(2, 10), (2, 4), (2, 0), (1, 0), (0, 0)]
    );
    assert_eq!([6, 5, 4].map(|relays_each| margins(relays_each, 4096)), [(2, 6), (2, 5), (2, 4)]);
}
