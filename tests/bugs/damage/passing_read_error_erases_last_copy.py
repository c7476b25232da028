"""One read that fails once makes a member strike and erase the last good copy of a body (P125, P97).

Ten messages wait for an office that is off. Member 3's machine is lost, and is replaced. One read of `bodies` at
member 1 fails with EIO, once; the bytes on the disk are sound, and the next read would give them.

--control leaves the read error out.
"""

import os
import shutil
import time

from rig.disks import compiled
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, need, run, say, until

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (count > 30000 && readlink(link, path, 511) > 0 && strstr(path, "/data/bodies")
        && !unlink(getenv("FAIL_ONE_READ")))
        return errno = EIO, -1;
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, into, count, at);
}
"""


def test():
    net = Group()
    first, second, third = net.members
    flag = net.home / "fail-one-read"
    shim = compiled(SHIM)
    net.offices[1].stop()
    net.healthy()
    net.keep_from_third_copies(second)
    first.stop()
    first.launch(LD_PRELOAD=str(shim), FAIL_ONE_READ=str(flag))
    net.healthy()
    # With member 2 stopped for a moment, the copies are known to lie at members 1 and 3.
    second.stop()
    held = (second.data / "bodies").stat().st_size
    bodies = [os.urandom(40_000) for _ in range(10)]
    sent = {first.insist("office-2", body): digest(body) for body in bodies}
    second.launch()
    say("failures_to_spare:", net.healthy()["failures_to_spare"], "so member 3's machine is lost")
    need((second.data / "bodies").stat().st_size == held, "member 2 has copies")
    third.kill()
    shutil.rmtree(third.dir)
    net.members.remove(third)
    time.sleep(1)
    if not CONTROL:
        flag.touch()
    net.add(first, ("replace", "3"))
    net.healthy()
    until(lambda: not flag.exists(), 20, "member 1 read nothing")
    time.sleep(3)
    say("replaced; failures_to_spare:", net.healthy()["failures_to_spare"])
    if lost := net.deliver(net.offices[1], sent):
        return f"one lost disk and one passing read error lost accepted mail: {lost}"


run(test)
