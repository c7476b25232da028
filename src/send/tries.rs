//! What earlier runs of `send` have handed over of a large file, and which pieces may go again.
//!
//! The file must come once. So a piece that may have arrived goes again only before one that cannot have: the file is
//! then whole no sooner than all its repeated pieces are there, and they are collected with it.

use splitmesh_api::{FilePieces, Message, Receipt, State};

/// One message that carries a piece, with its own state.
pub struct Try {
    pub key: String,
    /// Of the same piece, from 0.
    pub number: u32,
    pub message: Message,
}

/// For each piece, those whose keys are in force, the latest last.
#[derive(Default)]
pub struct Tries(pub Vec<Vec<Try>>);

pub fn is_given_up(state: State) -> bool {
    matches!(state, State::Overdue | State::Failed)
}

fn never_arrives(message: &Message) -> bool {
    message.has_failed() && !message.maybe_delivered || message.state == State::Overdue && message.copy_erased
}

impl Tries {
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Try> {
        self.0.iter().flatten()
    }

    pub fn latest(&self, index: u32) -> Option<&Try> {
        self.0.get(index as usize)?.last()
    }

    /// The last piece that the recipient certainly lacks. With none, it may have the whole file.
    pub fn last_lacking(&self) -> Option<u32> {
        self.0.iter().rposition(|tries| tries.iter().all(|it| never_arrives(&it.message))).map(|index| index as u32)
    }

    /// The pieces to send again, each with the number of its next try.
    pub fn to_repeat(&self) -> impl Iterator<Item = (u32, u32)> {
        self.last_lacking().into_iter().flat_map(|last| 0..=last).filter_map(|index| {
            self.latest(index).filter(|it| is_given_up(it.message.state)).map(|it| (index, it.number + 1))
        })
    }

    /// The file that these make, with the tries that they replace and that may arrive all the same.
    pub fn file_of(&self, pieces: &[Receipt]) -> FilePieces {
        let replaced = pieces.iter().zip(&self.0).flat_map(|(piece, tries)| {
            let others = tries.iter().filter(|it| it.message.id != piece.id && !never_arrives(&it.message));
            others.map(|it| [piece.id.clone(), it.message.id.clone()])
        });
        FilePieces { ids: pieces.iter().map(|piece| piece.id.clone()).collect(), replaced: replaced.collect() }
    }

    /// Whether some piece has been delivered and then lost for good, with no other try to take its place.
    pub fn has_lost_piece(&self) -> bool {
        let is_lost = |it: &Try| it.message.reason.as_deref() == Some("lost_by_recipient");
        let is_gone = |it: &Try| is_lost(it) || never_arrives(&it.message);
        self.0.iter().any(|tries| tries.iter().any(is_lost) && tries.iter().all(is_gone))
    }

    /// A file that was finished without it could not be sent again if its recipient lost it.
    pub fn lacks_a_spare(&self) -> bool {
        let mut latest = self.0.iter().filter_map(|tries| tries.last());
        latest.any(|it| it.message.state == State::Delivered && it.message.copy_erased)
    }
}
