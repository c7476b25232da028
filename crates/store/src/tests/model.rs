//! The tables on disk do what the simulator's tables in memory do.

use super::*;
use splitmesh_protocol::Time;
use splitmesh_protocol::store::{Contact, Context, Handling, Incoming, MemoryTables, Reason, UploadId};
use splitmesh_sharing::{Piece, Priority};

const PIECE: usize = Piece::LEN as usize;

fn command(seed: u64, step: u64, model: &mut MemoryTables) -> Command {
    let draw = noise(&format!("command {seed} {step}"), 4).into_iter().map(u64::from).collect::<Vec<_>>();
    let envelope = Envelope { channel: (draw[1] % 3 == 0).then(|| "other".into()), ..Envelope::default() };
    let (peer, content) = (OfficeId(2 + draw[2] as u32 % 2), Content { envelope, ..content(step) });
    let from = QueueId { peer, stream: Stream::of(&content.envelope), incarnation: Incarnation(99) };
    let next = model.cursor(from).unwrap().unwrap_or_default().next;
    let sent = model
        .sent
        .values()
        .map(|sent| sent.message)
        .filter(|message| !message.progress.is_settled())
        .cycle()
        .nth(draw[1] as usize);
    let received = model.inbox.values().map(|received| received.message.id).cycle().nth(draw[1] as usize);
    let positions = |message: Outgoing| Ranges::from(message.position..message.position + 1 + draw[2] % 3);
    let verdict = [Verdict::Delivered, Verdict::Collected, Verdict::Skipped { in_doubt: false }][draw[3] as usize % 3];
    let parcel = Draft {
        content: Content { envelope: Envelope::of_parcel(Priority::Normal), ..content.clone() },
        ..draft(step)
    };
    let upload = UploadId(draw[2] as u128 % 2);
    let stored = model.upload(upload).unwrap().map_or(0, |upload| upload.stored as usize);
    match (draw[0] % 29, sent, received) {
        (21, ..) => files::begin(upload, None),
        (22 | 23, ..) if stored <= PIECE => {
            files::stage(upload, stored, if stored < PIECE { PIECE } else { stored + 9 })
        }
        (24, ..) => {
            let content = Content { body: Default::default(), ..content };
            Command::accept_upload(upload, stored as u32, vec![Draft { to: peer, content, ..draft(step) }])
        }
        (25, ..) if draw[3] < 128 => Command::AbandonUpload(upload),
        (25, ..) => Command::ExpireUploads,
        (26, _, Some(id)) => Command::Reject(vec![id], format!("not {}", draw[3] % 2)),
        (27, Some(message), _) => Command::SettleRejected(message.queue(), positions(message), "no".into()),
        (28, ..) => {
            let last = model.cursor(from).unwrap().and_then(|cursor| cursor.unfinished);
            let (seq, piece) =
                last.map_or((step << 20, files::piece(0)), |last| (last.seq + 1, files::piece(last.piece.index + 1)));
            let envelope = Envelope { position: Some(next), piece: piece.envelope.piece, ..content.envelope };
            delivery(MessageId { from: peer, ..incoming(seq) }, Content { envelope, ..piece })
        }
        (16 | 17, Some(message), _) if !message.stream.is_of_parcels() => Command::Deposit(
            message.id.to,
            vec![(Draft { retry: None, ..parcel }, Some((message.queue(), message.position)))],
        ),
        (18, Some(message), _) => Command::Recall(message.queue(), positions(message)),
        (19, _, Some(id)) => {
            let stream = Stream::of(&parcel.content.envelope);
            let message = Incoming { stream, ..model.incoming(id).unwrap().unwrap() };
            let position = model.cursor(message.queue()).unwrap().unwrap_or_default().next;
            let handling =
                Handling::Forward(Box::new(Draft { retry: None, ..parcel }), draw[3] * 200, Default::default());
            Command::TakeParcel { parcel: Incoming { position, ..message }, rank: 1, era: Default::default(), handling }
        }
        (0 | 1, Some(message), _) if !message.keyed => key(message.id),
        (2, Some(message), _) => Command::Cancel(message.id),
        (3, Some(message), _) => {
            Command::Withdraw { queue: message.queue(), positions: positions(message), reason: Reason::Stranded }
        }
        (4 | 5, Some(message), _) => Command::Settle { queue: message.queue(), positions: positions(message), verdict },
        (6, _, Some(id)) => Command::Collect(vec![id]),
        (7, _, Some(id)) => Command::MarkDamaged(id),
        (13, Some(message), _) => Command::Release { ids: vec![message.id], forgets: draw[3] % 2 == 0 },
        (8, ..) => Command::Skip(from, next + draw[3] % 3),
        (9 | 10, ..) => {
            let envelope = Envelope { position: Some(next), ..content.envelope };
            delivery(MessageId { from: peer, ..incoming(step) }, Content { envelope, ..content })
        }
        (11, ..) if draw[3] < 64 => Command::SetClock { network_time: Time::from_secs(1_800_000_000 + step * 60) },
        (11, ..) => {
            let network_time = Time::from_secs(1_800_000_000 + step * 60);
            let stamp = splitmesh_protocol::store::Stamp { up_to: step / 8, as_of: Time::ZERO, network_time };
            Command::Expire { revoked: Vec::new(), stamp: Some(stamp).filter(|_| step.is_multiple_of(2)) }
        }
        (12, ..) => Command::SetContact(
            peer,
            Contact { incarnation: Some(Incarnation(step)), offered_by: step, ..Contact::default() },
        ),
        _ => Command::Accept(vec![Draft { to: peer, content, deadline: Time::from_secs(draw[3] * 20), ..draft(step) }]),
    }
}

#[test]
fn the_same_commands_give_the_same_changes_and_the_same_start() {
    for seed in 0..4 {
        let (dir, mut model) = (tempfile::tempdir().unwrap(), MemoryTables::default());
        model.header.epoch_state = EpochState::New;
        model.header.stream_key = open(dir.path(), 0).unwrap().1.header.stream_key;
        for start in 0..6 {
            let (mut store, stored) = open(dir.path(), start).unwrap();
            let counted = model.usage().clone();
            assert_eq!(format!("{stored:#?}"), format!("{:#?}", model.open()));
            assert_eq!(*model.usage(), counted, "the usage is what the rows add up to");
            for steps in (0..20).map(|commit| start * 100 + commit * 5..start * 100 + commit * 5 + 5) {
                let mut commit = store.begin().unwrap();
                for step in steps {
                    let command = if step % 100 == 0 {
                        Command::Start { key: 1, salt: Some(step) }
                    } else {
                        command(seed, step, &mut model)
                    };
                    let now = Time::from_secs(step * 30);
                    let context = Context {
                        office: ME,
                        incarnation: Incarnation(start),
                        now,
                        slept: Time::ZERO,
                        heard_time: None,
                        wall_clock: now,
                        limits: LIMITS.outbox,
                    };
                    let on_disk = store::apply(&mut commit, &context, &command).unwrap();
                    assert_eq!(
                        format!("{on_disk:?}"),
                        format!("{:?}", store::apply(&mut model, &context, &command).unwrap())
                    );
                }
                commit.finish().unwrap();
            }
        }
        assert!(model.header.outbox_messages > 0 && model.header.outbox_messages < model.header.accepted);
    }
}
