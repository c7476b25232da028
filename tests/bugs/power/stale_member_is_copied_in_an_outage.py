"""One member is away for longer than the others keep their log. All then start while the other two cannot read their
databases. Once they can, the office must have all that it accepted: no disk has lost a byte.

--control: no read fails.
"""

import os
import time
from pathlib import Path

from rig.disks import compiled, filled_for_a_while, small_disk
from rig.group import Group
from rig.verdict import CONTROL, need, run, until, within

# While the file $OUTAGE exists, every read of the database fails.
OUTAGE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!access(getenv("OUTAGE"), F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/store.db"))
        return errno = EIO, -1;
    return syscall(SYS_pread64, fd, into, count, at);
}
"""


def test():
    net = Group()
    (*current, stale), away, outage = net.members, net.offices[1], Path("outage").absolute()
    away.stop()
    for it in net.members:
        it.stop()
    for it in current:
        small_disk(it, 1024)
        it.env |= {"LD_PRELOAD": compiled(OUTAGE), "OUTAGE": str(outage)}

    def all_serve():
        for it in filter(lambda it: it.is_dead(), net.members):
            it.launch()
        return all(it.serves() for it in net.members)

    until(all_serve, 60, "the members do not serve", 0.3)
    stale.stop()
    # One at a time, since sends that come together share an entry of the log.
    accepted = {current[0].insist(away, os.urandom(100)) for _ in range(600)}
    need(accepted <= net.states().keys(), "the office does not list its mail")
    # A restart keeps 16,384 entries for a member that is away. Little free disk makes that 256, and the script short.
    with filled_for_a_while(current[0], 16), filled_for_a_while(current[1], 16):
        until(lambda: all(any(it.data.rglob("*.archive")) for it in current), 30, "all of the log is still in memory")
        time.sleep(2)  # The log's new start is synced after the archive's file.
    for it in current:
        it.stop()

    CONTROL or outage.touch()
    within(all_serve, 15, 0.5)
    outage.unlink(missing_ok=True)
    if not within(all_serve, 90, 0.3):
        return f"after the outage the office stays down: {current[0].last_words()}"
    if lost := accepted - net.states().keys():
        return f"{len(lost)} of {len(accepted)} accepted messages are gone"


run(test)
