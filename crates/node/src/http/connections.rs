//! Shares out the API's connections. A newcomer always gets one, and whoever holds too many loses its oldest.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::sync::oneshot;

/// What the limit is divided by, for those who have shown no token.
const SILENT_PART: usize = 4;
const STRANGERS_PART: usize = 16;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holder {
    /// It has sent nothing, and costs only its socket.
    Silent,
    /// It has buffers, and has shown no token.
    Stranger,
    /// By name. `None` is the file `token`.
    Token(Option<String>),
}

/// Dropping it closes the connection.
type Closer = oneshot::Sender<()>;

#[derive(Clone)]
pub struct Connections(Arc<Mutex<Table>>);

struct Table {
    /// For all tokens together.
    limit: usize,
    opened: u64,
    holders: BTreeMap<u64, Holder>,
    held: BTreeMap<Holder, BTreeMap<u64, Closer>>,
}

#[derive(Clone)]
pub struct Connection {
    pub client: SocketAddr,
    pub office: SocketAddr,
    number: u64,
    table: Connections,
}

impl Connections {
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Mutex::new(Table { limit, opened: 0, holders: BTreeMap::new(), held: BTreeMap::new() })))
    }

    pub const fn most_without_token(limit: usize) -> usize {
        limit / SILENT_PART + limit / STRANGERS_PART
    }

    /// The future ends when the connection must give way.
    pub fn open(&self, client: SocketAddr, office: SocketAddr) -> (Connection, oneshot::Receiver<()>) {
        let (closer, evicted) = oneshot::channel();
        let mut table = self.0.lock();
        table.opened += 1;
        let number = table.opened;
        table.insert(number, Holder::Silent, closer);
        (Connection { client, office, number, table: self.clone() }, evicted)
    }
}

impl Connection {
    pub fn belongs_to(&self, holder: Holder) {
        let mut table = self.table.0.lock();
        if table.holders.get(&self.number) != Some(&holder)
            && let Some(closer) = table.remove(self.number)
        {
            table.insert(self.number, holder, closer);
        }
    }

    pub fn closed(&self) {
        self.table.0.lock().remove(self.number);
    }
}

impl Table {
    fn insert(&mut self, number: u64, holder: Holder, closer: Closer) {
        if let Some(oldest) = self.in_the_way_of(&holder) {
            self.remove(oldest);
        }
        self.holders.insert(number, holder.clone());
        self.held.entry(holder).or_default().insert(number, closer);
    }

    fn in_the_way_of(&self, holder: &Holder) -> Option<u64> {
        let (rivals, limit) = match holder {
            Holder::Silent => (self.held.range(holder..=holder), self.limit / SILENT_PART),
            Holder::Stranger => (self.held.range(holder..=holder), self.limit / STRANGERS_PART),
            Holder::Token(_) => (self.held.range(Holder::Token(None)..), self.limit),
        };
        let rivals = rivals.map(|(_, connections)| connections);
        let is_full = rivals.clone().map(BTreeMap::len).sum::<usize>() >= limit;
        rivals.max_by_key(|connections| connections.len()).filter(|_| is_full)?.keys().next().copied()
    }

    fn remove(&mut self, number: u64) -> Option<Closer> {
        let holder = self.holders.remove(&number)?;
        self.held.get_mut(&holder)?.remove(&number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oneshot::error::TryRecvError;

    #[test]
    fn the_token_with_the_most_connections_gives_way() {
        let (connections, address) = (Connections::new(16), ([127, 0, 0, 1], 1).into());
        let open = |name: &str| {
            let (connection, evicted) = connections.open(address, address);
            connection.belongs_to(Holder::Token(Some(name.into())));
            evicted
        };
        let names = [&["modest"][..], &["greedy"; 20], &["late"]].concat();
        let mut opened: Vec<_> = names.into_iter().map(open).collect();
        let is_open: Vec<_> = opened.iter_mut().map(|evicted| evicted.try_recv() == Err(TryRecvError::Empty)).collect();
        assert_eq!(is_open, [&[true][..], &[false; 6], &[true; 15]].concat());
    }
}
