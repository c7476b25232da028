//! A reception whose files its captor has rewritten. `tests/bugs/invitations` has the rest.

use crate::agency::Agency;
use crate::common::{self, Process, Ran, eventually};
use splitmesh_invitation::{Application, Board, Card, Filed, Invitation, Standing, Welcome, encode, seal_roster};
use splitmesh_node::folder::Folder;
use splitmesh_ports::free_address;
use splitmesh_roster::Identity;
use std::process::Stdio;

struct Seized {
    agency: Agency,
    address: String,
    reception: Option<Process>,
}

impl Seized {
    fn new() -> Self {
        let mut seized = Self { agency: Agency::enrolled(1, 0, 0), address: free_address(), reception: None };
        let (key, address) = (seized.agency.ok("key show --dir delegate"), seized.address.clone());
        seized.agency.ok(&format!("init reception --dir reception --delegate {key} --listen {address}"));
        seized.restart();
        seized.agency.ok(&format!("delegate reception --dir delegate {address}"));
        seized
    }

    fn restart(&mut self) {
        self.reception = None;
        self.reception = Some(Process::spawn(self.agency.command("reception --dir reception").stderr(Stdio::null())));
        eventually("the reception listens", || std::net::TcpStream::connect(&self.address).ok());
    }

    fn invite(&self, terms: &str) -> Invitation {
        self.agency.ok(&format!("delegate invite --dir delegate {terms}")).parse().unwrap()
    }

    fn join(&self, dir: &str, line: &Invitation) -> Ran {
        common::run(&mut self.agency.command(&format!("join --dir {dir} --wait 0s")), line.to_string().as_bytes())
    }

    fn board(&self) -> Board {
        postcard::from_bytes(&self.agency.read("reception/board")[32..]).unwrap()
    }

    fn plant(&mut self, file: &str, value: &impl serde::Serialize) {
        let body = encode(value);
        self.agency.write(&format!("reception/{file}"), [blake3::hash(&body).as_bytes(), &body[..]].concat());
        self.restart();
    }
}

#[test]
fn a_seized_reception_is_sent_no_recovery_key_that_it_can_open() {
    let mut seized = Seized::new();
    let (line, mut board) = (seized.invite("Bukavu"), seized.board());
    board.card = Card::of(&Identity::from_seed([6; 32]), board.card.network);
    seized.plant("board", &board);
    seized.agency.new_office("keyed");
    for dir in ["keyless", "keyed"] {
        seized.join(dir, &line).fails_with("not from the delegate");
    }
    assert_eq!(seized.agency.path("reception/applications").read_dir().unwrap().count(), 0);
}

#[test]
fn a_seized_reception_cannot_welcome_an_office_even_with_its_invitation() {
    let mut seized = Seized::new();
    let (line, mut board, captor) = (seized.invite("Bukavu"), seized.board(), Identity::from_seed([6; 32]));
    seized.join("bukavu", &line).code(5);
    let file = seized.agency.read(&format!("reception/applications/{}", line.key()));
    let filed: Vec<Filed> = postcard::from_bytes(&file[32..]).unwrap();
    let (roster_key, sealed_roster) = seal_roster(&Folder::at(seized.agency.path("north")).roster().unwrap(), &captor);
    let welcome = Welcome { roster_key, mailbox: None }.seal(&Application::new(&line, &captor));
    board.invitations.insert(line.key(), Standing::Admitted { ticket: filed[0].ticket, welcome });
    seized.plant("board", &Board { sealed_roster, ..board });
    seized.join("bukavu", &line).fails_with("not from the delegate");
    assert!(!seized.agency.path("bukavu/roster").exists());
}

#[test]
fn a_seized_reception_cannot_use_a_preapproved_invitation_that_it_lacks() {
    let mut seized = Seized::new();
    let (held, lacked) = (seized.invite("Bukavu"), seized.invite("Uvira --preapproved"));
    let file = format!("applications/{}", lacked.key());
    // The second round shows that a planted application does reach the delegate.
    for (line, enrolled) in [(held, 0), (lacked, 1)] {
        let application = Application::new(&line, &Identity::from_seed([6; 32]));
        let sealed = application.seal(&seized.board().card).unwrap();
        seized.plant(&file, &vec![Filed { ticket: application.ticket(), sealed }]);
        assert_eq!(
            seized.agency.json("delegate approve --dir delegate")["offices"].as_array().unwrap().len(),
            enrolled
        );
    }
}
