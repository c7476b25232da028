//! Any bytes as a database's pages, all of which pass for sound: the search for rows ends, and reads no free page.
#![no_main]

use splitmesh_store::for_each_leaf_row;

const PAGES: usize = 6;
const PAGE_BYTES: usize = 4096;
/// These are from SQLite's file format.
const FREE_LIST_AT: usize = 32;
const LEAF_OF_ONE_CELL: [u8; 10] = [13, 0, 0, 0, 1, 0, 0, 0, 0, 10];

fn count_rows(pages: &[[u8; PAGE_BYTES]]) -> usize {
    let (sound, mut rows) = (|number: u32| Ok(pages.get(number.wrapping_sub(1) as usize).copied()), 0);
    let searched = for_each_leaf_row(2..=PAGES as u32, sound, |values| {
        assert!(values.len() <= (PAGES + 1) * PAGE_BYTES);
        rows += 1;
        Ok(())
    });
    searched.map(|()| rows).unwrap()
}

libfuzzer_sys::fuzz_target!(|edits: Vec<(u8, u16, &[u8])>| {
    let mut pages = vec![[0; PAGE_BYTES]; PAGES];
    pages[1][..LEAF_OF_ONE_CELL.len()].copy_from_slice(&LEAF_OF_ONE_CELL);
    for (page, at, bytes) in edits {
        let rest = &mut pages[usize::from(page) % PAGES][usize::from(at) % PAGE_BYTES..];
        rest.iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
    }
    count_rows(&pages);

    let (mut trunk, frees_all) = ([0; PAGE_BYTES], [0, PAGES as u32 - 1].into_iter().chain(2..=PAGES as u32));
    trunk.iter_mut().zip(frees_all.flat_map(u32::to_be_bytes)).for_each(|(old, new)| *old = new);
    pages.push(trunk);
    pages[0][FREE_LIST_AT..][..4].copy_from_slice(&(PAGES as u32 + 1).to_be_bytes());
    assert_eq!(count_rows(&pages), 0);
});
