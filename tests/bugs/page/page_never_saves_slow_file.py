"""Save on the page never ends for a sound file of 160 MiB on a disk that reads 12 MB/s (with --damaged: for a small
damaged file whose sender is off), and until a reload nothing can be erased. Control: the disk is quick, or the file
sound.
"""

import os
import sys

from rig.browser import browser
from rig.disks import compiled, flip, written_by
from rig.mail import deliver
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run

SLOW = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    if (count > 65536) usleep(count / 12);
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, into, count, at);
}
"""


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    if "--damaged" in sys.argv:
        _, first, _ = written_by(b, lambda: deliver(a, b, os.urandom(600_000), "&filename=survey.zip"))
        a.stop()
        if not CONTROL:
            flip(b, first + 300_000)
    else:
        need(
            a.cli("send", "--to", b.name, "--filename", "survey.zip", "--wait", given=os.urandom(160 * MIB)).returncode
            == 0,
            "not sent",
        )
        b.stop()
        b.start(LD_PRELOAD="" if CONTROL else compiled(SLOW))
    do = browser(b)
    do("void page.on('requestfailed', () => globalThis.failed = (globalThis.failed ?? 0) + 1)")
    do("page.click('#rows a')")
    do("button('Save survey.zip').click()")
    ended = "page.getByText('was not saved').waitFor({timeout: 75000}), page.waitForEvent('download', {timeout: 75000})"
    if not do(f"Promise.any([{ended}]).then(() => true, () => false)"):
        do("button('Remove').click()")
        do("page.click('#tabs a[href=\"#removed\"]')")
        do("page.click('#rows a')")
        do("button('Erase now').click()")
        return f"after 75 s and {do('globalThis.failed')} aborted requests: {do('page.innerText(`body`)')[-170:]!r}"


run(test)
