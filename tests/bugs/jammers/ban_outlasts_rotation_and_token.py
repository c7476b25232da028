"""A banned relay stays banned when the delegate's key is rotated, and its host cannot come back with its join token.

--control: the ban is lifted, after which the token must work again.
"""

from rig.joining import Joining
from rig.verdict import CONTROL, need, run, until


def test():
    net = Joining()
    token = net.token("pool", "--slots", 3)
    need(isinstance(net.boot("jammer", token), int), "the host does not join")
    key = net.key("key", "show", "--dir", "jammer")
    net.cli("delegate", "observer", "--dir", "delegate", "HQ", "--office", "HQ")

    def is_banned():
        return [it["banned"] for it in net.json("fleet", "--relays", "--dir", "HQ")["relays"] if it["key"] == key]

    until(is_banned, 60, "HQ does not hear of the relay", 0.2)
    net.cli("delegate", "ban", "--dir", "delegate", key, "--office", "HQ", show=True)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ")
    if is_banned() != [True]:
        return "the ban has ended with the rotation"
    net.cli("roster", "update", "--dir", "north", "new-delegate")
    if "suspended" not in str(answer := net.join("again", token)):
        return f"the banned host's token gets {answer}"
    if CONTROL:
        net.cli("delegate", "ban", "--dir", "new-delegate", key, "--remove", "--office", "HQ")
    else:
        # The next list of bans leaves out a relay that has lost its slot.
        net.cli("operator", "vacate", "--dir", "north", net.join("jammer", token), "--office", "HQ")
        net.cli("delegate", "ban", "--dir", "new-delegate", "south-0", "--office", "HQ")
    net.cli("roster", "update", "--dir", "north", "new-delegate")
    if isinstance(answer := net.join("again", token), int) != CONTROL:
        return f"in the end that token gets {answer}"
    need(isinstance(net.join("honest", net.token("fresh")), int), "a new token does not work")


run(test)
