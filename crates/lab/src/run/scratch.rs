//! The folders that last only as long as a run.

use super::layout::Hosts;
use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

/// What the nodes own goes with their data. What watches them goes with the record, which a power cut must spare.
pub struct Scratch {
    pub nodes: PathBuf,
    pub rigs: PathBuf,
    may_resume: bool,
    _locks: [File; 2],
}

impl Scratch {
    pub fn claim(out: &Path, data: &Path, hosts: &Hosts) -> Result<Self> {
        let suffix = hosts.suffix();
        let (nodes, rigs) = (data.join(format!("lab-nodes{suffix}.tmp")), out.join(format!("lab-rigs{suffix}.tmp")));
        let locks = [claim(&nodes, hosts.resume)?, claim(&rigs, hosts.resume)?];
        Ok(Self { nodes, rigs, may_resume: !hosts.hosts.is_empty(), _locks: locks })
    }

    pub fn journal_path(&self) -> Option<PathBuf> {
        self.may_resume.then(|| self.rigs.join("journal"))
    }

    /// A host that resumes after a power cut needs the nodes' folders, and the folders above them.
    pub fn make_durable(&self) -> Result<()> {
        [self.nodes.clone(), self.nodes.join("..")].iter().try_for_each(|dir| Ok(File::open(dir)?.sync_all()?))
    }

    pub fn will_not_resume(&mut self) {
        self.may_resume = false;
    }
}

/// Unless resuming, it clears what a killed run left.
fn claim(dir: &Path, resume: bool) -> Result<File> {
    let name = dir.display();
    ensure!(!resume || dir.is_dir(), "there is nothing to resume in {name}: give the same --out and --data as before");
    let lock =
        fs::create_dir_all(dir).and_then(|()| File::open(dir)).with_context(|| format!("cannot create {name}"))?;
    lock.try_lock().with_context(|| format!("another run is using {name}"))?;
    if !resume {
        clear(dir).with_context(|| format!("cannot clear {name}"))?;
    }
    Ok(lock)
}

fn clear(dir: &Path) -> Result<()> {
    let entries = fs::read_dir(dir)?.collect::<Result<Vec<_>, _>>()?;
    in_parallel(&entries, |entry| {
        let remove = if entry.file_type()?.is_dir() { fs::remove_dir_all } else { fs::remove_file };
        Ok(remove(entry.path())?)
    })
}

/// For work that waits on the disk.
pub fn in_parallel<T: Sync>(items: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    const THREADS: usize = 32;
    std::thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(THREADS).max(1));
        let threads: Vec<_> = chunks.map(|chunk| scope.spawn(|| chunk.iter().try_for_each(&work))).collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

impl Drop for Scratch {
    fn drop(&mut self) {
        for dir in [&self.nodes, &self.rigs].into_iter().filter(|_| !self.may_resume) {
            if let Err(error) = clear(dir).and_then(|()| Ok(fs::remove_dir(dir)?)) {
                eprintln!("warning: cannot remove {}: {error:#}", dir.display());
            }
        }
    }
}
