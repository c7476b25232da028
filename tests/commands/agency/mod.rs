//! An agency that follows docs/deployment.md. Each folder stands for a machine of its own.

use crate::common::{self, Office, Process, Ran};
use serde_json::Value;
use splitmesh_ports::free_address;
use std::path::PathBuf;
use std::process::Command;
use tempfile::TempDir;

pub const OPERATORS: [&str; 4] = ["north", "south", "east", "west"];

pub struct Agency {
    dir: TempDir,
}

impl Agency {
    /// Keys and a signed charter in the file `net`, with four operators and no relay or office yet.
    pub fn chartered(slots: u16, spies: u16, jammers: u16) -> Self {
        let agency = Self { dir: tempfile::tempdir().unwrap() };
        let (root, delegate) = (agency.ok("key new --dir root"), agency.ok("key new --dir delegate"));
        agency.ok(&format!("network create net --name Tallbridge --root {root} --delegate {delegate}"));
        agency.ok(&format!("network set-policy net --spies {spies} --jammers {jammers}"));
        for name in OPERATORS {
            let key = agency.ok(&format!("key new --dir {name}"));
            agency.ok(&format!("network add-operator net {name} --key {key} --slots {slots}"));
        }
        agency.ok("network sign net --dir root --yes");
        for signer in OPERATORS.iter().chain(&["delegate"]) {
            agency.join(signer, "net");
        }
        agency
    }

    /// Every slot filled with a relay in `OPERATOR-SLOT`, and the offices `hq` and `goma`. Nothing runs yet.
    pub fn enrolled(slots: u16, spies: u16, jammers: u16) -> Self {
        let agency = Self::chartered(slots, spies, jammers);
        for name in OPERATORS {
            for slot in 0..slots {
                agency.ok(&format!("operator add --dir {name} --relay-dir {name}-{slot} --address {}", free_address()));
            }
            agency.ok(&format!("roster export --dir {name} {name}.roster"));
            agency.ok(&format!("roster update --dir delegate {name}.roster"));
        }
        for name in ["hq", "goma"] {
            let key = agency.new_office(name);
            agency.ok(&format!("delegate enrol --dir delegate {name} --key {key} --out net"));
        }
        agency.ok("delegate first-voters --dir delegate --from delegate --out net");
        agency.join("hq", "net");
        agency.join("goma", "net");
        agency
    }

    /// Gives a folder its first roster.
    #[track_caller]
    pub fn join(&self, dir: &str, source: &str) {
        let network = &self.roster(source)["network"];
        self.ok(&format!("roster update --dir {dir} {source} --network {}", network.as_str().unwrap()));
    }

    /// Returns its public key.
    pub fn new_office(&self, dir: &str) -> String {
        self.ok(&format!("init office --dir {dir} --api {}", free_address()))
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = common::splitmesh();
        command.args(line.split_whitespace()).current_dir(self.dir.path());
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        common::run(&mut self.command(line), b"")
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.run(line).ok().stdout()
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        self.run(&format!("{line} --json")).ok().json()
    }

    pub fn roster(&self, source: &str) -> Value {
        self.json(&format!("roster show {source}"))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn read(&self, name: &str) -> Vec<u8> {
        std::fs::read(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        std::fs::write(self.path(name), bytes).unwrap();
    }

    pub fn start_relay(&self, dir: &str) -> Process {
        let log = std::fs::File::create(self.path(&format!("{dir}.log"))).unwrap();
        Process::spawn(self.command(&format!("relay --dir {dir}")).stderr(log))
    }

    pub fn start_relays(&self, slots: u16) -> Vec<Process> {
        let dirs = OPERATORS.iter().flat_map(|name| (0..slots).map(move |slot| format!("{name}-{slot}")));
        dirs.map(|dir| self.start_relay(&dir)).collect()
    }

    pub fn start_office(&self, dir: &str, name: &str) -> (Office, Process) {
        let folder = splitmesh_node::folder::Folder::at(self.path(dir));
        let settings: splitmesh_node::settings::OfficeSettings = folder.settings().unwrap();
        let api = format!("http://{}", settings.api_address().unwrap());
        let office = Office {
            name: name.into(),
            dir: self.path(dir),
            pid: 0,
            api,
            token: folder.token().unwrap(),
            members: Vec::new(),
        };
        let process = office.start();
        (office, process)
    }
}
