"""Disks that are small, damaged, slow or failing."""

import contextlib
import errno
import os
import shutil
import sqlite3
import subprocess
import tempfile
import zlib
from pathlib import Path

from .office import MIB

PAGE, TRAILER = 4096, 12


def compiled(source):
    """The path of a library for LD_PRELOAD, from C source."""
    library = Path(tempfile.mkdtemp(), "faults.so")
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source.encode(), check=True)
    return str(library)


def library(name):
    return compiled(Path(__file__).with_name(name).read_text())


def small_disk(node, mib):
    """Moves a stopped node's data to a disk of that size."""
    aside = Path(f"{node.dir}.aside")
    node.data.mkdir(exist_ok=True)
    node.data.rename(aside)
    node.data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "small", node.data], check=True)
    subprocess.run(["cp", "-a", f"{aside}/.", node.data], check=True)
    shutil.rmtree(aside)


def free_mib(node):
    return shutil.disk_usage(node.data).free // MIB


def fill(node, leave_mib):
    """Another program takes all but that much of a node's small disk."""
    with tempfile.NamedTemporaryFile(dir=node.data, prefix="filler-", delete=False) as filler:
        while True:
            try:
                return os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(node.data).free - leave_mib * MIB)
            except OSError as error:
                # A running node can take some between the look and the taking.
                if error.errno != errno.ENOSPC:
                    raise


def own_disk(office, leave_mib):
    """Restarts the office on a disk of 600 MiB, of which other files leave that much."""
    office.stop()
    small_disk(office, 600)
    fill(office, leave_mib)
    office.start()
    office.ready()


def flip(node, at, name="bodies"):
    """Changes one bit of that file. In `bodies` it does so in the next block too, which is beyond the parity."""
    with open(node.data / name, "r+b") as file:
        for place in [at, at + PAGE] if name == "bodies" else [at]:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)


@contextlib.contextmanager
def database_alone(path):
    """Opens a stopped node's `store.db`, which then has every page's only copy: its logs are copied in and emptied."""
    with contextlib.closing(sqlite3.connect(path)) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        if (redo := path.with_name("redo")).exists():
            redo.write_bytes(bytes(PAGE))
        yield db


def root_page(node, tree):
    """Where a table or an index begins in a stopped node's `store.db`, into which this copies the log."""
    with database_alone(node.data / "store.db") as db:
        (root,) = db.execute("SELECT rootpage FROM sqlite_master WHERE name = ?", [tree]).fetchone()
        return (root - 1) * db.execute("PRAGMA page_size").fetchone()[0]


def lose_parity(node):
    """What then goes bad in a stopped office's `store.db` cannot be mended, as if many pages had."""
    (node.data / "parity").unlink(missing_ok=True)


def seal_page(data, at):
    """Gives the page of `store.db` that begins there a good checksum, as if a bug had written it."""
    Path(data, "parity").unlink(missing_ok=True)  # It would have been of that page.
    with open(Path(data, "store.db"), "r+b") as file:
        key, page = (os.pread(file.fileno(), count, start) for count, start in [(4, 68), (PAGE - TRAILER, at)])
        if any(key):  # Earlier versions have no checksums.
            checksum = zlib.crc32((at // PAGE + 1).to_bytes(4, "big") + page, int.from_bytes(key, "big"))
            os.pwrite(file.fileno(), checksum.to_bytes(4, "big"), at + PAGE - TRAILER)


def change_sealed(data, sql):
    """Changes the database in a stopped office's `data`, and seals the pages that this writes."""
    path = Path(data, "store.db")
    with database_alone(path) as db, db:
        before = path.read_bytes()
        db.execute(sql)
    after = path.read_bytes()
    for at in range(0, len(after), PAGE):
        if after[at : at + PAGE] != before[at : at + PAGE]:
            seal_page(data, at)


def change_database(node, sql):
    change_sealed(node.data, sql)


def write_database(node, at, content):
    with open(node.data / "store.db", "r+b") as file:
        os.pwrite(file.fileno(), content, at)


def zero_database(node, at, count):
    write_database(node, at, bytes(count))


def bad_sector(node, at, file="bodies"):
    """The environment to start the node in, and the file whose presence makes that sector unreadable.
    In `bodies` so is the next, which is beyond the parity."""
    flag, path = Path(f"{node.dir}.bad"), (node.data / file).resolve()
    return {
        "LD_PRELOAD": library("bad_sector.c"),
        "BAD_FILE": str(path),
        "BAD_AT": str(at),
        "BAD_BYTES": str(2 * PAGE if file == "bodies" else PAGE),
        "BAD_FLAG": str(flag),
    }, flag


def fit_switches(*nodes):
    """From their next start, these nodes meet the faults of switches.c that `switch` turns on."""
    built = library("switches.c")
    for node in nodes:
        node.env |= {"LD_PRELOAD": built, "SWITCHES": str(node.dir)}


def switch(node, fault, is_on=True):
    flag = Path(f"{node.dir}.{fault}")
    if is_on:
        flag.touch()
    else:
        flag.unlink(missing_ok=True)


def faulty(folder, **faults):
    """The environment for a process that is to meet the faults of faults.c under that folder."""
    chosen = {f"FAULT_{name.upper()}": str(value) for name, value in faults.items()}
    return {"LD_PRELOAD": library("faults.c"), "FAULT_DIR": str(folder)} | chosen


def copy_folder(source, copy):
    """`copytree` fails on the `api.sock` of an office that runs or was killed."""
    return shutil.copytree(source, copy, ignore=shutil.ignore_patterns("api.sock"))


def snapshot(node):
    """A copy of the data of a node that is stopped or paused."""
    copy = Path(f"{node.dir}.old")
    subprocess.run(["cp", "-a", node.data, copy], check=True)
    return copy


def roll_back(node, copy):
    """Keeps the files' inodes, as a disk's snapshot does."""
    for path in list(node.data.rglob("*")):
        if path.is_file() and not (copy / path.relative_to(node.data)).exists():
            path.unlink()
    subprocess.run(["cp", "-a", f"{copy}/.", node.data], check=True)


def written_by(node, action):
    """What `action` gives, and the first and the last place in `bodies` that it wrote, before the parity."""
    path = node.data / "bodies"
    before, result, after = path.read_bytes(), action(), path.read_bytes()
    before = before.ljust(len(after), b"\0")
    places = [
        at
        for at in range(0, len(after), 64)
        if before[at : at + 64] != after[at : at + 64] and any(after[at : at + 64])
    ]
    return result, places[0], places[-1] - PAGE


@contextlib.contextmanager
def filled_for_a_while(node, leave_mib):
    before = set(node.data.glob("filler-*"))
    fill(node, leave_mib)
    yield
    for filler in set(node.data.glob("filler-*")) - before:
        filler.unlink()


def lossy_sync(node):
    """The environment to start the node in, and the file that makes one sync of `store.db` fail and lose its writes."""
    flag = Path(f"{node.dir}.fail")
    return {"LD_PRELOAD": library("lossy_sync.c"), "FAIL_IF": str(flag)}, flag


def logged_pages(node):
    """Where the latest copy of each page begins in `store.db-wal`, by the page's number."""
    log, header = (node.data / "store.db-wal").read_bytes(), 24
    frames = range(32, len(log) - header - PAGE + 1, header + PAGE)
    current = (at for at in frames if log[at + 8 : at + 16] == log[16:24])
    return {int.from_bytes(log[at : at + 4], "big"): at + header for at in current}
