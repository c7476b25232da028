//! An office of several members, as its administrator and its applications see it.

mod copies;
mod differing;
mod pausing;
mod upgrading;

use crate::common::{Network, Office, Process, eventually, http, seeded_bytes, signal};
use rustix::process::Signal;
use serde_json::{Value, json};
use splitmesh_ports::free_address;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// `up --members 3`, and the field office that it writes to.
struct Group {
    /// Those that the test has started itself, by place.
    restarted: [Option<Process>; 3],
    members: Vec<Office>,
    field: Office,
    network: Network,
}

impl Group {
    fn up() -> Self {
        Self::of(Network::with(&["--offices", "2", "--relays", "48", "--members", "3"]))
    }

    fn of(network: Network) -> Self {
        let (members, field) = (network.offices[0].members(), network.offices[1].clone());
        let group = Self { restarted: [None, None, None], members, field, network };
        wait_until_serving(&group.members[0], 3);
        group
    }

    fn leader(&self) -> usize {
        let leads = |member: &Value| member["role"] == "leader";
        eventually("a member leads", || list(&self.members[0])["members"].as_array()?.iter().position(leads))
    }

    fn stop(&mut self, place: usize, with: Signal) {
        match self.restarted[place].take() {
            Some(mut process) => drop(process.stop(with)),
            None => self.members[place].stop_with(with),
        }
    }

    fn start(&mut self, place: usize) {
        self.restarted[place] = Some(self.members[place].spawn());
    }

    /// As soon as the office says that it can bear that, a member dies and comes back with an empty disk.
    fn lose_disk(&mut self, place: usize) {
        eventually("one more can fail", || (list(&self.members[place])["failures_to_spare"] == 1).then_some(()));
        self.stop(place, Signal::KILL);
        fs::remove_dir_all(self.members[place].dir.join("data")).unwrap();
        self.start(place);
        wait_until_serving(&self.members[place], 3);
    }
}

fn list(member: &Office) -> Value {
    serde_json::from_slice(&member.run(&["member", "list", "--json"]).0.stdout).unwrap_or_default()
}

/// Until there are that many members, and all serve.
#[track_caller]
fn wait_until_serving(member: &Office, count: usize) {
    eventually(&format!("{count} members serve"), || {
        let listed = list(member);
        let serves = |member: &Value| member["phase"] == "serving" && member["serving"] == true;
        listed["members"].as_array().filter(|all| all.len() == count && all.iter().all(serves)).map(drop)
    });
}

/// As a client behind a load balancer does: tries each member in turn, until one gives a definite answer.
fn insist(
    members: &[Office],
    method: &str,
    path: &str,
    headers: &[(&str, &str)],
    body: &[u8],
) -> crate::common::Answer {
    let bearer = format!("Bearer {}", members[0].token);
    let headers = [&[("Authorization", bearer.as_str())], headers].concat();
    let mut turns = members.iter().cycle();
    eventually(&format!("a member answers {path}"), || {
        http(method, &format!("{}{path}", turns.next()?.api), &headers, body).filter(|answer| answer.status < 500)
    })
}

fn body(number: usize) -> Vec<u8> {
    seeded_bytes(number as u64, 100 + number % 7 * 9_000)
}

fn send(from: &[Office], to: &Office, number: usize) -> String {
    let path = format!("/v1/messages?to={}", to.name);
    let answer = insist(from, "POST", &path, &[("Idempotency-Key", &number.to_string())], &body(number));
    assert_eq!(answer.status, 202, "{}", answer.json());
    answer.json()["id"].as_str().unwrap().to_owned()
}

/// The inbox must come to hold exactly these, in order, each with the bytes of its number. It is not collected.
#[track_caller]
fn assert_inbox(office: &[Office], ids: &[String]) -> Vec<Value> {
    let listed = || insist(office, "GET", "/v1/inbox?limit=10000", &[], b"").json()["messages"].as_array().cloned();
    let inbox = eventually("all the mail has come", || listed().filter(|inbox| inbox.len() >= ids.len()));
    assert_eq!(Vec::from_iter(inbox.iter().map(|entry| entry["id"].as_str().unwrap())), ids);
    for (number, id) in ids.iter().enumerate() {
        assert!(insist(office, "GET", &format!("/v1/inbox/{id}"), &[], b"").body == body(number), "{id} differs");
    }
    inbox
}

/// Keeps mail going both ways while `disturb` runs, and then has each of `members` show that none is lost, repeated,
/// reordered or marked.
fn under_load(members: &[Office], field: &Office, disturb: impl FnOnce() -> Vec<Office>) {
    struct Done<'a>(&'a AtomicBool);
    impl Drop for Done<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let (done, fields) = (AtomicBool::new(false), [field.clone()]);
    let stream = |from: &[Office], to: &Office| {
        let numbers = (0..).take_while(|&number| number < 10 || !done.load(Relaxed));
        let paced = numbers.inspect(|_| std::thread::sleep(std::time::Duration::from_millis(20)));
        paced.map(|number| send(from, to, number)).collect::<Vec<_>>()
    };
    std::thread::scope(|scope| {
        let (sent, received) = (scope.spawn(|| stream(members, field)), scope.spawn(|| stream(&fields, &members[0])));
        let survivors = {
            let _done = Done(&done);
            disturb()
        };
        let (sent, received) = (sent.join().unwrap(), received.join().unwrap());
        assert!(assert_inbox(&fields, &sent).iter().all(|entry| entry["redelivered"] == false));
        for member in survivors {
            assert_inbox(std::slice::from_ref(&member), &received);
            assert_eq!(send(&[member], field, 0), sent[0]);
        }
    });
}

/// Runs `member ARGS` to make a new folder.
fn new_member(at: &Office, args: &[&str], out: &str) -> Office {
    let api = free_address();
    at.run(&[&["member"], args, &["--out", out, "--api", &api]].concat()).ok();
    Office { dir: out.into(), api: format!("http://{api}"), ..at.clone() }
}

fn findings(member: &Office) -> BTreeSet<String> {
    let report = member.run(&["doctor", "--json"]).json();
    let names = report["findings"].as_array().unwrap().iter().flat_map(|it| [&it["problem"], &it["warning"]]);
    names.filter_map(|name| Some(name.as_str()?.to_owned())).collect()
}

#[test]
fn a_running_office_grows_to_three_and_outlives_its_first_machine() {
    let network = Network::small();
    let (hq, field) = network.pair();
    let [kept, revoked] =
        ["kept", "revoked"].map(|name| hq.run(&["token", "create", name, "--can", "read"]).ok().stdout());
    let (own, second, third) = (free_address(), free_address(), free_address());
    let out = network.path("second");
    hq.run(&["member", "list"]).fails_with("has one machine");
    hq.run(&["member", "add", "--address", &second, "--out", &out]).fails_with("--own-address");
    hq.run(&["member", "add", "--address", "no port", "--out", &out]).code(2);
    assert!(!Path::new(&out).exists() && !hq.dir.join("member.toml").exists());

    let (mut members, mut running) = (vec![hq.clone()], Vec::new());
    under_load(std::slice::from_ref(hq), field, || {
        members.push(new_member(hq, &["add", "--address", &second, "--own-address", &own], &out));
        members.push(new_member(hq, &["add", "--address", &third], &network.path("third")));
        running.extend(members[1..].iter().map(Office::spawn));
        wait_until_serving(hq, 3);
        members.clone()
    });
    hq.run(&["member", "add", "--address", &free_address(), "--out", &out]).fails_with("cannot create");
    // Mail from before the others joined has one copy at first, and until it has two no member can be spared.
    let has_spare = || hq.run(&["status"]).ok().stdout().contains("3 of 3 members serving; 1 more can fail");
    eventually("one more can fail", || has_spare().then_some(()));

    let reads = |member: &Office, token: &str| {
        Office { token: token.into(), ..member.clone() }.http("GET", "/v1/inbox", &[], b"").status
    };
    members[1].run(&["token", "revoke", "revoked"]).ok();
    let later = members[2].run(&["token", "create", "later", "--can", "read,admin"]).ok().stdout();
    hq.run(&["token", "create", "later", "--can", "read"]).fails_with("already");
    for member in &members {
        assert_eq!([&kept, &revoked, &later].map(|token| reads(member, token)), [200, 401, 200]);
        assert_eq!(member.run(&["token", "list", "--json"]).ok().json_lines().len(), 2);
    }
    assert_eq!(Office { token: later, ..hq.clone() }.http("GET", "/v1/tokens", &[], b"").status, 403);

    let inbox = hq.get("/v1/inbox?limit=10000");
    hq.kill();
    assert_eq!(insist(&members[1..], "GET", "/v1/inbox?limit=10000", &[], b"").json(), inbox);
    let id = send(&members[1..], field, 1_000_000);
    members[2].wait_for_state(&id, "delivered");
}

#[test]
fn a_token_that_is_revoked_while_the_office_becomes_a_member_stays_revoked() {
    let network = Network::up(1, 0);
    let hq = &network.offices[0];
    let token = hq.run(&["token", "create", "stolen", "--can", "read"]).ok().stdout();
    let place = json!({ "address": free_address() }).to_string();
    assert_eq!(hq.http("POST", "/v1/members", &[], place.as_bytes()).status, 200);
    eventually("it is revoked", || hq.run(&["token", "revoke", "stolen"]).0.status.success().then_some(()));
    wait_until_serving(hq, 1);
    assert_eq!(insist(&[Office { token, ..hq.clone() }], "GET", "/v1/inbox", &[], b"").status, 401);
}

#[test]
fn keys_cursors_and_claims_hold_across_members_and_the_leaders_death() {
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let sent = send(&members[..1], &field, 0);
    let post = |member: &Office, path: &str, key: &str, body: &[u8]| {
        insist(std::slice::from_ref(member), "POST", path, &[("Idempotency-Key", key)], body)
    };
    for member in &members {
        assert_eq!(member.wait_for_state(&sent, "delivered")["to"], field.name);
        assert_eq!(post(member, "/v1/messages?to=office-2", "0", b"other bytes").status, 409);
    }
    let received: Vec<_> = (0..6).map(|number| send(std::slice::from_ref(&field), &members[0], number)).collect();
    assert_inbox(&members[1..2], &received);
    let claim = |place: usize| {
        let claimed = post(&members[place], "/v1/inbox/claim", &format!("claim-{place}"), b"").json();
        claimed["messages"].as_array().unwrap().len()
    };
    assert!(claim(2) > 0);
    assert_eq!([claim(0), claim(1)], [0, 0]);

    let (leader, mut after) = (group.leader(), String::new());
    for (turn, id) in received.iter().enumerate() {
        if turn == 3 {
            group.stop(leader, Signal::KILL);
        }
        let in_turn = [&members[turn % 3..], &members[..]].concat();
        let page = insist(&in_turn, "GET", &format!("/v1/inbox?limit=1{after}"), &[], b"").json();
        assert_eq!((&page["messages"][0]["id"], &page["messages"][0]["redelivered"]), (&json!(id), &json!(false)));
        after = format!("&after={}", page["messages"][0]["cursor"].as_str().unwrap());
    }
    assert_eq!(send(&members, &field, 0), sent);

    let survivor = &members[(leader + 1) % 3];
    eventually("the loss shows", || (survivor.get("/v1/status")["group"]["failures_to_spare"] == 0).then_some(()));
    // While a survivor is held up there is no majority, and each says that instead.
    eventually("status says so", || {
        let ran = survivor.run(&["status"]);
        (ran.0.status.success() && ran.stdout().contains("one more failure would stop the office")).then_some(())
    });
    let expected = ["member_down".into(), "no_failure_to_spare".into()].into();
    eventually("doctor finds it", || findings(survivor).is_superset(&expected).then_some(()));
    let metrics = eventually("the metrics show it", || {
        let metrics = String::from_utf8(survivor.http("GET", "/metrics", &[], b"").body).unwrap();
        (metrics.contains("\nsplitmesh_failures_to_spare 0\n") && metrics.contains("\nsplitmesh_serving 1\n"))
            .then_some(metrics)
    });
    for window in ["splitmesh_work_window_bytes ", "splitmesh_log_window_bytes "] {
        let bytes = metrics.lines().find_map(|line| line.strip_prefix(window)?.parse::<u64>().ok());
        assert!(bytes >= Some(16 << 10), "{window}in {metrics}");
    }
    assert_eq!(field.get("/v1/status")["warnings"], json!([]));

    group.stop((leader + 2) % 3, Signal::KILL);
    let health = || http("GET", &format!("{}/healthz", survivor.api), &[], b"").unwrap().status;
    eventually("the last member knows that it is alone", || (health() == 503).then_some(()));
    assert_eq!(survivor.http("POST", "/v1/messages?to=office-2", &[], b"alone").status, 503);
    survivor.run(&["send", "--to", &field.name]).code(3);
    eventually("doctor says so", || findings(survivor).contains("no_majority").then_some(()));
}

#[test]
fn members_restart_one_at_a_time_and_one_is_wiped_under_load() {
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    under_load(&members, &field, || {
        for (place, member) in members.iter().enumerate() {
            group.stop(place, Signal::TERM);
            group.start(place);
            wait_until_serving(member, 3);
        }
        let leader = group.leader();
        group.stop(leader, Signal::KILL);
        fs::remove_dir_all(members[leader].dir.join("data")).unwrap();
        group.start(leader);
        wait_until_serving(&members[leader], 3);
        members.clone()
    });
    assert_eq!(field.get("/v1/status")["warnings"], json!([]));
}

#[test]
fn a_rebooted_member_says_whom_it_waits_for_and_replacing_that_one_ends_the_wait() {
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let received: Vec<_> = (0..5).map(|number| send(std::slice::from_ref(&field), &members[0], number)).collect();
    assert_inbox(&members, &received);
    group.stop(2, Signal::KILL);
    group.stop(1, Signal::KILL);
    let seat = splitmesh_node::folder::Folder::at(&members[1].dir).seat().unwrap().unwrap();
    _ = std::fs::remove_file(format!("/dev/shm/splitmesh-{:016x}-2", seat.group));
    group.start(1);
    eventually("member 2 waits", || (list(&members[1])["members"][1]["waiting_for"] == json!([3])).then_some(()));
    let said = members[1].run(&["status"]).code(3).stdout();
    assert!(said.contains("member 2 has restarted, and waits to hear from member 3"), "{said}");
    assert!(said.contains("splitmesh member replace 3 --dir"), "{said}");
    assert_eq!(members[1].run(&["status", "--json"]).code(3).json()["group"]["waiting_for"], json!([3]));
    assert!(findings(&members[1]).contains("waiting_for_member"));

    let out = group.network.path("fourth");
    members[1].run(&["member", "replace", "9", "--out", &out]).fails_with("there is no member 9");
    assert!(said.contains("--lose-mail"), "{said}");
    let fourth = new_member(&members[1], &["replace", "3", "--address", &free_address(), "--lose-mail"], &out);
    let _running = fourth.spawn();
    wait_until_serving(&members[0], 3);
    assert_inbox(std::slice::from_ref(&fourth), &received);

    members[2].run(&["office"]).fails_with("this member has been removed");
    assert!(findings(&members[2]).contains("member_removed"));
}

#[test]
fn the_leader_is_removed_and_another_replaced_in_place_under_load() {
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let (leader, mut running) = (group.leader(), Vec::new());
    let (stays, dies) = ((leader + 1) % 3, (leader + 2) % 3);
    under_load(&members, &field, || {
        group.stop(dies, Signal::KILL);
        let new = new_member(&members[stays], &["replace", &(dies + 1).to_string()], &group.network.path("new"));
        running.push(new.spawn());
        wait_until_serving(&members[stays], 3);
        members[stays].run(&["member", "remove", &(leader + 1).to_string()]).ok();
        wait_until_serving(&members[stays], 2);
        vec![members[stays].clone(), new]
    });
}

#[test]
fn a_paused_leader_is_passed_over_and_all_come_back_unaided_after_dying_together() {
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let (leader, fields) = (group.leader(), [field.clone()]);
    signal(members[leader].pid, Signal::STOP);
    let other = [members[(leader + 1) % 3].clone()];
    let received: Vec<_> = (0..5).map(|number| send(&fields, &members[0], number)).collect();
    assert_inbox(&other, &received);
    signal(members[leader].pid, Signal::CONT);
    assert_inbox(&members[leader..=leader], &received);

    field.kill();
    let sent: Vec<_> = (0..5).map(|number| send(&members, &field, number)).collect();
    (0..3).for_each(|place| group.stop(place, Signal::KILL));
    (0..3).for_each(|place| group.start(place));
    let _field = field.start();
    assert_inbox(&fields, &sent);
    assert_inbox(&members, &received);
    assert_eq!(send(&members, &field, 4), sent[4]);
}

/// Bytes under `dir` that are not zero. Mail is encrypted, so only its bulk shows.
fn stored_bytes(dir: &Path) -> usize {
    match fs::read_dir(dir) {
        Ok(entries) => entries.flatten().map(|entry| stored_bytes(&entry.path())).sum(),
        Err(_) => fs::read(dir).unwrap_or_default().iter().filter(|&&byte| byte != 0).count(),
    }
}

#[test]
fn erased_mail_is_on_no_members_disk_once_it_is_back() {
    const SIZE: usize = 6 << 20;
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let stored = |member: &Office| stored_bytes(&member.dir.join("data"));
    field.send(&members[0], &seeded_bytes(1, SIZE), &["--wait"]);
    members[1].send(&field, &seeded_bytes(2, SIZE), &["--wait"]);
    let all_stored = || members.iter().map(stored).sum::<usize>();
    eventually("two members have each", || (all_stored() > SIZE * 39 / 10).then_some(()));

    let away = (0..3).max_by_key(|place| stored(&members[*place])).unwrap();
    group.stop(away, Signal::KILL);
    assert!(field.run(&["recv"]).ok().0.stdout == seeded_bytes(2, SIZE));
    let id = insist(&members, "GET", "/v1/inbox", &[], b"").json()["messages"][0]["id"].as_str().unwrap().to_owned();
    assert_eq!(insist(&members, "DELETE", &format!("/v1/inbox/{id}"), &[], b"").status, 204);
    eventually("the live members have erased both", || {
        (0..3).all(|place| place == away || stored(&members[place]) < SIZE / 2).then_some(())
    });
    group.start(away);
    eventually("the one that was away has too", || (stored(&members[away]) < SIZE / 2).then_some(()));
}

#[test]
fn a_removed_member_keeps_nothing_in_its_data_folder() {
    let group = Group::up();
    let (members, field) = (&group.members, &group.field);
    field.send(&members[0], &seeded_bytes(1, 100_000), &["--wait"]);
    members[0].run(&["member", "remove", "3"]).ok();
    let data = members[2].dir.join("data");
    eventually("it has erased its store", || (!data.join("store.db").exists()).then_some(()));
    eventually("and its log", || (stored_bytes(&data.join("group")) == 0).then_some(()));
}

#[test]
fn any_members_backup_restores_as_a_plain_office_that_can_grow_again() {
    let mut group = Group::up();
    let (members, field) = (group.members.clone(), group.field.clone());
    let mut received: Vec<_> = (0..5).map(|number| send(std::slice::from_ref(&field), &members[0], number)).collect();
    assert_inbox(&members, &received);
    let token = members[0].run(&["token", "create", "old", "--can", "read"]).ok().stdout();
    let backup = group.network.path("backup");
    members[2].run(&["backup", "--out", &backup]).ok();
    members[0].run(&["token", "revoke", "old"]).ok();

    group.stop(1, Signal::KILL);
    fs::remove_dir_all(members[1].dir.join("data")).unwrap();
    members[1].run(&["restore", &backup]).fails_with("a restore would make a second office");
    [0, 2].into_iter().for_each(|place| group.stop(place, Signal::KILL));
    assert!(members[1].run(&["restore", &backup]).ok().stdout().contains("one machine again"));
    let (hq, _running) = (&members[1], members[1].start());
    assert_eq!(hq.get("/v1/status")["group"], Value::Null);
    received.push(send(std::slice::from_ref(&field), hq, 5));
    assert_inbox(&members[1..2], &received);

    let args = ["add", "--address", &free_address(), "--own-address", &free_address()];
    let second = new_member(hq, &args, &group.network.path("second"));
    let _second = second.spawn();
    wait_until_serving(hq, 2);
    assert_inbox(std::slice::from_ref(&second), &received);
    assert_eq!(Office { token, ..second }.http("GET", "/v1/inbox", &[], b"").status, 401);
}

#[test]
fn up_runs_the_same_members_again() {
    crate::common::with_all_ports_to_itself(|| {
        let mut group = Group::up();
        let id = send(std::slice::from_ref(&group.field), &group.members[0], 0);
        assert_inbox(&group.members, std::slice::from_ref(&id));
        group.network.up.stop(Signal::TERM);
        group.network.restart();
        let members = group.network.offices[0].members();
        assert!(members.iter().map(|member| &member.api).eq(group.members.iter().map(|member| &member.api)));
        assert_inbox(&members[2..], &[id]);
    });
}
