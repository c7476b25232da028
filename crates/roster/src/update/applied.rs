//! What a good update did to a roster.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Applied {
    New,
    /// Nothing changed, and no signature was checked.
    Known,
}
