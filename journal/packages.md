# ARM, a static program, and stages

**Decision.** A stage is a flat, signed apt repository. The static program uses glibc. `.ci/run release` checks both and arm64, outside the usual run.

| choice | the other way | why |
| --- | --- | --- |
| A folder for each stage | apt's phased percentages | Those pick machines at random, and an agency wants to pick offices that it can telephone. |
| Static glibc | musl | It needs no other toolchain, and keeps the allocator that was measured. musl was not built. Static glibc would load the host's name modules, so the program names the built-in ones. |

## What the checks found

- **The static program never got huge pages.** GNU ld gives it no `PT_PHDR`, by which the code found its base, and the failure is silent by design. It now goes by `__ehdr_start`.
  `FilePmdMapped` of a running `up` went from 0 to 28 MB. In a static program `madvise` itself lies among the code, so the 2 MiB round it may stay in small pages.
- **On arm64** the code lies on a 2 MiB boundary, and under `qemu-user` the three calls name exactly that segment, and the program runs on. Whether an ARM kernel then gives huge pages is not known.
  With pages of 16 or 64 KiB a huge one is larger, and there would be no gain.
- **The first arm64 package could not have been installed.** It depended on `libgcc-s1-arm64-cross`, the cross compiler's copy. The names are now mapped back, and checked.
- The static program's `getrandom` crate reads `/dev/urandom`, since it cannot look the call up. So it needs `/dev`, which every container engine provides.

## What was run

Both programs were built at `opt-level=1` without LTO, and arm64 with the standard library from source, since rustup could fetch no target here. The step's commands were run one by one.
An arm64 office exchanged 0 B to 3 MiB both ways with an amd64 one, through relays of all three kinds, and its store went from arm64 to amd64 and back across kills.
Debian's own `unattended-upgrade` took a release only from its stage and key, on a machine with systemd, and the office then sent mail. Its daily timer was not waited for.
No container engine and no ARM hardware were used, and the arm64 package was unpacked, not installed.
