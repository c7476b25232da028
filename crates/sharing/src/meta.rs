//! An application's own fields, which travel in the envelope.

use crate::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Of names and values together.
const MOST_BYTES: usize = 1024;
const MOST_FIELDS: usize = 64;

/// Whoever sent them, each can be put in a header or in the environment as it is.
///
/// It holds a line `NAME:VALUE` for each, in order of name. A bulletin's messages all share those.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Meta(Option<Arc<str>>);

impl Meta {
    /// Names are put in lower case, and values lose the spaces at their ends, as in a header.
    pub fn new(fields: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<str>)>) -> Result<Self, Error> {
        let (mut lines, mut variables, mut bytes) = (BTreeMap::new(), BTreeSet::new(), 0);
        let require = |holds: bool, rule: &dyn Fn() -> String| if holds { Ok(()) } else { Err(Error::BadMeta(rule())) };
        for (name, value) in fields {
            let (name, value) = (name.as_ref().to_ascii_lowercase(), value.as_ref().trim_matches(' '));
            bytes += name.len() + value.len();
            require(bytes <= MOST_BYTES, &|| format!("names and values have at most {MOST_BYTES} bytes in all"))?;
            require(lines.len() < MOST_FIELDS, &|| format!("a message has at most {MOST_FIELDS}"))?;
            let is_plain = !name.is_empty() && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
            require(is_plain, &|| format!("the name {name:?} must be made of a-z, 0-9, - and _"))?;
            require(!value.contains(char::is_control), &|| format!("the value of {name} holds a control character"))?;
            let is_new = variables.insert(name.replace('-', "_"));
            require(is_new, &|| format!("{name} is given twice, counting - and _ as the same"))?;
            let line = format!("{name}:{value}\n");
            lines.insert(name, line);
        }
        Ok(Self((!lines.is_empty()).then(|| String::from_iter(lines.into_values()).into())))
    }

    /// Names and values, in order of name.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.encoded().lines().filter_map(|line| line.split_once(':'))
    }

    /// With those of `defaults` that it does not have.
    pub fn or(self, defaults: Self) -> Result<Self, Error> {
        match (&self.0, &defaults.0) {
            (Some(_), Some(_)) => Self::new(BTreeMap::from_iter(defaults.iter().chain(self.iter()))),
            _ => Ok(Self(self.0.or(defaults.0))),
        }
    }

    pub(crate) fn encoded(&self) -> &str {
        self.0.as_deref().unwrap_or_default()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?;
        Self::new(text.lines().filter_map(|line| line.split_once(':'))).ok().filter(|meta| meta.encoded() == text)
    }
}

impl Serialize for Meta {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BTreeMap::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Meta {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(BTreeMap::<String, String>::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
