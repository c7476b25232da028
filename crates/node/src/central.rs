//! Settings from headquarters.
//!
//! The delegate signs `values` as a `sheet` for one audience. An office lays the sheets that concern it over its own
//! settings, has them `kept` in its folder, and gives new ones a `trial`, since only a start applies settings.

mod kept;
mod sealed_file;
mod sheet;
mod trial;
mod values;

pub use kept::{Central, Stage};
pub use sealed_file::SealedFile;
pub use sheet::{Audience, Sheet, Sheets};
pub use trial::{Trial, Verdict};
pub use values::{KEYS, Values, check_links};
