//! Cuts text into the words that a search compares, whatever their case, accents or vowel marks.

use any_ascii::any_ascii_char;
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory, LineBreak, Script};
use icu_properties::{CodePointMapData, CodePointSetData};
use rust_stemmers::{Algorithm, Stemmer};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

/// What Arabic, Hebrew and Amharic join to the front of a word, in this order: a conjunction, a preposition or the mark
/// of the future, and the article, which loses its first letter after "ل".
/// The stemmer leaves most of these on, since any of them may also begin a word.
const PROCLITICS: [&[&str]; 3] =
    [&["و", "ف", "ו"], &["ب", "ل", "ك", "س", "ב", "ל", "כ", "מ", "ש", "በ", "ለ", "ከ", "የ"], &["ال", "ل", "ה"]];
const ARABIC_ARTICLE: &str = "ال";
/// Which of these is typed depends on the keyboard: Arabic, Persian, Urdu or Pashto alef, kaf, gaf, heh and yeh, and
/// the apostrophes that Unicode counts as letters, as in Ukrainian, Uzbek and Hausa.
const LOOKALIKES: [(&str, char); 7] = [
    ("\u{671}", '\u{627}'),
    ("\u{6a9}\u{6aa}", '\u{643}'),
    ("\u{6ab}", '\u{6af}'),
    ("\u{6be}\u{6c1}\u{6d5}", '\u{647}'),
    ("\u{6c3}", '\u{629}'),
    ("\u{649}\u{6cc}\u{6cd}\u{6d0}\u{6d2}", '\u{64a}'),
    ("\u{2b9}\u{2bb}\u{2bc}\u{2be}\u{2bf}", '\''),
];
const ARABIC_STRETCH: char = 'ـ';
/// In characters. A longer word is known by its start.
const LONGEST_WORD: usize = 32;
const MOST_PARTS: usize = 8;
/// In characters. What is left of a search's word must be a whole root, or it would find unrelated words.
const SHORTEST_ROOT: usize = 3;
/// In characters. Text with no spaces is filed as every stretch of this length, since a word may start anywhere in it.
const WINDOW: usize = 3;
/// Joined to those after it, nearly each cell of a table would be a new term in the index.
const CELL_ENDS: [char; 5] = [',', ';', '|', '،', '؛'];

fn fold(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let mut folded = String::with_capacity(text.len());
    // By way of capitals, since "ß" and "ς" are only the small forms of "SS" and "Σ".
    for c in text.nfkd().filter(|&c| !is_accent(c)).flat_map(char::to_uppercase).flat_map(char::to_lowercase) {
        if has_ascii_form(c) {
            folded.extend(any_ascii_char(c).chars().map(|c| c.to_ascii_lowercase()));
        } else if !is_invisible(c) || !folded.ends_with(is_unspaced) {
            folded.push(LOOKALIKES.iter().find(|(forms, _)| forms.contains(c)).map_or(c, |(_, plain)| *plain));
        }
    }
    folded
}

/// In Thai and its like, a mark is a vowel or a tone, and makes another word.
fn is_accent(c: char) -> bool {
    is_combining_mark(c) && !is_unspaced(c) || c == ARABIC_STRETCH
}

/// Latin letters, and the digits of any script. Other words would come out alike that are not.
fn has_ascii_form(c: char) -> bool {
    CodePointMapData::<Script>::new().get(c) == Script::Latin
        || CodePointMapData::<GeneralCategory>::new().get(c) == GeneralCategory::DecimalNumber
}

/// As a zero-width space is. It counts as a hyphen, except in text that has no spaces.
fn is_invisible(c: char) -> bool {
    CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(c)
}

fn is_of_a_word(c: char) -> bool {
    c.is_alphanumeric() || is_combining_mark(c)
}

/// Many leave the dots off the feminine ending. The stemmer needs them, so this comes last.
fn undotted(word: &str) -> String {
    word.replace('ة', "ه")
}

/// As in Chinese, Japanese, Thai, Lao, Khmer and Burmese.
fn is_unspaced(c: char) -> bool {
    let kinds = [LineBreak::Ideographic, LineBreak::ConditionalJapaneseStarter, LineBreak::ComplexContext];
    kinds.contains(&CodePointMapData::<LineBreak>::new().get(c)) && is_of_a_word(c)
}

/// Makes a word of each window. A search needs none of the short ones at a run's end, which its last full one implies.
fn spaced(text: String, with_short_windows: bool) -> String {
    if text.is_ascii() {
        return text;
    }
    let mut spaced = String::new();
    for run in Vec::from_iter(text.chars()).chunk_by(|a, b| is_unspaced(*a) == is_unspaced(*b)) {
        if is_unspaced(run[0]) {
            let windows = if with_short_windows { run.len() } else { run.len().saturating_sub(WINDOW) + 1 };
            spaced.push(' ');
            spaced.extend((0..windows).flat_map(|start| run[start..].iter().take(WINDOW).chain(&[' '])));
        } else {
            spaced.extend(run);
        }
    }
    spaced
}

fn joined(word: &str) -> impl Iterator<Item = char> {
    word.chars().filter(|&c| is_of_a_word(c)).take(LONGEST_WORD)
}

/// An office's name as it is compared.
pub fn name(text: &str) -> String {
    fold(text).replace(|c: char| !c.is_alphanumeric(), "")
}

/// With the article before it, the stemmer takes a word for a noun, and gives its singular and plural one stem.
fn arabic_stem(word: &str) -> Option<String> {
    // The stemmer's time grows with the square of the length.
    let word = String::from_iter(joined(word));
    let is_arabic = word.starts_with(|c| ('\u{620}'..='\u{64a}').contains(&c));
    is_arabic
        .then(|| undotted(&Stemmer::create(Algorithm::Arabic).stem(&format!("{ARABIC_ARTICLE}{word}"))))
        .filter(|stem| !stem.is_empty())
}

/// The word, and what is left of it without each run of proclitics that it may have.
fn readings(word: &str) -> Vec<&str> {
    PROCLITICS.iter().fold(vec![word], |mut readings, proclitics| {
        let shorter = readings.iter().flat_map(|word| proclitics.iter().filter_map(|each| word.strip_prefix(each)));
        let shorter: Vec<_> = shorter.filter(|rest| rest.chars().count() > 1).collect();
        readings.extend(shorter);
        readings
    })
}

/// One word of a search. A message must have a word that starts so, or one that has one of the stems,
/// or one that starts with each of the parts.
pub struct Term {
    pub start: String,
    pub stems: Vec<String>,
    /// Of a word such as `hand-over`, which others write with a space. Empty for any other.
    pub parts: Vec<String>,
}

pub fn terms(search: &str) -> Vec<Term> {
    let term = |word: &str| {
        let start = String::from_iter(joined(word));
        let parts = word.split(|c| !is_of_a_word(c)).filter(|part| !part.is_empty()).take(MOST_PARTS);
        let parts = Some(Vec::from_iter(parts.map(|part| undotted(&String::from_iter(joined(part))))));
        let bare = start.strip_prefix(ARABIC_ARTICLE).unwrap_or(&start);
        let roots = readings(&start).into_iter().skip(1).filter(|rest| rest.chars().count() >= SHORTEST_ROOT);
        let stems = [bare].into_iter().chain(roots).filter_map(arabic_stem).collect();
        Term { stems, start: undotted(&start), parts: parts.filter(|parts| parts.len() > 1).unwrap_or_default() }
    };
    let search = spaced(fold(search), false).replace(CELL_ENDS, " ");
    search.split_whitespace().map(term).filter(|term| !term.start.is_empty()).collect()
}

/// `ref:office-12` gives `refoffice12`, `office12` and `12`, so that a search may start at any part.
pub fn words<'a>(texts: impl IntoIterator<Item = &'a str>) -> String {
    let mut found = String::new();
    let mut add = |word: &str| found.extend(joined(word).chain([' ']));
    for text in texts {
        for word in spaced(fold(text), true).split_whitespace() {
            // So that `1000` finds "1,000".
            if word.trim_end_matches(CELL_ENDS).contains(CELL_ENDS) {
                add(word);
            }
            let parts =
                word.split(CELL_ENDS).flat_map(|cell| cell.split(|c| !is_of_a_word(c)).map(move |part| (cell, part)));
            for (cell, part) in parts.filter(|(_, part)| !part.is_empty()) {
                add(&cell[part.as_ptr().addr() - cell.as_ptr().addr()..]);
                if !part.is_ascii() {
                    let readings = readings(part);
                    readings[1..].iter().for_each(|reading| add(reading));
                    readings.into_iter().filter_map(arabic_stem).for_each(|stem| add(&stem));
                }
            }
        }
    }
    undotted(&found)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finds(text: &str, search: &str) -> bool {
        let matches =
            |term: &Term, word: &str| word.starts_with(&term.start) || term.stems.iter().any(|stem| stem == word);
        let words = words([text]);
        let has = |part: &String| words.split(' ').any(|word| word.starts_with(part));
        let has_parts = |term: &Term| !term.parts.is_empty() && term.parts.iter().all(has);
        terms(search).iter().all(|term| has_parts(term) || words.split(' ').any(|word| matches(term, word)))
    }

    #[test]
    fn an_arabic_word_is_found_whatever_is_joined_to_it() {
        for text in ["ودواء", "بدواء", "لدواء", "والدواء", "بالدواء", "للدواء", "وللدواء"]
        {
            assert!(finds(text, "دواء") && finds(text, "الدواء") && !finds(text, "ماء"), "{text}");
        }
        assert!(finds("بشاحنات", "شاحنة") && finds("وقود", "الوقود"));
        assert!(finds("وسنرسل", "نرسل") && finds("الدواء", "والدواء") && !finds("ولد", "بلد"));
    }

    #[test]
    fn a_hebrew_or_amharic_word_is_found_behind_its_preposition() {
        assert!(finds("בבית החולים", "בית חולים") && finds("በሆስፒታል", "ሆስፒታል"));
    }

    #[test]
    fn a_word_is_found_inside_text_that_has_no_spaces() {
        let text = format!("{}救援物资已由A12号车运到仓库。รถบรรทุกน้ำดื่มมาถึงแล้ว トラックが来た", "很".repeat(40));
        for search in ["物资", "库", "救援物资已由", "a12", "A12号车", "仓库。", "น้ำดื่ม", "บรรทุก", "แล้ว", "トラック"]
        {
            assert!(finds(&text, search), "{search}");
        }
        for search in ["资物", "物资仓库", "a13号", "อาหาร"] {
            assert!(!finds(&text, search), "{search}");
        }
    }

    #[test]
    fn a_word_with_hyphens_is_found_behind_other_punctuation() {
        let pairs =
            [("cholera/COVID-19", "COVID-19"), ("ref:INV-2024-001", "INV-2024-001"), ("l'après-midi", "après-midi")];
        assert_eq!(pairs.map(|(text, search)| finds(text, search)), [true; 3]);
        assert!(!finds("ref:INV-2024-001", "INV-2024-002"));
    }

    #[test]
    fn a_cell_is_not_joined_to_the_next() {
        let searches = ["45,67", "INV-2024", "1000", "1,000", "4567"];
        assert_eq!(searches.map(|it| finds("Goma,45,67,INV-2024 1,000", it)), [true, true, true, true, false]);
    }

    #[test]
    fn arabic_digits_and_endings_are_found_however_they_are_typed() {
        for (one, other) in [("٤٥٦٧", "4567"), ("۴۵۶۷", "٤٥٦٧"), ("مدرسة", "مدرسه")] {
            assert!(finds(one, other) && finds(other, one), "{one}");
        }
        assert!(!finds("٤٥٦٧", "4568"));
    }

    #[test]
    fn a_word_is_found_from_another_keyboard() {
        let pairs = [
            ("обʼєкт", "об'єкт"),
            ("Oʻzbekiston", "O‘zbekiston"),
            ("ʼyan", "'yan"),
            ("مستشفى", "مستشفی"),
            ("موسى", "موسي"),
            ("ہسپتال", "هسپتال"),
            ("ګډوال", "گډوال"),
            ("ٱمرأة", "امرأة"),
        ];
        assert_eq!(pairs.map(|(one, other)| finds(one, other) && finds(other, one)), [true; 8]);
    }

    #[test]
    fn a_word_with_a_hyphen_is_found_by_the_starts_of_its_parts() {
        assert!(finds("hand over/back", "hand-over") && finds("check points", "check-point"));
    }

    #[test]
    fn a_thai_word_is_not_taken_for_one_with_other_marks() {
        assert_eq!(["ขาดน้ำ", "นายก", "ธนาคาร", "นำ"].map(|text| finds(text, "น้ำ")), [true, false, false, false]);
    }

    #[test]
    fn only_the_start_of_a_long_word_is_stemmed() {
        let word = format!("كتاب{}", "١".repeat(10_000));
        assert!(arabic_stem(&word).unwrap().chars().count() <= LONGEST_WORD + ARABIC_ARTICLE.len());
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
