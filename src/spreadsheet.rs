//! Reads a CSV file as people save one: with any usual separator, a title above the header, and empty rows.

use crate::output::some_of;
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::io::Read;
use std::path::Path;
use unicode_normalization::UnicodeNormalization;

const MAX_BYTES: u64 = 64 << 20;
const SEPARATORS: [u8; 4] = *b",;\t|";
/// How far down the header may be.
const TITLE_ROWS: usize = 50;

pub struct Column {
    /// Its own name, then others that people give it. Letter case, spaces and punctuation do not matter.
    pub names: &'static [&'static str],
    pub required: bool,
}

/// One row below the header, with its cells trimmed.
pub struct Row<'a> {
    pub line: u64,
    cells: Vec<String>,
    header: &'a Header,
}

impl Row<'_> {
    /// `None` if the cell is empty, or the file has no such column.
    pub fn optional(&self, column: &str) -> Option<&str> {
        let (_, place) = self.header.places.iter().find(|(name, _)| *name == column)?;
        self.cells.get(*place).map(String::as_str).filter(|cell| !cell.is_empty())
    }

    pub fn text(&self, column: &str) -> Result<&str> {
        let cell = self.optional(column).with_context(|| format!("`{column}` is empty"))?;
        let is_formula_error = cell == "#N/A" || cell.starts_with('#') && cell.ends_with(['!', '?']);
        ensure!(!is_formula_error, "`{column}` holds the spreadsheet error {cell:?}");
        Ok(cell)
    }

    /// `1000`, `1 000`, `1000.0` and `1.0E+03` are clear. `1,000` and `1.000` mean different things in different countries.
    pub fn whole_number<T: TryFrom<u64>>(&self, column: &str) -> Result<T> {
        let cell = self.text(column)?;
        let compact: String = cell.nfkc().filter(|c| !c.is_whitespace()).collect();
        let digits = [".0", ",0", ".00", ",00"].iter().find_map(|zeros| compact.strip_suffix(zeros));
        let scientific = compact.contains(['e', 'E']).then(|| compact.replace(',', ".").parse::<f64>().ok()).flatten();
        let whole = scientific.filter(|number| *number >= 0.0 && number.fract() == 0.0).map(|number| number as u64);
        let number: u64 = whole.or(digits.unwrap_or(&compact).parse().ok()).with_context(|| {
            format!("`{column}` is {cell:?}: write a whole number, with no unit and no thousands separator")
        })?;
        number.try_into().map_err(|_| anyhow!("`{column}` is {cell}, which is too large"))
    }
}

struct Header {
    places: Vec<(&'static str, usize)>,
    names: Vec<String>,
}

impl Row<'_> {
    /// The parts of those cells that hold a separator. They are cells of a row if two stray quotation marks enclose it.
    pub fn inner_cells(&self) -> impl Iterator<Item = &str> {
        let is_separator = |c| SEPARATORS.map(char::from).contains(&c);
        let enclosing = self.cells.iter().filter(move |cell| cell.contains(is_separator));
        enclosing.flat_map(move |cell| cell.lines().flat_map(move |line| line.split(is_separator)))
    }

    /// Whether a cell has a later line with as many separators as a row has.
    pub fn hides_rows(&self) -> bool {
        let is_row = |line: &str| {
            SEPARATORS.iter().any(|it| line.matches(char::from(*it)).count() + 1 == self.header.names.len())
        };
        self.cells.iter().any(|cell| cell.lines().skip(1).any(is_row))
    }
}

impl Header {
    fn unused(&self) -> Vec<String> {
        let is_unused = |place: &usize| self.places.iter().all(|(_, used)| used != place);
        let names = (0..self.names.len()).filter(is_unused).map(|place| &self.names[place]);
        names.filter(|name| !name.is_empty()).map(|name| format!("{name:?}")).collect()
    }
}

/// Parses every row, or fails with a list of all the bad ones.
pub fn read<T>(path: &Path, columns: &[Column], parse: impl FnMut(&Row) -> Result<T>) -> Result<Vec<T>> {
    let rows = read_text(path).and_then(|text| parse_rows(&text, columns, parse));
    rows.with_context(|| path.display().to_string())
}

fn read_text(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MAX_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_BYTES, "it is over {} MiB", MAX_BYTES >> 20);
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_malformed, "it is not Unicode text: save it as \"CSV UTF-8\"");
    Ok(text.nfc().collect::<String>().replace("\r\n", "\n").replace('\r', "\n"))
}

fn parse_rows<T>(text: &str, columns: &[Column], mut parse: impl FnMut(&Row) -> Result<T>) -> Result<Vec<T>> {
    let (separator, titles, names) = find_header(text, columns)?;
    if let Some(line) = open_quote(text, separator) {
        bail!("line {line}: a cell begins with a quotation mark that is never closed, which hides all the rows below");
    }
    let header = Header { places: locate(&names, columns)?, names };
    if let unused @ [_, ..] = &header.unused()[..] {
        let (unused, known) = (some_of(unused), known_names(columns));
        remark!("splitmesh: these columns are not used: {unused}. To use one, name it as one of: {known}.");
    }
    let (mut parsed, mut faults) = (Vec::new(), Vec::new());
    for (line, cells) in records(text, separator).skip(titles + 1) {
        let outcome = if cells.iter().skip(header.names.len()).all(String::is_empty) {
            parse(&Row { line, cells, header: &header })
        } else {
            Err(anyhow!("it has more cells than the header: put quotes round any that holds {:?}", separator as char))
        };
        match outcome {
            Ok(value) => parsed.push(value),
            Err(fault) => faults.push(format!("  line {line}: {fault:#}")),
        }
    }
    ensure!(faults.is_empty(), "correct these rows and run it again:\n{}", faults.join("\n"));
    ensure!(!parsed.is_empty(), "it has no rows below its header");
    Ok(parsed)
}

/// The rows that hold something, each with its line.
fn records(text: &str, separator: u8) -> impl Iterator<Item = (u64, Vec<String>)> {
    let mut reader = csv::ReaderBuilder::new();
    reader.has_headers(false).flexible(true).delimiter(separator);
    // With rows of any length allowed, reading from a string cannot fail.
    let rows = reader.from_reader(text.as_bytes()).into_records().flatten().map(move |record| {
        // The reader places a record before the blank lines that it skipped.
        let (line, start) = record.position().map_or((0, 0), |position| (position.line(), position.byte() as usize));
        let blank_lines = text.bytes().skip(start).take_while(|&byte| byte == b'\n').count();
        (line + blank_lines as u64, record.iter().map(|cell| cell.trim().to_owned()).collect::<Vec<_>>())
    });
    rows.filter(|(_, cells)| cells.iter().any(|cell| !cell.is_empty()))
}

/// The reader takes all the rest for such a cell, so one more row would not be a row of its own.
fn open_quote(text: &str, separator: u8) -> Option<u64> {
    let (line, cells) = records(&format!("{text}\nend"), separator).last()?;
    (cells != ["end"]).then_some(line)
}

/// The separator, the number of rows above the header, and the header's cells.
fn find_header(text: &str, columns: &[Column]) -> Result<(u8, usize, Vec<String>)> {
    let required = || columns.iter().filter(|column| column.required);
    let missing = |cells: &[String]| -> Vec<&str> {
        required().filter(|column| !cells.iter().any(|cell| column.heads(cell))).map(|column| column.names[0]).collect()
    };
    let candidates = SEPARATORS.iter().flat_map(|&separator| {
        records(text, separator).take(TITLE_ROWS).enumerate().map(move |(above, (_, cells))| (separator, above, cells))
    });
    let best = candidates.min_by_key(|(_, _, cells)| missing(cells).len()).context("it is empty")?;
    let missing = missing(&best.2);
    if !missing.is_empty() {
        bail!("no header row has a column `{}` (the columns are {})", missing.join("` or `"), known_names(columns));
    }
    Ok(best)
}

fn known_names(columns: &[Column]) -> String {
    Vec::from_iter(columns.iter().map(|column| column.names[0])).join(", ")
}

fn locate(header: &[String], columns: &[Column]) -> Result<Vec<(&'static str, usize)>> {
    let mut places = Vec::new();
    for column in columns {
        let name = column.names[0];
        match (0..header.len()).filter(|&place| column.heads(&header[place])).collect::<Vec<_>>()[..] {
            [] => {}
            [place] => places.push((name, place)),
            [a, b, ..] => bail!("the columns {:?} and {:?} could both be `{name}`: rename one", header[a], header[b]),
        }
    }
    Ok(places)
}

impl Column {
    fn heads(&self, cell: &str) -> bool {
        let letters = |text: &str| text.to_lowercase().replace(|c: char| !c.is_alphanumeric(), "");
        self.names.iter().any(|name| letters(name) == letters(cell))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COLUMNS: [Column; 3] = [
        Column { names: &["name", "relay"], required: true },
        Column { names: &["mbit_s"], required: true },
        Column { names: &["site"], required: false },
    ];

    fn read_bytes(bytes: &[u8]) -> Result<Vec<(String, u16)>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        let parse = |row: &Row| Ok((row.text("name")?.to_owned(), row.whole_number("mbit_s")?));
        read(file.path(), &COLUMNS, parse).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn every_usual_way_to_save_a_table_reads_the_same() {
        let plain = "name,mbit_s\nThiès,1000\nGoma,200\n";
        let utf16: Vec<u8> = format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        let others = [
            "\u{feff}Relays, May;;\r\n;;\r\nNotes;MBIT/S;Relay\r\n;1 000;Thiès\r\n;;\r\n\"a;\r\nb\";200,0; Goma ",
            "sep=\t\rName \tMbit s\t\rThie\u{300}s\t1000.00\t\r\rGoma\t200\t\r",
            "name,mbit_s\nThiès,1.000E+03\nGoma,２００",
        ];
        for bytes in [plain.as_bytes(), &utf16].into_iter().chain(others.map(str::as_bytes)) {
            assert_eq!(read_bytes(bytes).unwrap(), [("Thiès".to_owned(), 1000), ("Goma".to_owned(), 200)]);
        }
    }

    #[test]
    fn every_bad_row_is_listed_by_its_line() {
        let error = read_bytes(b"Title\r\nname,mbit_s\r\na,1.000\r\n\r\n,5\r\nb,7\r\nc,1,000\r\nd,70000\r\n#REF!,1");
        let error = error.unwrap_err();
        let expected = ["3: `mbit_s` is \"1.000\"", "5: `name` is empty", "7: it has more", "8: `mbit_s`", "9: `name`"];
        assert_eq!(error.lines().count(), 1 + expected.len(), "{error}");
        assert!(expected.iter().all(|fault| error.contains(&format!("line {fault}"))), "{error}");
    }

    #[test]
    fn an_unusable_file_is_refused_with_the_cause() {
        let cases: [(&[u8], &str); 6] = [
            (b"name,mbit_s,notes\na,1,\"new\nb,2,\n", "line 2: a cell begins with a quotation mark"),
            (b"", "empty"),
            (b"name,mbit_s\n", "no rows"),
            (b"name;speed\na;1\n", "a column `mbit_s`"),
            (b"name,relay,mbit_s\na,b,1\n", "could both be `name`"),
            (b"name,mbit_s\nThi\xe8s,1\n", "CSV UTF-8"),
        ];
        for (bytes, cause) in cases {
            assert!(read_bytes(bytes).unwrap_err().contains(cause), "{cause}");
        }
    }
}
