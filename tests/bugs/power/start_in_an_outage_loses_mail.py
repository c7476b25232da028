"""`redo` and `commits` are sound, but cannot be read during one start. That start may fail. No accepted mail may be
lost, whether the power failed before that start or fails after it.

--control: no read fails.
"""

import os
from pathlib import Path

from rig.disks import PAGE, compiled, logged_pages
from rig.keeping import starts
from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, run, until

# While the file $OUTAGE exists, all but the first $GOOD_READS reads of those two files fail.
OUTAGE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    static long reads;
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int fails = !access(getenv("OUTAGE"), F_OK) && readlink(link, path, sizeof path - 1) > 0
        && (strstr(path, "/data/redo") || strstr(path, "/data/commits")) && ++reads > atol(getenv("GOOD_READS"));
    return fails ? (errno = EIO, -1) : syscall(SYS_pread64, fd, into, count, at);
}
"""


def what_is_lost(office, away, is_cut_first):
    office.stop()
    disk, flag = Disk(office.dir), Path(f"{office.dir}.outage")
    office.env = disk.env()
    office.start()
    sent = [office.insist(away, os.urandom(100)) for _ in range(40)]

    def has_short_wal():
        """The next few commits are then in the logs alone."""
        sent.append(office.insist(away, os.urandom(100)))
        return max(logged_pages(office).values(), default=0) < 16 * PAGE

    until(has_short_wal, 60, "the WAL never begins afresh", 0)
    office.kill()
    if is_cut_first:
        disk.cut()
    # After a cut, the errors begin once it has found its place in both files.
    good_reads = (office.data / "redo").stat().st_size // PAGE + 2 if is_cut_first else 0
    libraries = f"{office.env['LD_PRELOAD']} {compiled(OUTAGE)}"
    office.env |= {"LD_PRELOAD": libraries, "OUTAGE": str(flag), "GOOD_READS": str(good_reads)}
    CONTROL or flag.touch()
    serves = starts(office)
    flag.unlink(missing_ok=True)
    if serves:
        sent += [office.insist(away, os.urandom(100)) for _ in range(3)]
    office.kill()
    if not is_cut_first:
        disk.cut()
    if not starts(office):
        return f"it no longer starts: {office.last_words()}"
    if lost := sum(office.state(id) in ("", "failed") for id in sent):
        return f"{lost} accepted messages are gone"


def test():
    net = Network(3, 48)
    net.ready()
    away, *offices = net.offices
    away.stop()
    lost = {
        when: what_is_lost(it, away, when == "before") for it, when in zip(offices, ["before", "after"], strict=True)
    }
    return "; ".join(f"with a cut {when}, {words}" for when, words in lost.items() if words)


run(test)
