"""While `send` hands a large file over, its recipient is renamed, and another office takes the name. The file must
go to the one that was meant. Control: no rename.
"""

import signal
from pathlib import Path

from rig.halfway import hold_after
from rig.mail import rename
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until

SIZE = 160 * MIB


def test():
    net = Network(3, 48)
    net.ready()
    sender, meant, other = net.offices
    meant.stop()
    other.stop()
    path = net.home / "survey"
    with path.open("wb") as file:
        file.truncate(SIZE)

    def bytes_read():
        """It has read the whole file once before it hands any over."""
        return int(Path(f"/proc/{send.pid}/io").read_text().split()[1]) - SIZE

    held, end_hold = hold_after(SIZE // MIB + 80)
    send = spawn(sender.command("send", "--to", meant, path), env=held)
    until(lambda: bytes_read() > 16 * MIB, 120, "it does not begin", 0.001)
    send.send_signal(signal.SIGSTOP)
    need(bytes_read() < SIZE, "it was handed over too soon")
    end_hold()
    if not CONTROL:
        rename(net, sender, meant.name, "Goma South")
        rename(net, sender, other.name, meant.name)
    send.send_signal(signal.SIGCONT)
    code = send.wait(120)
    sent = [(it["to"], it["bytes"]) for it in sender.get("/v1/messages")["messages"]]
    if code != 0 or sent != [(meant.name if CONTROL else "Goma South", SIZE)]:
        return f"`send` exits {code}, and has sent {sent}"


run(test)
