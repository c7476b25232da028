//! Tells the relays how far the store has got, so that the next start can learn whether it has gone back.

use crate::store::{Command, Header, Outgoing};
use crate::wire::StartRank;
use crate::{Incarnation, Office, Time};

pub(super) struct Witnesses {
    /// The newest message's order, if the relays are yet to be told of it, and by when.
    untold: Option<(u64, Time)>,
    /// As the store has been told: see [`Start::is_quiet`](crate::store::Start::is_quiet).
    is_quiet: bool,
    /// A copy of the disk from the last quiet spell would send the mail up to this order again. `None` once some has left.
    last_in_quiet_copy: Option<u64>,
}

impl Witnesses {
    pub fn new(header: &Header) -> Self {
        Self { untold: None, is_quiet: true, last_in_quiet_copy: Some(header.accepted) }
    }

    /// A parcel is as old as the mail that it carries.
    pub fn on_copied(&mut self, oldest: u64, last_parcel: u64) {
        self.last_in_quiet_copy.iter_mut().filter(|last| oldest <= **last).for_each(|last| *last = last_parcel);
    }
}

impl Office {
    /// The relays have not, or not yet, shown that its store lacks nothing.
    pub fn lacks_witnesses(&self) -> bool {
        self.links.lacks_witnesses()
    }

    pub(super) fn tell_relays(&mut self, raise: impl FnMut(&mut StartRank)) {
        self.witnesses.is_quiet = false;
        self.links.on_progress(raise);
    }

    /// Most mail is keyed within a moment, and one round of news then tells of both.
    pub(super) fn note_untold(&mut self, row: &Outgoing) {
        // A member may see the next incarnation begin, whose mail is no work of this one.
        if row.id.incarnation != self.lineage.incarnation() {
            return;
        }
        let due = self.now + self.tuning.office.heartbeat / 2;
        self.witnesses.untold = Some((row.order, due.min(self.untold_due())));
        if self.is_stopping {
            self.tell_of_accepted();
        }
    }

    pub(super) fn untold_due(&self) -> Time {
        self.witnesses.untold.map_or(Time::MAX, |(_, due)| due)
    }

    pub(super) fn tell_of_accepted(&mut self) {
        if let Some((order, _)) = self.witnesses.untold.take() {
            let accepted = Some((self.lineage.living.era.epoch, order));
            self.tell_relays(|start| start.accepted = accepted);
        }
    }

    pub(super) fn tell_of_keyed(&mut self, order: u64, by: Incarnation, keyings: u64) {
        if by != self.lineage.incarnation() {
            return;
        }
        self.tell_of_keyings(keyings);
        if self.witnesses.last_in_quiet_copy.take_if(|last| order <= *last).is_some() {
            self.links.press_news();
        }
    }

    pub(super) fn tell_of_revocation(&mut self, by: Incarnation, keyings: u64) {
        if by == self.lineage.incarnation() {
            self.tell_of_keyings(keyings);
            self.links.tell_every_relay();
        }
    }

    fn tell_of_keyings(&mut self, keyings: u64) {
        self.tell_of_accepted();
        let epoch = self.lineage.living.era.epoch;
        self.tell_relays(|start| {
            start.accepted = start.accepted.map(|(_, accepted)| (epoch, accepted));
            start.keyings = Some(keyings);
        });
    }

    /// It needs no timer, since pings wake the office every few seconds.
    pub(super) fn store_if_quiet(&mut self) {
        if self.witnesses.is_quiet || self.witnesses.untold.is_some() {
            return;
        }
        // Another member's pause may have begun later.
        let lag = self.member.map_or(Time::ZERO, |_| self.tuning.relay.deliveries_pause);
        if let Some((
            StartRank { accepted: Some((_, accepted)), received: (_, received), keyings: Some(keyings), .. },
            from,
        )) = self.links.quiet_from()
            && self.now >= from.saturating_add(lag)
        {
            (self.witnesses.is_quiet, self.witnesses.last_in_quiet_copy) = (true, Some(accepted));
            self.events.apply(Command::MarkQuiet { accepted, received, keyings });
        }
    }
}
