//! The sizes that bound a payload and a sharing.

pub const MAX_SHARES: u16 = 2048;
pub const MAX_BODY: usize = 8 << 20;
/// Every short message looks the same size.
pub const MIN_PAYLOAD: usize = 4096;
pub(crate) const MAX_PAYLOAD: usize = HEADER_LEN + MAX_ENVELOPE + MAX_PARCEL;

/// Leaves room for fields that a later version adds, so that this one still accepts its largest message.
pub(crate) const MAX_ENVELOPE: usize = 4096;
/// The largest message with its envelope, and all that seals it.
pub(crate) const MAX_PARCEL: usize = MAX_BODY + 2 * MAX_ENVELOPE;
pub const SIGNATURE_LEN: usize = 64;
pub(crate) const DIGEST_LEN: usize = blake3::OUT_LEN;
pub(crate) const HEADER_LEN: usize = DIGEST_LEN + size_of::<u32>() + size_of::<u16>();
