//! Holds a sender's export against its recipients'. A sender that has been rolled back may not know it, but they have its mail.

use super::format::{Day, Mark, Period};
use anyhow::{Result, anyhow, ensure};
use splitmesh_api::AuditMoment;
use splitmesh_protocol::MessageId;
use splitmesh_roster::{OfficeId, Roster};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// The highest number that has a ledger, by the first id of each start's mail to each recipient.
#[derive(Default)]
pub struct LastKeyed(BTreeMap<MessageId, u64>);

impl LastKeyed {
    pub fn add(&mut self, id: &str) -> Result<()> {
        let id = parse(id)?;
        let last = self.0.entry(MessageId { seq: 0, ..id }).or_default();
        *last = id.seq.max(*last);
        Ok(())
    }

    pub fn ids(&self) -> impl Iterator<Item = MessageId> {
        self.0.iter().map(|(first, &seq)| MessageId { seq, ..*first })
    }

    fn reaches(&self, id: MessageId) -> bool {
        self.0.get(&MessageId { seq: 0, ..id }).is_some_and(|last| *last >= id.seq)
    }
}

fn parse(id: &str) -> Result<MessageId> {
    id.parse().map_err(|_| anyhow!("it has a malformed id"))
}

#[derive(Clone, Copy)]
struct Arrival {
    id: MessageId,
    at_ms: u64,
}

/// Those of one export.
pub struct Marks {
    pub office: Option<OfficeId>,
    as_of: Option<AuditMoment>,
    keyed: LastKeyed,
    received: Vec<Arrival>,
    /// In Unix seconds, when the mail may have left whose ledgers it admits to have lost.
    lost: Vec<RangeInclusive<u64>>,
}

impl Marks {
    pub fn new(office: Option<OfficeId>, as_of: Option<AuditMoment>) -> Self {
        Self { office, as_of, keyed: LastKeyed::default(), received: Vec::new(), lost: Vec::new() }
    }

    pub fn add(&mut self, mark: Mark) -> Result<()> {
        match mark {
            Mark::Keyed(id) => self.keyed.add(&id)?,
            Mark::Lost(loss) => self.lost.push(loss.lost_from.unwrap_or(0)..=loss.gap.lost_until.unwrap_or(u64::MAX)),
            Mark::Received(arrival) => {
                let id = parse(&arrival.id)?;
                ensure!(Some(id.to) == self.office, "it claims to have received another office's mail");
                self.received.push(Arrival { id, at_ms: arrival.at_ms });
            }
        }
        Ok(())
    }
}

/// What recipients say that they have had, by sender.
pub struct Arrivals(BTreeMap<OfficeId, Vec<Arrival>>);

impl Arrivals {
    pub fn in_exports<'a>(exports: impl Iterator<Item = &'a Marks>) -> Self {
        let mut by_sender = BTreeMap::<_, Vec<_>>::new();
        for arrival in exports.flat_map(|marks| &marks.received) {
            by_sender.entry(arrival.id.from).or_default().push(*arrival);
        }
        Self(by_sender)
    }

    /// Why this export must lack ledgers of the period, if it must. Its office has let those from before `kept_from` expire.
    pub fn gap(&self, sender: &Marks, kept_from: u64, period: Period, roster: &Roster) -> Option<String> {
        let as_of = sender.as_of.as_ref()?;
        let is_owed = |Arrival { id, at_ms }: &&Arrival| {
            // The present start has lost nothing. Two offices' times are too rough to say which of its mail left after the export.
            format!("{:016x}", id.incarnation.0) != as_of.start
                && (kept_from.saturating_mul(1000)..as_of.at_ms).contains(at_ms)
                && period.has_begun_by(at_ms / 1000)
                && !sender.lost.iter().any(|lost| lost.contains(&(at_ms / 1000)))
        };
        let owed = self.0.get(&sender.office?)?.iter().filter(is_owed);
        let Arrival { id, at_ms } = owed.filter(|it| !sender.keyed.reaches(it.id)).max_by_key(|it| it.at_ms)?;
        Some(format!(
            "{} has received message {id}, for which this office has no ledger. Its disk has gone back, or another machine has \
             its key; export it with --from {}, and use an export from before for the days until then",
            roster.office(id.to)?.name,
            Day::after(at_ms / 1000)
        ))
    }
}
