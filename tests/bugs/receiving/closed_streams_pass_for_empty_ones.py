"""`recv --exec cat` runs with its output closed, and `send /dev/stdin` with its input closed. The first must collect
nothing, and the second send nothing. Nor may `audit export` say that it has exported to a closed output.

--control: nothing is closed.
"""

import subprocess

from rig.mail import deliver
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run


def closing(stream):
    return [] if CONTROL else ["sh", "-c", f'exec "$@" {stream}&-', "sh"]


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), wrong = net.offices, []
    deliver(field, hq, b"pay 100")
    reader = spawn(closing(">") + hq.command("recv", "--exec", "cat"), stderr=subprocess.PIPE)
    # It says that it will try again, or ends.
    any(b"the command ended with" in line for line in reader.stderr)
    if bool(hq.inbox()) == CONTROL:
        wrong.append("`recv --exec cat` collected mail that was written nowhere")
    sent = field.cli("send", "--to", hq.name, "/dev/stdin", given=b"x", prefix=closing("<"))
    if bool(sent.out) != CONTROL or not (CONTROL or "closed" in sent.err):
        wrong.append(f"`send /dev/stdin` printed {sent.out!r} and {sent.err!r}")
    if (field.cli("audit export", prefix=closing(">")).returncode == 0) != CONTROL:
        wrong.append("`audit export` is wrong about whether it has written its ledgers")
    return "; ".join(wrong)


run(test)
