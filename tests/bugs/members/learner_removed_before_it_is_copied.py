"""A running learner is removed, and erases its copies, before any has been copied away, if the followers lag (P110,
P97).

Four members; the learner holds a copy of all of 150 waiting messages. For 3 s, the two followers' writes to their
databases are slow (0.1 s each). `member remove` of the learner is given then. Once it has returned, the member with
most of the other copies loses its disk. docs/members.md promises a move "without a spell at risk".

--control leaves the slow writes out.
"""

import os
import threading
import time

from rig.disks import compiled
from rig.group import Group
from rig.office import digest
from rig.program import must
from rig.verdict import CONTROL, run, say, within

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t count, off64_t at) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (count > 512 && !access(getenv("SLOW"), F_OK) && readlink(link, path, 511) > 0 && strstr(path, "store.db-wal"))
        usleep(100000);
    return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, from, count, at);
}
"""


def test():
    net = Group(members=4)

    def flag(member):
        return net.home / f"slow-{member.dir.name}"

    shim = compiled(SHIM)
    net.offices[1].stop()
    for member in net.members:
        net.healthy()
        member.stop()
        member.launch(LD_PRELOAD=str(shim), SLOW=str(flag(member)))
    net.healthy()
    time.sleep(2)
    rows = list(zip(net.healthy()["members"], net.members, strict=True))
    ((row, learner),) = [it for it in rows if it[0]["role"] == "learner"]
    followers = [member for it, member in rows if it["role"] == "voter"]
    bodies = (os.urandom(1_000_000) for _ in range(150))
    sent = {learner.insist("office-2", body): digest(body) for body in bodies}
    if not CONTROL:
        for member in followers:
            flag(member).touch()
        threading.Timer(3, lambda: [flag(member).unlink() for member in followers]).start()
    net.members.remove(learner)
    victim = max(net.members, key=lambda member: (member.data / "bodies").stat().st_size)
    removed = must("member", "remove", row["id"], "--dir", victim.dir)
    say(removed, "failures_to_spare:", net.listing()["failures_to_spare"])
    victim.wipe()
    within(learner.is_dead, 10)
    net.healthy()
    if lost := net.deliver(net.offices[1], sent):
        return f"`remove` returned before the copies were made, and one lost disk then lost, of {len(sent)}: {lost}"


run(test)
