//! Splits with two living sides, and what the delegate does when a quorum is gone for good.

use super::Sim;
use super::host::Role;
use crate::workload::Node;
use anyhow::Result;
use splitmesh_roster::electorate::Electorate;

impl Sim {
    /// Cuts these nodes off from all others, in place of any earlier split.
    pub fn split(&mut self, far: &[Node]) {
        for node in self.workload.nodes() {
            let index = self.index_of(node);
            self.network.sites[index].is_far = far.contains(&node);
        }
        self.resume_after_cuts();
    }

    /// Replaces a relay that goes on running, by one on the other side of the split.
    pub fn replace_across_split(&mut self, relay: usize) -> Result<usize> {
        let new = self.replace(relay)?;
        let [old_site, new_site] = [relay, new].map(|relay| self.index_of(Node::Relay(relay)));
        self.network.sites[new_site].is_far = !self.network.sites[old_site].is_far;
        Ok(new)
    }

    /// The delegate attests, but only if so many relays have left that no relay could find a quorum among all the
    /// present ones. In every other case they must settle by themselves.
    pub fn attest_if_quorum_is_lost(&mut self, through: Node) -> Result<()> {
        let network = &self.deployment.network;
        let mut memories = self.hosts.iter_mut().filter_map(|host| match &mut host.role {
            Role::Relay(node) if node.present => node.saved_voters().cloned(),
            _ => None,
        });
        let can_settle = |voters| {
            let electorate = Electorate::new(&network.roster, Some(voters));
            let all =
                network.roster.relays().map(|(slot, _)| (slot.operator, electorate.lead(slot.operator, |_| true)));
            electorate.quorum().is_met_by(all)
        };
        if !memories.any(can_settle) {
            let attestation = network.roster.sign_attestation(&network.delegate)?;
            self.checker.trace(format_args!("the delegate attests that the relays which left are stopped"));
            self.hand_over(through, &attestation);
        }
        Ok(())
    }
}
