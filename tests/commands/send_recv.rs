//! `send`, `recv`, `status` and `cancel`.

use crate::common::{Network, Office, Process, run, seeded_bytes, splitmesh};
use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Stdio;

const MAX_BODY: usize = 8 << 20;

fn files_in(folder: impl AsRef<Path>) -> BTreeSet<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn bytes_of_every_size_come_out_of_a_pipe_one_message_at_a_time_in_order() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let bodies = [0, 1, 4096, MAX_BODY, 300_000].map(|len| seeded_bytes(len as u64, len));
    let ids = bodies.each_ref().map(|body| sender.send(recipient, body, &[]));
    sender.wait_for_state(&ids[4], "delivered");

    let listed = recipient.run(&["recv", "--peek", "--json"]).ok().json_lines();
    assert_eq!(listed.iter().map(|message| message["id"].as_str().unwrap()).collect::<Vec<_>>(), ids);
    for body in &bodies {
        assert!(recipient.run(&["recv"]).ok().0.stdout == *body, "the message of {} bytes differs", body.len());
    }
    recipient.run(&["recv"]).code(5);

    let exposure = &sender.wait_for_state(&ids[3], "collected")["exposure"];
    assert!(exposure["worst_coalition"].as_u64().unwrap() <= exposure["z"].as_u64().unwrap());
    let shown = sender.run(&["status", &ids[3]]).ok().stdout();
    assert!(shown.contains("collected") && shown.contains("worst coalition"), "{shown}");
}

#[test]
fn hostile_names_stay_inside_the_folder_and_overwrite_nothing() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let parent = network.dir.path().join("home");
    let (out, victim) = (parent.join("out"), parent.join("victim"));
    fs::create_dir_all(out.join("folder")).unwrap();
    fs::write(&victim, "outside").unwrap();
    fs::write(out.join("taken.txt"), "mine").unwrap();
    std::os::unix::fs::symlink(&victim, out.join("link")).unwrap();
    std::os::unix::fs::symlink(parent.join("unborn"), out.join("dangling")).unwrap();
    let (inside, outside) = (files_in(&out), files_in(&parent));

    let long = "語".repeat(85);
    let names = ["../victim", victim.to_str().unwrap(), "..\\victim", "..", ".", "/", "folder", "folder/x", "link"];
    let more = ["dangling", "taken.txt", "taken.txt", ".profile", "-rf", "a\nb\x1b[2J", "x\u{202e}gpj.exe", &long];
    let names = [&names[..], &more].concat();
    for name in &names {
        sender.send(recipient, name.as_bytes(), &["--wait", &format!("--filename={name}")]);
    }
    assert!(!recipient.run(&["recv", "--peek"]).ok().stdout().contains(['\x1b', '\u{202e}']));

    let printed = recipient.run(&["recv", "--out", out.to_str().unwrap()]).ok().stdout();
    let paths: Vec<PathBuf> = printed.lines().map(PathBuf::from).collect();
    assert_eq!(paths.iter().map(|path| fs::read_to_string(path).unwrap()).collect::<Vec<_>>(), names);
    assert_eq!(&files_in(&out) - &inside, paths.iter().cloned().collect());
    assert!(paths.iter().all(|path| !path.file_name().unwrap().to_str().unwrap().starts_with(['.', '-'])));
    assert_eq!(files_in(&parent), outside);
    assert_eq!(fs::read_to_string(victim).unwrap(), "outside");
    assert_eq!(fs::read_to_string(out.join("taken.txt")).unwrap(), "mine");
    recipient.run(&["recv"]).code(5);
}

#[test]
fn a_message_that_cannot_be_written_is_not_collected() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let (file, body) = (network.path("report.pdf"), seeded_bytes(3, 1 << 20));
    fs::write(&file, &body).unwrap();
    sender.send(recipient, b"", &[&file, "--wait"]);

    recipient.run(&["recv", "--out", &file]).fails_with("cannot create the folder");
    let mut unread = Process::spawn(recipient.command(&["recv"]).stdout(Stdio::piped()));
    drop(unread.0.stdout.take());
    assert!(!unread.wait().success());

    let saved = recipient.run(&["recv", "--json", "--out", &network.path("new/folder")]).ok().json();
    assert_eq!(saved["content_type"], "application/pdf");
    assert_eq!(saved["path"], network.path("new/folder/report.pdf"));
    assert!(fs::read(network.path("new/folder/report.pdf")).unwrap() == body);
}

#[test]
fn followers_take_each_message_once_and_outlast_a_restart() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let out = network.path("out");
    let follow = || Process::spawn(recipient.command(&["recv", "--follow", "--out", &out]).stdout(Stdio::null()));
    let _followers = [follow(), follow()];
    let send_twenty = || {
        let ids: Vec<_> = (0..20).map(|_| sender.send(recipient, b"x", &[])).collect();
        ids.iter().for_each(|id| drop(sender.wait_for_state(id, "collected")));
    };
    send_twenty();
    recipient.kill();
    let _recipient = recipient.start();
    send_twenty();
    assert_eq!(files_in(&out).len(), 40);
}

#[test]
fn a_message_that_cannot_go_is_cancelled_times_out_or_fails_by_its_deadline() {
    // Enough relays to tell the time, and too few for a plan.
    let network = Network::up(2, 16);
    let (sender, recipient) = network.pair();
    let send = |options: &[&str]| sender.run(&[&["send", "--to", &recipient.name, "--wait"], options].concat());

    let failed = send(&["--deadline", "1s", "--json"]).code(4).json();
    assert_eq!((&failed["state"], &failed["reason"]), (&"failed".into(), &"deadline".into()));
    let id = send(&["--timeout", "1"]).code(5).stdout();
    let first = sender.run(&["cancel", &id]);
    let expected = if first.stdout().ends_with("failed (cancelled)") { 0 } else { 5 };
    first.code(expected);
    sender.wait_for_state(&id, "failed");
    assert!(sender.run(&["cancel", &id]).ok().stdout().ends_with("failed (cancelled)"));
    let listed = sender.run(&["status", "--state", "failed", "--json"]).ok().json_lines();
    assert_eq!(
        listed.iter().map(|message| message["id"].clone()).collect::<Vec<_>>(),
        [failed["id"].clone(), id.into()]
    );
}

#[test]
fn bad_input_is_refused_with_its_cause_and_sends_nothing() {
    let network = Network::up(2, 0);
    let (sender, recipient) = network.pair();
    let send =
        |options: &[&str], body: &[u8]| run(sender.command(&["send", "--to", &recipient.name]).args(options), body);

    sender.run(&["send", "--to", "nobody"]).fails_with("nobody");
    fs::File::create(network.path("huge")).unwrap().set_len((2 << 30) + 1).unwrap();
    send(&[&network.path("huge")], b"").fails_with("over the limit of 2 GiB");
    send(&["/dev/zero"], b"").fails_with("over the limit of 2 GiB");
    send(&[&network.path("absent")], b"").fails_with("cannot open");
    send(&[&network.path("logs")], b"").fails_with("is a folder");
    send(&["--key", "a\nb"], b"").fails_with("cannot be sent");
    for deadline in ["soon", "0", "500ms"] {
        send(&["--deadline", deadline], b"").code(2);
    }
    sender.run(&["status", "../status"]).fails_with("is not a message's id");
    run(splitmesh().args(["status", "--dir", &network.path("logs")]), b"").fails_with("is not an office's folder");
    assert_eq!(sender.get("/v1/messages")["messages"].as_array().unwrap().len(), 0);

    send(&["--key", "k"], b"one").ok();
    send(&["--key", "k"], b"another").fails_with("refused");
    assert_eq!(sender.get("/v1/messages")["messages"].as_array().unwrap().len(), 1);
}

/// Listens where the office would, answers each request with `answer`, and gives all that it was sent.
fn overheard_at(office: &Office, answer: impl Fn(&str) -> String + Sync, commands: impl FnOnce()) -> String {
    let address = office.api.trim_start_matches("http://");
    let listener = TcpListener::bind(address).unwrap();
    let heard = std::thread::scope(|scope| {
        let squatter = scope.spawn(|| {
            let mut heard = String::new();
            for mut stream in listener.incoming().map(Result::unwrap) {
                let mut request = [0; 1 << 16];
                while let Ok(len @ 1..) = stream.read(&mut request) {
                    let request = String::from_utf8_lossy(&request[..len]);
                    if request == "stop" {
                        return heard;
                    }
                    heard += &request;
                    let _ = stream.write_all(answer(&request).as_bytes());
                }
            }
            heard
        });
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(commands));
        TcpStream::connect(address).unwrap().write_all(b"stop").unwrap();
        let heard = squatter.join().unwrap();
        assert!(outcome.is_ok(), "it heard: {heard}");
        heard
    });
    splitmesh_ports::stop_listening(listener);
    heard
}

#[test]
fn another_program_on_the_offices_port_gets_neither_token_nor_mail() {
    let network = Network::up(2, 0);
    let (office, recipient) = network.pair();
    let commands = [&["send", "--to", &recipient.name][..], &["recv", "--peek"], &["status"], &["page"]];
    let try_all = || commands.map(|command| run(&mut office.command(command), b"the secret"));
    let agreeable = |_: &str| "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}".to_owned();
    office.kill();
    let heard = overheard_at(office, agreeable, || {
        for ran in try_all() {
            assert_eq!(ran.stdout(), "");
            assert!(ran.code(3).stderr().contains("does not answer"));
        }
    });
    assert_eq!(heard, "");

    // The office may also listen elsewhere than its settings now say.
    let (settings, elsewhere) = (office.dir.join("settings.toml"), office.api.replace("127.0.0.1", "127.0.0.2"));
    let original = fs::read_to_string(&settings).unwrap();
    fs::write(&settings, original.replace("127.0.0.1", "127.0.0.2")).unwrap();
    let _moved = Office { api: elsewhere.clone(), ..office.clone() }.start();
    fs::write(&settings, original).unwrap();
    let heard = overheard_at(office, agreeable, || {
        let [.., page] = try_all();
        assert!(page.ok().stdout().starts_with(&elsewhere));
    });
    assert_eq!(heard, "");
}

#[test]
fn a_token_works_from_its_creation_until_it_is_revoked() {
    let network = Network::up(2, 0);
    let office = &network.offices[0];
    let token = office.run(&["token", "create", "prometheus", "--can", "metrics"]).ok().stdout();
    office.run(&["token", "create", "hr", "--can", "send,read", "--channel", "pay", "--channel", "leave"]).ok();
    let status_of = |path| Office { token: token.clone(), ..office.clone() }.http("GET", path, &[], b"").status;
    assert_eq!([status_of("/metrics"), status_of("/v1/inbox")], [200, 403]);
    let listed = office.run(&["token", "list"]).ok().stdout();
    assert_eq!(listed, "hr          can send, read on channels leave, pay\nprometheus  can metrics on all channels");
    for file in [&office.dir, &office.dir.join("data")].into_iter().flat_map(|dir| fs::read_dir(dir).unwrap()) {
        let bytes = fs::read(file.unwrap().path()).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&bytes).contains(&token[28..]));
    }

    office.run(&["token", "create", "hr", "--can", "admin"]).fails_with("already");
    office.run(&["token", "create", "../x", "--can", "admin"]).fails_with("a token's name");
    office.run(&["token", "create", "x", "--can", "everything"]).code(2);
    office.run(&["token", "revoke", "prometheus"]).ok();
    office.run(&["token", "revoke", "prometheus"]).fails_with("no token named");
    assert_eq!(status_of("/metrics"), 401);
}

#[test]
fn channels_priorities_and_subjects_reach_the_reader() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    sender.send(recipient, b"plain", &["--wait"]);
    let options = ["--wait", "--channel", "security", "--priority", "urgent", "--subject", "Road\x1b closed"];
    let id = sender.send(recipient, b"alert", &options);
    let labels = "[security] [urgent] \"Road\u{fffd} closed\"";
    assert!(recipient.run(&["recv", "--peek"]).ok().stdout().ends_with(labels));
    let listed = sender.run(&["status", "--state", "delivered", "--channel", "security"]).ok().stdout();
    assert_eq!(listed, format!("{id} to {} {labels}: delivered", recipient.name));
    assert_eq!(recipient.run(&["recv", "--channel", "security"]).ok().stdout(), "alert");
    recipient.run(&["recv", "--channel", "security"]).code(5);
    sender.run(&["send", "--to", &recipient.name, "--priority", "high"]).code(2);
}

#[test]
fn a_bulletin_reports_who_lacks_it() {
    let network = Network::up(3, 48);
    let [sender, near, away] = &network.offices[..] else { unreachable!() };
    away.kill();
    let send = |options: &[&str]| run(sender.command(&["send", "--to-all", "--key", "k"]).args(options), b"curfew");
    let id = send(&["--wait", "--timeout", "1"]).code(5).stdout();
    assert_eq!(near.run(&["recv", "--wait"]).ok().stdout(), "curfew");
    let status = || Some(sender.run(&["status", &id]).ok().stdout()).filter(|shown| shown.contains("1 collected"));
    let shown = crate::common::eventually("one has it", status);
    assert!(shown.contains(&format!("{}: waiting", away.name)) && !shown.contains(&near.name), "{shown}");

    let _back = away.start();
    assert_eq!(send(&["--wait"]).ok().stdout(), id);
    assert_eq!(away.run(&["recv"]).ok().stdout(), "curfew");
    sender.run(&["send", "--to-site", "nowhere"]).fails_with("no other office is at the site");
    sender.run(&["send", "--to-all", "--to", &near.name]).code(2);
}

#[test]
fn a_damaged_message_holds_up_only_its_own_channel_and_is_read_once_it_has_healed() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let (large, out) = (seeded_bytes(1, 1 << 20), network.path("out"));
    sender.send(recipient, &large, &["--wait"]);
    sender.send(recipient, b"second", &["--wait"]);
    sender.send(recipient, b"elsewhere", &["--wait", "--channel", "stock"]);
    sender.kill();
    // The large message takes up nearly all of what has been written to the file.
    let bodies = fs::File::options().write(true).open(recipient.dir.join("data/bodies")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&bodies, &[0; 2 * 4096], 1 << 19).unwrap();

    let saved = |ran: crate::common::Ran| ran.stdout().lines().map(|path| fs::read(path).unwrap()).collect::<Vec<_>>();
    let first_try = recipient.run(&["recv", "--out", &out]).code(5);
    assert!(first_try.stderr().contains("comes again only if office-1 still has it"), "{}", first_try.stderr());
    assert_eq!(saved(first_try), [b"elsewhere"]);
    let _sender = sender.start();
    assert!(saved(recipient.run(&["recv", "--wait", "--out", &out]).ok()) == [&large[..], b"second"]);
}

#[test]
fn an_office_that_the_relays_turn_away_as_revoked_refuses_mail_and_says_why() {
    let network = Network::small();
    let (other, revoked) = network.pair();
    let mut revoke = splitmesh();
    revoke.args(["delegate", "revoke", "--dir", &network.path("keys/delegate"), &revoked.name, "--office"]);
    run(revoke.arg(&other.dir), b"").ok();
    let status = || {
        Some(()).filter(|()| {
            revoked.run(&["status"]).ok().stdout().contains("cannot send now: this office's key has been revoked")
        })
    };
    crate::common::eventually("its status says so", status);
    revoked.run(&["send", "--to", &other.name]).fails_with("revoked");
}

#[test]
fn recv_can_wait_for_a_message() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let file = fs::File::create(network.path("letter")).unwrap();
    let mut reader = Process::spawn(recipient.command(&["recv", "--wait"]).stdout(file));
    sender.send(recipient, b"at last", &[]);
    assert!(reader.wait().success());
    assert_eq!(fs::read(network.path("letter")).unwrap(), b"at last");
}

#[test]
fn help_version_and_completions_follow_convention() {
    let splitmesh = |args: &[&str]| run(splitmesh().args(args), b"");
    assert_eq!(splitmesh(&["--version"]).ok().stdout(), concat!("splitmesh ", env!("CARGO_PKG_VERSION")));
    assert!(splitmesh(&["--help"]).ok().stdout().contains("Exit codes"));
    for usage in [&[][..], &["sned"], &["send"], &["up", "--dir", "x", "--operators", "0"]] {
        assert_eq!(splitmesh(usage).code(2).stdout(), "");
    }
    for shell in ["bash", "zsh", "fish"] {
        assert!(splitmesh(&["completions", shell]).ok().stdout().contains("deadline"));
    }
}
