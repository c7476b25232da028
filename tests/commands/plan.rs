//! `splitmesh plan`, judged from its output alone.

use crate::common::{Ran, splitmesh};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

const TWO_MB: &str = "2097152";

/// Operators with these numbers of relays. A relay's name starts with its operator's.
fn fleet(relays: &[usize]) -> String {
    let rows = relays.iter().enumerate().flat_map(|(operator, &relays)| {
        (0..relays).map(move |relay| format!("op{operator}-{relay},op{operator},europe,{}\n", [200, 1000][relay % 2]))
    });
    format!("name,operator,region,mbit_s\n{}", rows.collect::<String>())
}

fn plan(csv: &str, args: &[&str]) -> Ran {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, csv).unwrap();
    Ran(splitmesh().args(["plan", "--relays"]).arg(file.path()).args(args).output().unwrap())
}

/// Checks that a plan is safe, and gives its first-wave share bytes per message byte.
fn cost_if_safe(ran: Ran, links: usize) -> f64 {
    let plan: Value = serde_json::from_str(&ran.ok().stdout()).unwrap();
    let (z, k, shares) = (plan["z"].as_u64().unwrap(), plan["k"].as_u64().unwrap(), plan["shares"].as_array().unwrap());
    let (mut relays, mut by_operator) = (BTreeSet::new(), BTreeMap::<&str, u64>::new());
    for (index, share) in shares.iter().enumerate() {
        assert_eq!(share["index"], index);
        for relay in share["lane"].as_array().unwrap().iter().map(|relay| relay.as_str().unwrap()) {
            assert!(relays.insert(relay), "{relay} has two shares");
            *by_operator.entry(relay.split('-').next().unwrap()).or_default() += 1;
        }
    }
    let first_wave = shares.iter().filter(|share| share["reserve"] == false).count() as u64;
    assert!(by_operator.values().all(|shares| shares + 26 <= z) && first_wave >= z + k + 6 && relays.len() <= links);
    first_wave as f64 / k as f64
}

#[test]
fn two_megabytes_over_240_links_are_within_15_percent_of_the_best() {
    let fleets: [(&[usize], f64); 5] = [
        (&[50; 12], 240.0 / 188.0),
        (&[500; 12], 240.0 / 188.0),
        (&[490, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10], 120.0 / 78.0),
        (&[200, 200, 150, 6, 6, 6, 6, 6, 6, 6, 6, 2], 240.0 / 144.0),
        (&[150; 4], 240.0 / 148.0),
    ];
    for (relays, best) in fleets {
        let cost = cost_if_safe(plan(&fleet(relays), &["--bytes", TWO_MB, "--links", "240", "--json"]), 240);
        assert!((best..best * 1.15).contains(&cost), "{relays:?}: {cost} against {best}");
    }
}

#[test]
fn six_thousand_relays_plan_at_any_size_however_they_are_owned() {
    for relays in [&[500; 12][..], &[1; 6000]] {
        for bytes in ["0", "4096", "8388608"] {
            assert!(cost_if_safe(plan(&fleet(relays), &["--bytes", bytes, "--json"]), 6000) < 3.0);
        }
    }
}

#[test]
fn a_thin_fleet_exits_2_and_is_told_what_it_needs() {
    let refused = plan(&fleet(&[100, 20, 12]), &["--bytes", TWO_MB, "--json"]).code(2);
    assert!(refused.stderr().contains("1 more relay at the smaller operators, or 1 more operator with 1 relay"));
    assert_eq!(serde_json::from_str::<Value>(&refused.stdout()).unwrap()["error"], "no_safe_plan");
    cost_if_safe(plan(&fleet(&[100, 20, 13]), &["--bytes", TWO_MB, "--json"]), 133);

    let why = plan(&fleet(&[10, 10]), &["--bytes", "1"]).code(2).stderr();
    assert!(why.contains("46 more relays spread evenly, or 3 more operators with 8 relays each"), "{why}");
}

#[test]
fn too_few_links_are_told_apart_from_too_few_relays() {
    let why = plan(&fleet(&[50; 12]), &["--bytes", "1", "--links", "20"]).code(2).stderr();
    assert!(why.contains("raise --links to at least 36"), "{why}");
    plan(&fleet(&[50; 12]), &["--bytes", "1", "--links", "36"]).ok();
}

#[test]
fn the_table_shows_each_operator_and_no_control_characters() {
    let csv = fleet(&[50; 12]).replace(",op3,", ",op3\u{1b}[2J,");
    let table = plan(&csv, &["--bytes", TWO_MB, "--links", "240"]).ok().stdout();
    let words = |line: &str| line.split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(table.contains("z = 46") && table.contains("survives the loss") && !table.contains('\u{1b}'), "{table}");
    assert_eq!(table.lines().filter(|line| words(line).contains(" 50 20 ")).count(), 12, "{table}");
    assert_eq!(words(table.lines().last().unwrap()), "all 600 240 220 20");
}

#[test]
fn a_spreadsheets_csv_gives_the_same_plan_and_spelling_makes_no_new_operator() {
    let plain = fleet(&[10; 12]);
    let saved = plain.replace("name,operator,region,mbit_s", "Name,Operator,Region,Mbit/s").replace(',', ";");
    let saved = format!("\u{feff}Our relays;;;\n\n{saved};;;\n").replace('\n', "\r\n");
    let args = ["--bytes", "50000", "--json"];
    assert_eq!(plan(&saved, &args).ok().stdout(), plan(&plain, &args).ok().stdout());
    plan(&fleet(&[40, 40]).replace(",op1,", ", OP0 ,"), &args).code(2);
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let args = ["--bytes", "1"];
    let errors = plan("name,operator,mbit_s\na,x,10\nA,y,10\nb,,10\nc,x,0\nd,x,fast\n", &args).code(1).stderr();
    for fault in ["3: the relay \"A\" is also on line 2", "4: `operator` is empty", "5: `mbit_s` is 0", "6: `mbit_s`"] {
        assert!(errors.contains(fault), "{errors}");
    }
    plan("name,region\na,b\n", &args).fails_with("`operator`");
    plan(&fleet(&[65_536]), &args).fails_with("the limit is 65535");
    assert!(plan(&fleet(&[10; 12]), &["--bytes", "8388609"]).code(2).stderr().contains("8388608"));
}

#[test]
fn a_fleet_so_thin_that_small_messages_cost_many_times_their_size_is_warned_of() {
    let warning = |relays: &[usize]| plan(&fleet(relays), &["--bytes", TWO_MB, "--json"]).ok().stderr();
    assert!(warning(&[3; 12]).contains("a message of 4 KB cost 15"), "{}", warning(&[3; 12]));
    assert_eq!(warning(&[10; 12]), "");
}

#[test]
fn short_shares_are_as_safe_on_fewer_relays() {
    let [full, short] = ["full", "short"].map(|kind| {
        let planned = || plan(&fleet(&[20; 12]), &["--bytes", "4000", "--sharing", kind, "--json"]);
        cost_if_safe(planned(), 240);
        let plan = planned().json();
        assert_eq!(plan["kind"], kind);
        plan["shares"].as_array().unwrap().len()
    });
    assert!(short < full, "{short} and {full}");
}
