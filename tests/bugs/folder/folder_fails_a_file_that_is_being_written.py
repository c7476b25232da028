"""docs/applications.md: "A file is sent once no program has it open for writing, and it has not changed for 5 s."

A copy stalls for 9 s with its file open. Its writer holds a write lease, as Samba does with `kernel oplocks`, and gives
that up 0.2 s after it is asked. Control: it holds no lease.

With --mode: no lease, but another user's `cp -p`, whose file has mode 0600 until it is whole, and the unit's
capability.
"""

import fcntl
import os
import signal
import sys
import time

from rig.connectors import out_folder
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until

BY_MODE = "--mode" in sys.argv


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), folder = net.offices, net.home / "drop"
    path = out_folder(folder, hq) / "survey.zip"
    only_leases = ["setpriv", "--bounding-set=-all,+lease", "--inh-caps=-all"]
    spawn([*only_leases, *field.command("folder", folder)])

    def give_up_lease(*_):
        time.sleep(0.2)
        fcntl.fcntl(writer, fcntl.F_SETLEASE, fcntl.F_UNLCK)

    signal.signal(signal.SIGIO, give_up_lease)
    with open(path, "wb", buffering=0) as writer:
        if BY_MODE:
            os.fchown(writer.fileno(), 65534, 0)
            os.fchmod(writer.fileno(), 0o644 if CONTROL else 0o600)
        elif not CONTROL:
            fcntl.fcntl(writer, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        writer.write(b"first ")
        time.sleep(9)
        writer.write(b"second")
        os.fchmod(writer.fileno(), 0o644)

    until(lambda: list(folder.glob("sent/*")) or list(folder.glob("failed/*")), 60, "the file has not moved")
    if (got := [body for _, body in hq.take(1, 10)]) != [b"first second"]:
        reasons = [note.read_text() for note in folder.glob("failed/*.why.txt")]
        return f"headquarters got {got}, and the file has failed while it was being written: {reasons}"


run(test)
