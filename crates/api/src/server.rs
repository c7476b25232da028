//! The API's thread and its connections.
//!
//! With a certificate, they are under `tls`.

pub mod tls;

use crate::access::tokens::{Tokens, manage};
use crate::http::budget::Budget;
use crate::inbox::claim::Index;
use crate::inbox::parts::Listener;
use crate::monitoring::{fleet, health, waits};
use crate::office::Office;
use crate::outbox::{bundles, room};
use crate::routes::router;
use crate::state::Api;
use crate::support::answering::{self, Doctor};
use anyhow::{Context, Result, ensure};
use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use splitmesh_node::central::Central;
use splitmesh_node::folder::Folder;
use splitmesh_node::http::Connections;
use splitmesh_node::http::listener::{accept, accept_local, adopt, listen};
use splitmesh_node::http::passed;
use splitmesh_node::runtime::Handle;
use splitmesh_node::settings::OfficeSettings;
use splitmesh_node::traffic::Traffic;
use splitmesh_protocol::store::Amount;
use splitmesh_store::Clock;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use tls::Certificate;
use tokio::net::{TcpListener, UnixListener};
use tokio::sync::{Semaphore, oneshot};

const MAX_CONNECTIONS: u64 = 4096;
/// Room for the largest message and many small ones beside it.
const LEAST_BUDGET: usize = 12 << 20;

pub struct Server {
    address: Option<SocketAddr>,
    folder: Folder,
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Server {
    pub fn start(
        office: Handle,
        clock: Clock,
        traffic: Arc<Traffic>,
        proxy: splitmesh_node::net::Proxy,
        folder: &Folder,
        (settings, central): (&OfficeSettings, Arc<Mutex<Central>>),
        doctor: Option<Doctor>,
    ) -> Result<Self> {
        let certificate = Certificate::load(folder, settings)?.map(Arc::new);
        let tls = certificate.clone().map(Certificate::acceptor).transpose()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _tasks_go_here = runtime.enter();
        let (listener, local) = (open_port(settings.api_address())?, open_socket(folder)?);
        let address = listener.as_ref().map(TcpListener::local_addr).transpose()?;
        let budget = ((settings.memory_mb as usize) << 20).div_ceil(8).max(LEAST_BUDGET);
        let outbox = Amount { messages: settings.outbox_messages, bytes: settings.outbox_mb.saturating_mul(1 << 20) };
        let uploads = Budget::new(budget, folder.data_path()).shedding_load(office.group().is_some());
        let api = Arc::new(Api {
            claims: Index::new(&office).into(),
            waiting_lists: Default::default(),
            tokens: Arc::new(Tokens::open(folder, office.shared_reader(), office.group().map(|_| office.incarnation))?),
            office: Office::new(office, outbox, settings.spares_give_way),
            traffic,
            proxy,
            busy: Default::default(),
            folder: folder.clone(),
            founding: Default::default(),
            keyed_bulletin: Default::default(),
            uploads,
            run: getrandom::u32().map_err(anyhow::Error::msg)?,
            downloads: Budget::new(budget, folder.data_path()),
            saved_reports: Default::default(),
            recent_waits: Default::default(),
            settings: settings.clone(),
            from_headquarters: crate::settings::State::new(central),
            doctor,
            listener: address.map(|address| Listener { address, has_tls: tls.is_some() }),
            certificate: certificate.clone(),
            turns: Default::default(),
            clock,
            searching: Default::default(),
            backups: Arc::new(Semaphore::new(1)),
        });
        runtime.spawn(OptionFuture::from(certificate.map(Certificate::warn_before_expiry)));
        runtime.spawn(health::keep(api.clone()));
        runtime.spawn(health::report(api.clone()));
        runtime.spawn(waits::keep_recent(api.clone()));
        runtime.spawn(fleet::day::keep(api.clone()));
        runtime.spawn(answering::serve(api.clone()));
        runtime.spawn(crate::settings::applying::run(api.clone()));
        runtime.spawn(crate::settings::offering::run(api.clone()));
        runtime.spawn(room::watch(api.clone()));
        runtime.spawn(crate::outbox::excess::watch(api.clone()));
        runtime.spawn(crate::inbox::old_pieces::join(api.clone()));
        runtime.spawn(crate::inbox::claim::stop_listening_when_idle(api.clone()));
        runtime.spawn(crate::inbox::claim::wake_claims(api.clone()));
        runtime.spawn(crate::inbox::waiting::wake_lists(api.clone()));
        runtime.spawn(crate::inbox::rereading::run(api.clone()));
        runtime.spawn(crate::outbox::staging::sweep(api.clone()));
        runtime.spawn(bundles::sweep(api.clone()));
        runtime.spawn(manage::suspend_on_rollback(api.clone()));
        runtime.spawn(manage::keep_in_step(api.clone()));
        let tokens = api.tokens.clone();
        runtime.spawn(crate::admin::roster::fellows::keep_level(api.clone()));
        let router = router(api.clone());
        runtime.spawn(crate::members::peers::answer_questions(api, router.clone()));
        // The links and the store need files too.
        let (most_files, _) = rlimit::Resource::NOFILE.get()?;
        let connections = Connections::new(MAX_CONNECTIONS.min(most_files / 2) as usize);
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().name("api".into()).spawn(move || {
            runtime.spawn(accept_local(local, router.clone(), connections.clone()));
            runtime.spawn(OptionFuture::from(listener.map(|listener| accept(listener, tls, router, connections))));
            let _ = runtime.block_on(stopped);
            let _ = tokens.copy_revocations_out();
        })?;
        Ok(Self { address, folder: folder.clone(), stop, thread })
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.address
    }

    pub fn stop(self) {
        drop(self.stop);
        let _ = self.thread.join();
        // The next start would replace it, but some ways to copy a folder stumble over a socket.
        let _ = self.folder.remove_socket();
    }
}

fn open_port(api: Option<SocketAddr>) -> Result<Option<TcpListener>> {
    let Some(passed) = passed::listener() else {
        let open = |api| listen(api).with_context(|| format!("cannot listen on {api}; check `api` in the settings"));
        return api.map(open).transpose();
    };
    let held = passed.local_addr()?;
    let api = api.unwrap_or(held);
    ensure!(
        held == api,
        "`api` in the settings is {api}, but the socket unit holds {held}: run `systemctl edit splitmesh-office@NAME.socket`, \
         add the lines `[Socket]`, `ListenStream=` and `ListenStream={api}`, and restart that unit"
    );
    Ok(Some(adopt(passed)?))
}

fn open_socket(folder: &Folder) -> Result<UnixListener> {
    let listener = folder.listen().with_context(|| format!("cannot listen at {}", folder.socket_path().display()))?;
    listener.set_nonblocking(true)?;
    Ok(UnixListener::from_std(listener)?)
}
