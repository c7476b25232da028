//! The set-up commands of docs/deployment.md on the production binary, with no node running.

use crate::agency::Agency;
use serde_json::json;
use splitmesh_node::folder::Folder;
use splitmesh_ports::free_address;
use splitmesh_roster::Identity;
use std::os::unix::fs::PermissionsExt;

fn office_key(number: u16) -> String {
    let mut seed = [7; 32];
    seed[..2].copy_from_slice(&number.to_le_bytes());
    Identity::from_seed(seed).public().to_string()
}

#[test]
fn private_keys_stay_in_the_folders_where_they_were_made() {
    let agency = Agency::enrolled(1, 0, 0);
    let carried = [agency.read("net"), agency.read("north-0/request")].concat();
    for dir in ["root", "delegate", "north", "north-0", "hq"] {
        let path = format!("{dir}/identity.key");
        assert_eq!(agency.path(&path).metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let text = agency.read(&path);
        let secret = hex::decode(text.trim_ascii()).unwrap();
        assert!(!carried.windows(32).any(|bytes| bytes == secret || bytes == &text[..32]));

        let is_signer = !["north-0", "hq"].contains(&dir);
        for (verb, is_repeat) in [("key new", is_signer), ("init office", dir == "hq")] {
            let line = format!("{verb} --dir {dir}");
            if is_repeat {
                assert_eq!(agency.ok(&line), agency.ok(&format!("key show --dir {dir}")));
                agency.run(&format!("{line} --key-file secret")).fails_with("not locked in that way");
            } else {
                agency.run(&line).fails_with("never overwritten");
            }
        }
        agency.run(&format!("roster export --dir hq {path}")).fails_with("will not overwrite");
        assert_eq!(agency.read(&path), text);
    }
}

#[test]
fn three_thousand_offices_enrol_from_a_spreadsheet_and_a_second_run_changes_nothing() {
    let agency = Agency::chartered(1, 0, 0);
    let rows = (0..3_000)
        .map(|n| format!("{};Thiès {n};africa;{}\r\n;;;\r\n", office_key(n).to_uppercase(), n % 2 * 120 + 120));
    let csv = format!("\u{feff}Field offices;;;\r\n\r\nPublic Key;OFFICE;Region;Links\r\n{}", rows.collect::<String>());
    agency.write("offices.csv", &csv);
    let import = |options: &str| agency.json(&format!("delegate import --dir delegate offices.csv {options}"));

    assert_eq!(import("--dry-run")["new"], 3_000);
    assert_eq!(agency.roster("delegate")["offices"], json!([]));
    assert_eq!(import("--out net")["new"], 3_000);
    let last = &agency.roster("net")["offices"][2_999];
    assert_eq!(
        [&last["name"], &last["key"], &last["links"]],
        [&json!("Thiès 2999"), &json!(office_key(2_999)), &json!(240)]
    );

    let before = agency.read("delegate/roster");
    assert_eq!(import("")["unchanged"], 3_000);
    assert_eq!(agency.read("delegate/roster"), before);

    crate::common::run(agency.command("delegate revoke --dir delegate").arg("thiès 5"), b"").code(5);
    agency.write(
        "offices.csv",
        csv.replace("Thiès 7;africa", "Thiès 7;asia").replace("africa", "Africa")
            + &format!("{};Goma;;all", office_key(3_000)),
    );
    let expected = json!({ "new": 1, "changed": 1, "unchanged": 2_998, "revoked": ["Thiès 5"], "new_sites": ["asia"],
                           "published": false });
    assert_eq!(import(""), expected);
    assert_eq!(agency.roster("delegate")["offices"][5]["revoked"], true);
}

#[test]
fn every_bad_row_is_listed_and_nothing_changes() {
    let agency = Agency::enrolled(1, 0, 0);
    let rows = [
        (format!("fine,{},,north south", office_key(1)), ""),
        (format!("FINE,{},,", office_key(2)), "line 2 has the same name"),
        (format!("twin,{},,", office_key(1)), "line 2 has the same key"),
        ("short,1.23E+63,,".into(), "64 hex digits"),
        (format!(",{},,", office_key(3)), "`name` is empty"),
        (format!("hq,{},,", office_key(4)), "delegate succeed"),
        (format!("thief,{},,", agency.ok("key show --dir goma")), "already enrolled as \"goma\""),
        (format!("relay,{},,", agency.ok("key show --dir east-0")), "a relay's"),
        (format!("wide,{},many,", office_key(5)), "`links`"),
        (format!("walled,{},,nobody", office_key(6)), "no operator \"nobody\""),
    ];
    agency
        .write("offices.csv", rows.iter().fold("name,key,links,blocked\n".to_owned(), |csv, row| csv + &row.0 + "\n"));
    let before = agency.read("delegate/roster");
    let error = agency.run("delegate import --dir delegate offices.csv").code(1).stderr();

    assert_eq!(error.lines().count(), rows.len(), "{error}");
    for ((line, said), (_, cause)) in (2..).zip(error.lines()).zip(&rows).skip(1) {
        assert!(said.contains(&format!("line {line}: ")) && said.contains(cause), "{said}");
    }
    assert_eq!(agency.read("delegate/roster"), before);
}

#[test]
fn the_root_rotates_to_a_quorum_and_the_network_keeps_its_id() {
    let agency = Agency::chartered(1, 0, 0);
    let id = agency.roster("net")["network"].clone();
    let [a, b, c] = ["a", "b", "c"].map(|dir| agency.ok(&format!("key new --dir {dir}")));
    agency.ok(&format!("network rotate-root net --root {a} --root {b} --root {c} --quorum 2"));
    agency.run("network sign net --dir a --yes").fails_with("not one of the roots");
    agency.run("network sign net --dir root").fails_with("nothing was signed");
    agency.ok("network sign net --dir root --yes");

    agency.ok("network change-operator net north --slots 9 --seed relays.invalid:443");
    agency.run("network sign net --dir root --yes").fails_with("not one of the roots");
    for _ in 0..2 {
        assert_eq!(agency.json("network sign net --dir a --yes")["signatures_missing"], 1);
    }
    agency.run("roster update --dir delegate net").fails_with("needs 2 root signatures and has 1");
    agency.run("network remove-operator net west").fails_with("a root has signed this draft");
    assert_eq!(agency.json("network sign net --dir c --yes")["signatures_missing"], 0);
    agency.run("network sign net --dir b --yes").fails_with("holds no draft");

    agency.ok(&format!("roster update --dir delegate net --network {}", id.as_str().unwrap()));
    let roster = agency.roster("delegate");
    assert_eq!([&roster["network"], &roster["quorum"], &roster["operators"][0]["slots"]], [&id, &json!(2), &json!(9)]);
}

#[test]
fn a_root_does_not_sign_two_charters_with_one_version() {
    let agency = Agency::chartered(1, 0, 0);
    agency.write("stale", agency.read("net"));
    agency.ok("network remove-operator net west");
    agency.ok("network remove-operator stale east");
    agency.ok("network sign net --dir root --yes");
    agency.run("network sign stale --dir root --yes").fails_with("has signed another charter as version 2");

    agency.ok("network sign stale --dir root --yes --supersede");
    agency.ok("roster update --dir delegate net");
    agency.run("roster update --dir delegate stale").fails_with("two different charters as version 2");
}

#[test]
fn a_draft_shows_who_would_lose_a_safe_plan_before_it_is_signed() {
    // With one spy and one jammer, a plan needs four relays outside the largest operator.
    let agency = Agency::enrolled(2, 1, 1);
    agency.ok(&format!("delegate enrol --dir delegate walled --key {} --blocked west --out net", office_key(1)));
    let losers = |change: &str| {
        agency.write("draft", agency.read("net"));
        agency.ok(&format!("network {change}"));
        let review = agency.json("network review draft");
        review["impact"]["losses"].as_array().unwrap().iter().map(|loss| loss["offices"].clone()).collect::<Vec<_>>()
    };
    assert!(losers("remove-operator draft west").is_empty());
    assert_eq!(losers("remove-operator draft east"), [json!(["walled"])]);
    assert_eq!(losers("set-policy draft --spies 4 --jammers 1"), [json!(["hq", "goma"]), json!(["walled"])]);
    assert_eq!(losers("same-owner draft north south"), [json!(["walled"])]);

    let asked = agency.run("network sign draft --dir root").code(1).stderr();
    assert!(
        asked.contains("south has the same owner as north") && asked.contains("LOSE A SAFE PLAN: walled"),
        "{asked}"
    );
    agency.ok("network sign draft --dir root --yes");
    assert_eq!(agency.roster("draft")["operators"][1]["owner"], "north");
}

#[test]
fn a_relay_on_a_host_out_of_reach_enrols_by_a_request() {
    let agency = Agency::enrolled(1, 0, 0);
    let init = format!("init relay --dir far --roster net --operator east --slot 0 --address {}", free_address());
    let request = agency.ok(&init);
    assert_eq!(agency.ok(&init), request);
    agency.run(&init.replace("east", "west")).fails_with("already holds another relay");

    agency.run(&format!("operator enrol --dir west {request}")).fails_with("another operator's slot");
    agency.run(&format!("operator enrol --dir east {request}")).fails_with("add --replace");
    agency.run(&format!("operator enrol --dir east {}", &request[..99])).code(2);
    agency.ok(&format!("operator enrol --dir east {request} --replace --out reply"));
    assert_eq!(agency.json("roster update --dir far reply")["role"], "the relay's in slot 0 of east");

    agency.ok("operator vacate --dir east east-0");
    assert!(agency.roster("east")["relays"].as_array().unwrap().iter().all(|relay| relay["operator"] != "east"));
}

#[test]
fn replacements_that_run_at_once_take_turns() {
    let agency = Agency::enrolled(4, 0, 0);
    let keys = std::thread::scope(|scope| {
        let agency = &agency;
        let replace = move |slot| agency.json(&format!("operator replace --dir north {slot} --relay-dir new-{slot}"));
        [0, 1, 2, 3].map(|slot| scope.spawn(move || replace(slot))).map(|done| done.join().unwrap()["key"].clone())
    });
    for slot in 0..4 {
        agency.ok(&format!("roster update --dir hq new-{slot}"));
    }
    let relays = &agency.roster("hq")["relays"];
    assert_eq!([0, 1, 2, 3].map(|slot| relays[slot]["key"].clone()), keys);
}

#[test]
fn the_root_undoes_what_a_thief_signed_with_the_delegates_key() {
    let agency = Agency::enrolled(1, 0, 0);
    agency.write("good", agency.read("net"));
    agency.ok(&format!("delegate succeed --dir delegate hq --key {} --out net", office_key(1)));
    agency.ok(&format!("delegate enrol --dir delegate planted --key {} --out net", office_key(2)));

    let draft = format!("network rotate-delegate net --key {} --stolen-since good", agency.ok("key new --dir second"));
    assert!(agency.ok(&draft).contains("stay void: hq."));
    let review = agency.ok(&format!("{draft} --bring-back hq"));
    assert!(review.contains("COME INTO FORCE: hq\n") && review.contains("out of force: hq, planted\n"), "{review}");
    agency.ok("network sign net --dir root --yes");
    agency.ok("roster update --dir delegate net");
    agency.join("second", "net");
    agency.run("delegate revoke --dir delegate goma").fails_with("signs nothing");
    agency.run("delegate reissue --dir second --as-in good").fails_with("--stolen-since");

    let roster = agency.roster("net");
    assert_eq!(roster["offices"][0]["key"], agency.ok("key show --dir hq"));
    assert_eq!(roster["offices"][0]["revoked"], false);
    assert_eq!(roster["offices"][2]["revoked"], true);
    assert!(roster["warnings"][0].as_str().unwrap().contains("yet to `take-over`"), "no relay has shown it");
}

#[test]
fn mistakes_are_refused_with_the_cause() {
    let agency = Agency::enrolled(1, 0, 0);
    agency.write("foreign", Agency::chartered(1, 0, 0).read("net"));
    agency.write("cut", &agency.read("net")[..300]);
    let (goma, north) = (agency.ok("key show --dir goma"), agency.ok("key show --dir north"));
    agency.run("delegate revoke --dir delegate goma").code(5);
    let mistakes = [
        ("roster update --dir hq foreign".into(), "two different networks"),
        ("roster update --dir root net --network 00".into(), "another network"),
        ("roster update --dir root net".into(), "needs `--network ID`"),
        ("roster update --dir hq cut".into(), "cut short"),
        ("roster export --dir root copy".into(), "has no roster yet"),
        ("roster export --dir north net".into(), "holds updates that this folder lacks"),
        ("network remove-operator hq/roster west".into(), "own roster"),
        ("network same-owner net north nobody".into(), "no operator \"nobody\""),
        (format!("network add-operator net NORTH --key {goma} --slots 1"), "already an operator"),
        (format!("network add-operator net fifth --key {north} --slots 1"), "listed twice"),
        (format!("network create net --name Again --root {goma} --delegate {north}"), "already exists"),
        ("delegate revoke --dir north hq".into(), "not the delegate's"),
        ("delegate revoke --dir hq hq".into(), "a node's folder"),
        ("delegate revoke --dir delegate nowhere".into(), "no office is named"),
        ("delegate rename --dir delegate hq Goma".into(), "already an office named"),
        (format!("delegate succeed --dir delegate goma --key {goma}"), "was revoked"),
        ("operator add --dir north --relay-dir x".into(), "every slot has a relay"),
        ("operator replace --dir north 1 --relay-dir x".into(), "only slots 0 to 0"),
        ("operator replace --dir north 0 --relay-dir x --address nowhere".into(), "not host:port"),
        ("operator replace --dir north 0 --relay-dir x --through false".into(), "`false` failed"),
    ];
    let before = ["net", "hq/roster", "north/roster", "delegate/roster"].map(|name| (name, agency.read(name)));
    for (line, cause) in &mistakes {
        agency.run(line).fails_with(cause);
    }
    agency.run("delegate revoke --dir delegate hq --office hq").code(3);
    assert!(before.iter().all(|(name, bytes)| agency.read(name) == *bytes));
}

#[test]
fn twin_names_and_slips_in_keys_and_sites_are_caught_before_they_are_signed() {
    let agency = Agency::enrolled(1, 0, 0);
    agency.ok("operator replace --dir north 0 --relay-dir sited --site Europe");
    agency.ok("roster update --dir delegate sited");
    let mistyped = office_key(4).replacen(|c: char| c.is_ascii_digit(), "f", 1);
    let rows = [
        (format!("N'Djamena,{},EUROPE", office_key(1)), ""),
        (format!("N’Djamena,{},", office_key(2)), "line 2 has the same name"),
        (format!("g\u{43e}ma,{},", office_key(3)), "\"goma\" is enrolled with another key"),
        (format!("gorna,{},", office_key(6)), "reads the same"),
        (format!("Bunia,{mistyped},"), "checksum"),
        (format!("Lviv,{},Eurpoe", office_key(5)), "\"Eurpoe\" is unknown: did you mean \"europe\"?"),
    ];
    agency.write("offices.csv", rows.iter().fold("name,key,site\n".to_owned(), |csv, row| csv + &row.0 + "\n"));
    let error = agency.run("delegate import --dir delegate offices.csv").code(1).stderr();
    assert_eq!(error.lines().count(), rows.len(), "{error}");
    for (said, (_, cause)) in error.lines().zip(&rows).skip(1) {
        assert!(said.contains(cause), "{said}");
    }

    let enrol = |name: &str, key, rest: &str| {
        agency.run(&format!("delegate enrol --dir delegate {name} --key {} {rest}", &office_key(key)[..64]))
    };
    enrol("go\u{200b}ma", 1, "").fails_with("enrolled with another key");
    enrol("gorna", 1, "").fails_with("reads the same");
    assert!(enrol("Lviv", 1, "--site Eurpoe --new-site eurpoe").ok().stdout().contains("\"eurpoe\" is new"));
    assert!(enrol("Juba", 2, "--site Africa").ok().stdout().contains("\"africa\" is new"));
    agency.run("delegate revoke --dir delegate Jbua").fails_with("did you mean \"Juba\"?");
    assert_eq!(agency.json("delegate rename --dir delegate #3 Wau")["id"], 3);
}

#[test]
fn a_relay_keeps_its_second_address_for_as_long_as_its_first() {
    let agency = Agency::enrolled(1, 0, 0);
    let second_after = |dir: &str, options: &str| {
        agency.ok(&format!("operator replace --dir north 0 --relay-dir {dir} {options}"));
        agency.roster("north")["relays"][0]["second_address"].clone()
    };
    assert_eq!(second_after("a", "--address a.invalid:7400 --second-address a.invalid:443"), "a.invalid:443");
    let settings = String::from_utf8(agency.read("a/settings.toml")).unwrap();
    assert_eq!(settings, "listen = \"[::]:7400\"\nsecond_listen = \"[::]:443\"\n");
    assert_eq!(second_after("b", ""), "a.invalid:443");
    assert_eq!(second_after("c", "--address c.invalid:7400"), json!(null));
}

#[test]
fn the_version_is_no_earlier_releases() {
    let printed = crate::common::run(crate::common::splitmesh().arg("--version"), b"").ok().stdout();
    let headings = include_str!("../../CHANGELOG.md").lines().filter_map(|line| line.strip_prefix("## "));
    let releases: Vec<_> = headings.map(|heading| heading.split(' ').next()).collect();
    let version = printed.split(' ').nth(1);
    assert!([version, Some("Unreleased")].contains(&releases[0]) && !releases[1..].contains(&version), "{printed}");
}

#[test]
fn a_column_that_an_import_does_not_use_is_named() {
    let agency = Agency::enrolled(1, 0, 0);
    agency.write("offices.csv", format!("Name,Key,Location\nWau,{},south\n", agency.new_office("wau")));
    let said = agency.run("delegate import --dir delegate offices.csv --dry-run").ok().stderr();
    assert!(said.contains("not used: \"Location\"") && said.contains("site"), "{said}");
}

#[test]
fn a_number_that_is_also_another_relays_or_offices_name_voids_neither() {
    let agency = Agency::enrolled(2, 0, 0);
    agency.ok("operator replace --dir north 0 --name 1 --relay-dir new");
    agency.run("operator vacate --dir north 1").fails_with("give '#0' or '#1'");
    agency.ok("operator vacate --dir north #0");
    assert_eq!(
        agency.roster("north")["relays"].as_array().unwrap().iter().map(|relay| &relay["name"]).collect::<Vec<_>>(),
        ["north-1"]
    );

    agency.ok("delegate rename --dir delegate hq #1");
    agency.run("delegate revoke --dir delegate #1").fails_with("is the name of office #0");
}

#[test]
fn a_replacement_that_keeps_the_key_says_so_and_one_that_was_cut_off_can_be_repeated() {
    let agency = Agency::enrolled(1, 0, 0);
    let replace = "operator replace --dir north north-0 --relay-dir";
    assert!(agency.ok(&format!("{replace} north-0")).contains("no key was voided"));
    assert_eq!(agency.json(&format!("{replace} new"))["changed"], true);
    for lost in [&["roster", "request"][..], &["roster", "request", "identity.key"]] {
        lost.iter().for_each(|file| std::fs::remove_file(agency.path("new").join(file)).unwrap());
        assert_eq!(agency.json(&format!("{replace} new"))["key"], agency.ok("key show --dir new"));
    }
    agency.run(&format!("{replace} root")).fails_with("give each relay a new folder");
}

#[test]
fn a_change_whose_file_has_no_folder_is_not_signed() {
    let agency = Agency::enrolled(1, 0, 0);
    let vacate = "operator vacate --dir north north-0 --out stick/net";
    agency.run(vacate).fails_with("there is no folder");
    std::fs::create_dir(agency.path("stick")).unwrap();
    agency.ok(vacate);
}

#[test]
fn stray_quotation_marks_hide_no_row_from_an_import() {
    let agency = Agency::chartered(1, 0, 0);
    for (last_note, cause) in
        [("", "line 2: a cell begins with a quotation mark"), ("old\"", "line 2: a quotation mark makes")]
    {
        agency.write(
            "offices.csv",
            format!("name,key,notes\nBeni,{},\"new\nGoma,{},{last_note}\n", office_key(1), office_key(2)),
        );
        agency.run("delegate import --dir delegate offices.csv").fails_with(cause);
    }
    agency.write("offices.csv", format!("country,name,key\n\",Beni,{}\n\",Goma,{}\n", office_key(1), office_key(2)));
    agency.run("delegate import --dir delegate offices.csv").fails_with("line 2: a quotation mark makes");
}

#[test]
fn a_new_operator_key_takes_in_what_the_old_one_signed_after_the_draft() {
    let agency = Agency::enrolled(2, 0, 0);
    agency.ok(&format!("network change-operator net north --key {}", agency.ok("key new --dir second")));
    agency.ok("network sign net --dir root --yes");
    agency.ok("operator vacate --dir north north-0");
    agency.ok("roster update --dir hq north");
    agency.ok("roster update --dir hq net");
    agency.join("second", "net");
    assert_eq!(agency.json("roster update --dir second hq")["new"], 1);
    agency.ok("operator reissue --dir second");
    agency.ok("roster update --dir hq second");
    let roster = agency.roster("hq");
    assert_eq!(roster["relays"][0]["name"], "north-1");
    assert!(roster["warnings"][0].as_str().unwrap().ends_with("can still revoke"), "nothing is left to adopt");
}

#[test]
fn an_id_that_a_copy_of_the_delegate_gave_again_is_refused_and_can_be_settled() {
    let agency = Agency::enrolled(1, 0, 0);
    std::fs::create_dir(agency.path("copy")).unwrap();
    for name in ["identity.key", "roster"] {
        agency.write(&format!("copy/{name}"), agency.read(&format!("delegate/{name}")));
    }
    agency.ok(&format!("delegate enrol --dir delegate yambio --key {}", office_key(1)));
    agency.ok(&format!("delegate enrol --dir copy zinder --key {}", office_key(2)));
    agency.run("roster update --dir delegate copy").fails_with("office #2 was given to");

    // As nodes hold it once both offices have started.
    let [mut both, other] = ["delegate", "copy"].map(|dir| Folder::at(agency.path(dir)).roster().unwrap());
    both.apply_all(&other.updates_since(&Default::default())).unwrap();
    Folder::at(agency.path("delegate")).roster_file().unwrap().save(&both).unwrap();
    assert_eq!(agency.roster("delegate")["offices"][2]["revoked"], true);
    agency.ok(&format!("delegate succeed --dir delegate #2 --key {}", office_key(1)));
    agency.ok("roster update --dir copy delegate");
    let roster = agency.roster("copy");
    let (office, warnings) = (&roster["offices"][2], &roster["warnings"]);
    assert_eq!([&office["name"], &office["revoked"], warnings], [&json!("yambio"), &json!(false), &json!([])]);
}

#[test]
fn the_root_can_bring_back_all_but_some_and_that_alone_retires_the_old_key() {
    let agency = Agency::enrolled(2, 0, 0);
    agency.write("good", agency.read("net"));
    for name in ["hq", "goma"] {
        agency.run(&format!("delegate revoke --dir delegate {name}")).code(5);
    }
    for slot in [0, 1] {
        agency.ok(&format!("operator vacate --dir north {slot}"));
    }
    agency.ok("roster update --dir delegate north");
    agency.ok("roster export --dir delegate net");
    let all = |dir: &str| {
        format!("--key {} --stolen-since good --bring-back-all", agency.ok(&format!("key new --dir {dir}")))
    };
    agency.ok(&format!("network rotate-delegate net {} --except goma", all("second")));
    agency.ok(&format!("network change-operator net north {} --except north-0", all("heir")));
    agency.ok("network sign net --dir root --yes");
    agency.ok("roster update --dir delegate net");
    let roster = agency.roster("delegate");
    assert_eq!([0, 1].map(|id| roster["offices"][id]["revoked"] == true), [false, true]);
    assert_eq!([&roster["relays"][0]["name"], &roster["warnings"]], [&json!("north-1"), &json!([])]);
}

#[test]
fn the_whole_set_up_can_be_repeated_and_then_changes_no_file() {
    let agency = Agency::chartered(1, 0, 0);
    let address = free_address();
    let set_up = || {
        let [root, delegate, operator] = ["r", "d", "o"].map(|dir| agency.ok(&format!("key new --dir {dir}")));
        agency.ok(&format!("network create new --name Again --root {root} --delegate {delegate}"));
        agency.ok("network set-policy new --spies 1 --jammers 1");
        agency.ok(&format!("network add-operator new o --key {operator} --slots 3 --seed relays.example:7400"));
        agency.ok("network sign new --dir r --yes");
        agency.join("o", "new");
        agency.ok(&format!("operator add --dir o --relay-dir relay --address {address} --mbit-s 50"));
        agency.ok("roster export --dir o o.roster");
        agency.join("d", "o.roster");
        let key = agency.ok("init office --dir office --links all --key-file secret");
        agency.ok(&format!("delegate enrol --dir d HQ --key {key} --links all"));
        agency.ok("delegate first-voters --dir d --from d");
        agency.join("office", "d");
        let files =
            ["new", "r/signed", "relay/identity.key", "relay/settings.toml", "office/identity.key", "office/token"];
        (files.map(|name| agency.read(name)), agency.roster("office"), agency.roster("o"))
    };
    assert!(set_up() == set_up());
    agency
        .run(&format!("operator add --dir o --relay-dir relay --address {address} --mbit-s 60"))
        .fails_with("`change`");
    agency.run("init office --dir office --links 60").fails_with("edit its settings.toml");

    let relay = format!("--dir o --relay-dir relay --address {address} --mbit-s 50");
    agency.ok("operator vacate --dir o 0");
    agency.run(&format!("operator add {relay}")).fails_with("was vacated");
    assert_eq!(agency.roster("o")["relays"], json!([]));
    agency.ok(&format!("operator replace 0 {relay}"));
    agency.ok("operator vacate --dir o 0");
    assert_eq!(agency.json(&format!("operator add --dir o --relay-dir another --address {address}"))["slot"], 0);

    agency.ok("init office --dir cut");
    std::fs::remove_file(agency.path("cut/identity.key")).unwrap();
    assert_eq!(agency.ok("init office --dir cut"), agency.ok("key show --dir cut"));
}

#[test]
fn a_relay_changes_its_details_under_its_key_and_only_in_its_own_slot() {
    let agency = Agency::enrolled(2, 0, 0);
    let (key, settings) =
        (agency.ok("key show --dir east-1"), || String::from_utf8(agency.read("east-1/settings.toml")).unwrap());
    agency.run("operator change --dir east 0 --relay-dir east-1 --mbit-s 5").fails_with("does not hold the relay");
    agency.run("operator change --dir east 1 --relay-dir east-1 --mbit-s 0").fails_with("at least 1 Mbit/s");

    let (second, before) = (free_address(), settings());
    let line = format!("operator change --dir east east-1 --relay-dir east-1 --name moved --second-address {second}");
    assert_eq!([0, 1].map(|_| agency.json(&line)["changed"].clone()), [true, false]);
    assert_eq!(settings(), format!("{before}second_listen = \"{second}\"\n"));

    let request = agency.ok("init relay --dir east-1 --roster east --operator east --slot 1 --change --mbit-s 5");
    let enrolled = agency.json(&format!("operator enrol --dir east {request}"));
    assert_eq!(
        [&enrolled["changed"], &enrolled["key"], &enrolled["name"]],
        [&json!(true), &json!(key), &json!("moved")]
    );
    assert!(settings().contains(&second.to_string()));
}
