//! Ramp sharing of a message, and the tags on its shares.
//!
//! `z` fragments of fresh random key and `k` fragments of payload become `n` shares. Any `z` shares are
//! independent of the payload, and any `z + k` rebuild it. A root may choose `short` shares instead, which rest on a cipher.
//!
//! ```
//! use splitmesh_sharing::{Envelope, Key, OsEntropy, Shape, join, payload_len, split};
//!
//! let (envelope, body) = (Envelope::default(), b"water at the north camp");
//! let shape = Shape::new(76, 33, 31, payload_len(&envelope, body.len()))?;
//! let key = Key::draw(&shape, &mut OsEntropy)?;
//! let shares = split(&shape, &key, &envelope, body)?;
//!
//! let arrived: Vec<_> = (12..76).map(|index| (index, shares.get(index))).collect();
//! assert_eq!(join(&shape, &arrived)?.1, body);
//! # Ok::<(), splitmesh_sharing::Error>(())
//! ```

mod codec;
mod commitment;
mod compression;
mod envelope;
mod error;
mod hedge;
mod kem;
mod key;
mod kind;
mod limits;
mod meta;
mod payload;
mod piece;
mod ramp;
mod shape;
mod short;
mod stock;
mod tag;
mod threads;
mod train;

pub use commitment::{Commitment, Salt};
pub use compression::{compress, expand, is_readable};
pub use envelope::{Envelope, Origin, PARCELS, Part, Priority};
pub use error::Error;
pub use hedge::Purpose;
pub use kem::{CAPSULE_LEN, KemKey, encapsulate};
pub use key::{Entropy, Key, OsEntropy, Signed};
pub use kind::SharingKind;
pub use limits::{MAX_BODY, MAX_SHARES, MIN_PAYLOAD, SIGNATURE_LEN};
pub use meta::Meta;
pub use payload::{Unpacked, hash_to_sign, payload_len, signed_payload_len};
pub use piece::Piece;
pub use ramp::{Shares, join, split};
pub use shape::Shape;
pub use short::KEY_SHARE_LEN;
pub use stock::{Batch, Nonce, Seed, SeedShare, Stock};
pub use tag::{KeyId, TAG_LEN, TagKey};
pub use threads::Threads;
pub use train::{STRIPE_LEN, Train};
