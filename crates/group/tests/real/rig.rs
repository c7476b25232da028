//! Members on loopback sockets and temporary folders, around a replica that lives in memory.

use bytes::Bytes;
use parking_lot::Mutex;
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use splitmesh_group::{
    Config, Connector, Delivery, Dial, Digest, Group, Holdings, MemberId, Phase, Progress, Replica, Seat, Status,
    Transfer, admin, found,
};
use splitmesh_ports::free_address;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;
use tokio::net::TcpStream;

/// Only so that a failure ends.
pub const LONG: Duration = Duration::from_secs(60);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Contents {
    pub checkpoint: Option<Vec<u8>>,
    pub entries: Vec<Vec<u8>>,
    pub incarnation: u64,
    pub view: u32,
}

#[derive(Default)]
pub struct Ledger(pub Mutex<Contents>);

impl Replica for Ledger {
    fn checkpoint(&self) -> Option<Vec<u8>> {
        self.0.lock().checkpoint.clone()
    }

    async fn apply(&self, batch: Vec<Delivery>, progress: Progress) -> Option<Vec<Digest>> {
        let (mut contents, mut digests) = (self.0.lock(), Vec::new());
        for delivery in batch {
            match delivery {
                Delivery::Entry { body, .. } => contents.entries.push(body.into()),
                Delivery::View { view, .. } => (contents.incarnation, contents.view) = (view.incarnation, view.number),
            }
            digests.push(contents.entries.len() as Digest);
        }
        contents.checkpoint = Some(progress.checkpoint(&digests));
        Some(digests)
    }

    fn confirm(&self, _: u64) {}

    fn holdings(&self) -> Holdings {
        Holdings::none(self.0.lock().view)
    }

    async fn is_intact(&self) -> bool {
        true
    }

    fn is_whole(&self) -> bool {
        true
    }

    fn is_damaged(&self) -> bool {
        false
    }

    fn write_snapshot(&self, out: &mut dyn Write) -> io::Result<()> {
        let contents = self.0.lock().clone();
        Ok(serde_json::to_writer(out, &contents)?)
    }

    fn install(&self, snapshot: &mut dyn Read) -> io::Result<()> {
        *self.0.lock() = serde_json::from_reader(snapshot)?;
        Ok(())
    }

    async fn answer(&self, from: MemberId, question: Bytes) -> Bytes {
        [&question[..], &from.to_be_bytes()].concat().into()
    }

    async fn answer_transfer(&self, _: MemberId, Transfer { head, content }: Transfer) -> Transfer {
        Transfer { head: content, content: head }
    }
}

/// A new key, which both ends must prove.
pub fn new_connector() -> Connector {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let chain = vec![made.cert.der().clone()];
    let key = || made.signing_key.serialize_der().try_into().unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(chain[0].clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let clients = WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone()).build().unwrap();
    let client = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions().unwrap();
    let client = client.with_root_certificates(roots).with_client_auth_cert(chain.clone(), key());
    let server = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let server = server.with_client_cert_verifier(clients).with_single_cert(chain, key());
    let dial: Dial = Arc::new(|address| {
        let address = address.to_owned();
        Box::pin(async { TcpStream::connect(address).await?.into_std() })
    });
    Connector { dial, client: client.unwrap().into(), server: server.unwrap().into(), check_peer: Arc::new(|_| Ok(())) }
}

pub struct Machine {
    /// First, so that it stops before its folder goes.
    pub running: Option<Group>,
    pub config: Config,
    pub ledger: Arc<Ledger>,
    _folder: TempDir,
}

impl Machine {
    pub fn new(seat: Seat, connector: Connector) -> Self {
        let folder = TempDir::new().unwrap();
        let config = Config { seat, dir: folder.path().join("group"), connector, disk_key: [7; 32], wrap: None };
        Self { running: None, config, ledger: Arc::default(), _folder: folder }
    }

    pub fn start(&mut self) {
        self.running = Some(Group::start(self.config.clone(), self.ledger.clone()).unwrap());
    }

    pub fn group(&self) -> &Group {
        self.running.as_ref().unwrap()
    }

    pub async fn until(&self, test: impl FnMut(&Status) -> bool) -> Status {
        let mut status = self.group().status();
        let reached = tokio::time::timeout(LONG, status.wait_for(test)).await.map(|status| status.unwrap().clone());
        reached.unwrap_or_else(|_| panic!("stuck at {:#?}", *status.borrow()))
    }

    /// Waits until it serves in a view of `count` members.
    pub async fn serves_among(&self, count: usize) -> Status {
        self.until(|status| status.phase == Phase::Serving && status.view.serving.len() == count).await
    }

    pub async fn operate<T: Send + 'static>(&self, work: impl FnOnce(&Seat, &Connector) -> T + Send + 'static) -> T {
        let Config { seat, connector, .. } = self.config.clone();
        tokio::task::spawn_blocking(move || work(&seat, &connector)).await.unwrap()
    }
}

/// Founds a group around a replica that holds one entry, and grows it.
pub async fn grow(count: usize) -> Vec<Machine> {
    let seat = Seat::new(1, 0, free_address(), Vec::new());
    let mut machines = vec![Machine::new(seat, new_connector())];
    machines[0].ledger.0.lock().entries.push(b"from before".into());
    found(&machines[0].config, Duration::from_secs(1000)).unwrap();
    machines[0].start();
    while machines.len() < count {
        let seat = machines[0].operate(|seat, connector| admin::add(seat, connector, &free_address())).await.unwrap();
        machines.push(Machine::new(seat, machines[0].config.connector.clone()));
        machines.last_mut().unwrap().start();
    }
    for machine in &machines {
        machine.serves_among(count).await;
    }
    machines
}
