//! Nobody is punished without proof (R23).

use super::Checker;
use crate::check::Promise;
use splitmesh_roster::OfficeId;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Mutes {
    /// The relays that have repeated frames, and whether the whole network has.
    pub replayers: BTreeSet<usize>,
    pub all_repeat: bool,
}

impl Checker {
    /// More relays that repeat its frames than there are `jammers` look like a flood from the office itself.
    pub fn muted(&mut self, office: OfficeId, jammers: u16) {
        let Mutes { replayers, all_repeat } = &self.mutes;
        if !self.offices[office.0 as usize].stolen && !all_repeat && replayers.len() <= jammers.into() {
            self.breach(Promise::Progress, format_args!("office {} was muted, and is honest", office.0));
        }
    }
}
