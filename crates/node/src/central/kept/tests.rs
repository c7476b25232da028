use super::*;
use crate::central::{Sheet, Values};
use crate::settings::Settings;
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_roster::{OfficeEntry, Undoing};

const OWN: OfficeId = OfficeId(1);

struct Rig {
    net: Founded,
    dir: tempfile::TempDir,
    central: Central,
    clock: u64,
}

impl Rig {
    fn new(local: &str) -> Self {
        let (net, dir) =
            (Founded::new(&Blueprint::uniform(12, 0, 3), Keys::Seeded(1)).unwrap(), tempfile::tempdir().unwrap());
        Folder::at(dir.path()).create_settings(&OfficeSettings::parse(local).unwrap()).unwrap();
        let central = Central::start(&Folder::at(dir.path()), &net.offices[1]).unwrap();
        Self { net, dir, central, clock: 0 }
    }

    fn restart(&mut self) {
        self.central = Central::start(&Folder::at(self.dir.path()), &self.net.offices[1]).unwrap();
    }

    fn set_groups(&mut self, groups: &[&str]) {
        let Founded { roster, delegate, .. } = &mut self.net;
        let groups = groups.iter().map(|name| name.to_string()).collect();
        let entry = OfficeEntry { groups, ..roster.enrolled_office(OWN).unwrap().clone() };
        roster.apply_all(&roster.sign_offices(delegate, [(OWN, entry)].into()).unwrap()).unwrap();
    }

    fn sign(&mut self, audience: Audience, text: &str) -> Sheet {
        self.clock += 1;
        Sheet::sign(&self.net.delegate, &self.net.roster, audience, self.clock, &Values::parse(text).unwrap())
    }

    fn take(&mut self, sheets: &[&Sheet]) -> Result<Stage> {
        let sheets = Vec::from_iter(sheets.iter().copied().cloned()).into();
        self.central.take(&sheets, OWN, &self.net.roster).map(|()| self.central.stage())
    }

    fn apply(&mut self, sheets: &[&Sheet]) -> OfficeSettings {
        if self.take(sheets).unwrap() == Stage::Waiting {
            self.central.begin_trial().unwrap();
            self.restart();
            self.central.pass_trial().unwrap();
        }
        assert_eq!(self.central.stage(), Stage::Applied, "{:?}", self.central.why());
        self.restart();
        self.central.settings().unwrap()
    }

    fn refusal(&mut self, audience: Audience, text: &str) -> String {
        let (before, sheet) = (self.central.settings().unwrap(), self.sign(audience, text));
        assert_eq!(self.take(&[&sheet]).unwrap(), Stage::Refused, "{text}");
        self.restart();
        assert_eq!(self.central.settings().unwrap(), before);
        self.central.why().unwrap().into()
    }

    fn memory_mb(&self) -> u32 {
        self.central.settings().unwrap().memory_mb
    }
}

#[test]
fn the_narrower_audience_wins_and_what_the_office_keeps_wins_over_all() {
    let mut rig = Rig::new("links = 70\nuplink_kbit_s = 100\nthreads = 2\nkeep_local = [\"links\"]");
    rig.set_groups(&["Coast", "east-africa"]);
    let own = rig.sign(Audience::Office(OWN), "outbox_mb = 4\nlinks = 90");
    let east = rig.sign(Audience::group("East Africa"), "outbox_mb = 3\noutbox_messages = 3\nmonthly_budget_mb = 700");
    let coast = rig.sign(Audience::group("coast"), "outbox_messages = 2\nmemory_mb = 2\nuplink_kbit_s = \"none\"");
    let all =
        rig.sign(Audience::All, "memory_mb = 1\nkey_ahead = false\nmonthly_budget_mb = 5000\nmonthly_reserve_mb = 900");
    let expected = "outbox_mb = 4\noutbox_messages = 3\nmemory_mb = 2\nkey_ahead = false\nmonthly_budget_mb = 700\n\
                    links = 70\nthreads = 2\nkeep_local = [\"links\"]";
    assert_eq!(rig.apply(&[&own, &east, &coast, &all]), OfficeSettings::parse(expected).unwrap());
    let values = rig.central.values();
    assert_eq!(values["outbox_messages"].1.describe(&rig.net.roster), "group east-africa");
    assert!(!values.contains_key("links") && !values.contains_key("monthly_reserve_mb"));
}

#[test]
fn any_order_of_offers_and_replays_ends_with_the_last_of_each_audience() {
    for seed in 0..8 {
        let (mut rig, mut rng) = (Rig::new(""), fastrand::Rng::with_seed(seed));
        rig.set_groups(&["east"]);
        let audiences = [Audience::All, Audience::group("east"), Audience::Office(OWN)];
        let mut draw = |number| {
            let text = if rng.u8(..4) == 0 { String::new() } else { format!("memory_mb = {number}") };
            rig.sign(rng.choice(&audiences).unwrap().clone(), &text)
        };
        let mut sheets = Vec::from_iter((1..9).map(&mut draw));
        let last_of = |audience: &Audience| sheets.iter().rfind(|sheet| sheet.audience == *audience);
        let winner = audiences.iter().filter_map(last_of).rfind(|sheet| !sheet.text.is_empty());
        let expected = winner.map_or(40, |sheet| sheet.signed_at as u32);
        rng.shuffle(&mut sheets);
        sheets.iter().for_each(|sheet| _ = rig.apply(&[sheet]));
        let report = rig.central.report();
        for sheet in &sheets {
            assert_eq!((rig.take(&[sheet]).unwrap(), rig.central.report()), (Stage::Applied, report));
        }
        assert_eq!(rig.memory_mb(), expected, "seed {seed}");
    }
}

#[test]
fn only_the_present_keys_sheets_for_this_office_count() {
    let mut rig = Rig::new("");
    let (old, late) = (rig.sign(Audience::Office(OWN), "memory_mb = 7"), rig.sign(Audience::All, "links = 99"));
    let (mut altered, mut readdressed) = (old.clone(), rig.sign(Audience::Office(OfficeId(2)), "memory_mb = 8"));
    let (others, groups) = (readdressed.clone(), rig.sign(Audience::group("east"), "memory_mb = 9"));
    (altered.text, readdressed.audience) = ("memory_mb = 8\n".into(), Audience::Office(OWN));
    let forged = Sheet::sign(&rig.net.offices[0], &rig.net.roster, Audience::All, 99, &old.values().unwrap());
    for bad in [&altered, &readdressed, &others, &groups, &forged] {
        assert!(rig.take(&[&late, bad]).is_err() && rig.central.report().is_none(), "{bad:?}");
    }
    rig.apply(&[&old]);

    rig.net.rotate_delegate(Undoing { stolen_since: None, named: &[], is_all_but_named: false }).unwrap();
    assert!(rig.take(&[&late]).is_err());
    assert_eq!(rig.memory_mb(), 7);
    rig.clock = 0;
    let first = rig.sign(Audience::All, "");
    assert_eq!(rig.apply(&[&first, &old]), OfficeSettings::default());
}

#[test]
fn a_groups_settings_end_only_as_the_next_ones_come() {
    let mut rig = Rig::new("");
    let (all, east) = (rig.sign(Audience::All, ""), rig.sign(Audience::group("east"), "memory_mb = 7"));
    rig.set_groups(&["east"]);
    rig.apply(&[&all, &east]);
    assert_eq!(rig.apply(&[&all]).memory_mb, 7);
    rig.set_groups(&["west"]);
    rig.restart();
    assert_eq!(rig.memory_mb(), 7);
    assert_eq!(rig.apply(&[&all]).memory_mb, 40);
}

#[test]
fn a_trial_outlives_two_crashes_and_settings_that_failed_return_only_if_signed_again() {
    let mut rig = Rig::new("");
    let [good, bad, again] =
        ["memory_mb = 7", "memory_mb = 8", "memory_mb = 8"].map(|text| rig.sign(Audience::All, text));
    rig.apply(&[&good]);
    assert_eq!(rig.take(&[&bad]).unwrap(), Stage::Waiting);
    rig.restart();
    assert_eq!((rig.memory_mb(), rig.central.stage()), (7, Stage::Waiting));
    rig.central.begin_trial().unwrap();
    for memory_mb in [8, 8, 8, 7, 7] {
        assert!(rig.central.stage() != Stage::OnTrial || rig.take(&[&again]).is_err());
        rig.restart();
        assert_eq!(rig.memory_mb(), memory_mb);
    }
    assert_eq!(rig.take(&[&bad]).unwrap(), Stage::WentBack);
    assert_eq!(rig.central.report().unwrap().running_at, Some(good.signed_at));
    assert_eq!(rig.apply(&[&again]).memory_mb, 8);
}

#[test]
fn an_office_refuses_what_going_back_could_not_undo() {
    let mut rig = Rig::new("spares_give_way = true\noutbox_mb = 1000");
    for (text, words) in [
        ("ledger_retention_days = 89", "erase ledgers"),
        ("history_mb = 100", "erase ledgers"),
        ("outbox_mb = 999", "erase mail"),
        ("outbox_messages_per_recipient = 5", "erase mail"),
        ("memory_mb = 4000000000", "half of this machine's"),
        ("links = 30", "no plan is safe"),
        ("proxy = \"https://gate\"\nproxy_ca = \"/etc/ssl/certs/ca-certificates.crt\"", "cannot be used"),
    ] {
        assert!(rig.refusal(Audience::All, text).contains(words), "{text}: {:?}", rig.central.why());
    }
    let more = rig.sign(Audience::All, "outbox_mb = 1001\nledger_retention_days = 91");
    assert_eq!(rig.apply(&[&more]).outbox_mb, 1001);
}

#[test]
fn an_office_leaves_its_gateways_only_on_a_word_as_narrow_as_the_one_that_gave_them() {
    let mut rig = Rig::new("");
    rig.set_groups(&["east"]);
    let ca = toml::Value::from(include_str!("gateway.pem"));
    let gateways =
        rig.sign(Audience::group("east"), &format!("proxy = [\"https://u:secret@a\", \"https://b\"]\nproxy_ca = {ca}"));
    assert!(rig.apply(&[&gateways]).way_out(rig.dir.path()).unwrap().is_covered());
    assert_eq!(rig.central.values()["proxy"].0, "https://a:443, https://b:443");
    let file = std::fs::read(Folder::at(rig.dir.path()).signed_settings_path()).unwrap();
    assert!(!String::from_utf8_lossy(&file).contains("secret"));

    assert!(rig.refusal(Audience::group("east"), "").contains("--group or --for"));
    assert!(rig.refusal(Audience::All, "proxy = \"none\"").contains("off its gateways"));
    let none = rig.sign(Audience::group("east"), "proxy = \"none\"");
    assert_eq!(rig.apply(&[&none]).proxy_ca_text, None);
}

fn with_gateway() -> String {
    format!("proxy = \"https://a\"\nproxy_ca = {}", toml::Value::from(include_str!("gateway.pem")))
}

#[test]
fn a_word_from_before_its_gateways_does_not_end_them() {
    let mut rig = Rig::new("");
    rig.set_groups(&["east"]);
    let west = rig.sign(Audience::group("west"), "proxy = \"http://firewall\"");
    let replayed = rig.sign(Audience::Office(OWN), "proxy = \"none\"");
    let east = rig.sign(Audience::group("east"), &with_gateway());
    rig.apply(&[&east]);
    rig.set_groups(&["west"]);
    for old in [&west, &replayed] {
        assert_eq!(rig.take(&[old]).unwrap(), Stage::Refused, "{old:?}");
    }
    let meant = rig.sign(Audience::Office(OWN), "proxy = \"none\"");
    assert_eq!(rig.apply(&[&meant]).proxy.unwrap().to_string(), "none");
}

#[test]
fn an_old_word_stays_old_when_a_new_key_adopts_it() {
    for (has_adopted_sheets, gateways_at) in [(true, 2), (false, 2), (true, u64::MAX), (false, u64::MAX)] {
        let mut rig = Rig::new("");
        rig.set_groups(&["east"]);
        let west = rig.sign(Audience::group("west"), "proxy = \"http://firewall\"");
        rig.clock = gateways_at - 1;
        let east = rig.sign(Audience::group("east"), &with_gateway());
        rig.apply(&[&east]);
        rig.net.rotate_delegate(Undoing { stolen_since: None, named: &[], is_all_but_named: false }).unwrap();
        let book = Sheets::from(vec![east, west]).adopted(&rig.net.delegate, &rig.net.roster, 100).unwrap();
        let [east, west] = ["east", "west"].map(|name| book.get(&Audience::group(name)).unwrap());
        if has_adopted_sheets {
            rig.apply(&[east]);
        }
        rig.set_groups(&["west"]);
        // Gateways with a date that is ahead are a thief's, and any word of the new key ends them.
        if has_adopted_sheets || gateways_at == 2 {
            assert_eq!(rig.take(&[west]).unwrap(), Stage::Refused);
        }
        rig.clock = 100;
        let meant = rig.sign(Audience::group("west"), "proxy = \"none\"");
        assert_eq!(rig.apply(&[&meant]).proxy.unwrap().to_string(), "none");
    }
}

#[test]
fn its_own_gateways_yield_only_to_other_gateways_whichever_came_first() {
    let mut rig = Rig::new("");
    let proxy = |settings: OfficeSettings| settings.proxy.unwrap().to_string();
    let all = rig.sign(Audience::All, "proxy = \"none\"\nmemory_mb = 7");
    rig.apply(&[&all]);
    std::fs::write(rig.dir.path().join("own.pem"), include_str!("gateway.pem")).unwrap();
    std::fs::write(rig.dir.path().join("settings.toml"), "proxy = \"https://own\"\nproxy_ca = \"own.pem\"").unwrap();
    rig.restart();
    assert_eq!((proxy(rig.central.settings().unwrap()), rig.memory_mb()), ("https://own:443".into(), 7));
    assert!(!rig.central.values().contains_key("proxy"));

    for (audience, text, expected) in [
        (Audience::All, &*with_gateway(), "https://a:443"),
        (Audience::All, "proxy = \"http://firewall\"", "https://own:443"),
        (Audience::Office(OWN), "proxy = \"none\"", "https://own:443"),
    ] {
        let sheet = rig.sign(audience, text);
        assert_eq!(proxy(rig.apply(&[&sheet])), expected);
    }
}

#[test]
fn a_thiefs_date_does_not_outlast_his_key() {
    let mut rig = Rig::new("");
    rig.clock = u64::MAX - 1;
    let mut book = Sheets::from(vec![rig.sign(Audience::All, "memory_mb = 9")]);
    rig.net.rotate_delegate(Undoing { stolen_since: None, named: &[], is_all_but_named: false }).unwrap();
    for memory_mb in [8, 7] {
        rig.clock = book.next_date(&Audience::All, &rig.net.roster, 100) - 1;
        let sheet = rig.sign(Audience::All, &format!("memory_mb = {memory_mb}"));
        assert_eq!(rig.apply(&[&sheet]).memory_mb, memory_mb);
        book = book.with([sheet]);
    }
}

#[test]
fn a_file_as_people_save_it_reads_the_same_or_the_message_names_the_cause() {
    let dir = tempfile::tempdir().unwrap();
    let read = |bytes: &[u8]| {
        std::fs::write(dir.path().join("east.toml"), bytes).unwrap();
        Values::read(&dir.path().join("east.toml")).map_err(|error| format!("{error:#}"))
    };
    let clean = "# Región Este\nlinks = \"all\"\nmemory_mb = 64\n";
    for saved in [format!("\u{feff}{clean}"), clean.replace('\n', "\r\n"), clean.trim_end().replace(" = ", "\t=")] {
        assert_eq!(read(saved.as_bytes()), Ok(read(clean.as_bytes()).unwrap()));
    }
    let utf_16 = Vec::from_iter(format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes));
    for (saved, words) in [
        (&utf_16[..], "save it as UTF-8"),
        (b"# Regi\xf3n\nlinks = 60", "save it as UTF-8"),
        ("proxy = “http://u:secret@a”".as_bytes(), "curly"),
        ("links\u{a0}= 60".as_bytes(), "U+00A0"),
        (b"# links = 60", "sets nothing"),
        (b"links = 60\nlinks = 70", "line 2"),
        (b"memory_mb = \"64\"", "`memory_mb`"),
        (b"uplink_kbit_s = 1", "at least 16"),
        (b"default_deadline_days = 1", "from 7"),
        (b"monthly_reserve_mb = 5", "in the same file"),
        (b"proxy = \"https://a\"\nproxy_ca = \"east.toml\"", "no certificate"),
    ] {
        let error = read(saved).unwrap_err();
        assert!(error.contains(words) && !error.contains("secret"), "{error}");
    }
    for key in ["api", "tls_key", "tls_certificate", "mailbox", "spares_give_way", "keep_local", "proxy_ca_text"] {
        assert!(read(format!("{key} = \"none\"").as_bytes()).unwrap_err().contains("headquarters cannot set"));
    }

    let with_key =
        format!("-----BEGIN PRIVATE KEY-----\nsecret\n-----END PRIVATE KEY-----\n{}", include_str!("gateway.pem"));
    std::fs::write(dir.path().join("gate.pem"), with_key).unwrap();
    let values = read(b"proxy = \"https://a\"\nproxy_ca = \"gate.pem\"").unwrap();
    assert_eq!(values.over(&OfficeSettings::default()).unwrap().proxy_ca_text.unwrap(), include_str!("gateway.pem"));
}
