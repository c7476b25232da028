"""While `send` hands a large file over, its recipient is renamed, and another office takes the name. The rest of the
pieces go to that one. Control: no rename.
"""

import signal

from rig.mail import rename
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until

PIECES = 40


def test():
    net = Network(3, 48)
    net.ready()
    sender, meant, other = net.offices
    meant.stop()
    other.stop()
    path = net.home / "survey"
    with path.open("wb") as file:
        file.truncate(PIECES * 4 * MIB)

    def sent():
        return sender.get("/v1/messages")["messages"]

    send = spawn(sender.command("send", "--to", meant, path))
    until(sent, 120, "no piece was accepted", 0.01)
    send.send_signal(signal.SIGSTOP)
    need(len(sent()) < PIECES - 1, "it was handed over too soon")
    if not CONTROL:
        rename(net, sender, meant.name, "Goma South")
        rename(net, sender, other.name, meant.name)
    send.send_signal(signal.SIGCONT)
    code = send.wait(120)
    recipients = {piece["to"] for piece in sent()}
    if code != 0 or len(sent()) != PIECES or recipients != {meant.name if CONTROL else "Goma South"}:
        return f"`send` exits {code}, and {len(sent())} pieces of one file go to {recipients}"


run(test)
