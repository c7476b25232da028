//! Splitting and joining, handed out so that a busy office can do them on other threads.

use super::driver::Content;
use super::inbound::Gathered;
use crate::MessageId;
use splitmesh_sharing::{Crew, Entropy, Error, Key, Shape, Shares};

pub struct Job {
    pub(super) ticket: Ticket,
    pub(super) shape: Shape,
    pub(super) input: Input,
}

pub struct Done {
    pub(super) ticket: Ticket,
    pub(super) output: Output,
}

/// The number tells a result that is still wanted from one whose work was dropped and begun again.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ticket {
    pub id: MessageId,
    pub number: u64,
}

pub(super) enum Input {
    /// Without a key, one is drawn.
    Split(Content, Option<Key>),
    Join(Gathered),
}

pub(super) enum Output {
    Split(Result<(Key, Shares), Error>),
    Join(Result<Content, Error>),
}

impl Job {
    /// Roughly how many bytes it works through.
    pub fn bytes(&self) -> usize {
        self.shape.needed() * self.shape.share_len as usize
    }

    pub fn run(self, entropy: &mut dyn Entropy) -> Done {
        self.run_with(Crew::Alone, entropy)
    }

    pub fn run_with(self, crew: Crew, entropy: &mut dyn Entropy) -> Done {
        let output = match self.input {
            Input::Split(content, key) => {
                Output::Split(key.map_or_else(|| Key::draw(&self.shape, entropy), Ok).and_then(|key| {
                    let shares = crew.split(&self.shape, &key, &content.envelope, &content.body)?;
                    Ok((key, shares))
                }))
            }
            Input::Join(gathered) => {
                let shares: Vec<(u16, &[u8])> = gathered.shares().collect();
                Output::Join(
                    crew.join(&self.shape, &shares).map(|(envelope, body)| Content { envelope, body: body.into() }),
                )
            }
        };
        Done { ticket: self.ticket, output }
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Job({})", self.ticket.id)
    }
}

impl std::fmt::Debug for Done {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Done({})", self.ticket.id)
    }
}
