//! Makes more copies of the blobs that have too few, from this member's own.

use crate::catalog::{Address, Blob, Reading, Report, Shelf};
use crate::census::Census;
use crate::members::{MemberId, Members};
use crate::space::BLOCK;
use crate::writer::Write;
use std::collections::BTreeMap;
use std::time::Duration;

/// A member that is back within this time has cost no copying.
const GRACE: Duration = Duration::from_secs(30);
/// Rows of the catalog that one step looks at.
pub(crate) const PAGE: usize = 1024;
const STEP_BYTES: u64 = 2 << 20;

/// What one step of repairing or scrubbing comes to.
pub enum Step {
    /// Submit it as a [`Kind::Repair`](crate::Kind::Repair), and take the next step once it has been applied or failed.
    Report(Report, Vec<Write>),
    Again,
    /// Take the next step in a second or so.
    Idle,
}

pub struct Repairer {
    me: MemberId,
    absent_since: BTreeMap<MemberId, Duration>,
    /// Each pass goes through the outgoing blobs, and then through the others.
    is_at_outgoing: bool,
    next: Address,
    /// Where the catalog ended as the pass began.
    outgoing_end: Address,
}

impl Repairer {
    pub fn new(me: MemberId) -> Self {
        Self { me, absent_since: BTreeMap::new(), is_at_outgoing: true, next: 0, outgoing_end: 0 }
    }

    pub fn step<S: Shelf>(
        &mut self,
        now: Duration,
        members: &Members,
        census: &Census,
        shelf: &mut S,
    ) -> Result<Step, S::Error> {
        let absent = members.ids().filter(|id| members.session_of(*id).is_none());
        self.absent_since = absent.map(|id| (id, *self.absent_since.get(&id).unwrap_or(&now))).collect();
        if !census.sets().any(|set| set.contains(&self.me) && self.missing(now, members, set) > 0) {
            (self.is_at_outgoing, self.next) = (true, 0);
            return Ok(Step::Idle);
        }
        if self.next == 0 {
            self.outgoing_end = shelf.end()?;
        }
        let page = shelf.list(self.next, PAGE)?;
        // Under load there is always one more row.
        if page.is_empty() || self.is_at_outgoing && self.next >= self.outgoing_end {
            (self.is_at_outgoing, self.next) = (!self.is_at_outgoing, 0);
            return Ok(if self.is_at_outgoing { Step::Idle } else { Step::Again });
        }
        let (mut addresses, mut writes, mut bytes) = (Vec::new(), Vec::new(), 0);
        for blob in page {
            if bytes >= STEP_BYTES {
                break;
            }
            self.next = blob.address + 1;
            let listed: Vec<_> = blob.copies.iter().map(|copy| copy.member).collect();
            let missing = self.missing(now, members, &listed);
            let is_due = missing > 0 && blob.is_outgoing == self.is_at_outgoing;
            let Some(offset) = self.own_turn(members, &blob).filter(|_| is_due) else { continue };
            let report = |report| Ok(Step::Report(report, Vec::new()));
            let sound = match shelf.read(&blob, offset)? {
                Reading::Sound(sound) => sound,
                Reading::Damaged => return report(Report::Damaged(vec![(blob.address, offset)])),
                Reading::Unreadable { is_sound_elsewhere: true } => {
                    return report(Report::Unreadable(Some((blob.address, offset))));
                }
                Reading::Unreadable { is_sound_elsewhere: false } => continue,
            };
            bytes += blob.len.next_multiple_of(BLOCK);
            addresses.push(blob.address);
            writes.push(Write { bytes: sound, listed, missing, ..Write::default() });
        }
        Ok(if writes.is_empty() { Step::Again } else { Step::Report(Report::Copied(addresses), writes) })
    }

    /// How many more copies a blob with these holders needs, as far as there are members to take them.
    fn missing(&self, now: Duration, members: &Members, listed: &[MemberId]) -> usize {
        let is_overdue = |id| self.absent_since.get(&id).is_some_and(|since| *since + GRACE <= now);
        let stays = |id| members.has(id) && !members.is_leaving(id) && !is_overdue(id);
        let can_take = |id| !listed.contains(&id) && !members.is_leaving(id) && !members.is_full(id);
        let lacking = members.copies_wanted().saturating_sub(listed.iter().filter(|id| stays(**id)).count());
        lacking.min(members.sessions().filter(|session| can_take(session.member)).count())
    }

    /// The holders that serve share the work. This gives the offset of this member's copy, if the blob falls to it.
    fn own_turn(&self, members: &Members, blob: &Blob) -> Option<u64> {
        let serving: Vec<_> = blob.copies.iter().filter(|copy| members.session_of(copy.member).is_some()).collect();
        let scattered = blob.address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let source = serving.get(scattered as usize % serving.len().max(1))?;
        (source.member == self.me).then_some(source.offset)
    }
}
