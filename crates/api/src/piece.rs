//! A file too large for one message travels as several, which their content type ties together.

use aws_lc_rs::digest;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use std::fmt;
use std::str::FromStr;

const MEDIA_TYPE: &str = "application/vnd.splitmesh.piece";
const LONGEST_CONTENT_TYPE: usize = 255;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The same in all pieces of one sending of a file, and in no others.
    pub file: u128,
    pub index: u32,
    /// Of the whole file.
    pub size: u64,
    /// Of the whole file. The pieces that version 0.3 made have none.
    pub sha256: Option<[u8; 32]>,
    /// Of the whole file. It is left out if it does not fit.
    pub content_type: Option<String>,
}

/// With the sender and the channel, what the pieces of one file have in common.
pub type FileKey = (u128, u64, Option<[u8; 32]>);

/// Works out [`Piece::sha256`].
pub struct FileDigest(digest::Context);

impl Default for FileDigest {
    fn default() -> Self {
        Self(digest::Context::new(&digest::SHA256))
    }
}

impl FileDigest {
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn finish(self) -> [u8; 32] {
        self.0.finish().as_ref().try_into().expect("SHA-256 has 32 bytes")
    }
}

impl Piece {
    /// Of all but a file's last piece.
    pub const LEN: u64 = 4 << 20;
    pub const LARGEST_FILE: u64 = splitmesh_sharing::Piece::LARGEST_FILE as u64;

    /// How many pieces the file has.
    pub fn count(&self) -> u32 {
        self.size.div_ceil(Self::LEN) as u32
    }

    pub fn bytes(&self) -> u64 {
        Self::LEN.min(self.size - u64::from(self.index) * Self::LEN)
    }

    /// Whether all pieces of any file have room for this type.
    pub fn can_carry(content_type: &str) -> bool {
        let (index, size) = ((Self::LARGEST_FILE / Self::LEN) as u32 - 1, Self::LARGEST_FILE);
        let longest = Self { file: 0, index, size, sha256: Some([0; 32]), content_type: Some(content_type.into()) };
        longest.to_string().parse() == Ok(longest)
    }

    pub fn file_key(&self) -> FileKey {
        (self.file, self.size, self.sha256)
    }

    /// `None` for a message that is no sound piece.
    pub fn of(content_type: Option<&str>, bytes: u32) -> Option<Self> {
        content_type?.parse().ok().filter(|piece: &Self| piece.bytes() == u64::from(bytes))
    }
}

impl fmt::Display for Piece {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digest = self.sha256.map(|sha256| format!("; sha256={}", hex::encode(sha256))).unwrap_or_default();
        let head = format!("{MEDIA_TYPE}; file={:032x}; index={}; size={}{digest}", self.file, self.index, self.size);
        let own_type = self.content_type.as_ref().map(|text| format!("; type={}", utf8_percent_encode(text, ESCAPED)));
        write!(
            f,
            "{head}{}",
            own_type.filter(|text| head.len() + text.len() <= LONGEST_CONTENT_TYPE).unwrap_or_default()
        )
    }
}

impl FromStr for Piece {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let parse = || {
            let parameters = text.strip_prefix(MEDIA_TYPE)?.strip_prefix(';')?.split(';');
            let value = |name| parameters.clone().find_map(|each| each.trim().strip_prefix(name));
            Some(Self {
                file: u128::from_str_radix(value("file=")?, 16).ok()?,
                index: value("index=")?.parse().ok()?,
                size: value("size=")?.parse().ok()?,
                sha256: value("sha256=").map(hex::FromHex::from_hex).transpose().ok()?,
                content_type: value("type=").map(|text| percent_decode_str(text).decode_utf8_lossy().into_owned()),
            })
        };
        parse().filter(|piece| piece.size <= Self::LARGEST_FILE && piece.index < piece.count()).ok_or(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_piece_that_fits_its_file_is_one() {
        let last = Piece {
            file: 7,
            index: 2,
            size: 2 * Piece::LEN + 5,
            sha256: Some([3; 32]),
            content_type: Some("text/csv; a=b".into()),
        };
        let text = last.to_string();
        assert_eq!(Piece::of(Some(&text), 5), Some(last.clone()));
        assert_eq!(Piece::of(Some(&text), 6), None);
        assert_eq!(Piece::of(Some(&text.replace("sha256=03", "sha256=")), 5), None);
        for wrong in [Piece { index: 3, ..last.clone() }, Piece { size: u64::MAX, ..last }] {
            assert_eq!(wrong.to_string().parse::<Piece>(), Err(()));
        }
    }
}
