#!/usr/bin/env python3
"""Runs the production binary over real packets on bad links. It needs root, for network namespaces of its own."""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from scenarios import QUICK, SCENARIOS
from world import World


def play(name: str, options: argparse.Namespace) -> bool:
    os.chdir(options.out)
    is_met = True
    world = World(options.binary, options.jammer, options.out, options.relays, options.congestion_control)
    for what, value, limit in SCENARIOS[name](world):
        print(f"{name}: {what}: {value:.2f} (under {limit:g}){'' if value < limit else ' FAILED'}", flush=True)
        is_met &= value < limit
    return is_met


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"of {', '.join(SCENARIOS)} (default: the quick ones)")
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--jammer", type=Path, help="the lab's jamming_relay (default: in examples/ beside the binary)")
    parser.add_argument("--congestion-control", help="TCP's, at both ends (default: the system's)")
    parser.add_argument("--relays", type=int, default=240, help="a multiple of 12, from 72")
    parser.add_argument("--out", type=Path, help="keep the nodes' folders and logs here")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.scenarios) - set(SCENARIOS):
        parser.error(f"no scenario is called {', '.join(unknown)}")
    if options.inside:
        return not play(options.scenarios[0], options)
    failures, jammer = 0, options.jammer or options.binary.parent / "examples/jamming_relay"
    for name in options.scenarios or QUICK:
        with tempfile.TemporaryDirectory() as scratch:
            out = Path(options.out or scratch).resolve() / name
            out.mkdir(parents=True)
            unshare = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
            own = [f"--binary={options.binary.resolve()}", f"--out={out}", f"--relays={options.relays}"]
            own += [f"--jammer={jammer.resolve()}", f"--congestion-control={options.congestion_control or ''}"]
            command = [*unshare, sys.executable, __file__, "--inside", name, *own]
            failures += subprocess.run(command, env={"PATH": os.environ["PATH"]}).returncode != 0
    return failures


if __name__ == "__main__":
    sys.exit(main())
