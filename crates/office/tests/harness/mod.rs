//! A real network inside the test's process: a thread a relay, and whole offices with their API.

#![allow(dead_code, unused_imports, reason = "each test binary uses its own part")]

mod client;

pub use client::{Answer, Client, multipart};

use serde_json::Value;
use splitmesh_api::{NamedToken, Right, Scope};
use splitmesh_node::folder::Folder;
use splitmesh_node::net::{Carrier, Clock, Links, Tcp, Transport, Waker};
use splitmesh_node::settings::OfficeSettings;
use splitmesh_ports::Port;
use splitmesh_protocol::{Incarnation, Machine, Relay, Time, store};
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_roster::{Identity, Roster};
use splitmesh_store::{DiskKey, Limits, Store};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::ops::Deref;
use std::sync::{Condvar, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use tempfile::TempDir;

/// Enough for a safe plan, with little to spare.
pub const SAFE_FLEET: u16 = 48;

/// All tests share one limit on open files, which may be 20,000. The rest is for those that ask for no permit.
const MOST_FILES: usize = 16_000;
static FILES_IN_USE: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// Leave to open so many files. A test that panics gives it back too.
pub struct Permit(usize);

impl Permit {
    pub fn for_files(count: usize) -> Self {
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        let (in_use, freed) = &FILES_IN_USE;
        *freed.wait_while(in_use.lock().unwrap(), |in_use| *in_use + count > MOST_FILES).unwrap() += count;
        Self(count)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *FILES_IN_USE.0.lock().unwrap() -= self.0;
        FILES_IN_USE.1.notify_all();
    }
}

pub struct Network {
    pub founded: Founded,
    relays: Vec<(Waker, JoinHandle<()>)>,
    _permit: Permit,
}

impl Network {
    pub fn start(relays: u16) -> Self {
        // Each relay may dial each other one, and both ends are in this process.
        let permit = Permit::for_files(2 * usize::from(relays).pow(2) + 700);
        let sockets: Vec<_> = (0..relays).map(|_| Tcp::new(Some((Ipv4Addr::LOCALHOST, 0).into())).unwrap()).collect();
        let mut blueprint = Blueprint::uniform(12, relays, 3);
        for (relay, tcp) in blueprint.relays.iter_mut().zip(&sockets) {
            relay.address = tcp.listening_on().unwrap().to_string();
        }
        let founded = Founded::new(&blueprint, Keys::Seeded(1)).unwrap();
        let spawn = |(seed, (tcp, identity)): (u64, (Tcp, Identity))| {
            let roster = founded.roster.clone();
            (tcp.waker(), thread::spawn(move || run_relay(&identity, roster, tcp, seed)))
        };
        let relays = (0..).zip(sockets.into_iter().zip(founded.relays.clone())).map(spawn).collect();
        Self { founded, relays, _permit: permit }
    }

    /// Starts `office-N`.
    pub fn office(&self, n: usize) -> Office {
        self.office_with(n, OfficeSettings::default())
    }

    pub fn office_with(&self, n: usize, settings: OfficeSettings) -> Office {
        let port = Port::reserve();
        let api = port.address();
        let dir = tempfile::tempdir().unwrap();
        let (identity, roster) = (&self.founded.offices[n], &self.founded.roster);
        let token = Folder::at(dir.path()).create_office(identity, roster, &settings.with_api_at(api)).unwrap();
        let mut office = Office { dir, client: Client::new(api, token), running: None, bug: None, _port: port };
        office.start().unwrap();
        office
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.relays.iter().for_each(|(waker, _)| waker.stop());
        // Their sockets must be closed before the permit goes.
        self.relays.drain(..).for_each(|(_, thread)| _ = thread.join());
    }
}

fn run_relay(identity: &Identity, roster: Roster, tcp: Tcp, seed: u64) {
    let mut relay = Relay::new(identity, roster, seed, Time::ZERO).unwrap();
    let mut links = Links::new(identity, tcp, Clock::starting_at(Time::ZERO)).unwrap();
    relay.set_wall_clock(links.now(), std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap());
    while !links.is_stopped() {
        let due = relay.advance(links.now());
        while relay.poll_notice().is_some() {}
        links.exchange(&mut relay, due).unwrap();
    }
}

pub struct Office {
    pub dir: TempDir,
    client: Client,
    running: Option<(Waker, JoinHandle<anyhow::Result<()>>)>,
    /// Planted at each start.
    pub bug: Option<splitmesh_planted::Bug>,
    _port: Port,
}

impl Office {
    pub fn start(&mut self) -> anyhow::Result<()> {
        let (tcp, dir) = (Tcp::new(None)?, self.dir.path().to_owned());
        let (waker, bug) = (tcp.waker(), self.bug);
        let thread = thread::spawn(move || {
            splitmesh_planted::plant(bug);
            splitmesh_office::run_with(&dir, tcp)
        });
        eventually("the office listens", || thread.is_finished() || TcpStream::connect(self.address).is_ok());
        if thread.is_finished() {
            return thread.join().unwrap();
        }
        self.running = Some((waker, thread));
        Ok(())
    }

    pub fn stop(&mut self) {
        let (waker, thread) = self.running.take().expect("it is running");
        waker.stop();
        thread.join().unwrap().unwrap();
    }

    pub fn restart(&mut self) {
        self.stop();
        self.start().unwrap();
    }

    /// Stops `office-0` for as long as `action` has its store, whose history is of one day.
    pub fn with_store<T>(&mut self, network: &Network, action: impl FnOnce(&mut Store) -> T) -> T {
        self.stop();
        let (identity, roster) = (&network.founded.offices[0], &network.founded.roster);
        let owner = splitmesh_store::Owner { network: roster.network(), office: splitmesh_roster::OfficeId(0) };
        let outbox = store::Limits { messages: 9, bytes: 9, messages_per_recipient: 9, bytes_per_recipient: 9 };
        let limits = Limits { outbox, retention: Duration::from_hours(24), history_bytes: u64::MAX };
        let outcome =
            action(&mut Store::open(&self.data(), owner, &DiskKey::of(identity), Incarnation(1), limits).unwrap().0);
        self.start().unwrap();
        outcome
    }

    pub fn data(&self) -> std::path::PathBuf {
        Folder::at(self.dir.path()).data_path()
    }

    /// Content is encrypted, so all that shows is whether any has yet to be overwritten with zeros.
    pub fn has_content_on_disk(&self) -> bool {
        std::fs::read(self.data().join("bodies")).unwrap().iter().any(|byte| *byte != 0)
    }

    /// A client with a new scoped token.
    pub fn scoped(&self, name: &str, can: &[Right], channels: &[&str]) -> Client {
        let channels = (!channels.is_empty()).then(|| channels.iter().map(|name| name.to_string()).collect());
        self.scoped_to(name, Scope { can: can.iter().copied().collect(), channels, ..Scope::default() })
    }

    pub fn scoped_to(&self, name: &str, scope: Scope) -> Client {
        let wanted = serde_json::to_vec(&NamedToken::new(name.into(), scope)).unwrap();
        Client::new(self.address, text(&self.post("/v1/tokens", &[], &wanted).json(200)["token"]))
    }

    pub fn revoke(&self, name: &str) {
        self.delete(&format!("/v1/tokens/{name}")).bytes(204);
    }

    pub fn send(&self, to: &str, body: &[u8]) -> String {
        text(&self.post(&format!("/v1/messages?to={to}"), &[], body).json(202)["id"])
    }

    pub fn message(&self, id: &str) -> Value {
        self.get(&format!("/v1/messages/{id}")).json(200)
    }

    pub fn await_state(&self, id: &str, state: &str) -> Value {
        eventually(&format!("{id} is {state}"), || self.message(id)["state"] == state);
        self.message(id)
    }

    /// The items at a path that answers `{"messages": [...]}`.
    pub fn list(&self, path: &str) -> Vec<Value> {
        self.get(path).json(200)["messages"].as_array().unwrap().clone()
    }

    pub fn await_inbox(&self, count: usize) -> Vec<Value> {
        eventually(&format!("{count} are in the inbox"), || self.list("/v1/inbox").len() >= count);
        self.list("/v1/inbox")
    }
}

impl Deref for Office {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl Drop for Office {
    fn drop(&mut self) {
        if let Some((waker, thread)) = self.running.take() {
            waker.stop();
            let _ = thread.join();
        }
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let end = Instant::now() + Duration::from_secs(90);
    while !holds() {
        assert!(Instant::now() < end, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

pub fn text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

pub fn ids(items: &[Value]) -> Vec<String> {
    items.iter().map(|item| text(&item["id"])).collect()
}

pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}
