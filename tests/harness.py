"""A local network from `splitmesh up`, for the Python checks here and the benchmarks in bench/."""

import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

START_S = 180


@contextmanager
def local_network(binary: str | Path, folder: Path, **sizes: int) -> Iterator[dict[str, Any]]:
    """Yields `nodes.json`. Each of `sizes` is an option of `up`, whose output goes to `up.log` beside the folder."""
    listing, log = folder / "nodes.json", folder.with_name("up.log")
    command = [binary, "up", "--dir", folder, *(f"--{option}={size}" for option, size in sizes.items())]
    with log.open("wb") as output, subprocess.Popen(command, stdout=output, stderr=output) as up:
        try:
            give_up = time.monotonic() + START_S
            while not listing.exists():
                if up.poll() is not None or time.monotonic() > give_up:
                    raise RuntimeError(f"the network did not start:\n{log.read_text()}")
                time.sleep(0.002)
            yield json.loads(listing.read_text())
        finally:
            up.terminate()


def change_setting(folder: Path, name: str, value: int | str | None, file: str = "settings.toml") -> None:
    """Takes effect at the node's next start. `None` removes it."""
    path = folder / file
    others = re.sub(rf"(?m)^{name}\b.*\n", "", path.read_text())
    path.write_text(others if value is None else f"{name} = {json.dumps(value)}\n{others}")


def install_clients(folder: Path) -> None:
    """Programs that this one starts then find the Python package, and those in that folder the JavaScript one."""
    clients = Path(__file__).resolve().parent.parent / "clients"
    pip = [sys.executable, "-m", "pip", "install", "-q", "--disable-pip-version-check", "--root-user-action=ignore"]
    subprocess.run([*pip, "--target", folder / "packages", clients / "python"], check=True)
    os.environ["PYTHONPATH"] = str(folder / "packages")
    packed = subprocess.check_output(["npm", "pack", "--silent", clients / "javascript"], cwd=folder, text=True).strip()
    subprocess.run(["npm", "install", "--silent", "--no-audit", "--prefix", folder, folder / packed], check=True)
