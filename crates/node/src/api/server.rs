//! The API's thread and its connections.

use super::budget::Budget;
use super::connections::{Connection, Connections, Holder};
use super::health;
use super::routes::router;
use super::state::Api;
use super::tls::tls_config;
use super::tokens::{Digest, TokenFiles};
use crate::folder::Folder;
use crate::runtime::Handle;
use crate::settings::OfficeSettings;
use crate::traffic::Traffic;
use anyhow::{Context, Result};
use axum::Router;
use futures_util::future::select;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

const MAX_CONNECTIONS: u64 = 4096;
const BACKLOG: u32 = 1024;
const LONGEST_HEAD: usize = 32 << 10;
const CONNECTION_BUFFER: usize = 128 << 10;
const IDLE_CONNECTION: Duration = Duration::from_secs(600);
/// A client that stops reading holds memory, or keeps a backup open, for no longer than this.
#[cfg(target_os = "linux")]
const LONGEST_UNREAD: Duration = Duration::from_secs(45);
const LINGER: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(250);
/// Room for the largest message and many small ones beside it.
const LEAST_BUDGET: usize = 12 << 20;

pub struct Server {
    address: SocketAddr,
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Server {
    pub fn start(office: Handle, traffic: Arc<Traffic>, folder: &Folder, settings: &OfficeSettings) -> Result<Self> {
        let tls = tls_config(folder, settings)?.map(TlsAcceptor::from);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime
            .block_on(async { listen(settings.api) })
            .with_context(|| format!("cannot listen on {}; check `api` in the settings", settings.api))?;
        let address = listener.local_addr()?;
        let budget = ((settings.memory_mb as usize) << 20).div_ceil(8).max(LEAST_BUDGET);
        let _tasks_go_here = runtime.enter();
        if office.group().is_some() {
            TokenFiles::of(folder).remove_all()?;
        }
        let api = Arc::new(Api {
            office,
            traffic,
            folder: folder.clone(),
            own_token: Digest::of(&folder.token()?),
            scoped_tokens: TokenFiles::of(folder),
            making_a_token: Default::default(),
            uploads: Budget::new(budget, folder.data_path()),
            downloads: Budget::new(budget, folder.data_path()),
            saved_reports: Default::default(),
            leases: Default::default(),
            backups: Arc::new(Semaphore::new(1)),
        });
        runtime.spawn(health::keep(api.clone()));
        runtime.spawn(health::report(api.clone()));
        let router = router(api.clone());
        runtime.spawn(super::fellows::answer_questions(api, router.clone()));
        // The links and the store need files too.
        let (most_files, _) = rlimit::Resource::NOFILE.get()?;
        let connections = Connections::new(MAX_CONNECTIONS.min(most_files / 2) as usize);
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().name("api".into()).spawn(move || {
            runtime.spawn(accept(listener, tls, router, connections));
            let _ = runtime.block_on(stopped);
        })?;
        Ok(Self { address, stop, thread })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn stop(self) {
        drop(self.stop);
        let _ = self.thread.join();
    }
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { tokio::net::TcpSocket::new_v4() } else { tokio::net::TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    tune(&socket2::SockRef::from(&socket), address)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

#[cfg(target_os = "linux")]
fn tune(socket: &socket2::Socket, address: SocketAddr) -> std::io::Result<()> {
    if address.ip().is_loopback() {
        // BBR now and then takes a run of small answers for a slow path, and paces the next large one over 20 to 100 ms.
        // Loopback has no congestion to control. A sandbox that refuses the choice costs only that wait.
        let _ = socket.set_tcp_congestion(b"reno");
    }
    socket.set_tcp_user_timeout(Some(LONGEST_UNREAD))
}

async fn accept(listener: TcpListener, tls: Option<TlsAcceptor>, router: Router, connections: Connections) {
    loop {
        match listener.accept().await.and_then(|(stream, client)| Ok((stream.local_addr()?, stream, client))) {
            Ok((office, stream, client)) => {
                let (tls, router, (connection, evicted)) =
                    (tls.clone(), router.clone(), connections.open(client, office));
                tokio::spawn(async move {
                    select(evicted, pin!(serve_once_it_speaks(stream, tls, router, &connection))).await;
                    connection.closed();
                });
                // Those who have just come may then show their tokens before a crowd pushes them out.
                tokio::task::yield_now().await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn serve_once_it_speaks(stream: TcpStream, tls: Option<TlsAcceptor>, router: Router, connection: &Connection) {
    if timeout(IDLE_CONNECTION, stream.readable()).await.is_err() {
        return;
    }
    connection.belongs_to(Holder::Stranger);
    // Boxed, so that a silent connection takes no memory for it.
    match tls {
        None => Box::pin(serve(stream, router, connection)).await,
        Some(tls) => Box::pin(serve_over_tls(tls, stream, router, connection)).await,
    }
}

async fn serve_over_tls(tls: TlsAcceptor, stream: TcpStream, router: Router, connection: &Connection) {
    match timeout(IDLE_CONNECTION, tls.accept(stream)).await.unwrap_or_else(|late| Err(late.into())) {
        Ok(stream) => serve(stream, router, connection).await,
        Err(error) => tracing::debug!(%error, "an API connection did not finish its TLS handshake"),
    }
}

async fn serve(mut stream: impl AsyncRead + AsyncWrite + Unpin, router: Router, connection: &Connection) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(connection.clone());
        router.call(request)
    });
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_CONNECTION)
        .max_header_size(LONGEST_HEAD)
        .max_buf_size(CONNECTION_BUFFER)
        .serve_connection(TokioIo::new(&mut stream), service)
        .await;
    match served {
        // Closing on a body that is still coming would reset the connection, and the client would never see the error.
        Ok(()) => drop(timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await),
        Err(error) => tracing::debug!(%error, "an API connection broke"),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn answers_on_loopback_are_not_paced() {
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (served, _) = listener.accept().await.unwrap();
        assert!(socket2::SockRef::from(&served).tcp_congestion().unwrap().starts_with(b"reno"));
    }
}
