"""README.md: a message is delivered exactly once, or reported failed. One that was collected must not read `failed`.

The members' `bodies` hang while mail comes in, so the receipts for their own mail wait behind that delivery. After two
seconds those go ahead of it. All members stall just then, as on a full machine, so that several are due together.

It cannot force the race, and takes most of a minute. --control: the disks do not hang.
"""

import os
import time
from signal import SIGCONT, SIGSTOP

from rig.disks import compiled
from rig.group import Group
from rig.verdict import CONTROL, run, say, until, within

ROUNDS, COUNT = 6, 3
HANGING = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int fdatasync(int fd) {
    char link[40], path[400] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 399) > 0 && strstr(path, "/bodies"))
        while (!access(getenv("HANG_WHILE"), F_OK)) usleep(20000);
    return ((__typeof__(&fdatasync))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}
"""


def fates_of_a_round(net):
    (hub, field, *others), hang = net.offices, net.home / "hang"
    net.healthy()
    field.signal(SIGSTOP)
    ids = hub.batch(field, [({}, os.urandom(200)) for _ in range(COUNT)])
    time.sleep(0.5)
    if not CONTROL:
        hang.touch()
    for office in others:  # One of them has the same member as the field office.
        office.send(hub, os.urandom(2000))
    time.sleep(0.3)
    field.signal(SIGCONT)
    if within(lambda: len(field.inbox()) == COUNT, 3, 0.01):
        began = time.monotonic()
        for entry in field.inbox():
            field.collect(entry["id"])
            time.sleep(0.1)
        time.sleep(max(0, began + 1.9 - time.monotonic()))
        for member in net.members:
            member.signal(SIGSTOP)
        time.sleep(0.7)
        for member in net.members:
            member.signal(SIGCONT)
        time.sleep(0.5)
        say(f"while the disks hang: {hub.fates(ids)}")
    else:
        say("the mail was late for this round")
    hang.unlink(missing_ok=True)

    def have_ended():
        field.drain()
        return all(hub.state(id) in ("collected", "failed") for id in ids)

    until(have_ended, 90, "the mail is never settled")
    return hub.fates(ids)


def test():
    net = Group(3, 5)
    net.down()
    for member in net.members:
        member.env |= {"LD_PRELOAD": compiled(HANGING), "HANG_WHILE": str(net.home / "hang")}
    net.start()
    net.offices[1].greet(net.offices[0])
    for office in net.offices[2:]:
        net.offices[0].greet(office)
    for _ in range(ROUNDS):
        fates = fates_of_a_round(net)
        say(fates)
        if any(state == "failed" for state, _ in fates):
            return f"mail that was collected reads {fates}"


run(test)
