"""A bulletin leaves an office out. The sender crashes just after it has accepted the repeat for that office. The
bulletin's report and its cancel must cover that message (P67, P68, P69).

--control: no crash.
"""

import itertools

from rig.disks import compiled
from rig.network import Network
from rig.strain import fill_channels, free_channels
from rig.verdict import CONTROL, need, run

# Once the file ARMED exists, the process ends after SYNCS more syncs.
CRASH = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static _Atomic int count;
static int after(int result) {
    if (!access(getenv("ARMED"), F_OK) && ++count >= atoi(getenv("SYNCS"))) _exit(9);
    return result;
}
int fsync(int fd) { return after(syscall(SYS_fsync, fd)); }
int fdatasync(int fd) { return after(syscall(SYS_fdatasync, fd)); }
"""


def test():
    net = Network(offices=3, relays=48)
    (a, b, c), armed, library = net.offices, net.home / "armed", compiled(CRASH)
    c.greet(a)
    b.stop()
    ids = fill_channels(a, c)
    request = "POST", "/v1/bulletins?channel=news", b"Evacuate.", {"Idempotency-Key": "k"}
    first = a.json(*request[:3], headers=request[3])
    need(first["left_out"] == [c.name], "nobody is left out")
    free_channels(a, c, ids)
    c.stop()
    for syncs in itertools.count(1):
        a.stop()
        a.start(LD_PRELOAD=library, ARMED=str(armed), SYNCS=str(syncs))
        if not CONTROL:
            armed.touch()
        a.call(*request)
        a.kill()
        armed.unlink(missing_ok=True)
        a.start()
        if added := a.get(f"/v1/messages?to={c}&channel=news")["messages"]:
            break
        need(syncs < 30, "the repeat is never accepted")
    names = [it["to"] for it in a.json("DELETE", f"/v1/bulletins/{first['id']}")["recipients"]]
    if c.name not in names or a.fate(added[0]["id"]) != ("overdue", "cancelled"):
        return f"the report has {names}, and the added message reads {a.fate(added[0]['id'])}"


run(test)
