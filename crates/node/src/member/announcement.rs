//! What the office and its clients hear of one batch of the log, once a majority has matched it.

use super::entries::Effects;
use super::shared::{Proposed, Shared};
use crate::runtime::{Event, Mailbox, News, Standing};
use splitmesh_protocol::Time;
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
        for (ticket, answer) in effects.answers {
            match shared.proposed.lock().remove(&ticket) {
                Some(Proposed::Office(commands)) => shared.durable_commands.store(commands, Relaxed),
                Some(Proposed::Client { reply, memory: held }) => {
                    replies.extend(reply.map(|reply| (reply, answer)));
                    memory.push(held);
                }
                None => {}
            }
        }
        shared.standing.send_if_modified(|old| std::mem::replace(old, standing.clone()) != standing);
        if let Some((driver, news)) = office {
            news.collected.send_if_modified(|()| {
                effects.changes.iter().any(|change| matches!(change, splitmesh_protocol::store::Change::Collected(_)))
            });
            let commands = shared.durable_commands.load(Relaxed);
            let changes = [
                Event::Logged { store_time, standing: effects.standing },
                Event::Durable { changes: effects.changes, commands: durable_before, memory },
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
