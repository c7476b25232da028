"""The power fails while a start writes `redo` anew, so `store.db-wal` has the only copy of the last commits. It fails
again in the next start, and tears a block of that file if the start was writing it. No accepted mail may be lost.

--control: no block is torn.
"""

import os

from rig.disks import PAGE
from rig.keeping import starts
from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(2, 48)
    net.ready()
    office, away = net.offices
    away.stop()
    office.restart()
    id = office.insist(away, b"note")
    office.kill()
    disk, wal = Disk(office.dir), office.data / "store.db-wal"
    try:
        os.close(os.open(wal, os.O_DIRECT))
    except OSError:
        return None  # Such a file system cannot show what its disk has, so a start must write all of it.

    def start_until_it_syncs_redo():
        office.launch(**disk.env(only=f"sync {office.data}/redo", at=1, kind="kill"))
        until(office.is_dead, 60, "the start did not sync `redo`")

    start_until_it_syncs_redo()
    disk.cut(content=lambda name, synced, written: written[:PAGE] + synced[PAGE:] if name == "redo" else synced)
    os.utime(wal, (0, 0))
    start_until_it_syncs_redo()
    was_written = wal.stat().st_mtime > 0
    disk.cut()
    need(wal.stat().st_size > 3 * PAGE, "the WAL is short")
    if was_written and not CONTROL:
        with open(wal, "r+b") as file:
            os.pwrite(file.fileno(), bytes(PAGE), 2 * PAGE)
    if not starts(office):
        return f"it does not start: {office.last_words()}"
    if office.state(id) in ("", "failed"):
        return "the message is gone"


run(test)
