//! What a simulated descriptor can stand for, and edge-triggered polling of those.

use crate::kernel::{Appointment, Kernel, ThreadId, Wait};
use crate::net::Stream;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddrV4;

pub type ObjectId = u64;

pub enum Kind {
    Console,
    /// It is neither bound nor connected, or is a Unix socket, which nobody dials.
    Socket,
    Listener(SocketAddrV4, VecDeque<ObjectId>),
    Stream(Stream),
    /// An eventfd or a timerfd.
    Flag {
        is_raised: bool,
        alarm: Option<Appointment>,
    },
    Poll(Poll),
}

#[derive(Default)]
pub struct Poll {
    /// The events that are wanted of each, and the word to report them with.
    interests: BTreeMap<ObjectId, (u32, u64)>,
    changed: BTreeSet<ObjectId>,
    pub waiter: Option<ThreadId>,
}

struct Object {
    kind: Kind,
    descriptors: u32,
    polls: BTreeSet<ObjectId>,
}

#[derive(Default)]
pub struct Objects {
    all: BTreeMap<ObjectId, Object>,
    count: u64,
}

impl Objects {
    pub fn add(&mut self, kind: Kind) -> ObjectId {
        self.count += 1;
        self.all.insert(self.count, Object { kind, descriptors: 1, polls: BTreeSet::new() });
        self.count
    }

    pub fn get(&mut self, id: ObjectId) -> Option<&mut Kind> {
        self.all.get_mut(&id).map(|object| &mut object.kind)
    }

    pub fn remove(&mut self, id: ObjectId) -> Option<Kind> {
        self.all.remove(&id).map(|object| object.kind)
    }

    fn object(&mut self, id: ObjectId) -> &mut Object {
        self.all.get_mut(&id).expect("a descriptor keeps it")
    }

    pub fn kind(&mut self, id: ObjectId) -> &mut Kind {
        &mut self.object(id).kind
    }

    pub fn duplicate(&mut self, id: ObjectId) {
        self.object(id).descriptors += 1;
    }

    pub fn poll(&mut self, id: ObjectId) -> &mut Poll {
        let Kind::Poll(poll) = self.kind(id) else { panic!("it is no poll") };
        poll
    }

    /// Up to `most` of what has become ready since it was last reported.
    pub fn take_events(&mut self, poll: ObjectId, most: usize) -> Vec<(u32, u64)> {
        let mut events = Vec::new();
        while events.len() < most
            && let Some(id) = self.poll(poll).changed.pop_first()
        {
            let Some(&(wanted, word)) = self.poll(poll).interests.get(&id) else { continue };
            let ready = match self.get(id) {
                Some(Kind::Stream(stream)) => stream.readiness(),
                Some(Kind::Listener(_, backlog)) if !backlog.is_empty() => libc::EPOLLIN,
                Some(Kind::Flag { is_raised: true, .. }) => libc::EPOLLIN,
                _ => 0,
            };
            let ready = ready as u32 & (wanted | (libc::EPOLLERR | libc::EPOLLHUP) as u32);
            events.extend((ready != 0).then_some((ready, word)));
        }
        events
    }
}

impl Kernel {
    pub fn set_interest(&mut self, poll: ObjectId, id: ObjectId, interest: Option<(u32, u64)>) {
        let Some(interest) = interest else {
            self.objects.poll(poll).interests.remove(&id);
            self.objects.object(id).polls.remove(&poll);
            return;
        };
        assert!(interest.0 & libc::EPOLLET as u32 != 0, "only edge-triggered polling is simulated");
        self.objects.poll(poll).interests.insert(id, interest);
        self.objects.object(id).polls.insert(poll);
        self.note_change(id);
    }

    pub fn note_change(&mut self, id: ObjectId) {
        for poll_id in self.objects.object(id).polls.clone() {
            let Some(Kind::Poll(poll)) = self.objects.get(poll_id) else { continue };
            poll.changed.insert(id);
            let waits = |it: &ThreadId| self.threads.get(it).is_some_and(|it| it.wait == Some(Wait::Poll(poll_id)));
            if let Some(waiter) = poll.waiter.take().filter(waits) {
                self.wake(waiter, None);
            }
        }
    }

    pub fn raise(&mut self, id: ObjectId) {
        if let Some(Kind::Flag { is_raised, .. }) = self.objects.get(id) {
            *is_raised = true;
            self.note_change(id);
        }
    }

    /// For one of its descriptors.
    pub fn close(&mut self, id: ObjectId) {
        let object = self.objects.object(id);
        object.descriptors -= 1;
        if object.descriptors > 0 {
            return;
        }
        object.polls.clear();
        if matches!(object.kind, Kind::Stream(_)) {
            self.hang_up(id);
        } else if let Some(Kind::Listener(address, backlog)) = self.objects.remove(id) {
            self.net.listeners.remove(&address);
            backlog.into_iter().for_each(|stream| self.close(stream));
        }
    }
}
