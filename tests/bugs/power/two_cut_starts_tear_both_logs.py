"""The power fails in several starts in a row, as they sync `redo` and `store.db-wal`, on a file system without direct
reads. Each cut tears every block that the start had written in that file. No accepted mail may be lost.

--control: no block is torn.
"""

from pathlib import Path

from rig.disks import PAGE, compiled
from rig.keeping import starts
from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, run, until

# Direct reads fail as they do there, and each write is listed in the file $WRITES.
NO_DIRECT_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
    __builtin_va_list rest;
    __builtin_va_start(rest, flags);
    int mode = __builtin_va_arg(rest, int), (*next)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    return flags & O_DIRECT ? (errno = EINVAL, -1) : next(path, flags, mode);
}
ssize_t pwrite64(int fd, const void *from, size_t count, off64_t at) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    FILE *list = readlink(link, path, sizeof path - 1) > 0 ? fopen(getenv("WRITES"), "a") : NULL;
    if (list) fprintf(list, "%ld %zu %s\n", (long)at, count, path), fclose(list);
    ssize_t (*next)(int, const void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pwrite64");
    return next(fd, from, count, at);
}
"""


def test():
    net = Network(2, 48)
    net.ready()
    office, away = net.offices
    away.stop()
    office.restart()
    id = office.insist(away, b"note")
    office.kill()
    disk, writes = Disk(office.dir), Path(f"{office.dir}.writes")
    for torn_log, nth in [("redo", 1), ("store.db-wal", 2), ("store.db-wal", 1)]:
        env = disk.env(only=f"sync {office.data}/{torn_log}", at=nth, kind="kill")
        env |= {"LD_PRELOAD": f"{compiled(NO_DIRECT_READS)} {env['LD_PRELOAD']}", "WRITES": str(writes)}
        writes.write_text("")
        office.launch(**env)
        until(lambda: office.is_dead() or office.serves(), 60, "it neither serves nor exits")
        was_cut_off = office.is_dead()
        was_cut_off or office.kill()
        disk.cut()
        for at, count, path in (line.split(" ", 2) for line in writes.read_text().splitlines()):
            if Path(path).name == torn_log and was_cut_off and not CONTROL:
                with open(path, "r+b") as file:
                    file.seek(int(at) // PAGE * PAGE)
                    file.write(bytes(-(-int(count) // PAGE) * PAGE))
        disk.sync_all()
    if not starts(office):
        return f"it does not start: {office.last_words()}"
    if office.state(id) in ("", "failed"):
        return "the message is gone"


run(test)
