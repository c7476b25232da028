//! The machines of one run: headquarters' members, a field office, a mailbox and relays. Their nodes run as under an init system.

use super::SETTLING_TIME;
use super::checker::Checker;
use super::http::Request;
use super::images::{Image, write_image};
use anyhow::Result;
use serde_json::{Value, json};
use splitmesh_flow::{OperatorId, Policy, Slot};
use splitmesh_group::Seat;
use splitmesh_lockstep::{Ending, Machine, ProcessId, World, address_of};
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::{OfficeSettings, RelaySettings};
use splitmesh_roster::Card;
use splitmesh_roster::founding::{Blueprint, Founded, Keys, OfficeSpec, OperatorSpec, RelaySpec};
use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::Command;
use std::rc::Rc;
use std::time::Duration;
use std::{env, fs};
use tempfile::TempDir;

pub const TOKEN: &str = "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";
pub const API_PORT: u16 = 7480;
const MEMBER_PORT: u16 = 7490;
const RELAY_PORT: u16 = 7443;

/// With the clients, where no fault reaches.
const OPERATOR: Machine = 0;
/// Headquarters' members are on the machines from 1 up.
pub const FIELD: Machine = 99;
const MAILBOX: Machine = 100;
pub const RELAYS: RangeInclusive<Machine> = 101..=105;
/// It needs five relays, and each costs a process.
const POLICY: Policy = Policy { spies: 1, jammers: 1 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Office {
    Hq,
    Field,
}

impl Office {
    pub const BOTH: [Self; 2] = [Self::Hq, Self::Field];

    pub fn name(self) -> &'static str {
        if self == Self::Hq { "hq" } else { "field" }
    }

    pub fn other(self) -> Self {
        if self == Self::Hq { Self::Field } else { Self::Hq }
    }
}

pub struct Network {
    pub world: World,
    pub members: Vec<Machine>,
    pub usual_sync: Duration,
    dir: TempDir,
    is_traced: bool,
    running: RefCell<BTreeMap<Machine, ProcessId>>,
    /// Its member is being removed, and is not to be started again.
    scrapped: Cell<Option<Machine>>,
    checker: RefCell<Checker>,
}

impl Network {
    pub fn create(world: World, seed: u64, members: u8, usual_sync: Duration, is_traced: bool) -> Result<Rc<Self>> {
        // In memory, a folder lists its files in the same order on every machine.
        let (dir, members, (running, scrapped, checker)) =
            (TempDir::with_prefix_in("lockstep-", "/dev/shm")?, (1..=members).collect(), Default::default());
        let network = Self { world, members, usual_sync, dir, is_traced, running, scrapped, checker };
        let mut founded = Founded::new(&blueprint(), Keys::Seeded(seed))?;
        founded.allow_all_mailboxes()?;
        for (machine, identity) in RELAYS.zip(&founded.relays) {
            let listen = address_of(machine, RELAY_PORT).into();
            let settings = RelaySettings { listen, second_listen: None, metrics: None };
            network.folder(machine).create_relay(identity, &founded.roster, &settings)?;
        }
        let machines = [&network.members[..], &[FIELD], &[MAILBOX]];
        for (machines, identity) in machines.into_iter().zip(&founded.offices) {
            let mailbox = (machines != [MAILBOX] && network.world.rng().bool()).then(|| "mailbox".to_owned());
            for (place, &machine) in machines.iter().enumerate() {
                let (folder, api) = (network.folder(machine), address_of(machine, API_PORT).into());
                let settings = OfficeSettings { mailbox: mailbox.clone(), ..Default::default() }.with_api_at(api);
                folder.create_office(identity, &founded.roster, &settings)?;
                fs::write(folder.token_path(), TOKEN)?;
                if place > 0 {
                    fs::remove_dir_all(folder.data_path())?;
                }
                network.world.change_disk(machine, |disk| disk.longest_sync = usual_sync);
            }
        }
        Ok(Rc::new(network))
    }

    pub fn checker(&self) -> RefMut<'_, Checker> {
        self.checker.borrow_mut()
    }

    pub fn name(&self, machine: Machine) -> String {
        match machine {
            OPERATOR => "operator".into(),
            1..FIELD => format!("hq{machine}"),
            FIELD => "field".into(),
            MAILBOX => "mailbox".into(),
            _ => format!("relay{}", machine - MAILBOX),
        }
    }

    fn folder(&self, machine: Machine) -> Folder {
        Folder::at(self.dir.path().join(self.name(machine)))
    }

    pub fn seat(&self, machine: Machine) -> Option<Seat> {
        self.folder(machine).seat().expect("no fault damages it")
    }

    pub fn data(&self, machine: Machine) -> PathBuf {
        self.folder(machine).data_path()
    }

    pub fn machines_of(&self, office: Office) -> &[Machine] {
        if office == Office::Hq { &self.members } else { &[FIELD] }
    }

    pub fn any_of(&self, office: Office) -> Machine {
        *self.world.rng().choice(self.machines_of(office)).expect("an office has a machine")
    }

    /// How many members may be lost at once.
    pub fn tolerates(&self) -> usize {
        ((self.members.len() - 1) / 2).min(2)
    }

    pub async fn pause(&self, most_millis: u64) {
        self.world.sleep(Duration::from_millis(self.world.rng().u64(..=most_millis))).await;
    }

    pub async fn in_time(&self, what: &str, work: impl Future<Output = ()>) {
        if self.world.within(SETTLING_TIME, work).await.is_none() {
            self.checker().fail(format!("it waited in vain for {what}"));
        }
    }

    fn launch(&self, machine: Machine, folder_of: Machine, arguments: &[&str]) -> ProcessId {
        let mut command = Command::new("/proc/self/exe");
        command.arg("lockstep").args(arguments).current_dir(self.folder(folder_of).path());
        command
            .env_clear()
            .envs(env::vars().filter(|(name, _)| ["SPLITMESH_LAB_PLANT", "SPLITMESH_LOG"].contains(&&**name)));
        self.world.start(machine, &self.name(machine), command).expect("this process may trace its children")
    }

    /// Does nothing if its node runs.
    pub fn start(self: &Rc<Self>, machine: Machine) {
        if self.process(machine).is_some() || self.scrapped.get() == Some(machine) {
            return;
        }
        let (process, network) = (
            self.launch(machine, machine, &[if RELAYS.contains(&machine) { "relay" } else { "office" }]),
            self.clone(),
        );
        self.running.borrow_mut().insert(machine, process);
        self.world.spawn(async move {
            match network.world.ended(process).await {
                Ending::Status(0) | Ending::Signal(libc::SIGKILL | libc::SIGTERM) => {}
                // As it does if its disk fails at its start. One that goes on doing so never serves.
                Ending::Status(2) => {
                    network.checker().count("exits with an error");
                    network.world.sleep(Duration::from_secs(2)).await;
                    if network.running.borrow().get(&machine) == Some(&process) {
                        network.start(machine);
                    }
                }
                ending => network.checker().fail(format!("{} has ended with {ending:?}", network.name(machine))),
            }
        });
    }

    pub fn process(&self, machine: Machine) -> Option<ProcessId> {
        self.running.borrow().get(&machine).copied().filter(|process| self.world.ending(*process).is_none())
    }

    pub async fn start_all(self: &Rc<Self>) {
        RELAYS.for_each(|relay| self.start(relay));
        self.pause(100).await;
        [self.members[0], FIELD, MAILBOX].into_iter().for_each(|office| self.start(office));
        let body = json!({ "address": address_of(self.members[0], MEMBER_PORT) }).to_string().into();
        let found = Request { body, ..Request::new("POST /v1/members") };
        for &member in &self.members[1..] {
            self.join(member, &self.until_answered(self.members[0], &found).await.to_string()).await;
        }
        self.until_whole().await;
    }

    /// Repeats the command until it succeeds.
    async fn operate(&self, folder_of: Machine, arguments: &[&str]) {
        while self.world.ended(self.launch(OPERATOR, folder_of, arguments)).await != Ending::Status(0) {
            self.pause(1_000).await;
        }
    }

    /// `known` is any seat of the group, in JSON.
    async fn join(self: &Rc<Self>, machine: Machine, known: &str) {
        self.operate(machine, &["join", known, &address_of(machine, MEMBER_PORT).to_string()]).await;
        self.scrapped.set(None);
        self.start(machine);
        self.until_serving(machine).await;
    }

    pub async fn replace(self: &Rc<Self>, machine: Machine, is_dead: bool) {
        let peers = self.members.iter().map(|it| address_of(*it, MEMBER_PORT).to_string()).collect();
        let seat = json!(Seat { peers, ..self.seat(machine).expect("it is a member") }).to_string();
        let scrap = || {
            self.scrapped.set(Some(machine));
            self.world.cut_power(machine);
        };
        is_dead.then(scrap);
        self.operate(machine, &["remove", &seat]).await;
        scrap();
        write_image(&self.data(machine), &Image::new()).expect("the real disk works");
        self.folder(machine).remove_seat().expect("the real disk works");
        self.join(machine, &seat).await;
    }

    async fn until_answered(&self, machine: Machine, request: &Request) -> Value {
        loop {
            match self.ask(machine, request).await {
                Some(answer) if answer.status == 200 => return answer.json(),
                _ => self.pause(400).await,
            }
        }
    }

    pub async fn until_serving(&self, member: Machine) {
        self.until_answered(member, &Request::new("GET /healthz")).await;
    }

    async fn group_at(&self, member: Machine) -> Value {
        self.ask(member, &Request::new("GET /v1/status")).await.map(|it| it.json()["group"].take()).unwrap_or_default()
    }

    /// If the member that is asked knows of one.
    pub async fn leader(&self) -> Option<Machine> {
        let group = self.group_at(self.any_of(Office::Hq)).await;
        let leader = group["members"].as_array()?.iter().find(|member| member["role"] == "leader")?;
        self.members.iter().copied().find(|member| leader["address"] == address_of(*member, MEMBER_PORT).to_string())
    }

    /// As an operator would judge it.
    pub async fn until_whole(&self) {
        for &member in &self.members {
            self.until_serving(member).await;
            while self.group_at(member).await["failures_to_spare"].as_u64().unwrap_or(0) < self.tolerates() as u64 {
                self.pause(1_000).await;
            }
        }
    }

    pub fn read_log(&self) {
        for (at, line) in self.world.take_log() {
            self.checker().on_log_line(&line);
            if self.is_traced {
                println!("{:10.4}  {line}", at.as_secs_f64());
            }
        }
    }
}

fn blueprint() -> Blueprint {
    let relay = |(operator, machine)| RelaySpec {
        name: format!("relay{machine}"),
        slot: Slot { operator: OperatorId(operator), index: 0 },
        address: address_of(machine, RELAY_PORT).to_string(),
        site: "here".into(),
        mbit_s: 1000,
    };
    let card = Card { site: "here".into(), links: OfficeSettings::default().links, blocked: None };
    Blueprint {
        policy: POLICY,
        sharing: Default::default(),
        operators: RELAYS
            .map(|it| OperatorSpec { name: format!("operator{it}"), slots: 1, seeds: Vec::new() })
            .collect(),
        relays: (0..).zip(RELAYS).map(relay).collect(),
        offices: ["hq", "field", "mailbox"].map(|name| OfficeSpec { name: name.into(), card: card.clone() }).into(),
    }
}
