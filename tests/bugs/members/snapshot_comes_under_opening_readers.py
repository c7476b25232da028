"""A new member's main thread is slow to open its database, so its first snapshot comes while it opens its readers. It
must serve, with no error. --control: it is not slow.
"""

from rig.disks import compiled
from rig.group import Group
from rig.verdict import CONTROL, run, within

SLOW_OPEN = r"""
#define _GNU_SOURCE
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    size_t len = strlen(path);
    if (gettid() == getpid() && len > 7 && !strcmp(path + len - 7, ".db-wal")) usleep(150000);
    return syscall(SYS_openat, -100, path, flags, mode);
}
int open(const char *path, int flags, int mode) { return open64(path, flags, mode); }
"""


def test():
    net = Group(members=2)
    net.healthy(spare=0)
    new = net.add(start=False)
    if not CONTROL:
        new.env = {"LD_PRELOAD": compiled(SLOW_OPEN)}
    new.launch()
    if not within(lambda: new.is_dead() or new.serves(), 120) or new.is_dead() or new.said("damaged"):
        return f"the new member fails under its snapshot: {new.last_words()}"


run(test)
