"""docs/applications.md: if the command "exits 0", the message "is collected".

The command reads only a file's first line, starts a helper that lives on, and exits 0. The helper has inherited the
input, and never reads it. --control: the file has 7 MiB, and not 9.
"""

from pathlib import Path

from rig.mail import deliver
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, run, until, within

COMMAND = "head -n 1 >>titles; setsid -f sleep 3600 >/dev/null 2>&1; touch ended"


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices
    deliver(field, hq, b"survey\n" + bytes((7 if CONTROL else 9) * MIB))
    spawn(hq.command("recv", "--follow", "--exec", COMMAND))
    until(Path("ended").exists, 60, "the command does not run")
    field.send(hq, b"note\n", "&channel=other")
    if not within(lambda: not hq.inbox(), 20):
        return f"its command has exited 0, yet the file stays, and the command has had {Path('titles').read_text()!r}"


run(test)
