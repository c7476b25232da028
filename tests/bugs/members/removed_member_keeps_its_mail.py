"""A member's `data` is a volume of its own, so it has root's `lost+found`. `member remove` says that the member erases
its mail. The member stops at that folder and erases nothing that is listed after it, at this start and at every
later one.

The member runs as a service's user. --control: there is no `lost+found`.
"""

import os
import shutil

from rig.network import Network
from rig.program import PROGRAM, must, spawn
from rig.verdict import CONTROL, run, until

SERVICE = 65534


def test():
    net = Network(offices=2, members=3)
    hub, other = net.offices
    first, second, third = hub.members
    third.stop()
    data, copy = third.data, shutil.copy(PROGRAM, net.home)
    for path in [third.dir, *third.dir.rglob("*")]:
        os.chown(path, SERVICE, SERVICE)

    def start():
        log = third.log.open("ab")
        return spawn([copy, "office", "--dir", "."], cwd=third.dir, user=SERVICE, group=SERVICE, stdout=log, stderr=log)

    process = start()
    until(third.serves, 30, "the member does not serve")
    for _ in range(30):
        third.send(other, os.urandom(20000))
    if not CONTROL:
        # A tmpfs lists by age, one way or the other. ext4 lists by a hash of the name.
        (data / "lost+found").mkdir(0o700)
        for name in os.listdir(data) if os.listdir(data)[0] != "lost+found" else ():
            if name != "lost+found":
                (data / name).rename(third.dir / "moved")
                (third.dir / "moved").rename(data / name)
    print(must("member", "remove", 3, "--dir", first.dir))
    for _ in range(2):
        until(lambda: process.poll() is not None, 30, "the removed member did not exit")
        print(third.last_words())
        left = {
            it.name: size
            for it in data.rglob("*")
            if it.is_file() and (size := len(it.read_bytes().replace(b"\0", b"")))
        }
        if not left:
            return None
        process = start()
    return f"the removed member has exited twice, and still holds these bytes: {left}"


run(test)
