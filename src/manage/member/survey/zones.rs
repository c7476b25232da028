//! Why a zone cannot be lost, and what would change that.

use super::{Concern, Survey};
use splitmesh_api::MemberStatus;
use splitmesh_group::MemberId;
use std::collections::BTreeMap;
use std::path::Path;

pub const REMAKE_A_ZONE: &str = "Start the other members, or mend the network between them. If a zone is gone for good, \
    run `splitmesh member replace N --dir DIR --out FOLDER --lose-mail` for one of its members, and start that folder at \
    the lost one's address. Then replace the others.";

impl Survey {
    pub fn zone_of(&self, id: MemberId) -> Option<String> {
        let removed = self.removed.iter().find(|it| it.id == id).map(|it| &it.zone);
        self.find(id).map(|member| &member.zone).or(removed)?.clone()
    }

    /// Empty at an office that has no zones.
    pub(super) fn zone_column(&self, text: &str) -> String {
        let widest = self.members.iter().filter_map(|row| row.status.zone.as_ref()).map(String::len).max();
        widest.map(|widest| format!("{text:0$}  ", widest.max("zone".len()))).unwrap_or_default()
    }

    fn staying(&self) -> impl Iterator<Item = &MemberStatus> {
        self.members.iter().map(|row| &row.status).filter(|member| !member.leaving)
    }

    pub(super) fn zone_sizes(&self) -> BTreeMap<&str, usize> {
        let mut sizes = BTreeMap::new();
        self.staying()
            .filter_map(|member| member.zone.as_deref())
            .for_each(|zone| *sizes.entry(zone).or_default() += 1);
        sizes
    }

    pub(super) fn zone_concern(&self, dir: &Path) -> Option<Concern> {
        let sizes = self.zone_sizes();
        (self.serving && !self.zone_can_be_lost && !sizes.is_empty()).then_some(())?;
        let advice = match (self.staying().find(|member| member.zone.is_none()), sizes.len()) {
            (Some(member), _) => {
                format!("Member {0} has no zone: splitmesh member zone {0} ZONE --dir {1}", member.id, dir.display())
            }
            (None, 1) => "All members are in one zone. Add members in two others.".into(),
            (None, 2) if sizes.values().any(|&size| size == 1) => {
                "Add a member in a third zone. Two zones keep the mail only if each has two members.".into()
            }
            (None, 2) => "Two zones keep the mail once all members serve and have made their copies. To go on without \
                one of them, add a member in a third."
                .into(),
            (None, _) => {
                "One can be lost once all members serve, have room, and have checked and made their copies.".into()
            }
        };
        let detail = match self.mail_outlives_zone {
            true => "the loss of a zone would lose no mail, but could stop the office",
            false => "no zone can be spared: the loss of one could lose mail",
        };
        Some(Concern { name: "no_zone_to_spare", is_problem: false, detail: detail.into(), advice })
    }
}
