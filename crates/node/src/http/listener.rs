//! Takes HTTP connections, within bounds that no client can push it past. A relay's metrics use it too.

use super::connections::{Connection, Connections, Holder};
use super::patience::{LONGEST_UNREAD, Patience};
use axum::Router;
use futures_util::TryFutureExt;
use futures_util::future::select;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use socket2::{SockRef, TcpKeepalive};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, Interest};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;

const BACKLOG: u32 = 1024;
const LONGEST_HEAD: usize = 32 << 10;
const CONNECTION_BUFFER: usize = 128 << 10;
const IDLE_CONNECTION: Duration = Duration::from_secs(600);
const LINGER: Duration = Duration::from_secs(10);
/// A client that has vanished must not keep the turn to read the inbox, whose answer is silent.
const PROBES: TcpKeepalive = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
const PROBE_EVERY: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(250);

pub fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { tokio::net::TcpSocket::new_v4() } else { tokio::net::TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    tune(&SockRef::from(&socket), address)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// The same for one that is open already.
pub fn adopt(listener: &std::net::TcpListener) -> std::io::Result<TcpListener> {
    tune(&SockRef::from(listener), listener.local_addr()?)?;
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener.try_clone()?)
}

fn tune(socket: &socket2::Socket, address: SocketAddr) -> std::io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    if address.ip().is_loopback() {
        // BBR now and then takes a run of small answers for a slow path, and paces the next large one over 20 to 100 ms.
        // Loopback has no congestion to control. A sandbox that refuses the choice costs only that wait.
        let _ = socket.set_tcp_congestion(b"reno");
    }
    socket.set_tcp_keepalive(&PROBES)?;
    socket.set_tcp_user_timeout(Some(LONGEST_UNREAD))
}

pub async fn accept(listener: TcpListener, tls: Option<TlsAcceptor>, router: Router, connections: Connections) {
    let next = || async {
        let (stream, client) = listener.accept().await?;
        Ok(([client, stream.local_addr()?], (stream, tls.clone(), router.clone())))
    };
    let serve = |(stream, tls, router), connection| serve_once_it_speaks(stream, tls, router, connection);
    accept_each(next, serve, connections).await
}

/// Its connections have no addresses, and no TLS.
pub async fn accept_local(listener: UnixListener, router: Router, connections: Connections) {
    let nowhere = SocketAddr::from(([0; 4], 0));
    let next = || async { Ok(([nowhere; 2], (listener.accept().await?.0, router.clone()))) };
    let serve = |(stream, router): (UnixStream, _), connection: Connection| async move {
        let speaks = stream.async_io(Interest::READABLE, || SockRef::from(&stream).peek(&mut [MaybeUninit::uninit()]));
        if timeout(IDLE_CONNECTION, speaks).await.is_err() {
            return;
        }
        let mut stream = TimeoutStream::new(stream);
        stream.set_write_timeout(Some(LONGEST_UNREAD));
        connection.belongs_to(Holder::Stranger);
        let patience = Patience::default();
        let stream = patience.govern(Box::pin(stream), |stream, limit| {
            stream.as_mut().set_write_timeout_pinned(Some(limit));
            Ok(())
        });
        Box::pin(serve(stream, router, &connection, patience)).await
    };
    accept_each(next, serve, connections).await
}

/// `next` gives a connection's ends, the client's first.
async fn accept_each<
    T,
    Next: Future<Output = std::io::Result<([SocketAddr; 2], T)>>,
    Served: Future<Output = ()> + Send + 'static,
>(
    next: impl Fn() -> Next,
    serve: impl Fn(T, Connection) -> Served,
    connections: Connections,
) {
    loop {
        match next().await {
            Ok(([client, office], stream)) => {
                let (connection, evicted) = connections.open(client, office);
                let served = serve(stream, connection.clone());
                tokio::spawn(async move {
                    select(evicted, pin!(served)).await;
                    connection.closed();
                });
                // Those who have just come may then show their tokens before a crowd pushes them out.
                tokio::task::yield_now().await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn serve_once_it_speaks(stream: TcpStream, tls: Option<TlsAcceptor>, router: Router, connection: Connection) {
    // Tokio takes a new connection to be readable, so only a byte shows that it is.
    if timeout(IDLE_CONNECTION, stream.peek(&mut [0])).await.is_err() {
        return;
    }
    connection.belongs_to(Holder::Stranger);
    let patience = Patience::default();
    let stream = patience.govern(stream, |it, limit| SockRef::from(&*it).set_tcp_user_timeout(Some(limit)));
    // Boxed, so that a silent connection takes no memory for it.
    match tls {
        None => Box::pin(serve(stream, router, &connection, patience)).await,
        Some(tls) => Box::pin(serve_over_tls(tls, stream, router, &connection, patience)).await,
    }
}

async fn serve_over_tls(
    tls: TlsAcceptor,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    connection: &Connection,
    patience: Patience,
) {
    match timeout(IDLE_CONNECTION, tls.accept(stream)).await.unwrap_or_else(|late| Err(late.into())) {
        Ok(stream) => serve(stream, router, connection, patience).await,
        Err(error) => tracing::debug!(%error, "an HTTP connection did not finish its TLS handshake"),
    }
}

async fn serve(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    connection: &Connection,
    patience: Patience,
) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(connection.clone());
        router.call(request).inspect_ok(|answer| patience.follow(answer))
    });
    let served = http1::Builder::new()
        .timer(patience.clone())
        .header_read_timeout(IDLE_CONNECTION)
        .max_header_size(LONGEST_HEAD)
        .max_buf_size(CONNECTION_BUFFER)
        .serve_connection(TokioIo::new(&mut stream), service)
        .await;
    match served {
        // Closing on a body that is still coming would reset the connection, and the client would never see the error.
        Ok(()) => drop(timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await),
        Err(error) => tracing::debug!(%error, "an HTTP connection broke"),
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
        assert!(SockRef::from(&served).tcp_congestion().unwrap().starts_with(b"reno"));
    }
}
