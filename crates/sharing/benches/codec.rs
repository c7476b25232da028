//! Times each step of sharing, for each codec: `cargo bench -p splitmesh-sharing`.

use splitmesh_sharing::{Envelope, Key, OsEntropy, Shape, Shares, TagKey, join, payload_len, split};
use std::hint::black_box;
use std::time::{Duration, Instant};

const WIDE: u8 = 1;
const NARROW: u8 = 2;
/// `(n, z, k)` and the body's length.
const CASES: [(u16, u16, u16, usize); 6] = [
    (76, 33, 31, 4 << 10),
    (120, 36, 68, 32 << 10),
    (120, 36, 68, 96 << 10),
    (240, 46, 168, 256 << 10),
    (240, 46, 168, 2 << 20),
    (600, 76, 468, 2 << 20),
];

fn main() {
    for codec in [NARROW, WIDE] {
        first_use(codec);
    }
    println!("\nmedian microseconds\n codec    n    z    k    bytes      key    split     join     tags");
    for (n, z, k, len) in CASES {
        for codec in [WIDE, NARROW] {
            let message = Message::new(codec, n, z, k, len);
            if message.shape.validate().is_ok() {
                let [key, split, join, tags] = message.time_steps().map(|time| time.as_secs_f64() * 1e6);
                println!("{codec:6} {n:4} {z:4} {k:4} {len:8} {key:8.1} {split:8.1} {join:8.1} {tags:8.1}");
            }
        }
    }
    for codec in [WIDE, NARROW] {
        size_mix(codec);
    }
}

/// Log-normal sizes from 4 KiB to 2 MiB with a median of 32 KiB, each message taken once through every step.
fn size_mix(codec: u8) {
    const COUNT: u32 = 4000;
    let tag_key = TagKey::derive(&[1; 32], b"bench");
    let (mut sending, mut receiving, mut bytes) = (Duration::ZERO, Duration::ZERO, 0);
    for number in 0..COUNT {
        let len = ((32768.0 * (1.5 * standard_normal(number)).exp()) as usize).clamp(4 << 10, 2 << 20);
        let (n, z, k, _) = CASES[if len < 12 << 10 {
            0
        } else if len < 128 << 10 {
            1
        } else {
            3
        }];
        let message = Message::new(codec, n, z, k, len);
        let start = Instant::now();
        let shares = message.split(&message.draw_key());
        let tags: Vec<_> = (0..n).map(|index| tag_key.tag(shares.get(index))).collect();
        let sent = Instant::now();
        let arrivals = message.arrivals(&shares);
        assert!(arrivals.iter().all(|&(index, share)| tag_key.verify(share, &tags[usize::from(index)])));
        black_box(join(&message.shape, &arrivals).expect("enough shares"));
        (sending, receiving, bytes) = (sending + (sent - start), receiving + sent.elapsed(), bytes + len);
    }
    let (sending, receiving, mean) = (sending / COUNT, receiving / COUNT, bytes / COUNT as usize);
    println!("codec {codec}, mean of {mean} bytes: key, split and tag {sending:.0?}; verify and join {receiving:.0?}");
}

/// The Box-Muller transform of a hash.
fn standard_normal(seed: u32) -> f64 {
    let hash = blake3::hash(&seed.to_le_bytes());
    let [a, b] =
        [0, 1].map(|at| (f64::from(u32::from_le_bytes(hash.as_bytes().as_chunks().0[at])) + 0.5) / 2f64.powi(32));
    (-2.0 * a.ln()).sqrt() * (std::f64::consts::TAU * b).cos()
}

/// What a process pays for its first message.
fn first_use(codec: u8) {
    let (n, z, k, len) = CASES[0];
    let message = Message::new(codec, n, z, k, len);
    let (before, start) = (private_kib(), Instant::now());
    let shares = message.split(&message.draw_key());
    black_box(join(&message.shape, &message.arrivals(&shares)).expect("enough shares"));
    println!("codec {codec}: first message {:.0?}, private memory +{} KiB", start.elapsed(), private_kib() - before);
}

fn private_kib() -> i64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("this benchmark needs Linux");
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).expect("an RssAnon line");
    line.trim_end_matches("kB").trim().parse().expect("a number")
}

struct Message {
    shape: Shape,
    body: Vec<u8>,
}

impl Message {
    fn new(codec: u8, n: u16, z: u16, k: u16, len: usize) -> Message {
        let best = Shape::new(n, z, k, payload_len(&Envelope::default(), len)).expect("a valid case");
        Message { shape: Shape { codec, share_len: best.share_len.next_multiple_of(2), ..best }, body: vec![7; len] }
    }

    fn draw_key(&self) -> Key {
        Key::draw(&self.shape, &mut OsEntropy).expect("the system has entropy")
    }

    fn split(&self, key: &Key) -> Shares {
        split(&self.shape, key, &Envelope::default(), &self.body).expect("the body fits")
    }

    /// The first `z + k` shares, when every thirteenth is lost.
    fn arrivals<'a>(&self, shares: &'a Shares) -> Vec<(u16, &'a [u8])> {
        let indices = (0..self.shape.n).filter(|index| index % 13 != 5).take(self.shape.needed());
        indices.map(|index| (index, shares.get(index))).collect()
    }

    fn time_steps(&self) -> [Duration; 4] {
        let key = self.draw_key();
        let shares = self.split(&key);
        let arrivals = self.arrivals(&shares);
        let tag_key = TagKey::derive(&[1; 32], b"bench");
        [
            median(|| self.draw_key()),
            median(|| self.split(&key)),
            median(|| join(&self.shape, &arrivals).expect("enough shares")),
            median(|| (0..self.shape.n).map(|index| tag_key.tag(shares.get(index))).collect::<Vec<_>>()),
        ]
    }
}

fn median<T>(mut step: impl FnMut() -> T) -> Duration {
    let (mut times, began) = (Vec::new(), Instant::now());
    while began.elapsed() < Duration::from_millis(200) {
        let start = Instant::now();
        black_box(step());
        times.push(start.elapsed());
    }
    times.sort();
    times[times.len() / 2]
}
