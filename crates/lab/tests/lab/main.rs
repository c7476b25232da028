//! The lab's commands, on real processes.

mod hosts;
mod lockstep;
mod members;
mod planted;
mod reports;
mod runs;

use serde_json::Value;
use splitmesh_lab::record::Record;
use splitmesh_lab::workload::Workload;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use tempfile::TempDir;

fn shipped(name: &str) -> Workload {
    Workload::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(name)).unwrap()
}

/// A workload's folder and a record's.
struct Bench(TempDir);

impl Bench {
    fn new(workload: &Workload) -> Self {
        let bench = Self(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        workload.write(&bench.path("workload")).unwrap();
        bench
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn command(&self, args: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_splitmesh-lab"));
        command.current_dir(self.0.path()).args(args.split(' '));
        command
    }

    #[track_caller]
    fn expect(&self, status: i32, args: &str) -> String {
        let Output { status: actual, stdout, stderr } = self.command(args).output().unwrap();
        let said = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
        assert_eq!(actual.code(), Some(status), "{said}");
        said
    }

    /// Plays the workload, which must breach no promise and crash no node.
    #[track_caller]
    fn run(&self, options: &str) -> Record {
        let said = self.expect(0, format!("run workload --out out --seed 1 {options}").trim());
        println!("{said}");
        let record = Record::read(&self.path("out")).unwrap();
        assert!(record.run.crashes.is_empty());
        record
    }

    fn report(&self) -> Value {
        serde_json::from_slice(&std::fs::read(self.path("out/report.json")).unwrap()).unwrap()
    }

    #[track_caller]
    fn assert_all_read(&self) {
        let report = self.report();
        assert_eq!(report["read"], report["messages"], "{} {}", report["states"], report["run"]["reasons"]);
    }
}
