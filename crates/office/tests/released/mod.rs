//! Stores that the released versions wrote. The script beside each made it.

use splitmesh_roster::NetworkId;
use std::fs;
use std::path::Path;

pub const FILES: [&str; 4] = ["store.db", "store.db-wal", "bodies", "commits"];

pub fn file(fixture: &str, name: &str) -> Vec<u8> {
    let path = format!("{}/../store/tests/released/{fixture}/{name}.zst", env!("CARGO_MANIFEST_DIR"));
    zstd::decode_all(fs::File::open(path).unwrap()).unwrap()
}

/// Makes `dir` the fixture's data folder, with nothing changed but the network that it belongs to.
pub fn install(fixture: &str, dir: &Path, network: NetworkId) {
    let _ = fs::remove_dir_all(dir);
    fs::create_dir(dir).unwrap();
    FILES.iter().for_each(|name| fs::write(dir.join(name), file(fixture, name)).unwrap());
    let db = rusqlite::Connection::open(dir.join(FILES[0])).unwrap();
    db.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).unwrap();
    db.pragma_update(None, "locking_mode", "EXCLUSIVE").unwrap();
    let old: Vec<u8> = db.query_row("SELECT row FROM totals", [], |row| row.get(0)).unwrap();
    let totals = [&network.0, &old[32..old.len() - 16]].concat();
    db.execute("UPDATE totals SET row = ?", [[&totals, &blake3::hash(&totals).as_bytes()[..16]].concat()]).unwrap();
}
