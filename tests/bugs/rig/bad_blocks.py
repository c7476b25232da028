"""The ways in which one block of a file goes bad, for sweeps."""

import contextlib
import os
from pathlib import Path

from .disks import PAGE, library

KINDS = ["flipped", "zeroed", "unreadable for a while", "unreadable"]
DATABASE_FILES = ["store.db", "store.db-wal", "redo", "commits", "parity"]


def fit_bad_blocks(*nodes):
    """From their next start, a block can be unreadable at these nodes."""
    built = library("bad_blocks.c")
    for node in nodes:
        node.env |= {"LD_PRELOAD": built, "BAD_BLOCK": f"{node.dir}.bad-block"}


def blocks(node, names=DATABASE_FILES):
    """Each block of those of these files that the node's `data` has, as a name and an offset."""
    sizes = {name: (node.data / name).stat().st_size for name in names if (node.data / name).exists()}
    return [(name, at) for name, size in sizes.items() for at in range(0, size, PAGE)]


@contextlib.contextmanager
def bad_block(node, name, at, kind, rng):
    """Spoils a block, if the file still has it. Only one kind passes when this ends: the others stay until a write."""
    flag = Path(f"{node.dir}.bad-block")
    with open(node.data / name, "r+b") as file:
        found = os.pread(file.fileno(), PAGE, at)
        if found and kind == "flipped":
            place = rng.randrange(len(found))
            os.pwrite(file.fileno(), bytes([found[place] ^ 1 << rng.randrange(8)]), at + place)
        elif kind == "zeroed":
            os.pwrite(file.fileno(), bytes(len(found)), at)
        elif found:
            flag.write_text(f"{os.fstat(file.fileno()).st_ino} {at}")
    yield
    if kind == "unreadable for a while":
        flag.unlink(missing_ok=True)
