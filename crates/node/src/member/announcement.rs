//! What the office and its clients hear of one batch of the log, once a majority has matched it.

use super::entries::Effects;
use super::shared::{Proposed, Shared};
use crate::runtime::{Event, Mailbox, News, Standing};
use crate::store::stand_in_for;
use splitmesh_protocol::Time;
use splitmesh_protocol::store::{Admission, Change, Content, with_secrets};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub struct Announcement {
    pub effects: Effects,
    pub store_time: Time,
    pub standing: Standing,
    /// For an office whose hand has changed.
    pub hand: Option<Event>,
    pub office: Option<(Mailbox, Arc<News>)>,
}

impl Announcement {
    /// The office hears of the changes, then of its hand, and only then that its commands are durable: one that came
    /// after its conversation had moved took no effect, and that conversation must be gone before it could act on it.
    pub fn make(self, shared: &Shared) {
        let Self { effects, store_time, standing, hand, office } = self;
        let (mut replies, mut memory, durable_before) = (Vec::new(), Vec::new(), shared.durable_commands.load(Relaxed));
        let mut contents = BTreeMap::new();
        for (ticket, answer) in effects.answers {
            match shared.proposed.lock().remove(&ticket) {
                Some(Proposed::Office { commands, contents: own }) => {
                    shared.durable_commands.store(commands, Relaxed);
                    contents.insert(ticket, own);
                }
                Some(Proposed::Mending(done)) => drop(done.send(())),
                Some(Proposed::Client { reply, memory: held, contents: own, .. }) => {
                    contents.insert(ticket, own);
                    replies.extend(reply.map(|reply| (reply, answer)));
                    memory.push(held);
                }
                None => {}
            }
        }
        let own = |ticket: Option<u64>| contents.get(&ticket?).map(Vec::as_slice);
        let changes: Vec<_> = effects.changes.into_iter().map(|(ticket, it)| with_content(it, own(ticket))).collect();
        shared.standing.send_if_modified(|old| std::mem::replace(old, standing.clone()) != standing);
        if let Some((driver, news)) = office {
            news.note_changes(&changes);
            let commands = shared.durable_commands.load(Relaxed);
            let changes = [
                Event::Logged { store_time, standing: effects.standing },
                Event::Durable { changes, commands: durable_before, memory },
            ];
            let durable = Event::Durable { changes: Vec::new(), commands, memory: Vec::new() };
            driver.post(changes.into_iter().chain(hand).chain((commands > durable_before).then_some(durable)));
            news.progressed(&effects.progressed);
            news.inbox.send_if_modified(|()| effects.adds_to_inbox);
            replies.iter().for_each(|(_, answer)| news.note_answer(answer));
        }
        replies.into_iter().for_each(|(reply, answer)| drop(reply.send(answer)));
    }
}

/// Puts a new message's content in the place of its stand-in, if this process proposed it. Any other has to load it.
fn with_content(mut change: Change, contents: Option<&[Option<Content>]>) -> Change {
    let Change::Accepted(admissions) = &mut change else { return change };
    for admission in admissions {
        if let Admission::New(_, content) = admission {
            *content = content.take().and_then(|stand_in| {
                let real = contents?.get(stand_in_for(&stand_in.body))?.as_ref()?;
                Some(Content { envelope: with_secrets(stand_in.envelope, &real.envelope), body: real.body.clone() })
            });
        }
    }
    change
}
