//! Links on real sockets.

mod links;
mod sleeping;
