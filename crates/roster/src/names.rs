//! When two names are the same to a person: spelt another way, or made of characters that look alike.

use crate::error::require;
use crate::{Error, check_name};
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory, GeneralCategoryGroup, Script};
use icu_properties::{CodePointMapData, CodePointSetData};
use std::collections::BTreeMap;
use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;

const MOST_SUGGESTIONS: usize = 3;

/// Why a name leads to no one office.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("no office is named {name:?}{}", did_you_mean(suggestions))]
    Unknown { name: String, suggestions: Vec<String> },
    #[error(
        "{name:?} could be {}: give one exactly as it is enrolled, or have the delegate rename one",
        candidates.iter().map(|name| spelt_out(name)).collect::<Vec<_>>().join(" or ")
    )]
    Ambiguous { name: String, candidates: Vec<String> },
}

fn did_you_mean(suggestions: &[String]) -> String {
    let quoted: Vec<_> = suggestions.iter().map(|name| format!("{name:?}")).collect();
    if quoted.is_empty() { String::new() } else { format!("; did you mean {}?", quoted.join(" or ")) }
}

/// Quotes a name, and shows its code points too unless it is ASCII, so that twins can be told apart.
pub fn spelt_out(name: &str) -> String {
    if name.is_ascii() { format!("{name:?}") } else { format!("{name:?} ({})", name.escape_default()) }
}

/// The same for all ordinary ways to write one name: with any letter case, accents, spacing and punctuation, and with
/// look-alike letters from another keyboard. Look-alikes within ASCII, such as `rn` and `m`, stay apart.
pub fn spelling(name: &str) -> String {
    // By way of capitals, so that ß meets ss, and ς meets σ.
    let lower = name.nfkd().flat_map(char::to_uppercase).flat_map(char::to_lowercase);
    letters(&lower.filter(|c| !is_unseen(*c)).map(plain_form).collect::<String>())
}

/// A digit goes by its value. Anything else goes by its look, unless that would make a letter a digit, punctuation or
/// another letter of its own script.
fn plain_form(c: char) -> String {
    if c.is_ascii() || is_separator(c) {
        return c.into();
    }
    if category(c) == GeneralCategory::DecimalNumber {
        // Unicode keeps each script's ten digits together and in order.
        let earlier = ('0'..c).rev().take_while(|c| category(*c) == GeneralCategory::DecimalNumber);
        return (earlier.count() % 10).to_string();
    }
    let look_of = |c: char| skeleton(c.encode_utf8(&mut [0; 4])).flat_map(char::to_lowercase).collect::<String>();
    let look = look_of(c);
    if !matches!(CodePointMapData::<Script>::new().get(c), Script::Latin | Script::Common) {
        // Unicode's list gives σ, θ and ο one look. Only ο has it as a capital too, and so stands for a Latin o.
        let is_latin_in_both_cases =
            c.is_lowercase() && look.is_ascii() && c.to_uppercase().all(|capital| look_of(capital) == look);
        return if is_latin_in_both_cases { look } else { arabic_form(c).into() };
    }
    // Such as the ʼ of Nʼdjamena, which most people type as an apostrophe.
    let may_be_dropped = category(c) == GeneralCategory::ModifierLetter;
    if look.contains(|c: char| c.is_numeric() || is_separator(c) && !may_be_dropped) { c.into() } else { look }
}

/// Persian and Urdu keyboards have characters of their own for three letters of Arabic.
fn arabic_form(c: char) -> char {
    match c {
        '\u{6a9}' => '\u{643}',
        '\u{649}' | '\u{6cc}' => '\u{64a}',
        '\u{6c1}' => '\u{647}',
        _ => c,
    }
}

/// The same for names that Unicode's list of confusables says look alike.
fn look(name: &str) -> String {
    // The list turns I and 1 into l, and "Block I" does not look like "Block L".
    let lower = |c: char| if c == 'L' { c } else { c.to_ascii_lowercase() };
    skeleton(&letters(name)).filter(|c| !is_unseen(*c)).map(lower).collect()
}

/// Drops accents, spaces and punctuation, but keeps "1-2" apart from "12".
fn letters(name: &str) -> String {
    let (mut letters, mut is_after_separator) = (String::with_capacity(name.len()), false);
    for c in name.nfkd().filter(|c| !is_unseen(*c)) {
        if !is_separator(c) {
            if is_after_separator && c.is_numeric() && letters.ends_with(char::is_numeric) {
                letters.push(' ');
            }
            letters.push(c);
        }
        is_after_separator = is_separator(c);
    }
    letters
}

/// Invisible characters, and the marks that people leave out: accents, and Arabic's vowel signs and stretching.
fn is_unseen(c: char) -> bool {
    matches!(c, '\u{300}'..='\u{36f}' | '\u{640}' | '\u{64b}'..='\u{655}')
        || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(c)
}

fn category(c: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(c)
}

fn is_separator(c: char) -> bool {
    let category = category(c);
    c.is_whitespace()
        || GeneralCategoryGroup::Punctuation.contains(category)
        || category == GeneralCategory::ModifierSymbol
}

/// Finds **twins**: names that have one [`spelling`], or look alike.
pub struct Twins<T> {
    spellings: BTreeMap<String, T>,
    looks: BTreeMap<String, T>,
}

impl<T> Default for Twins<T> {
    fn default() -> Self {
        Self { spellings: BTreeMap::new(), looks: BTreeMap::new() }
    }
}

impl<T: Clone> Twins<T> {
    /// Adds a name, and returns the holder of an earlier one that is its twin.
    pub fn add(&mut self, name: &str, holder: T) -> Option<T> {
        let (spelling, look) = (spelling(name), look(name));
        let twin = self.spellings.get(&spelling).or(self.looks.get(&look)).cloned();
        self.spellings.entry(spelling).or_insert_with(|| holder.clone());
        self.looks.entry(look).or_insert(holder);
        twin
    }
}

/// Checks a name that no office has yet, given the twin that it would have.
pub fn check_new_name(name: &str, twin: Option<&str>) -> Result<(), Error> {
    check_name(name)?;
    require!(!spelling(name).is_empty(), "the name {name:?} has no letter or digit");
    let Some(twin) = twin else { return Ok(()) };
    let (name, twin) = (spelt_out(name), spelt_out(twin));
    Err(Error::Invalid(format!("there is already an office named {twin}, and {name} reads the same")))
}

/// How many slips of the keyboard lie between two spellings, unless there are too many for one to mean the other.
pub fn slips(typed: &str, known: &str) -> Option<usize> {
    let (typed_len, known_len) = (typed.chars().count(), known.chars().count());
    let most = 1 + typed_len.min(known_len) / 6;
    (typed_len.abs_diff(known_len) <= most).then(|| strsim::osa_distance(typed, known)).filter(|slips| *slips <= most)
}

/// The few known spellings that are a slip away from the typed one or hold it, likeliest first.
pub(crate) fn nearest<'a, T>(typed: &str, known: impl Iterator<Item = (&'a String, T)>) -> Vec<T> {
    let holds = |known: &str| (typed.chars().count() >= 3 && known.contains(typed)).then_some(known.len());
    let mut near: Vec<_> =
        known.filter_map(|(known, item)| Some((slips(typed, known).or(holds(known))?, item))).collect();
    near.sort_by_key(|(distance, _)| *distance);
    near.into_iter().take(MOST_SUGGESTIONS).map(|(_, item)| item).collect()
}
