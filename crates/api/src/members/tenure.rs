//! Makes one member at a time the writer of the staff page's records.
//!
//! A member begins a tenure by putting a random number into a note, and each of its writes holds only while that note
//! stands. So the log refuses a write if any other member has written since what it rests on was read.

use super::peers;
use crate::Api;
use crate::error::{Error, Result};
use crate::inbox::leases;
use crate::types::Code;
use splitmesh_node::runtime::{Answer, Failure, Precondition};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const NOTE: &str = "tenure";

tokio::task_local! {
    static CURRENT: Option<Tenure>;
}

#[derive(Clone)]
pub struct Tenure {
    pub number: u64,
    /// One of its writes may yet take effect, unseen by the next. A new tenure shuts that one out.
    is_in_doubt: Arc<AtomicBool>,
}

/// The last tenure that this process began.
#[derive(Default)]
pub struct Tenures(tokio::sync::Mutex<Option<Tenure>>);

impl Tenures {
    /// What is read after this call has every earlier write. `None` at a plain office, which has no other writer.
    pub async fn hold(&self, api: &Api) -> Result<Option<Tenure>> {
        if api.office.group().is_none() {
            return Ok(None);
        }
        let mut own = self.0.lock().await;
        loop {
            api.office.keeper_term().ok_or_else(|| peers::not_serving(api))?;
            let noted = api.office.reader().document(NOTE)?;
            own.take_if(|own| own.is_in_doubt.load(Relaxed) || noted.as_deref() != Some(&own.number.to_le_bytes()));
            if own.is_some() {
                return Ok(own.clone());
            }
            let (number, unchanged) = (leases::random()?, Precondition::new(NOTE.into(), noted.as_deref()));
            let note = vec![(NOTE.into(), Some(number.to_le_bytes().into()))];
            if CURRENT.scope(None, api.office.note_provided([unchanged], note)).await? {
                *own = Some(Tenure { number, is_in_doubt: Arc::default() });
            }
        }
    }

    /// Runs `work`, all of whose writes then rest on the tenure.
    pub async fn run<T>(&self, api: &Api, work: impl Future<Output = Result<T>>) -> Result<T> {
        CURRENT.scope(self.hold(api).await?, work).await
    }
}

impl Tenure {
    /// The one that this task writes under.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Clone::clone).ok().flatten()
    }

    pub fn precondition(&self) -> Result<Precondition> {
        let stands = Precondition::new(NOTE.into(), Some(&self.number.to_le_bytes()));
        if self.is_in_doubt.load(Relaxed) { Err(ended()) } else { Ok(stands) }
    }

    /// Fails if the write was refused because the tenure has ended.
    pub fn judge(&self, answer: &Answer) -> Result<()> {
        let is_unknown =
            matches!(answer, Err(Failure::NotServing { may_have_effect: true } | Failure::OutcomeUnknown(_)));
        self.is_in_doubt.fetch_or(is_unknown, Relaxed);
        if matches!(answer, Err(Failure::Outdated)) { Err(ended()) } else { Ok(()) }
    }
}

fn ended() -> Error {
    Error::new(Code::Busy, "the members have handed the page's mail over meanwhile: try again")
}
