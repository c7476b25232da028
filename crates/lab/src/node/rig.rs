//! The folder that the lab shares with one node: what it is, its panel, and its tap's file.

use super::panel::Panel;
use crate::place::Place;
use crate::tap::{Entry, TapFile};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

const SPEC: &str = "spec.json";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Office,
    Relay,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spec {
    pub role: Role,
    /// Without it there are no delays or rates. Bytes are still counted, and cuts and blocks still hold.
    pub shaping: bool,
    /// The run has no shaping, cut or block, so no node has a shaper.
    pub is_bare: bool,
    /// All its threads share one processor.
    pub has_one_core: bool,
    /// The tap keeps one message in this many.
    pub observe: u64,
    pub seed: u64,
    pub place: Place,
    /// One way, from this node's region to each region.
    pub region_delays_us: Vec<u32>,
    pub up_bit_s: u64,
    pub down_bit_s: u64,
    pub shared_link: Option<SharedLink>,
    pub member_links: MemberLinks,
}

/// What lies between a member and the others of its office.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemberLinks {
    /// Their addresses.
    pub in_other_zones: Vec<String>,
    /// One way.
    pub zone_delay_us: u32,
    /// Each way, to and from all the others together.
    pub bit_s: Option<u64>,
}

/// A link that an office's members use together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedLink {
    /// Its panel says when the link is free.
    pub rig: PathBuf,
    pub processes: usize,
}

/// Dereferences to the node's [`Panel`], and holds no file open.
pub struct Rig {
    dir: PathBuf,
    panel: Arc<Panel>,
}

impl Rig {
    pub fn create(dir: impl AsRef<Path>, spec: &Spec) -> Result<Self> {
        let dir = dir.as_ref();
        ensure!(spec.up_bit_s > 0 && spec.down_bit_s > 0, "a link's rate must be above 0");
        fs::create_dir_all(dir)
            .and_then(|()| fs::write(dir.join(SPEC), serde_json::to_vec(spec)?))
            .with_context(|| format!("cannot create {}", dir.display()))?;
        Self::open(dir)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let panel =
            Panel::open(&dir.join("panel")).with_context(|| format!("cannot open the rig {}", dir.display()))?;
        Ok(Self { dir: dir.into(), panel: Arc::new(panel) })
    }

    pub fn spec(&self) -> Result<Spec> {
        let path = self.dir.join(SPEC);
        let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&text).with_context(|| format!("{} is not a node's spec", path.display()))
    }

    pub fn panel(&self) -> Arc<Panel> {
        self.panel.clone()
    }

    pub fn tap_path(&self) -> PathBuf {
        self.dir.join("tap")
    }

    /// All that the node's tap has seen, over all its runs.
    pub fn tapped(&self) -> io::Result<Vec<Entry>> {
        TapFile::read(&self.tap_path())
    }
}

impl Deref for Rig {
    type Target = Panel;

    fn deref(&self) -> &Panel {
        &self.panel
    }
}
