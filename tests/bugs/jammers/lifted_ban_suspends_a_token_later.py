"""`--remove` ends a ban (docs/jammers.md), and with it the suspension of the relay's join token.

A host that joined by itself is banned, and the ban is lifted. `operator token --list` shows each change. Later its slot
is vacated, and another host of the pool tries the token.

--control: the slot is not vacated.
"""

from rig.joining import Joining
from rig.verdict import CONTROL, need, run, until


def test():
    net = Joining()
    token = net.token("pool", "--slots", 3)
    need(isinstance(slot := net.boot("honest", token), int), "the host does not join")
    key = net.key("key", "show", "--dir", "honest")
    until(lambda: key in net.cli("roster", "show", "HQ", "--all").out, 60, "HQ does not hear of the relay", 0.2)
    for flags in [], ["--remove"]:
        net.cli("delegate", "ban", "--dir", "delegate", key, *flags, "--office", "HQ", show=True)
        net.cli("roster", "update", "--dir", "north", "delegate")
        (listed,) = net.json("operator", "token", "--dir", "north", "--list")["tokens"]
        need(listed["suspended"] == (not flags), f"the token reads {listed}")
    net.stop("honest")
    CONTROL or net.cli("operator", "vacate", "--dir", "north", slot, "--office", "HQ", show=True)
    if not isinstance(answer := net.join("next", token), int):
        need("suspended" in answer, answer)
        return f"a ban that was lifted suspends the token once that relay has left: {answer}"


run(test)
