"""A commit's sync fails, and the first page reads wrong while SQLite rolls that commit back. Both faults then pass.
The office must go on, and nothing of the failed commit may be left in it.

--control: the first page reads right.
"""

import contextlib
import os
from pathlib import Path

from rig.disks import compiled
from rig.keeping import starts
from rig.network import Network
from rig.verdict import CONTROL, SetUpFailed, need, run, within

# While the file $FLAG exists the logs' syncs fail. After one has, and if $GARBLES is 1, page 1 reads with a wrong bit.
FAULT = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_failed;
static int is(int fd, const char *name) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return !access(getenv("FLAG"), F_OK) && readlink(link, path, 511) > 0
        && strrchr(path, '/') && !strcmp(strrchr(path, '/') + 1, name);
}
static int flush(long call, int fd) {
    return is(fd, "redo") || is(fd, "store.db-wal") ? (has_failed = 1, errno = EIO, -1) : syscall(call, fd);
}
int fsync(int fd) { return flush(SYS_fsync, fd); }
int fdatasync(int fd) { return flush(SYS_fdatasync, fd); }
ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    ssize_t len = syscall(SYS_pread64, fd, into, count, at);
    if (has_failed && *getenv("GARBLES") == '1' && (is(fd, "store.db") && !at && len == 4096
        || is(fd, "store.db-wal") && len == 4120 && !memcmp(into, "\0\0\0\1", 4))) ((char *)into)[2000] ^= 1;
    return len;
}
"""


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    b.stop()
    a.stop()
    flag = Path(f"{a.dir}.flag")
    a.start(LD_PRELOAD=compiled(FAULT), FLAG=str(flag), GARBLES=str(int(not CONTROL)))
    sent, accepted = [a.insist(b, os.urandom(100)) for _ in range(5)], None
    flag.touch()
    # So many make the database grow, which changes its first page.
    with contextlib.suppress(SetUpFailed):
        accepted = a.batch(b, [({}, b"failed")] * 60)
    flag.unlink()
    need(not accepted, "the batch was accepted")
    need(CONTROL or a.said("the database has a bad page"), "the rollback met no bad page")
    for _ in range(12):
        if not (id := within(lambda: a.try_send(b, os.urandom(100)), 20, 0.3)):
            return f"after the faults it accepts nothing: {a.last_words()}"
        sent.append(id)
    a.kill()
    if not starts(a):
        return f"it does not start: {a.last_words()}"
    if sorted(it["id"] for it in a.get("/v1/messages?limit=1000")["messages"]) != sorted(sent):
        return "its mail is not what it has accepted"


run(test)
