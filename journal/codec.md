# Which code computes the shares

**Decision.** Up to 256 shares: a polynomial over GF(2^8), evaluated by an additive FFT on `fearless_simd` (codec 2).
Above that: `reed-solomon-simd` (codec 1). Neither needs `unsafe` in this repository.

## The problem

The first version (`9e6cb44`) used `reed-solomon-simd` for everything. Prototypes had shown it slow to join small
messages. Its source showed a worse cost: an 8 MiB multiplication table, built on the heap of every process that uses it.
Measured, a process's first message took 11 ms and 8,852 KiB of private memory. For 3,000 offices on one machine that
would be 25 GiB, and a seventh of a field office's 64 MB.

Each join also runs transforms over all 65,536 field elements to locate the gaps, so even 4 KB took 300 to 500 µs. Since
payload pieces are never sent, no join can skip that.

## Options

Both codecs are in the tree, and `cargo bench -p splitmesh-sharing` times them. The figures are microseconds, the median
of three runs at `8159b7f`, on one core of a busy 32-core Zen 5 machine. Runs differed by up to 70% on the small cases.
Every thirteenth share is missing. Split and join include the digest.

| `n`, `z`, `k` | body | `reed-solomon-simd` split, join | GF(2^8) FFT split, join | dense GF(2^8) split, join |
| --- | --- | --- | --- | --- |
| 76, 33, 31 | 4 KB | 7.9, 451 | **4.8, 8.6** | 16, 11 |
| 120, 36, 68 | 32 KB | 22, 363 | **12, 23** | 102, 82 |
| 120, 36, 68 | 96 KB | 61, 473 | **32, 59** | 253, 205 |
| 240, 46, 168 | 256 KB | 155, 715 | **88, 171** | 1,315, 1,134 |
| 240, 46, 168 | 2 MB | 1,404, 4,575 | **697, 1,466** | 12,083, 10,443 |
| 600, 76, 468 | 2 MB | **1,785, 7,801** | too many shares | too many shares |
| a process's first message | 4 KB | 11,000 and 8,852 KiB | **174 and 80 KiB** | |

The dense column is one run of a throwaway program, and a lower bound: only the multiply-adds that a matrix code would
need, on the AVX2 kernel of `reed-solomon-erasure` 6.0, with no digest and no matrix to invert. It does `z + k`
multiplications for each output byte where the FFT does about 4 a transform. That crate also compiles for Haswell by
default, with no choice at run time. Dense coding was not taken further.

With log-normal sizes (median 32 KB, mean 98 KiB), the whole cost of a message:

| codec | key, split and tag | verify and join | cores at 2,100 a second: sender, recipient |
| --- | --- | --- | --- |
| `reed-solomon-simd` | 263 | 790 | 0.55, 1.66 |
| GF(2^8) FFT | 183 | 186 | 0.38, 0.39 |

## Fitting 240 shares in a field of 256

The first construction treats payload pieces as points of the code, so it needs `n + k` points: 408 for the 240-share
shape. With the payload in the polynomial's high *coefficients*, only the `n` shares need points. In the Lin-Chung-Han
basis, basis polynomial `j` has degree `j`, so the `z` lowest coefficients are still a uniform polynomial of degree below
`z`, and splitting is a single FFT.

Two things are given up. Every join is a full interpolation, and three transforms when there are gaps. And past `z`
shares, a coalition can learn some pieces outright before it has `z + k`. Nothing is promised past `z`, so that is no loss.
This is not the systematic "Secure RAID" form: no share is a padded piece of the message.

## The kernel

Multiplication is two byte shuffles, written once against `fearless_simd`, which picks the instruction set at run time.
Single runs, 120 shares, 96 KB:

| kernel | split | join |
| --- | --- | --- |
| AVX-512 shuffles | 29 | 52 |
| AVX-512 with GFNI (one instruction a product) | 28 | 47 |
| AVX2 | 41 | 79 |
| SSE4.2 | 68 | 164 |
| SSE2 only, which has no byte shuffle | 462 | 1,560 |

GFNI was the expected winner. It gained about 10% at best and nothing at 2 MB, so its second code path was dropped.
Strips of 2, 4 and 8 vectors a row tied, except that 8 doubled the split at 4 KB. Tuning stopped there: drawing the key
(119 µs at 96 KB) already costs more than split and join together, and it must come straight from the operating system.

The crate's integration tests, golden vectors included, passed for arm64 under `qemu-aarch64` (built with Rust 1.94). The
vectors also passed on emulated x86-64 processors with only SSE2 and only SSE4.2. No arm64 speed was measured.

## What remains

Plans of more than 256 shares pay for `reed-solomon-simd`'s tables once, and join about five times slower. An office with
the default 240 links does not make them. A GF(2^16) version of the FFT would remove the dependency; it was not built.
