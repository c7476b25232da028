//! Ports that a test keeps while nothing listens on them. Only dev-dependencies may name this crate.
//!
//! A port that is found by listening and then closed is not free. The kernel may give it to somebody else, and a child
//! that another thread is starting has a copy of the listener until it calls `exec`.

use socket2::{Domain, SockRef, Socket, Type};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener};

/// Bound but never listening. So it refuses connections, the kernel picks it for nobody, and a node can listen on it.
pub struct Port(Socket);

impl Port {
    pub fn reserve() -> Self {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_reuse_address(true).unwrap();
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).unwrap();
        Self(socket)
    }

    pub fn address(&self) -> SocketAddr {
        self.0.local_addr().unwrap().as_socket().unwrap()
    }
}

/// A `host:port` that is reserved until this process ends.
pub fn free_address() -> String {
    Box::leak(Box::new(Port::reserve())).address().to_string()
}

/// Unlike a drop, this also stops the copies that children have.
pub fn stop_listening(listener: TcpListener) {
    SockRef::from(&listener).shutdown(Shutdown::Both).unwrap();
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;
    use std::net::TcpStream;

    #[test]
    fn a_reserved_port_refuses_connections_and_is_not_picked_again() {
        let addresses = BTreeSet::from_iter((0..800).map(|_| free_address()));
        assert_eq!(addresses.len(), 800);
        assert!(addresses.iter().all(|address| TcpStream::connect(address).is_err()));
    }

    #[test]
    fn a_port_can_be_listened_on_again_although_a_child_has_copies_of_its_sockets() {
        let port = Port::reserve();
        let _reservations_copy = port.0.try_clone().unwrap();
        let listener = TcpListener::bind(port.address()).unwrap();
        let _listeners_copy = listener.try_clone().unwrap();
        stop_listening(listener);
        TcpListener::bind(port.address()).unwrap();
    }
}
