"""A commit is counted beside the next one. While the sync of that count hangs, nothing may be confirmed on the strength
of the commit: no send or repeat is accepted, no share or receipt leaves, and no collection is answered.

--control: the sync does not hang.
"""

from concurrent.futures import ThreadPoolExecutor

from rig.disks import compiled
from rig.network import Network
from rig.verdict import CONTROL, need, run, until, within

# While the file HOLD exists, so many syncs of `commits` pass as it has bytes, and the next one waits.
HANGS = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    char link[64], path[512] = {0};
    struct stat hold;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    readlink(link, path, sizeof path - 1);
    while (strstr(path, "/commits") && !stat(getenv("HOLD"), &hold)) {
        if (hold.st_size > 0 && !truncate(getenv("HOLD"), hold.st_size - 1)) break;
        usleep(10000);
    }
    return syscall(SYS_fdatasync, fd);
}
"""


def too_soon(check):
    return within(check, 2) and not CONTROL


def test():
    sender, recipient = offices = Network(2, 48).offices
    holds = {office: office.dir.with_suffix(".hold") for office in offices}
    for office in offices:
        office.stop()
        office.start(LD_PRELOAD=compiled(HANGS), HOLD="/nowhere" if CONTROL else str(holds[office]))
        office.ready()
    first = sender.insist(recipient, b"The first commits of a start are counted at once.")
    need(recipient.take(1, 60), "no mail arrives")
    sender.await_state(first, "collected")
    pool = ThreadPoolExecutor()

    holds[sender].touch()
    sends = [pool.submit(sender.try_send, recipient, b"note") for _ in range(2)]
    if too_soon(lambda: any(send.done() for send in sends)):
        return "a send is answered before its count"
    holds[sender].write_text("1")
    if too_soon(recipient.inbox):
        return "shares leave before their key is counted"

    holds[recipient].touch()
    holds[sender].unlink()
    id = need(sends[0].result(), "the send is refused")
    until(recipient.inbox, 60, "the note is not readable")
    if too_soon(lambda: sender.state(id) in ("delivered", "collected")):
        return f"it is {sender.state(id)} before its delivery is counted"
    holds[recipient].unlink()
    sender.await_state(id, "delivered")

    holds[recipient].touch()
    collect = pool.submit(recipient.collect, id)
    if too_soon(lambda: collect.done() or sender.state(id) == "collected"):
        return "a collection is told before its count"
    holds[recipient].unlink()
    sender.await_state(id, "collected")


run(test)
