"""A sector of a lone member's `store.db` is unreadable for 20 s, and a send meets it. The sector then reads again.

Two more sends are accepted, and the power fails. --control: no read error.
"""

import time
from pathlib import Path

from rig.disks import bad_sector, compiled, database_alone
from rig.group import Group
from rig.power import Disk
from rig.verdict import CONTROL, need, run, say, until

# The cut must come before the database's next sync. There are two a second, so here each takes 2 s.
SLOW = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static int slowly(int fd, const char *call) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 511) > 0 && (strstr(path, "store.db") || strstr(path, "/redo")) && !access("slow", F_OK))
        sleep(2);
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(fd);
}
int fsync(int fd) { return slowly(fd, "fsync"); }
int fdatasync(int fd) { return slowly(fd, "fdatasync"); }
"""


def leaf_of_keys(member):
    with database_alone(member.data / "store.db") as db:
        leaves = db.execute(
            "SELECT pgoffset FROM dbstat WHERE name = 'keys_by_prefix' AND pagetype = 'leaf'"
        ).fetchall()
    return leaves[1][0]


def test():
    net = Group(members=1)
    a, b = net.offices
    net.add(start=False)
    a.cli("member remove", "2")
    until(lambda: "has_company = false" in (a.dir / "member.toml").read_text(), 20, "it is not alone")
    net.ready()
    old = a.batch(b, [({"Idempotency-Key": f"old{n}"}, b"old") for n in range(1000)])
    until(lambda: b.drain() is None or a.state(old[-1]) == "collected", 60, "the old mail was not collected")
    time.sleep(3)
    for member in net.members:
        member.stop()
    disks, flags = [], []
    for member in net.members:
        env, flag = bad_sector(member, leaf_of_keys(member), "store.db")
        disks.append(Disk(member.data))
        cuts = disks[-1].env()
        member.launch(**env | cuts | {"LD_PRELOAD": f"{compiled(SLOW)} {env['LD_PRELOAD']} {cuts['LD_PRELOAD']}"})
        flags.append(flag)
    net.ready()
    for flag in [] if CONTROL else flags:
        flag.touch()
    refused = None
    for n in range(100):
        body = f"order {n}".encode()
        status, answer = a.send_unchecked(b, body, timeout=60)
        if status != 202:
            refused = body
            say(body, status, answer)
            break
    need(CONTROL or refused, "no send met the sector")
    until(
        lambda: CONTROL or all(it.said("the disk works again") for it in net.members),
        40,
        "it never gave the read up",
        0.01,
    )
    Path("slow").touch()
    say("it has given the read up")
    for flag in flags:
        flag.unlink(missing_ok=True)
    last = {until(lambda: a.try_send(b, body), 30, "refused", 0.002): body for body in (b"pay Ann", b"pay Bob")}
    for id in last:
        a.get(f"/v1/messages/{id}?wait_s=0.5")
    states = a.fates(last)
    for member in net.members:
        member.signal(9)
    say("accepted:", last, states)
    for member, disk in zip(net.members, disks, strict=True):
        member.kill()
        disk.cut()
    for member in net.members:
        member.launch()
    until(lambda: a.can_send() or a.is_dead(), 60, "it did not come back")
    if a.is_dead():
        return f"it no longer starts: {a.last_words()}"
    repeated = a.insist(b, refused or body)
    got = b.take(1000, 20)
    say("the recipient has:", got[-5:])
    again = {a.insist(b, body): body for body in last.values()}
    say("repeats under their keys give:", again)
    if (refused or body) not in [body for _, body in got]:
        twice = [body for _, body in got].count(b"pay Bob")
        return f"the repeated send reads `{a.state(repeated)}`, and never arrived; another arrived {twice} times"
    counts = [[body for _, body in got].count(body) for body in last.values()]
    if again != last or counts != [1, 1]:
        return f"two sends arrived {counts} times, and their keys now give {list(again)} in place of {list(last)}"


run(test)
