//! Runs the production binary for end-to-end tests.

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

/// Only ever reached by a failing test.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub fn splitmesh() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_splitmesh"));
    command.env_remove("SPLITMESH_DIR").env("SPLITMESH_UNLOCKED", "1").stdin(Stdio::null());
    command
}

/// Waits until `look` finds something.
#[track_caller]
pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(25));
    }
}

/// For a test that needs fixed ports, or stops its network: it runs again, on a loopback network of its own.
pub fn with_all_ports_to_itself(test: impl FnOnce()) {
    const INSIDE: &str = "SPLITMESH_TEST_IN_NAMESPACE";
    if std::env::var_os(INSIDE).is_some() {
        return test();
    }
    let name = std::thread::current().name().unwrap().to_owned();
    let script = r#"PATH="$PATH:/usr/sbin" ip link set lo up && exec "$@""#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net", "sh", "-c", script, "sh"]).arg(std::env::current_exe().unwrap());
    let ran = Ran(command.args(["--exact", &name]).env(INSIDE, "1").output().unwrap());
    assert!(ran.ok().stdout().contains("1 passed"));
}

pub fn seeded_bytes(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

pub fn is_alive(pid: u32) -> bool {
    rustix::process::test_kill_process(Pid::from_raw(pid as i32).unwrap()).is_ok()
}

/// A finished command.
pub struct Ran(pub Output);

impl Ran {
    #[track_caller]
    pub fn code(self, expected: i32) -> Self {
        assert_eq!(self.0.status.code(), Some(expected), "stdout: {}\nstderr: {}", self.stdout(), self.stderr());
        self
    }

    #[track_caller]
    pub fn ok(self) -> Self {
        self.code(0)
    }

    /// Asserts exit code 1, and an error that holds `words`.
    #[track_caller]
    pub fn fails_with(self, words: &str) {
        let stderr = self.code(1).stderr();
        assert!(stderr.contains(words), "expected {words:?} in: {stderr}");
    }

    pub fn stdout(&self) -> String {
        String::from_utf8_lossy(&self.0.stdout).trim_end().to_owned()
    }

    pub fn stderr(&self) -> String {
        String::from_utf8_lossy(&self.0.stderr).trim_end().to_owned()
    }

    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.0.stdout).unwrap()
    }

    pub fn json_lines(&self) -> Vec<Value> {
        self.stdout().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

/// Runs a command to its end, with `input` as its standard input.
pub fn run(command: &mut Command, input: &[u8]) -> Ran {
    let mut process = Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()));
    let child = &mut process.0;
    let (mut stdin, stdout, stderr) = (child.stdin.take().unwrap(), child.stdout.take(), child.stderr.take());
    std::thread::scope(move |scope| {
        // The command may rightly stop reading early.
        scope.spawn(move || stdin.write_all(input).ok());
        let (stdout, stderr) = (scope.spawn(|| read_all(stdout.unwrap())), scope.spawn(|| read_all(stderr.unwrap())));
        let status = process.wait();
        Ran(Output { status, stdout: stdout.join().unwrap(), stderr: stderr.join().unwrap() })
    })
}

fn read_all(mut source: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes).unwrap();
    bytes
}

/// A child that is stopped when dropped.
pub struct Process(pub Child);

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    #[track_caller]
    pub fn wait(&mut self) -> ExitStatus {
        eventually("the command ends", || self.0.try_wait().unwrap())
    }

    pub fn stop(&mut self, with: Signal) -> ExitStatus {
        if self.0.try_wait().unwrap().is_none() {
            signal(self.0.id(), with);
        }
        self.wait()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.stop(Signal::TERM);
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Office {
    pub name: String,
    pub dir: PathBuf,
    pub pid: u32,
    pub api: String,
    pub token: String,
    #[serde(default)]
    pub members: Vec<Member>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Member {
    dir: PathBuf,
    pid: u32,
    api: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Relay {
    pub operator: String,
    pub dir: PathBuf,
    pub pid: u32,
}

pub struct Answer {
    pub status: u16,
    pub headers: ureq::http::HeaderMap,
    pub body: Vec<u8>,
}

impl Answer {
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }
}

/// `None` if nothing answers.
pub fn http(method: &str, url: &str, headers: &[(&str, &str)], body: &[u8]) -> Option<Answer> {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).timeout_global(Some(PATIENCE));
    let request = ureq::http::Request::builder().method(method).uri(url);
    let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
    let (head, body) = config.build().new_agent().run(request.body(body).unwrap()).ok()?.into_parts();
    Some(Answer { status: head.status.as_u16(), headers: head.headers, body: read_all(body.into_reader()) })
}

/// For a node that `up` started and will reap.
fn stop(pid: u32, with: Signal) {
    signal(pid, with);
    eventually("the node is gone", || (!is_alive(pid)).then_some(()));
}

impl Office {
    /// `splitmesh ARGS --dir DIR`, not yet run.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = splitmesh();
        command.args(args).arg("--dir").arg(&self.dir);
        command
    }

    pub fn run(&self, args: &[&str]) -> Ran {
        run(&mut self.command(args), b"")
    }

    /// Returns the id.
    #[track_caller]
    pub fn send(&self, to: &Office, body: &[u8], options: &[&str]) -> String {
        run(self.command(&["send", "--to", &to.name]).args(options), body).ok().stdout()
    }

    /// A request with the token.
    pub fn http(&self, method: &str, path: &str, headers: &[(&str, &str)], body: &[u8]) -> Answer {
        let bearer = format!("Bearer {}", self.token);
        let headers = [&[("Authorization", bearer.as_str())], headers].concat();
        http(method, &format!("{}{path}", self.api), &headers, body).expect("the office answers")
    }

    pub fn get(&self, path: &str) -> Value {
        self.http("GET", path, &[], b"").json()
    }

    #[track_caller]
    pub fn wait_for_state(&self, id: &str, state: &str) -> Value {
        let look = || Some(self.get(&format!("/v1/messages/{id}"))).filter(|message| message["state"] == state);
        eventually(&format!("{id} is {state}"), look)
    }

    #[track_caller]
    pub fn wait_for_can_send(&self, wanted: bool) -> Value {
        let look = || Some(self.get("/v1/status")).filter(|status| status["can_send"] == wanted);
        eventually(&format!("{}'s can_send is {wanted}", self.name), look)
    }

    /// A clean stop of the process that `up` started.
    pub fn stop(&self) {
        signal(self.pid, Signal::TERM);
        eventually("the office has stopped", || (!is_alive(self.pid)).then_some(()));
    }

    /// Takes effect at its next start.
    pub fn set(&self, key: &str, value: &str) {
        let path = self.dir.join("settings.toml");
        let text = std::fs::read_to_string(&path).unwrap();
        let others: String = text.split_inclusive('\n').filter(|line| !line.starts_with(&format!("{key} ="))).collect();
        std::fs::write(path, format!("{key} = {value}\n{others}")).unwrap();
    }

    pub fn inbox(&self) -> Vec<Value> {
        self.get("/v1/inbox?limit=1000")["messages"].as_array().unwrap().clone()
    }

    pub fn inbox_ids(&self) -> Vec<String> {
        self.inbox().iter().map(|entry| entry["id"].as_str().unwrap().to_owned()).collect()
    }

    #[track_caller]
    pub fn assert_delivered(&self, id: &str) {
        let message = self.get(&format!("/v1/messages/{id}?wait_s=60"));
        assert_eq!(message["state"], "delivered", "{message}");
    }

    pub fn kill(&self) {
        stop(self.pid, Signal::KILL);
    }

    /// For a node that `up` started.
    pub fn stop_with(&self, with: Signal) {
        stop(self.pid, with);
    }

    /// Each as an office of its own.
    pub fn members(&self) -> Vec<Self> {
        self.members.iter().cloned().map(|Member { dir, pid, api }| Self { dir, pid, api, ..self.clone() }).collect()
    }

    /// Starts it, and waits for nothing. Its log lies beside its folder.
    pub fn spawn(&self) -> Process {
        let log = std::fs::File::options().create(true).append(true).open(self.dir.with_extension("log")).unwrap();
        Process::spawn(self.command(&["office"]).stderr(log))
    }

    /// Starts it again, and waits until its API answers.
    pub fn start(&self) -> Process {
        self.start_with(&mut self.command(&["office"]))
    }

    /// Its data then lie on a disk that only its own process can see, where another file takes `taken_mb`.
    pub fn start_on_a_small_disk(&self, megabytes: u32, taken_mb: u32) -> Process {
        let script = format!(
            r#"cd "$1" && mv data data.old && mkdir data && mount -t tmpfs -o size={megabytes}m,mode=700 disk data &&
            cp -a data.old/. data && head -c {taken_mb}M /dev/zero >data/other && exec "$0" office --dir "$1""#
        );
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_splitmesh")]);
        self.start_with(command.arg(&self.dir))
    }

    pub fn start_with(&self, command: &mut Command) -> Process {
        let process = Process::spawn(command.stderr(Stdio::null()));
        eventually("the office answers", || http("GET", &format!("{}/healthz", self.api), &[], b""));
        process
    }
}

impl Relay {
    pub fn kill(&self) {
        stop(self.pid, Signal::KILL);
    }

    pub fn start(&self) -> Process {
        Process::spawn(splitmesh().args(["relay", "--dir"]).arg(&self.dir).stderr(Stdio::null()))
    }
}

#[derive(Debug, Deserialize)]
pub struct Nodes {
    pub offices: Vec<Office>,
    pub relays: Vec<Relay>,
}

/// `splitmesh up` in a folder of its own, stopped and deleted when dropped.
pub struct Network {
    pub offices: Vec<Office>,
    pub relays: Vec<Relay>,
    pub up: Process,
    pub dir: TempDir,
}

impl Network {
    /// Two offices and 48 relays: a safe plan, even without one of the 12 operators.
    pub fn small() -> Self {
        Self::up(2, 48)
    }

    pub fn up(offices: u16, relays: u16) -> Self {
        Self::with(&["--offices", &offices.to_string(), "--relays", &relays.to_string()])
    }

    pub fn with(options: &[&str]) -> Self {
        Self::in_folder(tempfile::tempdir().unwrap(), options)
    }

    pub fn in_folder(dir: TempDir, options: &[&str]) -> Self {
        let (up, nodes) = Self::start(dir.path(), options);
        Self { offices: nodes.offices, relays: nodes.relays, up, dir }
    }

    /// Runs `up` again, once it has been stopped. Meanwhile others may take its ports: see `with_all_ports_to_itself`.
    pub fn restart(&mut self) {
        let (up, nodes) = Self::start(self.dir.path(), &[]);
        (self.up, self.offices, self.relays) = (up, nodes.offices, nodes.relays);
    }

    pub fn pair(&self) -> (&Office, &Office) {
        (&self.offices[0], &self.offices[1])
    }

    /// A path in the network's folder, as an argument.
    pub fn path(&self, name: &str) -> String {
        self.dir.path().join(name).to_str().unwrap().to_owned()
    }

    fn start(dir: &Path, options: &[&str]) -> (Process, Nodes) {
        let log = dir.join("up.log");
        let stderr = std::fs::File::create(&log).unwrap();
        let mut up = Process::spawn(splitmesh().args(["up", "--dir"]).arg(dir).args(options).stderr(stderr));
        let listing = eventually("the network is up", || {
            assert!(up.0.try_wait().unwrap().is_none(), "up ended: {}", std::fs::read_to_string(&log).unwrap());
            std::fs::read(dir.join("nodes.json")).ok()
        });
        (up, serde_json::from_slice(&listing).unwrap())
    }
}
