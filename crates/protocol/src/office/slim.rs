//! Gives back the memory of collections that are empty. A B-tree keeps its root, with room for eleven entries.

use crate::wire::Seqs;

pub(super) fn free_if_empty<C: Default>(collection: &mut C)
where
    for<'a> &'a C: IntoIterator,
{
    if (&*collection).into_iter().next().is_none() {
        *collection = C::default();
    }
}

pub(super) fn free_seqs_if_empty(seqs: &mut Seqs) {
    if seqs.range_count() == 0 {
        *seqs = Seqs::default();
    }
}
