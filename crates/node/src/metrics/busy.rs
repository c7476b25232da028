//! How busy this process's threads are, from the kernel's own accounts. It costs nothing between scrapes.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

/// The first scrape waits this long.
const SHORTEST_WINDOW: Duration = Duration::from_millis(50);
/// So that a second scraper does not cut the first one's window short.
const USUAL_WINDOW: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct BusyMeter {
    /// The start of this window, and of the next.
    starts: Mutex<Option<[Sample; 2]>>,
}

#[derive(Clone)]
struct Sample {
    at: Instant,
    /// By id: each one's name, and how long it has run or waited for a core.
    threads: BTreeMap<u32, (String, Duration)>,
}

impl BusyMeter {
    /// For the busiest thread of each name. Empty if the kernel does not say.
    pub async fn fractions(&self) -> BTreeMap<String, f64> {
        let mut starts = self.starts.lock().await;
        let [start, next] = starts.get_or_insert_with(|| [Sample::take(), Sample::take()]);
        tokio::time::sleep_until((start.at + SHORTEST_WINDOW).into()).await;
        let now = Sample::take();
        if now.at >= next.at + USUAL_WINDOW {
            *start = std::mem::replace(next, now.clone());
        }
        now.fractions_since(start)
    }
}

impl Sample {
    fn take() -> Self {
        let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        Self { at: Instant::now(), threads: tasks.filter_map(|task| read_thread(&task.path())).collect() }
    }

    fn fractions_since(&self, start: &Self) -> BTreeMap<String, f64> {
        let mut fractions = BTreeMap::<String, f64>::new();
        for (id, (name, busy)) in &self.threads {
            let busy = busy.saturating_sub(start.threads.get(id).map_or(Duration::ZERO, |(_, busy)| *busy));
            let most = fractions.entry(name.clone()).or_default();
            *most = busy.div_duration_f64(self.at - start.at).clamp(*most, 1.0);
        }
        fractions
    }
}

fn read_thread(task: &Path) -> Option<(u32, (String, Duration))> {
    let (id, read) = (task.file_name()?.to_str()?.parse().ok()?, |file| fs::read_to_string(task.join(file)).ok());
    let name = if id == std::process::id() { "main".into() } else { read("comm")?.trim_end().into() };
    let nanos = read("schedstat")?.split(' ').take(2).map(|nanos| nanos.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some((id, (name, Duration::from_nanos(nanos))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_thread_of_a_name_stands_for_it() {
        let sample = |at, threads: &[(u32, &str, u64)]| Sample {
            at,
            threads: threads.iter().map(|&(id, name, s)| (id, (name.into(), Duration::from_secs(s)))).collect(),
        };
        let start = sample(Instant::now(), &[(1, "links", 100), (2, "links", 500), (3, "ended", 9)]);
        let end = sample(start.at + Duration::from_secs(10), &[(1, "links", 109), (2, "links", 501), (4, "new", 2)]);
        assert_eq!(end.fractions_since(&start), [("links".into(), 0.9), ("new".into(), 0.2)].into());
    }
}
