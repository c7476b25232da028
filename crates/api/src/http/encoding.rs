//! Refuses bytes that come encoded. The office decodes nothing, and a recipient would get them with no sign of it.

use crate::error::{Error, Result};
use crate::types::Code;
use axum::http::HeaderMap;

/// Each header, and the values with which the bytes are what they seem.
const PLAIN: [(&str, &[&str]); 2] =
    [("Content-Encoding", &["identity"]), ("Content-Transfer-Encoding", &["7bit", "8bit", "binary"])];

pub fn check_request(headers: &HeaderMap) -> Result<()> {
    check(headers, "Transfer-Encoding", &["chunked", "identity"])?;
    PLAIN.into_iter().try_for_each(|(name, plain)| check(headers, name, plain))
}

/// For one part of a batch, whose chunks nobody joins.
pub fn check_part(headers: &HeaderMap) -> Result<()> {
    check(headers, "Transfer-Encoding", &["identity"])?;
    check_request(headers)
}

fn check(headers: &HeaderMap, name: &str, plain: &[&str]) -> Result<()> {
    let mut codings = headers.get_all(name).iter().flat_map(|value| value.as_bytes().split(|byte| *byte == b','));
    let is_plain =
        |coding: &[u8]| coding.is_empty() || plain.iter().any(|it| coding.eq_ignore_ascii_case(it.as_bytes()));
    let Some(coding) = codings.find(|coding| !is_plain(coding.trim_ascii())) else { return Ok(()) };
    let cause = format!(
        "`{name}: {}` is not decoded here, so the recipient would get encoded bytes: send the bytes themselves, \
        or leave the header out and name the format in the content type",
        String::from_utf8_lossy(coding.trim_ascii())
    );
    Err(Error::new(Code::UnsupportedEncoding, cause))
}
