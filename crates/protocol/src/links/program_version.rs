//! Relays of several releases serve side by side, so each tells an observer which it runs. Those of 0.7 say nothing.

use super::Links;
use crate::LinkId;
use crate::wire::{Frame, ProgramVersion};
use splitmesh_roster::Member;

impl Links {
    /// Once on a link, ahead of a pong.
    pub(super) fn tell_version_to_observer(&mut self, link: LinkId) {
        let Some(state) = self.table.get_mut(&link).filter(|state| !state.is_told_version) else { return };
        if matches!(state.member, Some(Member::Office(office)) if self.roster.is_named_observer(office)) {
            state.is_told_version = true;
            self.send_upkeep(link, &Frame::ProgramVersion(ProgramVersion::own()));
        }
    }

    pub fn version_on(&self, link: LinkId) -> Option<ProgramVersion> {
        self.table.get(&link)?.version
    }
}
