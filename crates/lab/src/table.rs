//! CSV files with a header row, and errors that name the file and the line.

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::de::value::StrDeserializer;
use std::fmt::Display;
use std::fs::File;
use std::path::Path;
use std::str::FromStr;

const BUFFER_BYTES: usize = 1 << 20;

/// Calls `each` with every row's fields, in the order of `columns`. Other columns are ignored.
pub fn read<const N: usize>(
    path: &Path,
    columns: [&str; N],
    mut each: impl FnMut([&str; N]) -> Result<()>,
) -> Result<()> {
    read_with(path, columns, [], |fields, []| each(fields))
}

/// As [`read`], with `optional` columns too. The fields of one that the file lacks are empty.
pub fn read_with<const N: usize, const M: usize>(
    path: &Path,
    columns: [&str; N],
    optional: [&str; M],
    mut each: impl FnMut([&str; N], [&str; M]) -> Result<()>,
) -> Result<()> {
    let file = || path.display().to_string();
    let mut reader = csv::ReaderBuilder::new().buffer_capacity(BUFFER_BYTES).from_path(path).with_context(file)?;
    let header = reader.headers().with_context(file)?;
    let find = |column| header.iter().position(|name| name == column);
    let (mut places, optional) = ([0; N], optional.map(find));
    for (place, column) in places.iter_mut().zip(columns) {
        *place = find(column).with_context(|| format!("{} has no column `{column}`", file()))?;
    }
    let mut row = csv::StringRecord::new();
    while reader.read_record(&mut row).with_context(file)? {
        each(places.map(|place| &row[place]), optional.map(|place| place.map_or("", |place| &row[place])))
            .with_context(|| format!("{}, line {}", file(), row.position().map_or(0, csv::Position::line)))?;
    }
    Ok(())
}

/// Creates a file and writes its header row.
pub fn create(path: &Path, columns: &[&str]) -> Result<csv::Writer<File>> {
    let mut writer = csv::WriterBuilder::new()
        .has_headers(false)
        .buffer_capacity(BUFFER_BYTES)
        .from_path(path)
        .with_context(|| format!("cannot write {}", path.display()))?;
    writer.write_record(columns)?;
    Ok(writer)
}

pub fn write<R: serde::Serialize>(path: &Path, columns: &[&str], rows: impl IntoIterator<Item = R>) -> Result<()> {
    let mut writer = create(path, columns)?;
    rows.into_iter().try_for_each(|row| writer.serialize(row))?;
    Ok(writer.flush()?)
}

pub fn parse<T: FromStr<Err: Display>>(what: &str, text: &str) -> Result<T> {
    match text.parse() {
        Ok(value) => Ok(value),
        Err(error) => bail!("{what} is {text:?}: {error}"),
    }
}

/// One of the words that serde gives an enum's variants.
pub fn word<T: DeserializeOwned>(what: &str, text: &str) -> Result<T> {
    T::deserialize(StrDeserializer::<serde::de::value::Error>::new(text)).with_context(|| format!("{what} is {text:?}"))
}

/// An empty field is false.
pub fn flag(what: &str, text: &str) -> Result<bool> {
    Ok(!text.is_empty() && parse(what, text)?)
}

/// A finite number that is not negative.
pub fn amount(what: &str, text: &str) -> Result<f64> {
    let value: f64 = parse(what, text)?;
    ensure!(value.is_finite() && value >= 0.0, "{what} is {text}, and must be 0 or more");
    Ok(value)
}
