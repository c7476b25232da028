"""The drop folder's "command and the office may be killed at any time" (docs/applications.md). A file waits in
`sending/`, since the outbox is full. The laptop is switched off for the weekend. Then there is room.

--control: it is off for one night.
"""

import os
import time

from rig.office import MIB
from rig.program import spawn
from rig.times import HOUR, World
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    off_for = (14 if CONTROL else 62) * HOUR
    net = World(offices=2, ago=off_for)
    laptop, hq = net.offices
    laptop.restart("outbox_mb = 64")
    hq.greet(laptop)
    hq.stop()
    drop, log = net.home / "drop", net.home / "folder.log"
    out = drop / "out" / hq.name
    out.mkdir(parents=True)

    def folder():
        return spawn(laptop.command("folder", drop), env=os.environ | laptop.env, stderr=log.open("ab"))

    def names(tray):
        return sorted(path.name for path in (drop / tray).rglob("*.bin"))

    files = [f"scan{number}.bin" for number in range(6)]
    for name in files:
        (out / name).write_bytes(os.urandom(4 * MIB))
        time.sleep(0.05)
    command = folder()
    until(lambda: " waits" in log.read_text(), 60, "no file waits")
    say(log.read_text())
    need(not names("failed"), "a file has failed already")
    command.terminate()
    command.wait()
    laptop.stop()
    net.go_on(off_for)
    hq.start()
    laptop.start()
    folder()
    got = []
    within(lambda: got.extend(hq.drain()) or len(names("sent") + names("failed")) == len(files), 90, 0.5)
    if names("sent") != files:
        why = [path.read_text().strip() for path in (drop / "failed").glob("*.why.txt")]
        return f"{names('sent')} were sent, and {names('failed')} never: {why}"


run(test)
