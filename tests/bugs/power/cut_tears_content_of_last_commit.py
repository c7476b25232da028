"""Content is synced beside the flush of its commit. The power fails after the flush and before that sync has ended: at
the sender as it accepts and as it keys, and at the recipient. No message may fail, be damaged or arrive twice.

--control: the content has reached the disk too.
"""

from rig.disks import compiled
from rig.keeping import starts
from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, need, run, until, within

HANGS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
int fdatasync(int fd) {
    static int syncs;
    char thread[16];
    prctl(PR_GET_NAME, thread);
    if (!strcmp(thread, "bodies") && !access(getenv("ARMED"), F_OK) && ++syncs == atoi(getenv("NTH")))
        sleep(3), kill(getpid(), SIGKILL);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}
"""


def cut_in_sync_of_content(office, nth, sender, recipient, body):
    """The disk has all that was written to the other files."""
    office.stop()
    disk = Disk(office.dir)
    env, armed = disk.env(), office.dir.with_suffix(".armed")
    office.start(**env | {"LD_PRELOAD": f"{compiled(HANGS)} {env['LD_PRELOAD']}", "NTH": str(nth), "ARMED": str(armed)})
    office.ready()
    first = sender.insist(recipient, b"The first commits of a start sync their content first.")
    need(recipient.take(1, 60), "no mail arrives")
    sender.await_state(first, "collected")
    armed.touch()
    sender.try_send(recipient, body)
    until(office.is_dead, 60, "it did not sync `bodies`")
    disk.cut(names=True, content=lambda name, synced, written: synced if name == "bodies" and not CONTROL else written)


def test():
    net = Network(6, 48)
    net.ready()
    for step, sender, recipient in zip(
        ["accepts", "keys", "delivers"], net.offices[::2], net.offices[1::2], strict=True
    ):
        body = step.encode() * 5000
        office = recipient if step == "delivers" else sender
        cut_in_sync_of_content(office, 2 if step == "keys" else 1, sender, recipient, body)
        if not starts(office):
            return f"cut as it {step}, it does not start: {office.last_words()}"
        id = sender.insist(recipient, body)
        if recipient.take(1, 60) != [(id, body)]:
            return f"cut as it {step}, the message does not arrive: it is {sender.state(id)}"
        if not within(lambda sender=sender, id=id: sender.state(id) == "collected", 60) or recipient.inbox():
            return f"cut as it {step}, the message ends as {sender.state(id)}"
        need(CONTROL or office.said("is undone"), f"as it {step}, no flush had overtaken the content")


run(test)
