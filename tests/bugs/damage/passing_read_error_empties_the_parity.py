"""docs/store.md: a failed read passes ("Repeat the request"), and "a start mends any two bad pages of `store.db`".

Trigger: reads of `store.db` fail for as long as a running office takes to accept 20 notes, and then work again. It runs
on, and is restarted twice. Later one page goes bad while it is stopped. It must start, and all mail must arrive.
--control: no read fails.
"""

import time

from rig.disks import PAGE, compiled, zero_database
from rig.keeping import describe_parity, leaves, starts
from rig.network import Network
from rig.verdict import CONTROL, run, say, within

READS_FAIL = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    struct stat it;
    if (!access(getenv("FLAG"), F_OK) && !fstat(fd, &it) && it.st_ino == atol(getenv("INODE"))) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, into, count, at);
}
"""


def test():
    net = Network(2, 48)
    a, b = net.offices
    b.greet(a)
    b.stop()
    ids, flag = a.batch(b, [({}, b"note %d" % n) for n in range(500)]), net.home / "reads-fail"
    a.stop()
    a.start(LD_PRELOAD=compiled(READS_FAIL), FLAG=str(flag), INODE=str((a.data / "store.db").stat().st_ino))
    a.ready()
    # A send with a short deadline is answered once all earlier mail is dated, so those rows then lie still.
    ids.append(a.send(b, b"dated", "&deadline_s=86400"))
    time.sleep(2)
    ids += [a.send(b, b"earlier %d" % n) for n in range(100)]
    # Not just after a checkpoint, when a send would have to read `store.db`, and be refused.
    while True:
        before = (a.data / "store.db").stat().st_mtime_ns
        ids.append(a.send(b, b"one more"))
        time.sleep(0.3)
        if (a.data / "store.db").stat().st_mtime_ns == before:
            break
    if not CONTROL:
        flag.touch()
    answers = [a.call("POST", f"/v1/messages?to={b}", b"meanwhile")[0] for _ in range(70)]
    flag.unlink(missing_ok=True)
    say("meanwhile:", answers)
    for turn in range(2):
        ids += [a.send(b, b"later %d %d" % (turn, n)) for n in range(100)]
        a.restart()
        a.ready()
    say("doctor exits", a.cli("doctor").returncode, "warnings of the parity:", a.said("parity"))

    a.stop()
    say(describe_parity(a))
    pages = leaves(a, "sent")
    zero_database(a, pages[len(pages) // 2], PAGE)
    if not starts(a):
        plain, losing = a.cli("repair", show=True), a.cli("repair", "--lose-mail", show=True)
        if plain.returncode:
            return f"after one bad page the office does not start, and `repair` refuses. With --lose-mail: {losing.out}"
        return "after one bad page the office does not start"
    b.start()
    got = set()
    if not within(lambda: got.update(b.drain()) or got >= set(ids), 90, 0.2):
        return f"some never arrive: {a.fates(set(ids) - got)}"


run(test)
