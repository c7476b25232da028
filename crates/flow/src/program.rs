//! The linear program: how many shares each class of lanes carries.
//!
//! It counts in shares. A relay carries one at most, so the 26 busiest relays see 26 and the 6 busiest lose 6, and the
//! sums over the largest flows are constants. With `x` the shares on a class and `cap` those on the largest owner:
//!
//! ```text
//! minimise   cap + Σ cost · x                each share less on the largest owner is one more fragment of message
//! secrecy    Σ x touching o ≤ cap            for every owner o; z = cap + spies + jammers
//! decoding   Σ x ≥ first wave                k = first wave − jammers − slack − z
//! reserve    Σ x − cap ≥ first wave − short  still a first wave without the largest owner
//! delay      Σ x within the horizon ≥ timely   stock is there already, and is not counted
//! stock      x = the lanes in the class      for each class that has stock
//! capacity   0 ≤ x ≤ the lanes in the class
//! ```

use microlp::{ComparisonOp, OptimizationDirection, Problem, Solution, SolveOptions, Variable};

/// Costs of a share, as parts of one fragment of message. They are small, so they choose among plans with the same `k`.
const SHARE_COST: f64 = 0.000_4;
const SECOND_RELAY_COST: f64 = 0.000_15;
const LATE_COST: f64 = 0.000_2;

/// Lanes that are alike to the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Class {
    /// The owners of the first and the last relay.
    pub owners: [u16; 2],
    /// It has no stock.
    pub fresh: bool,
    /// Beyond the horizon.
    pub late: bool,
    pub two_relays: bool,
    pub lanes: u16,
}

impl Class {
    fn cost(&self) -> f64 {
        SHARE_COST + LATE_COST * f64::from(self.late) + SECOND_RELAY_COST * f64::from(self.two_relays)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Program {
    pub first_wave: usize,
    pub timely: usize,
    pub reserve_short_by: Option<usize>,
    /// A cap under which whole shares are known to fit.
    pub highest_cap: usize,
    pub lowest_cap: usize,
    pub classes: Vec<Class>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flow {
    pub cap: usize,
    /// By class.
    pub shares: Vec<u16>,
}

struct Model {
    problem: Problem,
    cap: Variable,
    shares: Vec<Variable>,
}

impl Program {
    /// The best flow in whole shares. `None` if the solver finds none.
    pub fn solve(&self) -> Option<Flow> {
        let model = self.model(self.lowest_cap, false);
        let relaxed = model.solve()?;
        let cap = (relaxed.var_value(model.cap) - 1e-6).ceil();
        let at_whole_cap = relaxed.fix_var(model.cap, cap).ok()?.into_solution().ok()?;
        // With the cap fixed this is a network flow, whose corners are whole. Only lanes across owners can spoil that.
        model.whole_flow(&at_whole_cap).or_else(|| {
            let model = self.model(cap as usize, true);
            model.whole_flow(&model.solve()?)
        })
    }

    fn model(&self, lowest_cap: usize, whole: bool) -> Model {
        let mut problem = Problem::new(OptimizationDirection::Minimize);
        let mut variable = |cost: f64, low: usize, high: usize| match whole {
            true => problem.add_integer_var(cost, (low as f64, high as f64)),
            false => problem.add_var(cost, (low as f64, high as f64)),
        };
        let least = |class: &Class| if class.fresh { 0 } else { class.lanes.into() };
        let shares: Vec<_> =
            self.classes.iter().map(|class| variable(class.cost(), least(class), class.lanes.into())).collect();
        let cap = variable(1.0, lowest_cap, self.highest_cap);
        let terms = || self.classes.iter().zip(&shares).map(|(class, &shares)| (class, (shares, 1.0)));

        let owners = self.classes.iter().flat_map(|class| class.owners).max().map_or(0, |last| usize::from(last) + 1);
        let mut touching = vec![Vec::new(); owners];
        for (class, term) in terms() {
            let [first, last] = class.owners.map(usize::from);
            touching[first].push(term);
            if last != first {
                touching[last].push(term);
            }
        }
        let less_cap = || std::iter::once((cap, -1.0));
        for owner in touching.into_iter().filter(|terms| !terms.is_empty()) {
            problem.add_constraint(owner.into_iter().chain(less_cap()), ComparisonOp::Le, 0.0);
        }

        let all = || terms().map(|(_, term)| term);
        problem.add_constraint(all(), ComparisonOp::Ge, self.first_wave as f64);
        if let Some(short) = self.reserve_short_by {
            problem.add_constraint(all().chain(less_cap()), ComparisonOp::Ge, self.first_wave as f64 - short as f64);
        }
        let timely = terms().filter(|(class, _)| class.fresh && !class.late).map(|(_, term)| term);
        problem.add_constraint(timely, ComparisonOp::Ge, self.timely as f64);
        Model { problem, cap, shares }
    }
}

impl Model {
    fn solve(&self) -> Option<Solution> {
        let mut options = SolveOptions::default();
        // On programs this small it costs more than it saves.
        options.presolve = false;
        self.problem.solve_with(options).ok()?.into_solution().ok()
    }

    fn whole_flow(&self, solution: &Solution) -> Option<Flow> {
        let whole = |variable: Variable| {
            let value = solution.var_value(variable);
            ((value - value.round()).abs() < 1e-4).then_some(value.round() as u16)
        };
        let shares = self.shares.iter().map(|&variable| whole(variable)).collect::<Option<_>>()?;
        Some(Flow { cap: whole(self.cap)?.into(), shares })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn class(owners: [u16; 2], late: bool, two_relays: bool, lanes: u16) -> Class {
        Class { owners, fresh: true, late, two_relays, lanes }
    }

    fn program(first_wave: usize, timely: usize, classes: &[Class]) -> Program {
        Program {
            first_wave,
            timely,
            reserve_short_by: None,
            highest_cap: 100,
            lowest_cap: 0,
            classes: classes.to_vec(),
        }
    }

    #[test]
    fn it_lowers_the_cap_first_and_then_takes_the_cheaper_lanes() {
        let classes = [
            class([0, 0], false, false, 50),
            class([1, 1], false, false, 3),
            class([1, 1], false, true, 50),
            class([2, 2], true, false, 50),
        ];
        assert_eq!(program(29, 0, &classes).solve(), Some(Flow { cap: 10, shares: vec![10, 3, 7, 9] }));
        assert_eq!(program(29, 25, &classes).solve(), Some(Flow { cap: 13, shares: vec![13, 3, 10, 3] }));
        let with_reserve = Program { reserve_short_by: Some(0), ..program(29, 0, &classes) };
        assert_eq!(with_reserve.solve(), Some(Flow { cap: 15, shares: vec![15, 3, 12, 14] }));
        assert_eq!(program(154, 0, &classes).solve(), None);
    }

    #[test]
    fn half_shares_round_a_ring_of_owners_are_made_whole() {
        let rings = [[0, 1], [1, 2], [2, 0], [3, 4], [4, 5], [5, 3]].map(|owners| class(owners, false, true, 1));
        let program = program(3, 0, &[&rings[..], &[class([6, 6], true, true, 1)]].concat());

        let model = program.model(1, false);
        assert_eq!(model.whole_flow(&model.solve().unwrap()), None, "half a share on each ring lane is cheapest");
        let flow = program.solve().unwrap();
        let per_ring: Vec<u16> = flow.shares.chunks(3).map(|ring| ring.iter().sum()).collect();
        assert_eq!((flow.cap, per_ring), (1, vec![1, 1, 1]));
    }
}
