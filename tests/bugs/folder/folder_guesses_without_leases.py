"""The drop folder lies on a file system with no leases, and an exporter pauses for 70 s with its file open. Half of the
file must not be sent.

--control: the file system has leases.
"""

import time

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until

NO_LEASES = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
enum { SET_LEASE = 1024 };
int fcntl(int fd, int command, long value) {
    return command == SET_LEASE ? (errno = EINVAL, -1) : syscall(SYS_fcntl, fd, command, value);
}
"""


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), folder, library = net.offices, net.home / "drop", net.home / "no_leases.so"
    library.with_suffix(".c").write_text(NO_LEASES)
    need(spawn(["gcc", "-shared", "-fPIC", "-o", library, library.with_suffix(".c")]).wait() == 0, "gcc has failed")
    with open(out_folder(folder, hq) / "stock.csv", "wb", buffering=0) as file:
        file.write(b"item,count\n")
        start_folder(field, folder, **({} if CONTROL else {"LD_PRELOAD": str(library)}))
        until((folder / ".arriving").exists, 60, "the folder does not start")
        time.sleep(70)
        if got := hq.take(1, 2):
            return f"headquarters got {got[0][1]} of a file that is still open"
    if not CONTROL and "Move the whole drop folder" not in folder.with_suffix(".log").read_text():
        return "nothing says why the file waits"


run(test)
