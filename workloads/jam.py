#!/usr/bin/env python3
"""Play a short fault on real processes whose packets all pass one busy forwarder, and see whether mail recovers.

Offices that have all met send steady mail. `tc` plays the forwarder: a queue of 100 ms with a fixed cost for each
packet, as in a tunnel that is short of processor. Local clients bypass it. It needs root, `unshare`, `ip`, `tc` and
about six cores. It prints the longest wait last, and exits 1 if that is over 10 s.
"""

import argparse
import fcntl
import itertools
import multiprocessing
import os
import random
import re
import select
import struct
import subprocess
import sys
import tempfile
import time
from collections import deque
from dataclasses import dataclass
from math import inf
from pathlib import Path

import floor
import mission

# `tc` counts bytes, so each packet is given so many more that its own hardly matter.
PACKET_COST = 100_000
QUEUE_S = 0.1
RELAYS, LINKS = 240, 10
OUT_S, DIP_S, DRAIN_S, STEP_S = 8, 3, 12, 3
LONGEST_WAIT_S = 10
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


@dataclass(frozen=True)
class Seconds:
    """When the steady mail begins, the forwarder gets its speed, the fault begins, and the mail ends."""

    steady: int
    limited: int
    fault: int
    end: int


@dataclass(frozen=True)
class Counters:
    cost: int
    packets: int
    resent: int


def write_workload(folder: Path, args: argparse.Namespace) -> Seconds:
    rng = random.Random(args.seed)
    offices = mission.make_offices(rng, args.offices)
    relays = [(*row[:3], row[3] * LINKS) for row in mission.make_relays(rng, RELAYS)]
    pairs = [
        pair if rng.random() < 0.5 else pair[::-1] for pair in itertools.combinations([o.name for o in offices], 2)
    ]
    rng.shuffle(pairs)
    steady = len(pairs) // 250 + 3
    at = Seconds(steady, steady + 6, steady + 9, steady + 9 + args.seconds)
    mail = mission.make_traffic(rng, offices, at.end - steady, args.load)
    # Evenly spaced and at most 128 KiB, so that the load itself has no bursts.
    gap_ms = (at.end - steady) * 1000 / len(mail)
    traffic: list[mission.Row] = [(place * 4, *pair, 4096) for place, pair in enumerate(pairs)]
    traffic += [
        (round(steady * 1000 + place * gap_ms), *row[1:3], min(row[3], 1 << 17)) for place, row in enumerate(mail)
    ]
    faults = mission.make_faults(rng, relays, 1, 0, False)
    if args.fault in ("operator", "both"):
        faults += [(at.fault * 1000, "cut", "op-03", ""), ((at.fault + OUT_S) * 1000, "heal", "op-03", "")]
    above_tcp = not args.delay_ms
    rows = [(o.name, o.region, o.up * LINKS, o.down * LINKS, o.delay * above_tcp, "") for o in offices]
    regions = [(a, b, delay_ms * above_tcp) for a, b, delay_ms in mission.make_regions()]
    folder.mkdir()
    mission.write(folder / "regions.csv", "a,b,delay_ms", regions)
    mission.write(folder / "relays.csv", "name,operator,region,mbit_s", relays)
    mission.write(folder / "offices.csv", "name,region,up_mbit_s,down_mbit_s,delay_ms,blocked_operators", rows)
    mission.write(folder / "traffic.csv", "at_ms,from,to,bytes", traffic)
    mission.write(folder / "faults.csv", "at_ms,action,target,arg", sorted(faults, key=lambda row: row[0]))
    return at


def run(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True, capture_output=True)


def hold_packets(tun: int, delay_s: float) -> None:
    held: deque[tuple[float, bytes]] = deque()
    while True:
        if select.select([tun], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            held.append((time.monotonic() + delay_s, os.read(tun, 65_536)))
        while held and held[0][0] <= time.monotonic():
            os.write(tun, held.popleft()[1])


def delay_beneath_tcp(delay_ms: float) -> None:
    """Sends all packets through a device that gives them back later."""
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"wire", IFF_TUN | IFF_NO_PI))
    multiprocessing.get_context("fork").Process(target=hold_packets, args=(tun, delay_ms / 1e3), daemon=True).start()
    for setting, value in (("accept_local", 1), ("route_localnet", 1), ("rp_filter", 0)):
        for device in ("all", "wire"):
            Path(f"/proc/sys/net/ipv4/conf/{device}/{setting}").write_text(str(value))
    run(
        "ip link set wire up mtu 65535 txqueuelen 100000",
        "ip route add default dev wire src 127.0.0.1 table 100",
        "ip rule add pref 30 lookup local",
        "ip rule add pref 20 iif lo ipproto tcp lookup 100",
        "ip rule del pref 0",
    )


def read_counters(device: str) -> Counters:
    line = next(line for line in Path("/proc/net/dev").read_text().splitlines() if f"{device}:" in line)
    size, packets = map(int, line.partition(":")[2].split()[:2])
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return Counters(size + PACKET_COST * packets, packets, int(values[names.index("RetransSegs")]))


def add_forwarder(device: str, api_port: int) -> None:
    run(
        f"tc qdisc add dev {device} root handle 1: stab overhead {PACKET_COST} htb default 1 direct_qlen 100000",
        f"tc class add dev {device} parent 1: classid 1:1 htb rate 5000gbit burst 1000000000 cburst 1000000000",
        *(
            f"tc filter add dev {device} parent 1: protocol ip u32 match ip {side} {api_port} 0xffff flowid 1:0"
            for side in ("sport", "dport")
        ),
    )


def set_speed(device: str, cost_a_second: float) -> None:
    queue = min(round(cost_a_second * QUEUE_S), 2**31)
    limits = f"rate {cost_a_second * 8:.0f}bit burst {cost_a_second / 500:.0f} limit {queue}"
    run(f"tc qdisc replace dev {device} parent 1:1 handle 2: tbf {limits}")


def find_api_port(lab_pid: int) -> int:
    """The lab gives each office an address of its own, and all the same port."""
    children = (
        pid for listing in Path(f"/proc/{lab_pid}/task").glob("*/children") for pid in listing.read_text().split()
    )
    for pid in children:
        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        if found := re.search(r'api = ".*:(\d+)"', Path(words[words.index("--dir") + 1], "settings.toml").read_text()):
            return int(found[1])
    raise SystemExit("the lab has started no office")


def disturb(lab_pid: int, at: Seconds, args: argparse.Namespace) -> dict[int, Counters]:
    """Call once the network is up. Returns the counters at each second."""
    zero, api_port, device = time.monotonic() + 0.35, find_api_port(lab_pid), "wire" if args.delay_ms else "lo"
    if args.delay_ms:
        run(*(f"ip rule add pref 10 ipproto tcp {side} {api_port} lookup local" for side in ("sport", "dport")))
    samples: dict[int, Counters] = {}
    speed = inf
    for second in range(at.steady, at.end + 1):
        time.sleep(max(0, zero + second - time.monotonic()))
        samples[second] = read_counters(device)
        if second == at.limited:
            speed = (samples[second].cost - samples[at.steady + 1].cost) / (second - at.steady - 1) / args.used
            add_forwarder(device, api_port)
        if second in (at.limited, at.fault + DIP_S):
            set_speed(device, speed)
        elif second == at.fault and args.fault in ("dip", "both"):
            set_speed(device, speed / 2)
    return samples


def report(workload: Path, record: Path, at: Seconds, samples: dict[int, Counters]) -> float:
    """Returns the longest wait, which is infinite if any mail stayed unread."""
    first_read = {row["id"]: float(row["at_ms"]) for row in reversed(floor.table(record, "received"))}
    read = {int(row["row"]): first_read.get(row["id"], inf) / 1e3 for row in floor.table(record, "sent")}
    due = [float(row["at_ms"]) / 1e3 for row in floor.table(workload, "traffic")]

    def waits(since: int, until: int) -> list[float]:
        return sorted(read.get(row, inf) - it for row, it in enumerate(due) if since <= it < until)

    print("s after the fault  median wait  longest  packets a second  resent")
    for second in range(at.limited, at.end - STEP_S + 1, STEP_S):
        these, before, after = waits(second, second + STEP_S), samples[second], samples[second + STEP_S]
        packets, resent = (after.packets - before.packets) // STEP_S, (after.resent - before.resent) // STEP_S
        print(f"{second - at.fault:17}{these[len(these) // 2]:13.2f}{these[-1]:9.2f}{packets:18}{resent:8}")
    everything, last = waits(at.fault, at.end), waits(at.end - 10, at.end)
    late = sum(wait > LONGEST_WAIT_S for wait in everything)
    print(f"{late} of {len(everything)} messages waited over {LONGEST_WAIT_S} s; {everything.count(inf)} are unread")
    print(f"median of the last 10 s: {last[len(last) // 2]:.2f} s; longest wait: {everything[-1]:.1f} s")
    return everything[-1]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    faults = f"an operator is silent for {OUT_S} s, or the forwarder dips to half its speed for {DIP_S} s"
    parser.add_argument("--fault", choices=["operator", "dip", "both", "none"], default="operator", help=faults)
    parser.add_argument("--used", type=float, default=0.8, help="how much of the forwarder the steady mail takes")
    parser.add_argument("--delay-ms", type=float, default=0, help="one way and beneath TCP, in place of the lab's")
    parser.add_argument("--offices", type=int, default=70)
    parser.add_argument("--load", type=float, default=4)
    parser.add_argument("--seconds", type=int, default=30, help="of mail from the fault on")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--lab", type=Path, default=Path(__file__).resolve().parents[1] / "target/release/splitmesh-lab"
    )
    args = parser.parse_args()
    if "JAM_HAS_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"JAM_HAS_NAMESPACE": "1"})
    run("ip link set lo up")
    if args.delay_ms:
        delay_beneath_tcp(args.delay_ms)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        workload, record = Path(scratch, "workload"), Path(scratch, "record")
        at = write_workload(workload, args)
        command = [args.lab, "run", workload, f"--out={record}", "--observe=50", f"--drain-s={DRAIN_S}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as lab:
            assert lab.stderr is not None
            said = list(itertools.takewhile(lambda line: "came up" not in line, lab.stderr))
            samples = disturb(lab.pid, at, args) if lab.poll() is None else {}
            summary, errors = lab.communicate()
        if lab.returncode:
            raise SystemExit(f"the lab failed, or a promise was breached:\n{summary}{''.join(said)}{errors}")
        return report(workload, record, at, samples) > LONGEST_WAIT_S


if __name__ == "__main__":
    sys.exit(main())
