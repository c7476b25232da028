#!/usr/bin/env python3
"""Times each client package beside the bare API from the same language, on a local network."""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE / "../../tests"))
from harness import install_clients, local_network  # noqa: E402


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=HERE / "../../target/release/splitmesh")
    parser.add_argument("--notes", type=int, default=20_000, help="rounded down to thousands")
    parser.add_argument("--sizes", type=int, nargs="+", default=[200, 4096], help="of notes, in bytes")
    parser.add_argument("--file-mb", type=int, default=300)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        install_clients(scratch := Path(name))
        shutil.copy(HERE / "rates.js", scratch / "rates.mjs")
        with (scratch / "file").open("wb") as file:
            file.truncate(args.file_mb << 20)
        with local_network(args.binary.resolve(), scratch / "net", offices=2, relays=60) as nodes:
            here, there = nodes["offices"]
            job = {"here": here, "there": there, "notes": args.notes // 1000 * 1000, "sizes": args.sizes}
            for language, *command in (
                ("Python", sys.executable, HERE / "rates.py"),
                ("JavaScript", "node", "rates.mjs"),
            ):
                print(language, flush=True)
                subprocess.run([*command, json.dumps(job)], cwd=scratch, check=True)


if __name__ == "__main__":
    main()
