//! A sender chooses the content type: whatever counts as a piece of an earlier version has its exact place in a file.
#![no_main]

use splitmesh_sharing::{Envelope, Piece};
use splitmesh_store::{OLD_PIECE_TYPE, OldPiece};

libfuzzer_sys::fuzz_target!(|input: (u32, u16, u32, &str)| {
    let (body_len, index, size, text) = input;
    // The first of two parameters counts, so the text can replace any of these.
    let sound = format!("{OLD_PIECE_TYPE};{text}; file=7; index={index}; size={size}");
    for content_type in [text.to_owned(), format!("{OLD_PIECE_TYPE}{text}"), sound] {
        let envelope = Envelope { content_type: Some(content_type), ..Envelope::default() };
        for len in [body_len, Piece::LEN, size % Piece::LEN] {
            let Some(OldPiece { file, piece, .. }) = OldPiece::of(&envelope, len) else { continue };
            let start = u64::from(piece.index) * u64::from(Piece::LEN);
            assert!(file.len <= Piece::LARGEST_FILE && start < file.len.into());
            assert_eq!(u64::from(len), (u64::from(file.len) - start).min(Piece::LEN.into()));
        }
    }
});
