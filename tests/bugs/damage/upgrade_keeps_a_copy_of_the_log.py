"""A start of 0.7 is killed while it copies `store.db-wal`, and the office is upgraded. No file may keep that copy,
whose rows nothing would ever erase, and which the key of that day opens also after `key adopt`.

--control: 0.7 starts once more before the upgrade.
"""

from rig.disks import PAGE, faulty
from rig.network import Network
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, until


def test():
    old = release("0.7")
    net = Network(2, 48, program=old)
    net.ready()
    office, away = net.offices
    office.insist(away, b"note")
    net.down()
    office.launch(old, **faulty(office.data, only=f"sync {office.data}/store.db-wal.new", at=1, kind="kill"))
    until(office.is_dead, 60, "it made no copy of its log")
    start = (office.data / "store.db-wal.new").read_bytes()[:PAGE]
    need(any(start), "the copy is empty")
    if CONTROL:
        office.start(old)
        office.stop()
    net.relays[0].launch(PROGRAM)
    office.start()
    if kept := [file.name for file in office.data.iterdir() if file.is_file() and start in file.read_bytes()]:
        return f"the former log is still in {kept}"


run(test)
