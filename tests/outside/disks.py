"""What can be seen on an office's disk with no key, and small disks to fill."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from clients import CANARY
from processes import Node

TELLTALES = (CANARY.encode(), b"payroll", b"office-")
# These hold no bodies or keys.
BOOKKEEPING = (
    "store.db*",
    "redo",
    "parity",
    "versions",
    "commits",
    "first",
    "traffic.json",
    "tokens-in-use",
    "group/*.log",
)


def contents(path: Path) -> Iterator[tuple[Path, bytes]]:
    for file in [path, *path.rglob("*")]:
        with suppress(FileNotFoundError, IsADirectoryError):
            yield file, file.read_bytes()


def has_plain_text(path: Path) -> bool:
    return any(word in held for _, held in contents(path) for word in TELLTALES)


def residue(data: Path) -> list[str]:
    """Content is encrypted, so anything but zeros outside the bookkeeping may be some."""
    sizes = {file: len(held) - held.count(0) for file, held in contents(data) if not any(map(file.match, BOOKKEEPING))}
    return [f"{size} bytes in {file.relative_to(data)}" for file, size in sizes.items() if size]


@contextmanager
def small_disk(path: Path, mib: int) -> Iterator[None]:
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "outside-check", path], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def move_to_small_disk(node: Node, mib: int, stack: ExitStack) -> None:
    node.stop(signal.SIGTERM)
    (disk := node.home / f"{node.name}.disk").mkdir()
    stack.enter_context(small_disk(disk, mib))
    stack.callback(node.stop)
    node.folder = Path(shutil.move(node.folder, disk))
    node.start()


@contextmanager
def filled(disk: Path, spare: int) -> Iterator[None]:
    filler = disk / "filler"
    with filler.open("wb") as file:
        size, step = 0, 64 << 20
        while step:
            try:
                os.posix_fallocate(file.fileno(), size, step)
                size += step
            except OSError:
                step //= 4
        file.truncate(max(size - spare, 0))
    try:
        yield
    finally:
        filler.unlink()
