"""A banned relay's "join token enrols no more relays" (docs/jammers.md).

A host that joined by itself is banned, and the operator's folder hears of it. The operator vacates its slot, and the
delegate later bans some other relay. Only then does the host try its token again.

--control: no other relay is banned.
"""

from rig.joining import Joining
from rig.verdict import CONTROL, need, run, until


def test():
    net = Joining()
    token = net.token("pool", "--slots", 3)
    need(isinstance(slot := net.boot("jammer", token), int), "the host does not join")
    key = net.key("key", "show", "--dir", "jammer")
    until(lambda: key in net.cli("roster", "show", "HQ", "--all").out, 60, "HQ does not hear of the relay", 0.2)
    net.cli("delegate", "ban", "--dir", "delegate", key, "--office", "HQ", show=True)
    net.cli("roster", "update", "--dir", "north", "delegate")
    net.stop("jammer")
    net.cli("operator", "vacate", "--dir", "north", slot, "--office", "HQ", show=True)
    CONTROL or net.cli("delegate", "ban", "--dir", "delegate", "south-0", "--office", "HQ", show=True)
    net.cli("roster", "update", "--dir", "north", "delegate")
    if isinstance(answer := net.join("again", token), int):
        return f"the banned host's token enrols it again, in slot {answer}"
    need("suspended" in answer, answer)


run(test)
