"""`recv` is started with its standard output closed. It can write the message nowhere, so it must not collect it.
A `/dev/null` that was asked for still takes mail, and `--out` needs no output. Nor does `send` take a closed
input for an empty message.

--control: nothing is closed.
"""

import subprocess

from rig.mail import deliver
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices
    closed = [] if CONTROL else ["sh", "-c", 'exec "$@" >&-', "sh"]
    deliver(field, hq, b"pay 100")
    done = hq.cli("recv", prefix=closed)
    if not done.out and not (hq.inbox() and done.returncode == 1):
        return f"it wrote nothing, exited {done.returncode}, and left {len(hq.inbox())} messages"
    out = net.home / "mail"
    need(hq.cli("recv", "--out", out, prefix=closed).returncode == 0 and not hq.inbox(), "`--out` has failed")
    deliver(field, hq, b"pay 200")
    # Python opens it for reading and writing, as Rust's runtime does.
    if spawn(hq.command("recv"), stdout=subprocess.DEVNULL).wait(120) or hq.inbox():
        return "a /dev/null that was asked for takes no mail"
    if not CONTROL and field.cli("send", "--to", hq.name, prefix=["sh", "-c", 'exec "$@" <&-', "sh"]).out:
        return "`send` with no input has sent an empty message"


run(test)
