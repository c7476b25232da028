//! Offices of several members, and what can befall one member.

use super::context::{Event, Line};
use super::events::nanos;
use super::host::{Ending, Host, Role};
use super::member::{Briefing, MemberNode};
use super::office::{Entry, MemberProcess, OfficeEvent, Proposal};
use super::world::Sim;
use crate::workload::Node;
use std::time::Duration;

/// An office, and one of its members.
pub type Seat = (usize, u16);

impl Sim {
    /// Stops a plain office cleanly, and starts it again as `count` members, up to `lag` from their log.
    pub fn found_members(&mut self, office: usize, count: u16, lag: Duration) {
        self.at_host(Node::Office(office), |host, network| host.stop(network, Ending::Clean));
        self.at_office(office, |node, _| node.member_lag = Some(nanos(lag)));
        for member in 0..count {
            let (original, index) = (self.host(Node::Office(office)), self.hosts.len());
            let (identity, roster) = (original.identity.clone(), original.roster_file.clone());
            let node = MemberNode::new(member, self.office_node(office).config.clone());
            self.add_office_host(office, Role::Member(Box::new(node)), identity);
            self.hosts[index].roster_file = roster;
            self.member_hosts.insert((office, member), index);
        }
        self.at_host(Node::Office(office), Host::start);
        (0..count).for_each(|member| self.restart_member((office, member)));
    }

    pub fn seats(&self) -> Vec<Seat> {
        self.member_hosts.keys().copied().collect()
    }

    fn at_member<T>(
        &mut self,
        seat: Seat,
        what: &str,
        action: impl FnOnce(&mut Host, &super::network::Network) -> T,
    ) -> T {
        self.checker.trace(format_args!("member {} of Office({}) {what}", seat.1, seat.0));
        self.at_index(self.member_hosts[&seat], action)
    }

    /// It stays in the view until [`Self::drop_from_view`].
    pub fn kill_member(&mut self, seat: Seat, cuts_power: bool) {
        let ending = if cuts_power { Ending::PowerCut } else { Ending::Kill };
        self.at_member(seat, "is killed", |host, network| host.stop(network, ending));
    }

    /// A new process catches up, and asks to enter the view.
    pub fn restart_member(&mut self, seat @ (office, member): Seat) {
        self.kill_member(seat, true);
        let (index, lag) = (self.member_hosts[&seat], self.office_node(office).member_lag.unwrap_or_default());
        let process = MemberProcess { member, start: self.hosts[index].context.starts + 1 };
        let shortest = self.network.shortest_delay();
        let mut briefing = None;
        self.at_office(office, |node, context| {
            let (stored, line) =
                (node.attach(process, Line::new(index, shortest, lag)), Line::new(office, shortest, lag));
            briefing = Some(Briefing { stored, line, log_start: context.starts });
        });
        self.at_member(seat, "starts", |host, network| {
            if let Role::Member(node) = &mut host.role {
                node.briefing = briefing;
            }
            host.start(network);
        });
        self.log(office, Entry::Enter(process));
    }

    fn log(&mut self, office: usize, entry: Entry) {
        self.checker.trace(format_args!("Office({office}) logs {entry:?}"));
        self.at_office(office, |_, context| {
            context.events.after(0, Event::Office(context.starts, OfficeEvent::Proposed(Proposal::Entry(entry))));
        });
    }

    /// The others take it for dead. It may not be, and may not hear of this for a long while.
    pub fn drop_from_view(&mut self, (office, member): Seat) {
        self.log(office, Entry::Leave(member));
    }

    /// The process that runs enters the view again.
    pub fn readmit(&mut self, seat: Seat) {
        self.log(seat.0, Entry::Enter(self.process_at(seat)));
    }

    /// As if it had been short of links a moment ago. Its conversations move while it works on them, and soon move back.
    pub fn declare_unready(&mut self, seat: Seat) {
        self.log(seat.0, Entry::Readiness(self.process_at(seat), false));
    }

    fn process_at(&self, seat: Seat) -> MemberProcess {
        MemberProcess { member: seat.1, start: self.hosts[self.member_hosts[&seat]].context.starts }
    }

    pub fn pause_member(&mut self, seat: Seat, is_paused: bool) {
        self.at_member(seat, if is_paused { "is paused" } else { "resumes" }, |host, network| {
            host.paused = is_paused && host.role.machine().is_some();
            host.catch_up(network);
            host.drive(network);
        });
    }

    /// It goes on talking to the relays, with the hand that it last heard of.
    pub fn cut_member_from_log(&mut self, seat: Seat, is_cut: bool) {
        self.at_member(seat, if is_cut { "loses the log" } else { "regains the log" }, |host, network| {
            host.at_member(network, |node, context| node.cut_from_log(context, is_cut));
        });
    }

    pub fn cut_member_from_relays(&mut self, seat: Seat, is_cut: bool) {
        self.at_member(seat, if is_cut { "loses the relays" } else { "regains the relays" }, |_, _| {});
        self.cut_hosts(&[self.member_hosts[&seat]], is_cut, is_cut);
    }

    /// All lose power, and the log comes back as a new incarnation. Each member then needs [`Self::restart_member`].
    pub fn cut_all_members(&mut self, office: usize) {
        self.seats().into_iter().filter(|seat| seat.0 == office).for_each(|seat| self.kill_member(seat, true));
        self.cut_power(Node::Office(office));
        self.at_host(Node::Office(office), Host::start);
    }
}
