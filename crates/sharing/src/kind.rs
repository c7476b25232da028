//! What a sharing's secrecy rests on.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SharingKind {
    /// The sharing alone.
    #[default]
    Full,
    /// A cipher too, whose key is shared. It saves a quarter of the bytes and half the frames. It is off, since
    /// whoever breaks the cipher reads mail. A root turns it on for thin or metered links: journal/short-shares.md.
    Short,
}

impl fmt::Display for SharingKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Full => "full",
            Self::Short => "short",
        })
    }
}

impl FromStr for SharingKind {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        [Self::Full, Self::Short].into_iter().find(|kind| kind.to_string() == text).ok_or("give full or short")
    }
}
