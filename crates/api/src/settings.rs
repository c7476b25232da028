//! Settings from headquarters, on their way from an observer to each office.
//!
//! The observer keeps what the delegate has signed in its `book`, and `offering` takes that to each office whose report
//! shows other settings. At that office, `applying` starts again with them and goes back if they cut it off.

pub mod applying;
pub mod book;
pub mod offering;

use parking_lot::Mutex;
use splitmesh_node::central::Central;
use std::sync::Arc;
use tokio::sync::Notify;

pub struct State {
    central: Arc<Mutex<Central>>,
    taken: Notify,
    /// What keeps settings that are waiting from their trial.
    obstacle: Mutex<Option<&'static str>>,
    book: Mutex<Arc<book::Book>>,
}

impl State {
    pub fn new(central: Arc<Mutex<Central>>) -> Self {
        Self { central, taken: Notify::new(), obstacle: Mutex::default(), book: Mutex::default() }
    }
}
