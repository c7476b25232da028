//! A Merkle tree, so that one signature covers thousands of revocations and a proof carries only its own.

pub(crate) type Hash = [u8; 32];

/// Its levels, from the leaves up.
pub(crate) struct Tree(Vec<Vec<Hash>>);

/// In either order, so a path need not say which side it is on.
fn join(a: &Hash, b: &Hash) -> Hash {
    blake3::derive_key("splitmesh roster 2 branch", [*a.min(b), *a.max(b)].as_flattened())
}

pub(crate) fn root_by(leaf: Hash, path: &[Hash]) -> Hash {
    path.iter().fold(leaf, |below, beside| join(&below, beside))
}

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(level.chunks(2).map(|pair| root_by(pair[0], &pair[1..])).collect());
        }
        Self(levels)
    }

    pub fn root(&self) -> Option<Hash> {
        self.0.last()?.first().copied()
    }

    pub fn path(&self, leaf: usize) -> Vec<Hash> {
        self.0.iter().enumerate().filter_map(|(height, level)| level.get((leaf >> height) ^ 1)).copied().collect()
    }
}
