"""Each sync of an office's disk takes 5 s. Its only `recv --exec` has a command that takes 10 s and exits 0.

--control: the disk stays fast.
"""

import os
from pathlib import Path

from rig.disks import compiled
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until

SLOW_SYNC = """#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) { return sleep(access(getenv("SLOW_IF"), F_OK) ? 0 : 5), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return fsync(fd); }
"""


def test():
    net = Network(offices=2, relays=48)
    a, b = net.offices
    os.chdir(net.home)
    b.ready()
    b.stop()
    b.start(LD_PRELOAD=compiled(SLOW_SYNC), SLOW_IF=str(net.home / "slow"))
    b.greet(a)
    a.await_state(a.send(b, b"stock: 7"), "delivered")
    if not CONTROL:
        Path("slow").touch()
    with open("said", "w") as log:
        spawn(b.command("recv", "--follow", "--exec", "sleep 10; touch done"), stderr=log)

    def kills():
        return Path("said").read_text().count("the command was stopped")

    until(lambda: Path("done").exists() or kills() >= 3, 240, "the command neither ends nor is killed")
    if not Path("done").exists():
        return "a sound command was killed 3 times, and has never ended"


run(test)
