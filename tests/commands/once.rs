//! `send` and `recv` when they are cut off or repeated: the whole bytes, once, and a true exit code.

use crate::common::{Network, Office, Process, eventually, run, seeded_bytes};
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Stdio};

const PIECE: usize = 4 << 20;

fn names(folder: &str) -> Vec<String> {
    let name = |entry: std::io::Result<fs::DirEntry>| entry.unwrap().file_name().into_string().unwrap();
    fs::read_dir(folder).unwrap().map(name).collect::<std::collections::BTreeSet<_>>().into_iter().collect()
}

/// It ends between saving and collecting, since it cannot print.
fn save_without_collecting(office: &Office, out: &str) {
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let status = Process::spawn(office.command(&["recv", "--out", out]).stdout(closed_pipe)).wait();
    assert_eq!(status.code(), Some(141));
}

#[test]
fn what_a_cut_off_recv_has_saved_is_reported_by_the_next_and_what_is_gone_is_saved_again_only_if_asked() {
    let network = Network::small();
    let ((sender, recipient), out) = (network.pair(), network.path("out"));
    let ids =
        ["changed", "deleted", "kept"].map(|name| sender.send(recipient, b"words", &["--filename", name, "--wait"]));
    save_without_collecting(recipient, &out);
    assert_eq!(recipient.inbox().len(), 3);
    fs::write(Path::new(&out).join("changed"), "other").unwrap();
    let left_by_a_kill = Path::new(&out).join(&names(&out)[0]).join(".splitmesh-half");
    // A later draft that has the inode of the deleted file.
    fs::rename(Path::new(&out).join("deleted"), &left_by_a_kill).unwrap();
    let later = std::time::SystemTime::now() + std::time::Duration::from_secs(1);
    fs::File::open(left_by_a_kill).unwrap().set_modified(later).unwrap();

    let refusal = recipient.run(&["recv", "--out", &out]).code(1).stderr();
    assert_eq!(ids.each_ref().map(|id| refusal.contains(id)), [false, true, false]);
    let paths = recipient.run(&["recv", "--out", &out, "--again"]).ok().stdout();
    assert_eq!(paths.lines().map(|path| fs::read(path).unwrap()).collect::<Vec<_>>(), [b"words"; 3]);
    assert_eq!(names(&out), ["changed", &format!("changed.{}", ids[0]), "deleted", "kept"]);
    assert_eq!(recipient.inbox().len(), 0);
}

#[test]
fn a_draft_that_was_never_named_is_not_in_doubt_however_often_recv_stops() {
    let network = Network::small();
    let ((sender, recipient), out) = (network.pair(), network.path("out"));
    let ids = ["moved", "unsaved"].map(|name| sender.send(recipient, b"words", &["--filename", name, "--wait"]));
    save_without_collecting(recipient, &out);
    let draft = Path::new(&out).join(&names(&out)[0]).join(".splitmesh-whole");
    fs::rename(Path::new(&out).join("unsaved"), draft).unwrap();
    fs::remove_file(Path::new(&out).join("moved")).unwrap();
    for _ in 0..2 {
        let refusal = recipient.run(&["recv", "--out", &out]).code(1).stderr();
        assert_eq!(ids.each_ref().map(|id| refusal.contains(id)), [true, false]);
    }
}

#[test]
fn a_pipe_gets_its_message_once_though_the_office_is_down_for_the_collect() {
    let network = Network::small();
    let ((sender, recipient), body) = (network.pair(), seeded_bytes(1, 1 << 20));
    sender.send(recipient, &body, &["--wait"]);
    let mut recv = Process::spawn(recipient.command(&["recv", "--wait"]).stdout(Stdio::piped()));
    let (mut pipe, mut read) = (recv.0.stdout.take().unwrap(), vec![0; body.len()]);
    pipe.read_exact(&mut read[..1]).unwrap();
    recipient.stop();
    pipe.read_exact(&mut read[1..]).unwrap();
    let _recipient = recipient.start();
    assert!(recv.wait().success() && read == body && pipe.read(&mut [0]).unwrap() == 0);
    assert_eq!(recipient.inbox().len(), 0);
}

#[test]
fn a_reader_waits_for_one_that_is_still_writing_though_a_restart_has_ended_its_turn() {
    let network = Network::small();
    let ((sender, recipient), body) = (network.pair(), seeded_bytes(1, 1 << 20));
    sender.send(recipient, &body, &["--wait"]);
    let mut first = Process::spawn(recipient.command(&["recv", "--wait"]).stdout(Stdio::piped()));
    let (mut pipe, mut read) = (first.0.stdout.take().unwrap(), vec![0; body.len()]);
    pipe.read_exact(&mut read[..1]).unwrap();
    recipient.stop();
    let _recipient = recipient.start();
    let mut second = Process::spawn(recipient.command(&["recv"]).stdout(Stdio::null()));
    // Only so that a reader which does not wait has the time to show it.
    std::thread::sleep(std::time::Duration::from_secs(1));
    pipe.read_exact(&mut read[1..]).unwrap();
    assert!(first.wait().success() && read == body);
    assert_eq!(second.wait().code(), Some(5));
}

#[test]
fn a_reader_that_has_lost_its_turn_leaves_the_note_of_one_that_was_killed() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    let id = sender.send(recipient, &seeded_bytes(1, 1 << 20), &["--wait"]);
    // The first reader has its turn, and waits for this.
    let obstacle = recipient.dir.canonicalize().unwrap().join("piping-obstacle");
    let lock = fs::File::create(&obstacle).unwrap();
    lock.lock().unwrap();
    let mut late = Process::spawn(recipient.command(&["recv"]).stdout(Stdio::null()));
    eventually("it waits", || {
        let mut open = fs::read_dir(format!("/proc/{}/fd", late.0.id())).unwrap().flatten();
        open.find(|file| fs::read_link(file.path()).is_ok_and(|path| path == obstacle))
    });
    fs::remove_file(obstacle).unwrap();
    recipient.stop();
    let _recipient = recipient.start();
    let mut killed = Process::spawn(recipient.command(&["recv", "--wait"]).stdout(Stdio::piped()));
    killed.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    killed.stop(rustix::process::Signal::KILL);
    lock.unlock().unwrap();
    assert!(!late.wait().success());
    assert_eq!(recipient.run(&["recv"]).0.stdout.len(), 0);
    recipient.run(&["recv"]).fails_with(&id);
}

#[test]
fn a_saving_reader_looks_again_if_one_whose_turn_a_restart_has_ended_collects_under_it() {
    for drafts_folder_stays in [false, true] {
        let network = Network::small();
        let ((sender, recipient), out) = (network.pair(), network.path("out"));
        sender.send(recipient, b"words", &["--filename", "note", "--wait"]);
        // The first has saved it, and cannot print the path until this is read.
        let (mut printed, mut full) = UnixStream::pair().unwrap();
        full.set_nonblocking(true).unwrap();
        while full.write(&[0]).is_ok() {}
        full.set_nonblocking(false).unwrap();
        let mut first = Process::spawn(recipient.command(&["recv", "--out", &out]).stdout(OwnedFd::from(full)));
        eventually("it is saved", || Path::new(&out).join("note").exists().then_some(()));
        recipient.stop();
        let _recipient = recipient.start();

        // As at another member, the second does not see that the first is at work.
        let notes = names(recipient.dir.to_str().unwrap()).into_iter().filter(|name| name.starts_with("piping-"));
        notes.for_each(|note| fs::remove_file(recipient.dir.join(note)).unwrap());
        // It has listed the message, and reads this before it fetches anything.
        let drafts = Path::new(&out).join(&names(&out)[0]);
        assert!(Command::new("mkfifo").arg(drafts.join("saving-obstacle")).status().unwrap().success());
        let mut second = Process::spawn(recipient.command(&["recv", "--out", &out]).stdout(Stdio::null()));
        let flags = rustix::fs::OFlags::WRONLY | rustix::fs::OFlags::NONBLOCK | rustix::fs::OFlags::CLOEXEC;
        let open = || rustix::fs::open(drafts.join("saving-obstacle"), flags, rustix::fs::Mode::empty()).ok();
        let obstacle = eventually("it waits", open);
        fs::remove_file(drafts.join("saving-obstacle")).unwrap();
        if drafts_folder_stays {
            fs::write(drafts.join("other"), "").unwrap();
        }
        std::thread::spawn(move || std::io::copy(&mut printed, &mut std::io::sink()));
        eventually("it is collected", || (recipient.inbox().is_empty()).then_some(()));
        eventually("the folder has gone", || (drafts_folder_stays || !drafts.exists()).then_some(()));
        drop(obstacle);
        assert!(second.wait().success() && first.wait().success());
        assert_eq!(names(&out)[usize::from(drafts_folder_stays)..], ["note"]);
    }
}

#[test]
fn one_key_sends_one_thing_on_either_side_of_8_mib() {
    let network = Network::up(2, 12);
    let ((sender, recipient), large) = (network.pair(), seeded_bytes(1, 2 * PIECE + 1));
    let small = &large[..2 * PIECE];
    for (key, first, second) in [("grows", small, &*large), ("rétrécit", &large, small)] {
        let id = sender.send(recipient, first, &["--key", key]);
        run(&mut sender.command(&["send", "--to", &recipient.name, "--key", key]), second).fails_with("other bytes");
        assert_eq!(sender.send(recipient, first, &["--key", key]), id);
    }
    let id = sender.send(recipient, b"words", &["--key", "مفتاح"]);
    assert_eq!(sender.send(recipient, b"words", &["--key", "مفتاح"]), id);
    assert_eq!(sender.get("/v1/messages")["messages"].as_array().unwrap().len(), 3);
}

#[test]
fn a_wait_that_times_out_while_the_office_is_down_says_that_the_message_goes_on() {
    for recipients in [&["--to", "office-2"][..], &["--to-all"]] {
        let network = Network::up(2, 12);
        let (sender, options) = (&network.offices[0], ["send", "--wait", "--timeout", "5", "--json"]);
        let ran = std::thread::scope(|scope| {
            let send = scope.spawn(|| run(sender.command(&options).args(recipients), b"words"));
            eventually("it is accepted", || sender.get("/v1/messages")["messages"].get(0).cloned());
            // Answers leave in order, so the first has gone once this has come.
            sender.send(&network.offices[1], b"later", &[]);
            sender.stop();
            send.join().unwrap()
        });
        assert!(ran.code(5).json()["id"].is_string());
    }
}

#[test]
fn cancel_fails_for_a_bulletin_that_has_arrived() {
    let network = Network::small();
    let sender = &network.offices[0];
    let id = run(&mut sender.command(&["send", "--to-all", "--wait"]), b"words").ok().stdout();
    sender.run(&["cancel", &id]).fails_with("has been delivered to 1 office");
}

#[test]
fn cancel_of_a_bulletin_waits_for_its_recipients_word() {
    let network = Network::small();
    let (sender, recipient) = network.pair();
    recipient.stop();
    let id = run(&mut sender.command(&["send", "--to-all"]), b"words").ok().stdout();
    let began = std::time::Instant::now();
    sender.run(&["cancel", &id]).code(5);
    assert!(began.elapsed().as_secs() >= 3);
}

#[test]
fn a_large_files_type_is_kept_whole() {
    let network = Network::up(2, 12);
    let ((sender, recipient), large) = (network.pair(), seeded_bytes(1, 2 * PIECE + 1));
    let longest = format!("a/{}", "b".repeat(253));
    let id = sender.send(recipient, &large, &["--content-type", &longest]);
    assert_eq!(sender.get(&format!("/v1/messages/{id}"))["content_type"], *longest);
}

#[test]
fn a_key_outside_ascii_is_the_same_key_over_http() {
    let network = Network::up(2, 12);
    let (sender, recipient) = network.pair();
    let id = sender.send(recipient, b"words", &["--key", "relevé"]);
    let path = format!("/v1/messages?to={}", recipient.name);
    let address = sender.api.trim_start_matches("http://");
    let mut link = std::net::TcpStream::connect(address).unwrap();
    let headers = format!("Host: {address}\r\nAuthorization: Bearer {}\r\nIdempotency-Key: relevé", sender.token);
    write!(link, "POST {path} HTTP/1.0\r\n{headers}\r\nContent-Length: 5\r\n\r\nwords").unwrap();
    let answer = BufReader::new(link).split(b'}').next().unwrap().unwrap();
    assert!(String::from_utf8_lossy(&answer).contains(&id), "{}", String::from_utf8_lossy(&answer));
}
