"""docs/operations.md, of `backup`: "If anything is damaged, it writes the rest and exits 1." And "a backup leaves out
... `token-*.toml`".

Trigger: the sector of one scoped token's file cannot be read. The mail must still be backed up. --control: it can.
"""

from rig.disks import compiled
from rig.network import Network
from rig.verdict import CONTROL, run

UNREADABLE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int fd, void *into, size_t count) {
    struct stat it, bad;
    if (!fstat(fd, &it) && !stat(getenv("BAD_FILE"), &bad) && it.st_dev == bad.st_dev && it.st_ino == bad.st_ino)
        return errno = EIO, -1;
    return syscall(SYS_read, fd, into, count);
}
"""


def test():
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    a.scoped("prometheus", "--can", "metrics")
    b.stop()
    a.insist(b, b"queued mail")
    if not CONTROL:
        a.env = {"LD_PRELOAD": compiled(UNREADABLE), "BAD_FILE": str(a.dir / "token-prometheus.toml")}
    a.restart()
    backup = a.cli("backup", "--out", net.home / "backup", show=True)
    if not (net.home / "backup").exists():
        return f"no backup is written: {backup.err}"


run(test)
