//! Members that serve, and yet cannot reach each other or the relays.

use super::{Concern, Survey};

impl Survey {
    pub(super) fn broken_lines(&self) -> impl Iterator<Item = Concern> {
        let pairs = self.own_rows.iter().flat_map(|caller| self.own_rows.iter().map(move |callee| (caller, callee)));
        pairs.filter(|(caller, callee)| caller.unheard.contains(&callee.id)).map(|(caller, callee)| Concern {
            name: "members_cut_apart",
            is_problem: false,
            detail: format!("member {} cannot reach member {} at {}", caller.id, callee.id, callee.address),
            advice: "Mend the network between them. Until then fewer members can be spared.".into(),
        })
    }

    /// If none has links, the fault is the office's or the fleet's, and `doctor` says which.
    pub(super) fn members_without_relays(&self) -> impl Iterator<Item = Concern> {
        let is_online = self.own_rows.iter().any(|member| !member.lacks_relays);
        self.own_rows.iter().filter(move |member| is_online && member.lacks_relays).map(|member| Concern {
            name: "member_without_relays",
            is_problem: false,
            detail: format!("member {} reaches too few relays, so the others carry its conversations", member.id),
            advice: "Run `splitmesh doctor` on that machine.".into(),
        })
    }
}
