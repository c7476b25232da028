//! A relay as a process of its own.

use rustix::process::{Pid, Signal, kill_process};
use splitmesh_lab::node::{Place, Rig, Role, Spec};
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::RelaySettings;
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Child, ChildStderr, Command, Stdio};
use tempfile::TempDir;

struct Setup {
    dir: TempDir,
    rig: Rig,
    metrics: SocketAddr,
}

struct Running {
    child: Child,
    log: BufReader<ChildStderr>,
}

impl Setup {
    fn new() -> Self {
        let [listen, metrics]: [SocketAddr; 2] = [(); 2].map(|()| splitmesh_ports::free_address().parse().unwrap());
        let mut blueprint = Blueprint::uniform(1, 1, 1);
        blueprint.relays[0].address = listen.to_string();
        let network = Founded::new(&blueprint, Keys::Seeded(1)).unwrap();

        let dir = tempfile::tempdir().unwrap();
        let settings = RelaySettings { listen, second_listen: None, metrics: Some(metrics) };
        Folder::at(dir.path().join("node")).create_relay(&network.relays[0], &network.roster, &settings).unwrap();
        let spec = Spec {
            role: Role::Relay,
            shaping: true,
            is_bare: false,
            has_one_core: false,
            observe: 1,
            seed: 1,
            place: Place::default(),
            region_delays_us: vec![1000],
            up_bit_s: 1_000_000,
            down_bit_s: 1_000_000,
            shared_link: None,
            member_links: Default::default(),
        };
        Self { rig: Rig::create(dir.path().join("rig"), &spec).unwrap(), dir, metrics }
    }

    fn start(&self) -> Running {
        let mut child = Command::new(env!("CARGO_BIN_EXE_splitmesh-lab"))
            .args(["node", "--dir", "node", "--rig", "rig"])
            .current_dir(self.dir.path())
            .env_remove("SPLITMESH_LOG")
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        Running { log: BufReader::new(child.stderr.take().unwrap()), child }
    }
}

impl Running {
    fn line(&mut self) -> String {
        let mut line = String::new();
        self.log.read_line(&mut line).unwrap();
        line
    }

    /// The time at which the next line, which must say `message`, was logged.
    fn logged(&mut self, message: &str) -> String {
        let line = self.line();
        let record: serde_json::Value = serde_json::from_str(&line).unwrap_or_else(|_| panic!("not JSON: {line}"));
        assert_eq!(record["message"], message);
        record["timestamp"].as_str().unwrap().into()
    }

    fn stop(&mut self, signal: Signal) -> String {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
        assert!(self.child.wait().unwrap().success());
        self.logged("relay stopped")
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[test]
fn a_second_start_refuses_until_the_first_has_stopped() {
    let setup = Setup::new();
    for signal in [Signal::TERM, Signal::INT] {
        let mut first = setup.start();
        first.logged("relay started");
        let mut second = setup.start();
        assert!(second.line().contains("already running"));
        assert!(!second.child.wait().unwrap().success());
        first.stop(signal);
    }
}

#[test]
fn skew_moves_the_wall_clock_of_a_running_node() {
    let setup = Setup::new();
    setup.rig.set_skew_ms(-4_000_000_000_000);
    let mut relay = setup.start();
    assert!(relay.logged("relay started").starts_with("1970-01-01"));
    setup.rig.set_skew_ms(0);
    assert!(relay.stop(Signal::TERM).as_str() > "2024");
}

#[test]
fn metrics_are_served() {
    let setup = Setup::new();
    let mut relay = setup.start();
    relay.logged("relay started");
    for (path, expected) in [("/metrics", "splitmesh_relay_links{peer=\"office\"} 0\n"), ("/healthz", "ok\n")] {
        let (mut client, mut answer) = (TcpStream::connect(setup.metrics).unwrap(), String::new());
        write!(client, "GET {path} HTTP/1.1\r\nHost: relay\r\nConnection: close\r\n\r\n").unwrap();
        client.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.1 200") && answer.contains(expected), "{answer}");
    }
}
