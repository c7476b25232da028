//! What the driver tells an office about its links, its store and its jobs, and what clients ask of it.

use super::Office;
use super::status::OfficeStatus;
use crate::Warning;
use crate::conversation::Intake;
use crate::job::Output;
use crate::link_manager::Delivery;
use crate::store::{Admission, Change, Load, Loaded, Progress, Reason};
use crate::wire::{Body, CheckedFrame, Frame, Refusal, TagChecker};
use crate::{Activity, Done, LinkAction, LinkId, Machine, MessageId, Notice, Task, Time, UnsealedAction};
use splitmesh_flow::{Planner, Request};
use splitmesh_roster::{Applied, OfficeId, PublicKey, Update};
use splitmesh_sharing::Priority;

/// A burst is gathered for one part in so many of the delay to the farthest relays. A message loses half of that.
const DELAY_PARTS_FOR_GATHERING: u32 = 32;
const LONGEST_GATHERING: Time = Time::from_millis(3);

impl Office {
    pub fn poll_task(&mut self) -> Option<Task> {
        self.tasks.poll()
    }

    /// Takes every change of every command, a client's too, once it is durable. They must come in order, and before an
    /// [`Self::on_durable`] that covers that command or a later one.
    pub fn on_change(&mut self, now: Time, change: Change) {
        self.now = now;
        let peer = match change {
            Change::Accepted(admissions) => {
                for admission in admissions {
                    let Admission::New(row, content) = admission else { continue };
                    self.deadlines.on_accepted(now, &row);
                    self.note_untold(&row);
                    if !self.owned.holds(row.id.to) {
                        continue;
                    }
                    self.deadlines.note(row.deadline);
                    self.agenda.wake(row.id.to);
                    self.call(row.id.to, |it, cx| it.on_accepted(cx, &row, content));
                }
                return;
            }
            Change::Deadlines(earliest) => {
                let was_catching_up = self.deadlines.is_catching_up();
                self.deadlines.on_expired(now, earliest);
                if was_catching_up && !self.deadlines.is_catching_up() {
                    self.agenda.wake_all(self.conversations.peers());
                }
                return;
            }
            Change::Stamped(up_to, dating) => return self.on_stamped(up_to, dating),
            Change::Received(epoch, count) => return self.tell_relays(|start| start.received = (epoch, count)),
            Change::Copied { oldest, last_parcel } => return self.witnesses.on_copied(oldest, last_parcel),
            Change::Keyed { order, by, keyings, to, messages, is_rescue } => {
                let counter = if is_rescue { &mut self.counters.rescues } else { &mut self.counters.messages_keyed };
                *counter += if self.owned.holds(to) { messages } else { 0 };
                return self.tell_of_keyed(order, by, keyings);
            }
            Change::RevocationCounted(by, keyings) => return self.tell_of_revocation(by, keyings),
            Change::Refused(refusal) => return self.on_refusal(&refusal),
            Change::ParcelsInDoubt(until) if self.member.is_some() => {
                return self.lineage.replays.on_stored(Some(until));
            }
            Change::Leased(..) | Change::ParcelsInDoubt(_) => return,
            Change::FileLacks(sender, _) if self.owned.holds(sender) => return,
            Change::FileLacks(_, bytes) => return self.agenda.on_lack_elsewhere(bytes),
            Change::SealingKeys(keys) => return self.mailroom.adopt_keys(&self.identity, keys),
            Change::Fetching => return self.mailroom.note_fetching(now + self.tuning.office.fetching()),
            Change::Parcel { from, parcel, content } => return self.open_parcel(from, parcel, &content.body),
            Change::ForCarrier { from, carrier, word } if self.owned.holds(carrier) => {
                return self.wake(carrier, |it, cx| it.on_parcel_word(cx, from, word));
            }
            Change::ForCarrier { .. } => return,
            Change::Withdrawn(row) => row.id.to,
            Change::Deposited { queue, .. } | Change::Buried { queue, .. } | Change::Released(queue, _) => queue.peer,
            Change::NoRoomToKey(queue, _) => {
                self.make_room_for_a_key();
                queue.peer
            }
            Change::NoRoomToDeposit(peer, _) | Change::ReceiptOwed(peer, _) | Change::Impersonated(peer) => peer,
            Change::Collected(row) => {
                self.mailroom.note_news(now);
                row.id.from
            }
            Change::Damaged(row) | Change::Rejected(row, _) => row.id.from,
        };
        if self.owned.holds(peer) {
            self.agenda.wake(peer);
            self.call(peer, |it, cx| {
                if matches!(change, Change::Withdrawn(row) if row.progress == Progress::DeliveredAndForgotten) {
                    cx.warn_about_peer(Warning::SparesForgotten);
                }
                it.on_change(cx, &change)
            });
        }
    }

    /// So many of the office's own commands are durable.
    pub fn on_durable(&mut self, now: Time, commands: u64) {
        self.now = now;
        self.tasks.on_durable(commands);
        if commands > 0 {
            self.links.on_start_stored(now);
        }
        if self.inbound.on_durable(commands) {
            self.agenda.on_inbox_room();
        }
        self.agenda.on_durable();
    }

    /// `None` if the read failed. The office asks again later.
    pub fn on_loaded(&mut self, now: Time, request: &Load, loaded: Option<Loaded>) {
        self.now = now;
        if self.owned.holds(request.queue.peer) {
            self.wake(request.queue.peer, |it, cx| it.on_loaded(cx, request, loaded));
        }
    }

    pub fn on_done(&mut self, now: Time, Done { peer, ticket, output }: Done) {
        self.now = now;
        match output {
            Output::Spilled(bytes, result) => self.on_spilled(peer, bytes, result),
            Output::Seed(seed) => seed.into_iter().for_each(|seed| self.on_seed_drawn(seed)),
            Output::Logged(logged) => self.on_logged(logged),
            output if self.owned.holds(peer) => self.wake(peer, |it, cx| it.on_done(cx, ticket, output)),
            _ => {}
        }
    }

    /// The free disk that the inbox may still take, after what is kept for the office's own mail.
    pub fn set_inbox_room(&mut self, now: Time, bytes: u64) {
        self.now = now;
        self.inbound.on_inbox_measured(bytes, self.resuming.disk());
        self.agenda.on_inbox_room();
    }

    /// While the month's budget of bytes is spent, only urgent mail leaves, and senders are asked for no other.
    pub fn set_budget_spent(&mut self, is_spent: bool) {
        if std::mem::replace(&mut self.is_budget_spent, is_spent) != is_spent {
            self.agenda.wake_all(self.conversations.peers());
        }
    }

    /// Applies a roster update, and hands it to relays.
    pub fn submit_update(&mut self, now: Time, update: &Update) -> Result<Applied, splitmesh_roster::Error> {
        self.now = now;
        let applied = self.links.submit_update(now, update);
        self.apply_link_changes();
        applied
    }

    /// From now on, `roster_published` speaks also of the changes that have come by a link so far.
    pub fn recount_publication(&mut self, now: Time) {
        self.now = now;
        self.links.recount_publication(now);
        self.apply_link_changes();
    }

    /// The live view of a pending message.
    pub fn activity(&self, id: MessageId, priority: Priority) -> Activity {
        let activity =
            self.conversations.get(id.to).map(|it| it.activity(self.now, (id, priority), &self.tuning.office));
        match activity.unwrap_or(Activity::Waiting(Reason::Queued)) {
            Activity::Waiting(_) if self.is_budget_spent && priority != Priority::Urgent => {
                Activity::Waiting(Reason::BudgetSpent)
            }
            Activity::Waiting(Reason::Queued | Reason::RecipientUnreachable) if let Some(reason) = self.stoppage() => {
                Activity::Waiting(reason)
            }
            Activity::Waiting(Reason::RecipientUnreachable) if !self.mailbox_has_budget(id.to, priority) => {
                Activity::Waiting(Reason::MailboxFull)
            }
            activity => activity,
        }
    }

    /// What keeps all mail from leaving.
    fn stoppage(&self) -> Option<Reason> {
        match () {
            _ if self.can_plan() && self.links.rules_are_confirmed(self.now) => None,
            _ if self.links.relays_of_other_versions().is_some() => Some(Reason::OtherVersion),
            _ if self.can_plan() => Some(Reason::NoQuorum),
            _ => Some(Reason::NoSafePlan),
        }
    }

    fn mailbox_has_budget(&self, of: OfficeId, priority: Priority) -> bool {
        let mailbox = self.roster().mailbox(of).and_then(|named| self.conversations.get(named.office()));
        mailbox.is_none_or(|mailbox| mailbox.has_their_budget_for(priority))
    }

    /// Another copy of this office is running, so this one takes no mail.
    pub fn is_standing_down(&self) -> bool {
        self.links.is_standing_down()
    }

    /// New mail should wait a moment, for the relays to show any twin, tell a member the time, or hold the epoch of a new or restored store.
    pub fn awaits_epoch(&self) -> bool {
        self.relays_awaited_until().is_some() && !self.is_standing_down()
    }

    pub(super) fn relays_awaited_until(&self) -> Option<Time> {
        // The other members hold what one accepts.
        let may_meet_twin = self.member.is_none() && self.links.may_meet_twin();
        // A leader that has restarted leaves the outage out of the log's time, which only the relays can show.
        let may_misdate = self.member.is_some() && self.heard_time().is_none();
        self.claims.awaited_until(self.now, may_meet_twin || may_misdate, &self.links, &self.tuning.office)
    }

    /// By its own roster, or on the word of more relays than there are jammers.
    pub fn is_revoked(&self) -> bool {
        !self.links.is_member() || self.links.refused() == Some(Refusal::Revoked)
    }

    pub(super) fn can_plan(&self) -> bool {
        *self.can_plan.get_or_init(|| self.why_no_plan().is_none())
    }

    /// Why this office could not send even to one with the same links.
    fn why_no_plan(&self) -> Option<String> {
        let (ends, rules) = (self.links.ends(), self.roster().rules());
        let request = Request { rules, sender: ends, recipient: ends, payload_len: 4096, kbit_s: None, seed: 0 };
        Planner::default().plan(&request).err().map(|no_plan| no_plan.to_string())
    }

    pub fn status(&self, now: Time) -> OfficeStatus {
        let links = &self.links;
        let why_not = if self.is_revoked() {
            Some("this office's key has been revoked".to_owned())
        } else if let Some(refusal) = links.refused() {
            Some(format!("relays turn this office away: {refusal}"))
        } else if links.is_standing_down() {
            Some(crate::Warning::StandingDown.to_string())
        } else if let Some(relays) = self.stoppage().and(links.relays_of_other_versions()) {
            Some(format!("{relays} relays run another version of splitmesh, which cannot link to this one"))
        } else if !links.is_settled() && !links.ends().is_empty() {
            Some("still linking to relays".to_owned())
        } else {
            let claiming = || "telling the relays that this office's store is new or restored".to_owned();
            let unconfirmed = || (!links.rules_are_confirmed(now)).then(|| links.why_unconfirmed());
            self.why_no_plan()
                .or_else(unconfirmed)
                .or_else(|| (self.awaits_epoch() || self.lacks_epoch()).then(claiming))
        };
        let mut counters = self.counters.clone();
        counters.sent_bytes.upkeep = links.counters().upkeep_bytes;
        counters.sent_frames = links.counters().sent_frames;
        counters.dropped_frames += links.counters().malformed + links.counters().overflowed;
        let date = self.likely_time(now, Time::ZERO);
        let longest_wait = self.conversations.all().filter_map(|it| it.wait(now, date)).max();
        OfficeStatus {
            can_send: why_not.is_none(),
            why_not,
            links_settled: links.is_settled() && (links.rules_are_confirmed(now) || !self.can_plan()),
            links_up: links.ends().len(),
            rules_confirmed: links.rules_are_confirmed(now),
            roster_published: links.roster_is_published(),
            why_unpublished: links.why_unpublished(),
            unlisted_anchors: links.unlisted_anchors(),
            margin: links.margin(self.stoppage().is_none()),
            refused: links.refused(),
            revoked: self.is_revoked(),
            standing_down: links.is_standing_down(),
            operators: links.operator_status(),
            jammers: self.names_of_jammers(now),
            undelivered: self.conversations.all().map(|it| it.undelivered() as usize).sum(),
            oldest_waiting_s: longest_wait.unwrap_or_default().as_secs_f64(),
            memory_bytes: self.used_memory(),
            memory_budget_bytes: self.memory_bytes,
            counters,
            mailbox: self.mailroom.status(self.id(), links),
        }
    }

    fn used_memory(&self) -> usize {
        self.outbound.memory().used() + self.inbound.memory().used() + self.stock_memory.used() + self.resuming.memory()
    }

    /// What mail leaves of the budget. The driver may borrow it until its next turn.
    pub fn idle_memory(&self) -> usize {
        self.memory_bytes.saturating_sub(self.used_memory())
    }

    /// For the threads that read this office's links.
    pub fn tag_checker(&mut self) -> TagChecker {
        self.conversations.tag_checker()
    }

    fn on_delivery(&mut self, Delivery { from, back, body }: Delivery, checked: Option<&CheckedFrame>) {
        self.counters.received_frames += 1;
        self.inbound.note_arrival(body.len());
        let is_enrolled = self.conversations.get(from).is_some() || self.roster().office(from).is_some();
        let parsed = checked.map_or_else(|| Body::parse(body), |checked| Ok(checked.body()));
        let is_share = matches!(parsed, Ok(Body::Shares(_)));
        let intake = match parsed {
            _ if !is_enrolled => Intake::Useless,
            // It comes back to the member that sent it, whichever holds the office's own shard.
            Ok(Body::Echo(sealed)) => self.watch.on_echo(self.now, &self.links, from, back, sealed),
            // Relays hear of a new shard map a moment after the members.
            _ if !self.owned.holds(from) => Intake::NoRoom,
            Ok(Body::Shares(frame)) => {
                let intake = self.call(from, |it, cx| it.on_share(cx, &frame, back));
                if matches!(intake, Intake::Taken | Intake::TakenWithNews) {
                    self.links.end_rest(self.now);
                    self.note_share_from(from);
                    self.inbound.on_share_taken(frame.data.len(), &self.tuning.office);
                }
                intake
            }
            Ok(Body::Control(_)) if self.resuming.has_unread_from(from) => Intake::NoRoom,
            Ok(Body::Control(sealed)) => self.call(from, |it, cx| it.on_control(cx, sealed, back)),
            Ok(Body::Health(sealed)) => self.health.receive(self.now, &self.links, from, sealed),
            Ok(Body::Findings(sealed)) => self.on_findings(from, sealed),
            Ok(Body::Dispatch(sealed)) => self.on_dispatch_share(from, sealed),
            Ok(Body::Waybill(sealed)) => self.watch.on_waybill(self.now, &mut self.links, from, back, sealed),
            Ok(Body::Stock(frame)) => self.call_and_book(from, |it, cx| it.on_stock(cx, &frame, back)),
            Ok(Body::Absent) if self.conversations.get(from).is_some() => {
                // No tag vouches for it, so it does not count as a frame from the office.
                if self.call(from, |it, _| it.on_absent(back)) {
                    self.agenda.wake(from);
                }
                Intake::Spare
            }
            Ok(Body::Serving(incarnation)) if self.conversations.get(from).is_some() => {
                if self.call(from, |it, cx| it.on_serving(cx, back, incarnation)) {
                    self.agenda.wake(from);
                }
                Intake::Spare
            }
            Ok(Body::Seek | Body::Absent | Body::OtherVersion | Body::Serving(_)) => Intake::Spare,
            Ok(Body::Unknown) => {
                self.links.note_unknown_kind(from, body[0]);
                Intake::Useless
            }
            Err(_) => Intake::BadTag,
        };
        match intake {
            Intake::Taken | Intake::TakenWithNews => {
                self.links.note_good_tag(self.now, from);
                if checked.is_none() {
                    self.conversations.teach_tag_checker(from);
                }
            }
            Intake::Spare | Intake::NoRoom => {}
            Intake::Useless => self.links.note_useless(self.now, from, back, body.len()),
            Intake::BadTag if self.may_be_under_old_key(from, body.len()) => self.links.note_old_tag(from),
            Intake::BadTag => {
                self.watch.on_bad_tag(self.now, &self.links, from, back);
                self.links.note_bad_tag(self.now, from, back, body.len());
            }
        }
        self.counters.dropped_frames += u64::from(matches!(intake, Intake::NoRoom | Intake::Useless | Intake::BadTag));
        self.is_in_burst = is_share && matches!(intake, Intake::Taken | Intake::Spare);
        if intake == Intake::TakenWithNews {
            self.wake(from, |_, _| {});
        }
    }

    /// A sender that has yet to hear of this office's new key tags under the old one. It gets no ack, so it soon stops.
    fn may_be_under_old_key(&mut self, from: OfficeId, len: usize) -> bool {
        let is_successor = self.roster().office(self.lineage.office).is_some_and(|own| !own.former_keys.is_empty());
        is_successor
            && self.owned.holds(from)
            && !self.links.knows_this_key(self.now, from)
            && self.call(from, |it, cx| it.excuses(cx, len))
    }
}

impl Machine for Office {
    fn on_incoming(&mut self, _now: Time) -> Option<LinkId> {
        None
    }

    fn on_connected(&mut self, now: Time, link: LinkId, key: PublicKey) {
        self.links.on_connected(now, link, key);
    }

    fn on_frame(&mut self, now: Time, link: LinkId, frame: &[u8]) {
        (self.now, self.is_in_burst) = (now, false);
        if let Some(delivery) = self.links.on_frame(now, link, frame.len(), Frame::parse(frame)) {
            self.on_delivery(delivery, None);
        }
        self.apply_link_changes();
    }

    fn on_checked_frame(&mut self, now: Time, link: LinkId, checked: &CheckedFrame) {
        self.now = now;
        if let Some(delivery) = self.links.on_frame(now, link, checked.frame_len(), Ok(checked.frame())) {
            self.on_delivery(delivery, Some(checked));
        }
    }

    fn on_closed(&mut self, now: Time, link: LinkId) {
        self.links.on_closed(now, link);
    }

    fn on_other_version(&mut self, now: Time, key: PublicKey) {
        self.links.on_other_version(now, key);
    }

    fn on_pressure(&mut self, now: Time, link: LinkId, blocked: bool) {
        self.links.on_pressure(now, link, blocked);
    }

    fn advance(&mut self, now: Time) -> Time {
        self.now = now;
        let due = self.take_turn();
        self.links.on_turn(now, due);
        due
    }

    fn poll_link(&mut self) -> Option<LinkAction> {
        self.poll_unsealed().map(UnsealedAction::seal)
    }

    fn poll_unsealed(&mut self) -> Option<UnsealedAction> {
        self.links.poll_link()
    }

    /// A message waits half a gap for each of about six turns, which adds one spacing in all.
    fn turn_gap(&self) -> Time {
        self.links.spacing() / 3
    }

    fn burst_gap(&self) -> Time {
        let gap = || (self.links.report().farthest() / DELAY_PARTS_FOR_GATHERING).min(LONGEST_GATHERING);
        if self.is_in_burst { gap() } else { Time::ZERO }
    }

    fn is_backed_up(&self) -> bool {
        self.inbound.memory().awaits_spills()
    }

    fn poll_notice(&mut self) -> Option<Notice> {
        self.links.poll_notice().or_else(|| self.dispatches.arrived.pop_front().map(Notice::Dispatch))
    }
}
