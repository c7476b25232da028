"""`recv --follow --out --json` saves and collects mail but never reports it, if the collect's answer is lost."""

import json
import signal
import subprocess
import time

from rig.disks import compiled
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until

# A slow disk: while the file SLOW exists, each sync takes a second longer.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slow(long call, int fd) { int r = syscall(call, fd); if (!access(getenv("SLOW"), F_OK)) sleep(1); return r; }
int fsync(int fd) { return slow(SYS_fsync, fd); }
int fdatasync(int fd) { return slow(SYS_fdatasync, fd); }
"""


def test():
    net = Network()
    net.ready()
    sender, office, _ = net.offices
    out, report, flag = (net.home / name for name in ("out", "report", "slow"))
    library = compiled(SLOW_DISK)
    office.stop()
    office.start(LD_PRELOAD=library, SLOW=str(flag))
    recv = spawn(
        office.command("recv", "--follow", "--json", "--out", out), stdout=open(report, "wb"), stderr=subprocess.PIPE
    )

    def printed():
        return {json.loads(line)["id"] for line in report.read_text().split("\n")[:-1]}

    sender.send(office, b"first")
    until(printed, 30, "recv does not run")
    time.sleep(1)
    flag.touch()
    order = sender.send(office, b"200 tents", "&filename=order.txt&subject=Order")
    until((out / "order.txt").exists, 30, "not saved")
    time.sleep(5 if CONTROL else 0.4)  # its collect is now waiting for the disk
    office.stop(signal.SIGKILL)
    flag.unlink()
    office.start()
    later = sender.send(office, b"later")
    until(lambda: later in printed(), 30, "recv did not go on")
    until(lambda: sender.state(order) == "collected", 30, "not collected")
    recv.terminate()
    print("printed:", sorted(printed()), "stderr:", recv.stderr.read())
    if order not in printed():
        return f"{order} is collected, and recv went on, but it never printed that message's path, sender or marks"


run(test)
