"""Reads of `store.db-wal` fail in bursts, and then for longer than a bad sector is given, while all other files can be
read. The office must not call its store damaged, and must deliver all that it accepted.

--control: nothing fails.
"""

import os
import time
from pathlib import Path

from rig.disks import compiled
from rig.network import Network
from rig.verdict import CONTROL, need, run

# While the file $BURSTS exists, 50 of each 57 reads fail. While $OUTAGE does, all do.
BURSTS = r"""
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
    int fails = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store.db-wal")
        && (!access(getenv("OUTAGE"), F_OK) || !access(getenv("BURSTS"), F_OK) && reads++ % 57 < 50);
    return fails ? (errno = EIO, -1) : syscall(SYS_pread64, fd, into, count, at);
}
"""
PATIENCE_S = 12


def test():
    net = Network(2)
    net.ready()
    a, b = net.offices
    b.stop()
    flags = {name: Path(f"{a.dir}.{name}") for name in ["BURSTS", "OUTAGE"]}
    a.env |= {"LD_PRELOAD": compiled(BURSTS)} | {name: str(flag) for name, flag in flags.items()}
    a.restart()
    accepted, answers = {a.try_send(b, os.urandom(100)) for _ in range(30)}, []
    for flag in flags.values():
        CONTROL or flag.touch()
        end = time.monotonic() + PATIENCE_S
        while time.monotonic() < end:
            accepted.add(a.try_send(b, os.urandom(100)))
            answers.append(a.call("GET", "/v1/messages?limit=50")[1])
            time.sleep(0.1)
        flag.unlink(missing_ok=True)
    accepted.discard(None)
    need(len(accepted) >= 30, "it accepted too little")
    if any(b'"corrupt"' in answer for answer in answers) or "the database has a bad page" in a.logged():
        return "errors that passed were called damage"
    b.start()
    if lost := accepted - {id for id, _ in b.take(len(accepted), 90)}:
        return f"accepted mail did not arrive: {lost}"


run(test)
