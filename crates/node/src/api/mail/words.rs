//! Cuts text into the words that a search compares, whatever their case, accents or vowel marks.

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

const ARABIC_ARTICLE: &str = "ال";
const ARABIC_STRETCH: char = 'ـ';
/// In characters. A longer word is known by its start.
const LONGEST_WORD: usize = 32;

fn fold(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    text.nfkd().filter(|&c| !is_combining_mark(c) && c != ARABIC_STRETCH).flat_map(char::to_lowercase).collect()
}

fn joined(word: &str) -> impl Iterator<Item = char> {
    word.chars().filter(|c| c.is_alphanumeric()).take(LONGEST_WORD)
}

/// What a search asks for: each must be the start of one of a message's words.
pub fn terms(search: &str) -> Vec<String> {
    fold(search)
        .split_whitespace()
        .map(|word| String::from_iter(joined(word)))
        .filter(|term| !term.is_empty())
        .collect()
}

/// `office-12` gives `office12`, `office` and `12`, so that both the whole and its parts are found.
pub fn words<'a>(texts: impl IntoIterator<Item = &'a str>) -> String {
    let mut found = String::new();
    for text in texts {
        for word in fold(text).split_whitespace() {
            let parts = word.split(|c: char| !c.is_alphanumeric());
            let stems = parts.clone().filter_map(|part| part.strip_prefix(ARABIC_ARTICLE));
            for each in parts.filter(|part| part.len() < word.len()).chain(stems).chain([word]) {
                found.extend(joined(each).chain([' ']));
            }
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finds(text: &str, search: &str) -> bool {
        terms(search).iter().all(|term| words([text]).split(' ').any(|word| word.starts_with(term)))
    }

    #[test]
    fn a_word_is_found_however_it_is_typed() {
        let text = "L’eau d'Abéché: office-12 at 06:00, الْقَافِلَة";
        for search in ["eau", "l'eau", "ABECHE", "abe\u{301}ch", "office-12", "06:00 office", "قافلة", "القافلة"]
        {
            assert!(finds(text, search), "{search}");
        }
        for search in ["office-2", "beche", "eau camp"] {
            assert!(!finds(text, search), "{search}");
        }
    }
}
