"""docs/applications.md: "If `recv` ends, its command is killed with all that it has started".

Every process of the service gets SIGHUP, as from `systemctl kill -s HUP`. The importer of a large message ignores it.
--control: the signal is SIGTERM, which it ignores too.
"""

import os
from contextlib import suppress
from pathlib import Path
from signal import SIGHUP, SIGTERM

from rig.mail import deliver
from rig.network import Network
from rig.office import MIB
from rig.program import family, spawn
from rig.verdict import CONTROL, run, until, within

COMMAND = "trap '' HUP TERM; read go <gate; cat >draft && mv draft imported"


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), imported = net.offices, Path("imported")
    deliver(field, hq, bytes(9 * MIB))
    os.mkfifo("gate")
    recv = spawn(["env", "--default-signal=HUP", *hq.command("recv", "--follow", "--exec", COMMAND)])
    with open("gate", "w"):
        for pid in family(recv.pid):
            with suppress(ProcessLookupError):
                os.kill(pid, SIGTERM if CONTROL else SIGHUP)
        until(lambda: recv.poll() is not None, 60, "`recv` goes on")
    if within(imported.exists, 3) and imported.stat().st_size < 9 * MIB:
        return f"the importer took {imported.stat().st_size} bytes for all of a message of 9 MiB"


run(test)
