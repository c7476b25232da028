"""All members lose power, and start before their storage is back, as on shared storage: no file of `data` can be read,
or the database's cannot. Those starts may fail. Once it is back, the office must have all that it accepted.

--control: no read fails.
"""

import os
import signal
from pathlib import Path

from rig.disks import compiled
from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, need, run, within

# While the link $OUTAGE exists, every read fails of a file whose path has that link's text.
OUTAGE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(int fd) {
    char link[64], path[512] = {0}, text[64] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(getenv("OUTAGE"), text, sizeof text - 1) > 0 && readlink(link, path, sizeof path - 1) > 0
        && strstr(path, text);
}
ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    return fails(fd) ? (errno = EIO, -1) : syscall(SYS_pread64, fd, into, count, at);
}
ssize_t read(int fd, void *into, size_t count) {
    return fails(fd) ? (errno = EIO, -1) : syscall(SYS_read, fd, into, count);
}
"""


def test():
    hub, away = Network(offices=2, relays=48, members=3).offices
    members, library, accepted = hub.members, compiled(OUTAGE), []
    away.stop()
    for it in members:
        it.stop()
    disks = [Disk(it.dir) for it in members]
    for it, disk in zip(members, disks, strict=True):
        it.env = disk.env()
        it.env |= {"LD_PRELOAD": f"{it.env['LD_PRELOAD']} {library}", "OUTAGE": f"{it.dir}.outage"}

    def all_serve():
        for it in filter(lambda it: it.is_dead(), members):
            it.launch()
        return all(it.serves() for it in members)

    need(within(all_serve, 60, 0.3), "the members do not serve")
    for files in ["/data/store.db", "/data/"]:
        hub.ready()
        accepted += [hub.insist(away, os.urandom(100)) for _ in range(300)]
        for it in members:
            it.signal(signal.SIGKILL)
        for it, disk in zip(members, disks, strict=True):
            it.kill()
            disk.cut(names=True)
            it.lose_memory()
            CONTROL or Path(it.env["OUTAGE"]).symlink_to(files)
        within(all_serve, 4, 0.5)
        for it in members:
            Path(it.env["OUTAGE"]).unlink(missing_ok=True)
        if not within(all_serve, 90, 0.3):
            return f"after an outage of {files} the office stays down: {hub.last_words()}"
        if lost := sum(hub.state(id) in ("", "failed") for id in accepted):
            return f"after an outage of {files}, {lost} of {len(accepted)} accepted messages are gone"


run(test)
