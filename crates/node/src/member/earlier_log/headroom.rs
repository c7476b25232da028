//! The log does not say which sends were refused, and each version counts the outbox a little differently. One send that
//! is now judged otherwise would shift the ids of all after it. So a send is replayed only if no version can have refused
//! it: if it fits though nothing has been freed, and all the mail is one token's to one recipient.

use super::{Action, Command, Handling, Operation};
use splitmesh_placement::{BLOCK, Written};
use splitmesh_protocol::Stream;
use splitmesh_protocol::store::{Draft, Limits};
use splitmesh_store::group_log::Fullness;
use std::collections::BTreeSet;

/// For one recipient and priority, up to version 0.7.
const EARLIER_MOST_CHANNELS: u128 = 100;

pub struct Headroom {
    /// These three are at least what the outbox has. No figure from a log can overflow them.
    messages: u128,
    bytes: u128,
    earlier_queues: u128,
    new_streams: BTreeSet<Stream>,
}

impl Headroom {
    pub fn new(outbox: Option<Fullness>) -> Self {
        let Fullness { messages, bytes, queues } =
            outbox.unwrap_or(Fullness { messages: u64::MAX, ..Fullness::default() });
        let [messages, bytes, earlier_queues] = [messages, bytes, queues].map(u128::from);
        Self { messages, bytes, earlier_queues, new_streams: BTreeSet::new() }
    }

    /// Counts the next entry in. Its `blobs` have its bodies and keys.
    pub fn surely_fits(&mut self, action: &Action, blobs: &[Written], limits: Limits) -> bool {
        self.bytes += blobs.iter().map(|blob| u128::from(blob.len)).sum::<u128>();
        let commands = match action {
            Action::CommandsAtOnce(_, commands) | Action::Commands(_, commands) => commands,
            Action::Client(Operation::Apply(command), _, true) => std::slice::from_ref(&**command),
            // The others send nothing, or lacked room and are refused by every version.
            _ => return true,
        };
        commands.iter().all(|command| match command {
            Command::Accept(drafts) | Command::AcceptOverSpares(drafts) => self.add_within(drafts, (0, 0), limits),
            Command::AcceptPieces(drafts, rest) => self.add_within(drafts, *rest, limits),
            Command::TakeParcel(.., Handling::Forward(draft, quota)) => {
                self.add_within(std::slice::from_ref(draft), (0, BLOCK), limits)
                    && 2 * (self.bytes + self.messages * u128::from(BLOCK)) <= u128::from(*quota)
            }
            // No limit applies to these.
            Command::Deposit(_, parcels) => {
                parcels.iter().for_each(|(draft, _)| self.add(draft));
                true
            }
            _ => true,
        })
    }

    fn add(&mut self, draft: &Draft) {
        self.messages += 1;
        self.new_streams.insert(Stream::of(&draft.content.envelope));
    }

    /// `rest` is the messages and bytes that must fit beside each draft.
    fn add_within(&mut self, drafts: &[Draft], rest: (u64, u64), limits: Limits) -> bool {
        drafts.iter().for_each(|draft| self.add(draft));
        // A token has half of the outbox, and seven eighths of a recipient's part.
        let strictest = |in_all: u64, per_recipient: u64| (in_all / 2).min(per_recipient - per_recipient / 8);
        let own_limits = drafts.iter().filter_map(|draft| draft.payer.limit_bytes);
        let most_bytes = own_limits.fold(strictest(limits.bytes, limits.bytes_per_recipient), u64::min);
        let most_messages = strictest(limits.messages, limits.messages_per_recipient);
        self.messages + u128::from(rest.0) * drafts.len() as u128 <= most_messages.into()
            && self.bytes + u128::from(rest.1) <= most_bytes.into()
            && self.earlier_queues + self.new_streams.len() as u128 <= EARLIER_MOST_CHANNELS
    }
}
