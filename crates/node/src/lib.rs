//! Sockets, TLS, the store and the HTTP API around the protocol.
