//! Reads the rows of format 6, which end before the fields that format 7 has added.

use serde::{Deserialize, Deserializer};

/// Only for the last fields of a whole row. Rows have checksums, so one that cannot be read here has ended.
pub fn or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(deserializer: D) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}
