//! Reads a workload's folder, and refuses whatever could not be played as written.

use super::{
    Action, Claims, Fault, Jam, Message, Node, Office, Operator, Priority, Process, ProcessFault, Relay, Sites, Target,
    Workload,
};
use crate::table::{self, amount, parse, word};
use anyhow::{Context, Result, bail, ensure};
use std::collections::{HashMap, HashSet, VecDeque};
use std::path::Path;

pub(super) const REGIONS: [&str; 3] = ["a", "b", "delay_ms"];
pub(super) const RELAYS: [&str; 4] = ["name", "operator", "region", "mbit_s"];
pub(super) const CLAIMS: [&str; 2] = ["claimed_site", "claimed_mbit_s"];
pub(super) const OWNERS: [&str; 2] = ["operator", "owner"];
pub(super) const OFFICES: [&str; 6] = ["name", "region", "up_mbit_s", "down_mbit_s", "delay_ms", "blocked_operators"];
pub(super) const OFFICE_EXTRAS: [&str; 6] =
    ["members", "mailbox", "tolerates", "zones", "zone_delay_ms", "member_mbit_s"];
pub(super) const TRAFFIC: [&str; 4] = ["at_ms", "from", "to", "bytes"];
pub(super) const STREAM: [&str; 2] = ["channel", "priority"];
pub(super) const FAULTS: [&str; 4] = ["at_ms", "action", "target", "arg"];

/// Eight times what an office accepts: room to try a refusal, and none to exhaust the lab's memory.
const MAX_MESSAGE_BYTES: usize = 64 << 20;
const MAX_MEMBERS: u16 = 16;
/// Ten years.
const MAX_TIME_MS: f64 = 3.2e11;

impl Workload {
    pub fn read(dir: &Path) -> Result<Self> {
        let mut reader = Reader::default();
        reader.read_regions(&dir.join("regions.csv"))?;
        table::read_with(&dir.join("relays.csv"), RELAYS, CLAIMS, |row, claims| reader.add_first_relay(row, claims))?;
        let offices = dir.join("offices.csv");
        table::read_with(&offices, OFFICES, OFFICE_EXTRAS, |row, [members, _, tolerates, sites @ ..]| {
            reader.add_office(row, [members, tolerates], sites)
        })?;
        // A mailbox may be listed after the offices that it serves.
        table::read_with(&offices, OFFICES, OFFICE_EXTRAS, |[name, ..], [_, mailbox, ..]| {
            reader.set_mailbox(name, mailbox)
        })?;
        table::read_with(&dir.join("traffic.csv"), TRAFFIC, STREAM, |row, stream| reader.add_message(row, stream))?;
        table::read(&dir.join("faults.csv"), FAULTS, |row| reader.add_fault(row))?;
        if dir.join("owners.csv").exists() {
            table::read(&dir.join("owners.csv"), OWNERS, |row| reader.set_owner(row))?;
        }
        Ok(reader.workload)
    }
}

#[derive(Default)]
struct Reader {
    workload: Workload,
    names: HashMap<String, Target>,
    channels: HashMap<String, usize>,
    slots: HashMap<usize, Slots>,
    left: HashSet<usize>,
    snapshots: HashSet<Process>,
}

#[derive(Default)]
struct Slots {
    count: u16,
    vacated: VecDeque<u16>,
}

impl Reader {
    fn read_regions(&mut self, path: &Path) -> Result<()> {
        let regions = &mut self.workload.regions;
        let mut delays = HashMap::new();
        table::read(path, REGIONS, |[a, b, delay]| {
            let [a, b] = [a, b].map(|name| {
                regions.iter().position(|known| known == name).unwrap_or_else(|| {
                    regions.push(name.to_owned());
                    regions.len() - 1
                })
            });
            let delay = time("delay_ms", delay)?;
            let earlier = delays.insert((a.min(b), a.max(b)), delay);
            ensure!(earlier.is_none_or(|earlier| earlier == delay), "this pair already has another delay");
            Ok(())
        })?;
        let delay = |a: usize, b: usize| {
            let found = delays.get(&(a.min(b), a.max(b))).copied();
            found.with_context(|| format!("{} has no row for {} and {}", path.display(), regions[a], regions[b]))
        };
        let all = 0..regions.len();
        self.workload.delays_ms =
            all.clone().map(|a| all.clone().map(|b| delay(a, b)).collect()).collect::<Result<_>>()?;
        Ok(())
    }

    fn name(&mut self, name: &str, target: Target) -> Result<String> {
        ensure!(!name.is_empty(), "a name is empty");
        ensure!(self.names.insert(name.to_owned(), target).is_none(), "the name {name:?} is used twice");
        Ok(name.to_owned())
    }

    fn add_first_relay(&mut self, row: [&str; 4], [site, mbit_s]: [&str; 2]) -> Result<()> {
        let relay = self.add_relay(row, false)?;
        let mbit_s = (!mbit_s.is_empty()).then(|| rate("claimed_mbit_s", mbit_s)).transpose()?;
        self.workload.relays[relay].claims = Claims { site: (!site.is_empty()).then(|| site.to_owned()), mbit_s };
        Ok(())
    }

    fn add_relay(&mut self, [name, operator, region, mbit_s]: [&str; 4], joins_later: bool) -> Result<usize> {
        if !self.names.contains_key(operator) {
            let owner = self.workload.operators.len();
            let name = self.name(operator, Target::Operator(owner))?;
            self.workload.operators.push(Operator { name, owner });
        }
        let operator = self.operator(operator)?;
        let slots = self.slots.entry(operator).or_default();
        let slot = slots.vacated.pop_front().unwrap_or(slots.count);
        slots.count = slots.count.max(slot.checked_add(1).context("this operator has too many relays")?);
        let place = self.workload.relays.len();
        let name = self.name(name, Target::Node(Node::Relay(place)))?;
        let (region, mbit_s) = (self.region(region)?, rate("mbit_s", mbit_s)?);
        self.workload.relays.push(Relay {
            name,
            operator,
            region,
            mbit_s,
            slot,
            joins_later,
            claims: Claims::default(),
        });
        Ok(place)
    }

    fn set_mailbox(&mut self, name: &str, mailbox: &str) -> Result<()> {
        ensure!(name != mailbox, "an office cannot be its own mailbox");
        let (office, mailbox) = (self.office(name)?, (!mailbox.is_empty()).then(|| self.office(mailbox)).transpose()?);
        self.workload.offices[office].mailbox = mailbox;
        Ok(())
    }

    fn set_owner(&mut self, [operator, owner]: [&str; 2]) -> Result<()> {
        let operators = [self.operator(operator)?, self.operator(owner)?];
        let [from, to] = operators.map(|operator| self.workload.operators[operator].owner);
        self.workload.operators.iter_mut().filter(|each| each.owner == from).for_each(|each| each.owner = to);
        Ok(())
    }

    fn add_office(
        &mut self,
        [name, region, up, down, delay, blocked]: [&str; 6],
        [members, tolerates]: [&str; 2],
        sites: [&str; 3],
    ) -> Result<()> {
        let members = if members.is_empty() { 1 } else { parse("members", members)? };
        ensure!((1..=MAX_MEMBERS).contains(&members), "members is {members}, and must be from 1 to {MAX_MEMBERS}");
        let tolerates: Option<u8> = (!tolerates.is_empty()).then(|| parse("tolerates", tolerates)).transpose()?;
        let is_possible = |losses| (1..=2).contains(&losses) && members > 2 * u16::from(losses);
        ensure!(tolerates.is_none_or(is_possible), "tolerates must be 1 with three members or more, or 2 with five");
        let office = Office {
            tolerates,
            sites: read_sites(members, sites)?,
            mailbox: None,
            name: self.name(name, Target::Node(Node::Office(self.workload.offices.len())))?,
            region: self.region(region)?,
            up_mbit_s: rate("up_mbit_s", up)?,
            down_mbit_s: rate("down_mbit_s", down)?,
            delay_ms: time("delay_ms", delay)?,
            blocked_operators: blocked.split_whitespace().map(|name| self.operator(name)).collect::<Result<_>>()?,
            members,
        };
        ensure!(
            tolerates.is_none_or(|losses| losses == office.spread().tolerance),
            "two zones need six members to tolerate 2"
        );
        self.workload.offices.push(office);
        Ok(())
    }

    fn add_message(&mut self, [at_ms, from, to, bytes]: [&str; 4], [channel, priority]: [&str; 2]) -> Result<()> {
        let at_ms = time_after(at_ms, self.workload.last_due_ms())?;
        let bytes = parse("bytes", bytes)?;
        ensure!(bytes <= MAX_MESSAGE_BYTES, "the lab makes no message of over {MAX_MESSAGE_BYTES} bytes");
        let (from, to) = (self.office(from)?, self.office(to)?);
        let channel = (!channel.is_empty()).then(|| self.channel(channel));
        let priority = if priority.is_empty() { Priority::default() } else { word("priority", priority)? };
        self.workload.traffic.push(Message { at_ms, from, to, bytes, channel, priority });
        Ok(())
    }

    fn channel(&mut self, name: &str) -> usize {
        *self.channels.entry(name.to_owned()).or_insert_with(|| {
            self.workload.channels.push(name.to_owned());
            self.workload.channels.len() - 1
        })
    }

    fn add_fault(&mut self, [at_ms, action, target, arg]: [&str; 4]) -> Result<()> {
        let at_ms = time_after(at_ms, self.workload.faults.last().map_or(0.0, |fault| fault.at_ms))?;
        let takes_arg =
            matches!(action, "drop" | "alter" | "hold" | "drop-control" | "pick" | "kill" | "join" | "skew" | "block");
        let part = |mark| target.rsplit_once(mark).filter(|_| action != "join" && !self.names.contains_key(target));
        let parsed = match (part('#'), part('@')) {
            (Some((office, number)), _) => {
                vec![self.action_on_member(action, office, parse("a member's number", number)?, arg)?]
            }
            (None, Some((office, zone))) => {
                self.actions_on_zone(action, office, parse("a zone's number", zone)?, arg)?
            }
            (None, None) => vec![self.action(action, target, arg)?],
        };
        ensure!(takes_arg || arg.is_empty(), "`{action}` takes no arg");
        for parsed in parsed {
            self.check_disks(parsed).with_context(|| format!("cannot {action} {target}"))?;
            self.workload.faults.push(Fault { at_ms, action: parsed });
        }
        Ok(())
    }

    fn actions_on_zone(&mut self, action: &str, name: &str, zone: u16, arg: &str) -> Result<Vec<Action>> {
        let office = &self.workload.offices[self.office(name)?];
        let members = office.members_in(zone);
        ensure!(!members.is_empty(), "{name} has no zone {zone}: they count from 1 to its `zones`");
        if members.len() == usize::from(office.members) {
            return Ok(vec![self.action(action, name, arg)?]);
        }
        members.into_iter().map(|member| self.action_on_member(action, name, member + 1, arg)).collect()
    }

    fn action_on_member(&mut self, action: &str, name: &str, number: u16, arg: &str) -> Result<Action> {
        let office = self.office(name)?;
        let members = self.workload.offices[office].members;
        ensure!((1..=members).contains(&number), "{name} has no member {number}: they count from 1 to {members}");
        let on_office = self.action(action, name, arg)?;
        let (_, fault) = on_office.on_processes().with_context(|| format!("a member cannot `{action}`"))?;
        Ok(if members == 1 { on_office } else { Action::OnMember { office, member: number - 1, fault } })
    }

    fn check_disks(&mut self, action: Action) -> Result<()> {
        match self.workload.processes_struck_by(action) {
            Some((processes, ProcessFault::Snapshot)) => self.snapshots.extend(processes),
            Some((processes, ProcessFault::Restore)) => {
                ensure!(processes.iter().all(|process| self.snapshots.contains(process)), "it has no earlier snapshot");
            }
            Some((processes, ProcessFault::Wipe)) => {
                ensure!(processes.len() == 1, "empty members never found a group, so wipe one at a time");
            }
            _ => {}
        }
        Ok(())
    }

    fn action(&mut self, action: &str, target: &str, arg: &str) -> Result<Action> {
        let jam = |jam| self.relay(target).map(|relay| Action::Jam { relay, jam });
        Ok(match action {
            "drop" => jam(Jam::Drop { fraction: fraction(arg)? })?,
            "alter" => jam(Jam::Alter { fraction: fraction(arg)? })?,
            "hold" => jam(Jam::Hold { ms: time("the time to hold", arg)? as u64 })?,
            "replay" => jam(Jam::Replay)?,
            "forge" => jam(Jam::Forge)?,
            "misroute" => jam(Jam::Misroute)?,
            "early-pong" => jam(Jam::EarlyPong)?,
            "drop-control" => jam(Jam::DropControl { fraction: fraction(arg)? })?,
            "stall" => jam(Jam::Stall)?,
            "pick" => {
                let (one, other) = arg.split_once(' ').context("`pick` takes two offices, with a space between")?;
                jam(Jam::Pick { offices: [self.office(one)?, self.office(other)?] })?
            }
            "honest" => Action::Honest { relay: self.relay(target)? },
            "leave" => self.leave(target)?,
            "join" => self.join(target, arg)?,
            "kill" if arg.is_empty() => Action::Kill(self.target(target)?),
            "kill" if arg == "clean" => Action::Stop(self.target(target)?),
            "kill" => bail!("`kill` takes no arg but `clean`"),
            "start" => Action::Start(self.target(target)?),
            "pause" => Action::Pause(self.target(target)?),
            "resume" => Action::Resume(self.target(target)?),
            "cut" => Action::Cut(self.target(target)?),
            "heal" => Action::Heal(self.target(target)?),
            "snapshot" => Action::Snapshot { office: self.office(target)? },
            "restore" => Action::Restore { office: self.office(target)? },
            "wipe" => Action::Wipe { office: self.office(target)? },
            "skew" => Action::Skew { office: self.office(target)?, ms: parse("the skew", arg)? },
            "block" => Action::Block { office: self.office(target)?, operators: self.operator_bits(arg)? },
            _ => bail!("there is no action {action:?}"),
        })
    }

    fn leave(&mut self, name: &str) -> Result<Action> {
        let relay = self.relay(name)?;
        ensure!(self.left.insert(relay), "{name} has already left");
        let Relay { operator, slot, .. } = self.workload.relays[relay];
        self.slots.entry(operator).or_default().vacated.push_back(slot);
        Ok(Action::Leave { relay })
    }

    fn join(&mut self, name: &str, arg: &str) -> Result<Action> {
        let [operator, region, mbit_s] = arg.split_whitespace().collect::<Vec<_>>()[..] else {
            bail!("`join` takes `operator region mbit_s`, not {arg:?}");
        };
        Ok(Action::Join { relay: self.add_relay([name, operator, region, mbit_s], true)? })
    }

    fn region(&self, name: &str) -> Result<usize> {
        let found = self.workload.regions.iter().position(|region| region == name);
        found.with_context(|| format!("regions.csv has no region {name:?}"))
    }

    fn target(&self, name: &str) -> Result<Target> {
        self.names.get(name).copied().with_context(|| format!("no relay, office or operator is named {name:?}"))
    }

    fn operator(&self, name: &str) -> Result<usize> {
        let Some(&Target::Operator(operator)) = self.names.get(name) else { bail!("no operator is named {name:?}") };
        Ok(operator)
    }

    fn operator_bits(&self, names: &str) -> Result<u64> {
        names.split_whitespace().try_fold(0, |bits, name| {
            let bit = 1_u64.checked_shl(self.operator(name)? as u32);
            Ok(bits | bit.context("only the first 64 operators can be blocked")?)
        })
    }

    fn relay(&self, name: &str) -> Result<usize> {
        let Some(&Target::Node(Node::Relay(relay))) = self.names.get(name) else { bail!("no relay is named {name:?}") };
        Ok(relay)
    }

    fn office(&self, name: &str) -> Result<usize> {
        let Some(&Target::Node(Node::Office(office))) = self.names.get(name) else {
            bail!("no office is named {name:?}")
        };
        Ok(office)
    }
}

fn read_sites(members: u16, [zones, delay, mbit_s]: [&str; 3]) -> Result<Sites> {
    let zones: Option<u16> = (!zones.is_empty()).then(|| parse("zones", zones)).transpose()?;
    ensure!(zones.is_none_or(|zones| (1..=members).contains(&zones)), "zones must be from 1 to the number of members");
    let zone_delay_ms = if delay.is_empty() { 0.0 } else { time("zone_delay_ms", delay)? };
    ensure!(zones.is_some() || zone_delay_ms == 0.0, "zone_delay_ms needs zones");
    let member_mbit_s = (!mbit_s.is_empty()).then(|| rate("member_mbit_s", mbit_s)).transpose()?;
    Ok(Sites { zones, zone_delay_ms, member_mbit_s })
}

fn time(what: &str, text: &str) -> Result<f64> {
    let ms = amount(what, text)?;
    ensure!(ms <= MAX_TIME_MS, "{what} is {text} ms, which is over ten years");
    Ok(ms)
}

fn time_after(text: &str, previous_ms: f64) -> Result<f64> {
    let at_ms = time("at_ms", text)?;
    ensure!(at_ms >= previous_ms, "rows must be sorted by at_ms");
    Ok(at_ms)
}

fn rate(what: &str, text: &str) -> Result<f64> {
    let rate = amount(what, text)?;
    ensure!(rate >= 0.001, "{what} is {text}, and must be at least 0.001");
    Ok(rate)
}

fn fraction(text: &str) -> Result<f64> {
    let fraction = if text.is_empty() { 1.0 } else { amount("the fraction", text)? };
    ensure!(fraction <= 1.0, "the fraction is {text}, and must be at most 1");
    Ok(fraction)
}
