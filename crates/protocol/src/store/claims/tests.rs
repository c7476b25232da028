use super::*;
use crate::store::{Command, Content, Era, Limits, MemoryTables, apply};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

const LEASE: Time = Time::from_secs(40);

struct Office {
    tables: MemoryTables,
    context: Context,
    delivered: BTreeMap<u32, u64>,
}

fn queue(sender: u32) -> InboxQueue {
    InboxQueue { from: OfficeId(sender), channel: None }
}

impl Office {
    fn new() -> Self {
        let limits = Limits { messages: 0, bytes: 0, messages_per_recipient: 0, bytes_per_recipient: 0 };
        let (now, wall_clock) = Default::default();
        let context = Context {
            office: OfficeId(0),
            incarnation: Incarnation(1),
            now,
            slept: Time::ZERO,
            heard_time: None,
            wall_clock,
            limits,
        };
        Self { tables: MemoryTables::default(), context, delivered: BTreeMap::new() }
    }

    /// The leases that the command has set.
    fn apply(&mut self, command: Command) -> Vec<(InboxQueue, Lease)> {
        let leased = |change| match change {
            Change::Leased(queue, Some(lease)) => Some((queue, lease)),
            _ => None,
        };
        apply(&mut self.tables, &self.context, &command).unwrap().into_iter().filter_map(leased).collect()
    }

    fn deliver(&mut self, sender: u32) {
        let next = self.delivered.entry(sender).or_default();
        let id = MessageId { from: OfficeId(sender), to: OfficeId(0), incarnation: Incarnation(1), seq: *next };
        *next += 1;
        let content = Content { envelope: Default::default(), body: Default::default() };
        self.apply(Command::Deliver { id, content, in_doubt: false, is_direct: true, rank: 1, era: Era::default() });
    }

    fn mail_from(&self, sender: u32) -> Vec<Incoming> {
        self.tables.inbox.values().map(|row| row.message).filter(|it| it.id.from.0 == sender).collect()
    }

    /// Names the first two messages of each of the senders, whoever holds them.
    fn propose(&self, id: u64, senders: &[u32]) -> Claim {
        let candidate = |sender: &u32| {
            let mail = self.mail_from(*sender);
            Some(Candidate {
                queue: queue(*sender),
                head: mail.first()?.id,
                last: mail.iter().take(2).next_back()?.order,
            })
        };
        let candidates = senders.iter().filter_map(candidate).collect();
        Claim { id, is_keyed: true, holder: None, member: 0, lease: LEASE, candidates, finished: Vec::new() }
    }

    fn claim(&mut self, id: u64, senders: &[u32]) -> usize {
        self.apply(Command::Claim(self.propose(id, senders))).len()
    }
}

#[test]
fn a_key_is_decided_once_also_if_it_came_to_nothing_or_its_mail_is_gone() {
    let mut office = Office::new();
    (1..=3).for_each(|sender| office.deliver(sender));
    assert_eq!([office.claim(7, &[1]), office.claim(7, &[2])], [1, 0]);
    office.apply(Command::Collect(vec![office.mail_from(1)[0].id]));
    assert_eq!(office.claim(7, &[2]), 0);
    assert_eq!([office.claim(8, &[]), office.claim(8, &[2])], [0, 0]);

    assert_eq!(office.claim(9, &[2]), 1);
    assert_eq!([office.claim(10, &[2]), office.claim(10, &[3])], [0, 1], "a lost race decides nothing");
    office.context.now += LEASE;
    assert_eq!(office.claim(7, &[2]), 1);
}

#[test]
fn leases_delays_and_keys_outlast_a_restart_but_not_the_loss_of_the_clock() {
    let mut office = Office::new();
    office.context.now = 100 * Lease::LONGEST;
    (1..=3).for_each(|sender| office.deliver(sender));
    assert_eq!([office.claim(7, &[1]), office.claim(8, &[2])], [1, 1]);
    let message = office.mail_from(2)[0].id;
    office.apply(Command::EndLeases(vec![LeaseEnd {
        queue: queue(2),
        message,
        claim: None,
        holder: None,
        delay: LEASE,
    }]));

    office.context.incarnation = Incarnation(2);
    assert_eq!([office.claim(9, &[1, 2]), office.claim(7, &[3])], [0, 0]);
    let extension = Extension { claim: 7, queues: vec![queue(1)], lease: 2 * LEASE };
    assert_eq!(office.apply(Command::ExtendLeases(extension)).len(), 1);
    office.context.now += LEASE;
    assert_eq!([office.claim(10, &[1]), office.claim(11, &[2])], [0, 1]);

    (office.context.incarnation, office.context.now) = (Incarnation(3), Time::ZERO);
    assert_eq!(office.claim(12, &[1]), 1);
}

#[test]
fn a_delay_holds_its_queue_for_its_time_and_is_no_lapse() {
    let mut office = Office::new();
    (0..2).for_each(|_| office.deliver(1));
    office.claim(7, &[1]);
    let (mail, delay) = (office.mail_from(1), 2 * LEASE);
    let end = LeaseEnd { queue: queue(1), message: mail[0].id, claim: Some(7), holder: None, delay };
    assert_eq!(office.apply(Command::EndLeases(vec![end.clone()])).len(), 1);
    office.context.now += delay - Time::from_millis(1);
    assert!(office.apply(Command::EndLeases(vec![end])).is_empty(), "a repeat does not begin it anew");
    assert!(
        office.apply(Command::ExtendLeases(Extension { claim: 7, queues: vec![queue(1)], lease: LEASE })).is_empty()
    );
    assert_eq!(office.claim(8, &[1]), 0);
    office.context.now += Time::from_millis(1);
    let (_, next) = office.apply(Command::Claim(office.propose(8, &[1]))).remove(0);
    assert_eq!((next.last, next.lapsed_through, next.attempts_of(mail[0].order)), (mail[1].order, 0, 2));
}

#[test]
fn an_extension_lengthens_only_its_own_claims_running_lease() {
    let mut office = Office::new();
    office.deliver(1);
    office.claim(7, &[1]);
    let mut extend_at = |now, claim, lease| {
        office.context.now = now;
        office.apply(Command::ExtendLeases(Extension { claim, queues: vec![queue(1)], lease })).pop()?.1.until
    };
    assert_eq!(extend_at(Time::ZERO, 7, LEASE / 4), Some(LEASE));
    assert_eq!(extend_at(LEASE / 2, 8, LEASE), None);
    assert_eq!(extend_at(LEASE / 2, 7, LEASE), Some(LEASE * 3 / 2));
    assert_eq!(extend_at(LEASE * 3 / 2, 7, LEASE), None);
}

#[test]
fn a_full_row_forgets_its_oldest_key() {
    let (mut office, count) = (Office::new(), KEYS_IN_A_ROW as u64 + 1);
    (0..count).for_each(|number| _ = office.claim(number * KEY_ROWS, &[]));
    let decided = office.tables.decided_claims(0).unwrap();
    assert!((0..count).all(|number| decided.of(number * KEY_ROWS).is_some() == (number > 0)));
}

/// Proposals are held back, reordered and repeated, as they are by members that stall.
#[test]
fn however_stale_the_proposals_no_queue_is_held_twice_and_every_attempt_counts() {
    let (mut office, mut delayed, mut grants, mut lone_grants) = (Office::new(), Vec::<Claim>::new(), 0, 0);
    let mut held = BTreeMap::<u64, (u64, Time)>::new();
    let (mut attempts, mut decided_until) = (BTreeMap::<u64, u32>::new(), BTreeMap::new());
    for round in 0..20_000u64 {
        let draw = blake3::hash(&round.to_le_bytes()).as_bytes().map(u32::from);
        let (sender, now) = (1 + draw[1] % 4, office.context.now);
        let head = office.mail_from(sender).first().copied();
        match (draw[0] % 8, head) {
            (0, _) => office.deliver(sender),
            (1, Some(head)) => drop(office.apply(Command::Collect(vec![head.id]))),
            (2 | 3, _) => {
                let mut claim = office.propose(round / 16, &[sender, 1 + (sender + draw[2] % 3) % 4]);
                let lease = office.tables.lease(&LeaseKey::Queue(queue(sender))).unwrap().filter(|_| head.is_none());
                claim.finished.extend(lease.map(|lease| (queue(sender), lease.last)));
                delayed.push(claim);
            }
            (4, Some(head)) => {
                let claim = held.get(&head.order).map(|(claim, _)| claim ^ u64::from(draw[2] % 2));
                let end = LeaseEnd {
                    queue: queue(sender),
                    message: head.id,
                    claim: claim.or(Some(0)),
                    holder: None,
                    delay: Time::ZERO,
                };
                for (_, lease) in office.apply(Command::EndLeases(vec![end])) {
                    assert_eq!(held[&head.order].0, lease.claim);
                    office.mail_from(sender).iter().for_each(|message| _ = held.remove(&message.order));
                }
            }
            (5..=7, _) if !delayed.is_empty() => {
                let claim = delayed.swap_remove(draw[2] as usize % delayed.len());
                delayed.extend((draw[3] % 3 == 0).then(|| claim.clone()));
                let granted = office.apply(Command::Claim(claim.clone()));
                if !granted.is_empty() {
                    assert!(decided_until.insert(claim.id, now + LEASE).is_none_or(|until| until <= now));
                }
                for (queue, lease) in &granted {
                    let mail = office.mail_from(queue.from.0);
                    assert!(mail.iter().all(|it| held.get(&it.order).is_none_or(|(_, until)| *until <= now)));
                    for Incoming { order, .. } in mail.iter().filter(|it| it.order <= lease.last) {
                        let has_lapsed = held.insert(*order, (claim.id, now + LEASE)).is_some();
                        assert!(!has_lapsed || granted.len() == 1 && lease.last == mail[0].order);
                        *attempts.entry(*order).or_default() += 1;
                        assert_eq!(lease.attempts_of(*order), attempts[order]);
                        (grants, lone_grants) = (grants + 1, lone_grants + u32::from(has_lapsed));
                    }
                }
            }
            _ => {}
        }
        office.context.now += Time::from_secs(1);
        office.context.incarnation.0 += u64::from(draw[4] % 64 == 0);
    }
    assert!(grants > 500 && lone_grants > 50, "{grants} {lone_grants}");
}
