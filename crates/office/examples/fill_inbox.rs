//! Fills a stopped office's inbox as if from many senders, for `bench/scripts/time_workers.py`.
//!
//!     fill_inbox DIR MESSAGES SENDERS CHANNELS BYTES
//!
//! Each body begins with its sender, its channel and its place in that queue, so that a reader can check the order.

use anyhow::{Context, Result};
use splitmesh_node::folder::Folder;
use splitmesh_protocol::store::{self, Command, Content};
use splitmesh_protocol::{Incarnation, MessageId};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Envelope;
use splitmesh_store::{DiskKey, Limits, Store};
use std::path::Path;
use std::time::Duration;

/// Clear of the offices of a small network.
const FIRST_SENDER: u64 = 64;
const IN_A_COMMIT: usize = 1000;

fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let numbers = args.iter().skip(1).map(|text| text.parse()).collect::<Result<Vec<u64>, _>>()?;
    let [messages, senders, channels, bytes] = numbers.try_into().ok().context("give a folder and four numbers")?;
    let folder = Folder::at(Path::new(&args[0]));
    let (_lock, identity, roster) = (folder.lock_patiently()?, folder.identity()?, folder.roster()?);
    let (to, _) = roster.offices().find(|(_, office)| office.key == identity.public()).context("it is not enrolled")?;
    let outbox = store::Limits { messages: 0, bytes: 0, messages_per_recipient: 0, bytes_per_recipient: 0 };
    let limits = Limits { outbox, retention: Duration::MAX, history_bytes: u64::MAX };
    let owner = splitmesh_store::Owner { network: roster.network(), office: to };
    let (mut store, _) = Store::open(&folder.data_path(), owner, &DiskKey::of(&identity), Incarnation(1), limits)?;

    let delivery = |number: u64| {
        let (sender, seq) = (number % senders, number / senders);
        let (channel, position) = (seq % channels, seq / channels);
        let mut body = format!("{sender} {channel} {position} ").into_bytes();
        body.resize(body.len().max(bytes as usize), b'.');
        let envelope =
            Envelope { channel: Some(format!("c{channel}")), position: Some(position), ..Envelope::default() };
        let id = MessageId { from: OfficeId((FIRST_SENDER + sender) as u32), to, incarnation: Incarnation(7), seq };
        let content = Content { envelope, body: body.into() };
        Command::Deliver { id, content, in_doubt: false, is_direct: true, rank: 1, era: Default::default() }
    };
    for first in (0..messages).step_by(IN_A_COMMIT) {
        let mut commit = store.begin()?;
        (first..messages).take(IN_A_COMMIT).try_for_each(|number| commit.apply(&delivery(number)).map(drop))?;
        commit.finish()?;
    }
    Ok(())
}
