//! `splitmesh member`.

mod joining;
mod survey;
mod unsent;

pub use joining::{Newcomer, add};
pub use survey::{Concern, Survey};

use crate::client::OfficeDir;
use crate::output::{self, say};
use anyhow::{Context, Result, ensure};
use splitmesh_api::{Revocations, Suspension};
use splitmesh_group::{Connector, MemberId, Seat, admin, zone_name};
use splitmesh_node::folder::Folder;
use splitmesh_node::net::member_connector;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a machine to a running office, and make the folder to copy there
    Add {
        #[command(flatten)]
        office: OfficeDir,
        /// Where the other members reach the new one
        #[arg(long, value_name = "HOST:PORT", value_parser = joining::address)]
        address: String,
        /// The first time only: where the others reach this machine
        #[arg(long, value_name = "HOST:PORT", value_parser = joining::address)]
        own_address: Option<String>,
        /// Where this machine listens for them [default: --own-address]
        #[arg(long, value_name = "IP:PORT", requires = "own_address")]
        own_listen: Option<SocketAddr>,
        #[command(flatten)]
        new: NewFolder,
    },
    /// Declare a member dead, and make the folder of one that takes its place
    Replace {
        #[command(flatten)]
        office: OfficeDir,
        #[command(flatten)]
        old: Leaver,
        /// Where the other members reach the new one [default: the old one's address]
        #[arg(long, value_name = "HOST:PORT", value_parser = joining::address)]
        address: Option<String>,
        #[command(flatten)]
        new: NewFolder,
    },
    /// Take a member out for good, whether it is running or dead
    Remove {
        #[command(flatten)]
        office: OfficeDir,
        #[command(flatten)]
        old: Leaver,
    },
    /// Choose how many members may be lost at once. Each body is kept on one more than that
    Tolerate {
        #[command(flatten)]
        office: OfficeDir,
        /// 1, or 2 with five members or more. Until it is set, it is the most that the office's size allows
        #[arg(value_parser = clap::value_parser!(u8).range(1..=2))]
        losses: u8,
    },
    /// Say which data centre a member is in. Copies and votes are then spread, so that a whole one can be lost
    Zone {
        #[command(flatten)]
        office: OfficeDir,
        /// Its number, as `member list` shows it
        member: MemberId,
        /// The same name for all members that can be lost together
        #[arg(value_parser = zone_name)]
        zone: String,
    },
    /// Save the undelivered mail of an old folder that the office has gone on without, to send it again
    Unsent {
        #[command(flatten)]
        office: OfficeDir,
        /// The folder to create. It gets each body as ID, and its recipient and fields as ID.json
        #[arg(long, value_name = "FOLDER", value_hint = clap::ValueHint::DirPath)]
        out: PathBuf,
    },
    /// Show each member, and how many more can fail
    List {
        #[command(flatten)]
        office: OfficeDir,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
pub struct Leaver {
    /// Its number, as `member list` shows it
    member: MemberId,
    /// If it does not answer, remove it even with the only copy of some mail, which is then lost
    // It lets a removal end. It is off, since the member may only be restarting. Give it once its disk is gone for
    // good: journal/bugs/members-3-remove-of-a-serving-member.md.
    #[arg(long)]
    lose_mail: bool,
}

#[derive(clap::Args)]
pub struct NewFolder {
    /// The folder to create. It holds the office's key, so carry it only over a trusted channel
    #[arg(long, value_name = "FOLDER", value_hint = clap::ValueHint::DirPath)]
    out: PathBuf,
    /// Where the new member listens for the others [default: its address]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where its API listens [default: as in this member's settings]
    #[arg(long, value_name = "IP:PORT")]
    api: Option<SocketAddr>,
    /// The data centre that it is in [default: none, or that of the member which it replaces]
    #[arg(long, value_parser = zone_name)]
    zone: Option<String>,
}

impl NewFolder {
    fn at(self, address: String) -> Newcomer {
        Newcomer { out: self.out, address, listen: self.listen, api: self.api, zone: self.zone }
    }
}

/// What it takes to speak to the members, whether or not they serve.
pub struct Credentials {
    seat: Seat,
    connector: Connector,
}

impl Credentials {
    /// `None` for a plain office.
    pub fn of(folder: &Folder) -> Result<Option<Self>> {
        folder.seat()?.map(|seat| Ok(Self { seat, connector: member_connector(&folder.identity()?)? })).transpose()
    }

    fn required(folder: &Folder) -> Result<Self> {
        let dir = folder.path().display();
        folder.token().with_context(|| format!("{dir} is not an office's folder"))?;
        Self::of(folder)?.with_context(|| format!("the office in {dir} has one machine: `member add` gives it more"))
    }
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Add { office, address, own_address, own_listen, new } => {
            let (folder, new) = (Folder::at(office.dir), new.at(address));
            let seat = add(&folder, own_address.as_deref().map(|address| (address, own_listen)), &new)?;
            announce(&seat, &new)?;
        }
        Command::Replace { office, old, address, new } => {
            let folder = Folder::at(office.dir);
            let credentials = Credentials::required(&folder)?;
            let survey = Survey::take(&credentials)?;
            let mut new = new.at(address.unwrap_or(survey.address_of(old.member)?));
            new.zone = new.zone.or(survey.zone_of(old.member));
            let seat = joining::replace(&folder, &credentials, &old, &new)?;
            let fate = match seat.member == old.member {
                true => "is made again, since the rest are no majority. Start it before you replace another",
                false => "is removed",
            };
            say!("Member {} {fate}. If its machine comes back, erase its folder.", old.member);
            announce(&seat, &new)?;
        }
        Command::Remove { office, old: Leaver { member, lose_mail } } => {
            let folder = Folder::at(office.dir);
            let credentials = Credentials::required(&folder)?;
            let survey = Survey::take(&credentials)?;
            let is_forgotten = survey.awaits_forgotten(member);
            (!is_forgotten).then(|| survey.address_of(member)).transpose()?;
            lose_mail.then(|| suspend_tokens(&[&folder])).transpose()?;
            if is_forgotten {
                return give_up_forgotten(&credentials, member, lose_mail).map(|()| ExitCode::SUCCESS);
            }
            let progress = output::spinner("copying away what it holds");
            admin::remove(&credentials.seat, &credentials.connector, member, lose_mail)?;
            drop(progress);
            say!(
                "Member {member} is removed. It erases its mail and exits. Its folder keeps the office's key, so erase that too."
            );
        }
        Command::Tolerate { office, losses } => {
            let credentials = Credentials::required(&Folder::at(office.dir))?;
            admin::tolerate(&credentials.seat, &credentials.connector, losses)?;
            say!("The office is to bear the loss of {} at once.", output::count(losses, "member"));
            say!("`splitmesh member list` shows that once the members have made the copies.");
        }
        Command::Zone { office, member, zone } => {
            let credentials = Credentials::required(&Folder::at(office.dir))?;
            admin::zone(&credentials.seat, &credentials.connector, member, &zone)?;
            say!("Member {member} is in zone {zone}. `splitmesh member list` shows when a zone can be lost.");
        }
        Command::Unsent { office, out } => unsent::save(&Folder::at(office.dir), &out)?,
        Command::List { office, json } => {
            let survey = Survey::take(&Credentials::required(&Folder::at(&office.dir))?)?;
            if json { output::json(&survey)? } else { survey.show(&office.dir)? }
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// What is given up may hold a revocation. Each of these members tells the others.
fn suspend_tokens(members: &[&Folder]) -> Result<()> {
    let suspension = Suspension::draw()?;
    members.iter().try_for_each(|folder| Revocations::of(folder).suspend_all(suspension))?;
    remark!("{}", super::token::ALL_SUSPENDED);
    Ok(())
}

fn give_up_forgotten(Credentials { seat, connector }: &Credentials, member: MemberId, lose_mail: bool) -> Result<()> {
    ensure!(
        lose_mail,
        "the others' disks date from before member {member} was added, so it alone has the later mail. Start it. If \
         its disk is gone for good, --lose-mail gives that mail up"
    );
    admin::remove(seat, connector, member, lose_mail)?;
    say!("The office goes on without member {member}. Applications must send again what it no longer lists.");
    say!(
        "That member's folder keeps the later mail and the office's key. Erase it if it turns up, and do not start it."
    );
    Ok(())
}

fn announce(seat: &Seat, new: &Newcomer) -> Result<()> {
    say!(
        "Member {} is expected at {}. Move {} to that machine, and start it:",
        seat.member,
        seat.address,
        new.out.display()
    );
    say!("  splitmesh office --dir FOLDER");
    if let Some(place) = Folder::at(&new.out).key_place()? {
        say!("Its key is locked as this one's is. {}", crate::admin::start_advice(&place));
    }
    say!("It counts once it has copied the office's data and `splitmesh member list` shows it serving.");
    Ok(())
}
