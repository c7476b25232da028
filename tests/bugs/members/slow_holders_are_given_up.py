"""docs/members.md: "Any member answers any request", and the office "goes on" if a disk is slow.

Five members share a busy volume, on which each read of `bodies` takes 100 ms. Each must still give the whole inbox.

--control: reads take 10 ms.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from rig.disks import compiled
from rig.verdict import CONTROL, run, until
from rig.zones import await_spread, marked_group

COUNT = 500
SLOW = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
    char link[40], path[400] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (!access(getenv("SLOW_WHILE"), F_OK) && readlink(link, path, 399) > 0 && strstr(path, "/bodies"))
        usleep(1000 * atoi(getenv("READ_MS")));
    return ((__typeof__(&pread64))dlsym(RTLD_NEXT, "pread64"))(fd, to, n, at);
}
"""


def fit_slow_disks(net):
    env = {"LD_PRELOAD": compiled(SLOW), "SLOW_WHILE": str(net.home / "slow"), "READ_MS": "10" if CONTROL else "100"}
    for member in net.members:
        member.env |= env


def read(member):
    status, answer = member.call("GET", "/v1/inbox/bodies?limit=1000", timeout=120)
    return status, answer.count(b'"redelivered"')


def test():
    net = marked_group(5, prepare=fit_slow_disks)
    net.healthy(spare=2)
    await_spread(net)
    hub, field = net.offices
    field.batch(hub, [({}, os.urandom(500)) for _ in range(COUNT)])
    until(lambda: len(hub.inbox("?limit=1000")) == COUNT, 90, "the notes do not arrive")
    (net.home / "slow").touch()
    answers = list(ThreadPoolExecutor(5).map(read, net.members))
    if set(answers) != {(200, COUNT)}:
        return f"members cannot hand over the inbox of {COUNT} notes. Each one's status and count: {answers}"


run(test)
