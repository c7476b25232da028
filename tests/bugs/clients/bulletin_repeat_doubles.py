"""Repeating a bulletin to reach `left_out` sends it again to an office that collected it over a day before the last
one.
"""

import time

from rig.disks import compiled
from rig.network import Network
from rig.verdict import CONTROL, need, run, until

# While the file AHEAD exists, this one process has been running for HOURS more. The office reads that clock from the
# vDSO, where libfaketime does not reach, so this redirects the process's own copy of it (x86-64 only).
CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int ahead(clockid_t id, struct timespec *t) {
    int r = syscall(SYS_clock_gettime, id, t);
    if (id == CLOCK_BOOTTIME && !access(getenv("AHEAD"), F_OK)) t->tv_sec += 3600 * atoi(getenv("HOURS"));
    return r;
}
__attribute__((constructor)) static void start(void) {
    unsigned char *at = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    void *to = ahead;
    memcpy(jump + 2, &to, 8);
    if (!at || mprotect((void *)getauxval(AT_SYSINFO_EHDR), 8192, PROT_READ | PROT_WRITE | PROT_EXEC)) _exit(99);
    memcpy(at, jump, 12);
}
"""


def test():
    net = Network(offices=4)
    net.ready()
    sender, quick, slow, full = net.offices
    flag = net.home / "ahead"
    library = compiled(CLOCK)
    sender.stop()
    full.stop()
    sender.start(LD_PRELOAD=library, AHEAD=str(flag), HOURS="20" if CONTROL else "26")
    for number in range(100):  # the outbox now holds all that it may for `full`
        sender.send(full, b"x", f"&priority=bulk&channel=c{number}")

    def post():
        return sender.json(
            "POST", "/v1/bulletins?channel=news&priority=bulk", b"Pay day is Friday", headers={"Idempotency-Key": "b1"}
        )

    def news(office):
        return [it["id"] for it in office.get("/v1/inbox?channel=news")["messages"]]

    first = post()
    print("first:", first)
    need(first["left_out"] == [full.name], "nobody was left out")

    def collect(office):
        (message,) = until(lambda: news(office), 60, "no delivery")
        office.json("DELETE", f"/v1/inbox/{message}")
        until(lambda: sender.state(message) == "collected", 90, "the sender did not hear of the collect")

    collect(quick)

    def probe():
        return sender.send(quick, b"x", headers={"Idempotency-Key": "probe"})

    probed = probe()
    until(lambda: quick.inbox(), 30, "no delivery")
    quick.json("DELETE", f"/v1/inbox/{probed}")
    until(lambda: sender.state(probed) == "collected", 30, "the sender did not hear of the collect")
    flag.touch()  # a day passes
    sender.send(quick, b"other mail")
    sender.kill()
    sender.start()
    full.start()
    need((probe() == probed) == CONTROL, "the sender's clock did not move as meant")
    collect(slow)
    need(len(full.take(100, 90)) == 100, "the backlog did not arrive")
    until(lambda: len(sender.get(f"/v1/messages?state=collected&to={full.name}")["messages"]) == 100, 90, "no room")
    again = post()  # seconds after the last recipient collected it
    until(lambda: news(full), 30, "the left-out office did not get it")
    time.sleep(2)
    print(
        "repeat:", again, [(it["to"], it["state"]) for it in sender.get(f"/v1/bulletins/{again['id']}")["recipients"]]
    )
    if news(quick):
        return (
            f"the repeat (same bulletin id: {again['id'] == first['id']}) gave {quick.name} a second copy under a "
            "new message id"
        )


run(test)
