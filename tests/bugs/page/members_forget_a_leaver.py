"""Two names each have a program's token and then a personal link, and all are revoked: one's before the office grows,
the other's after. A letter to either must be private at the new member. One on a program's former channel must not.

--control: the two have had only their personal links.
"""

from rig.group import Group
from rig.mail import deliver
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Group(members=1)
    hub, field = net.offices
    net.ready()

    def come_and_go(name, options):
        for option in options:
            hub.scoped(name, "--can", "send,read", option, name)
            must("token", "revoke", "--dir", hub.dir, name)

    options = ["--read-channel"] if CONTROL else ["--channel", "--read-channel"]
    come_and_go("omar", options)
    second = net.add()
    net.healthy(spare=0)
    come_and_go("bea", options)
    come_and_go("forms", ["--channel"] * 2)
    for name, is_private in ("omar", True), ("bea", True), ("forms", False):
        path = "/v1/mail/" + deliver(field, hub, b"Your last pay.", f"&channel={name}")
        until(lambda path=path: second.call("GET", path)[0] == 200, 60, "the new member does not show it")
        if second.json("GET", path)["private"] != is_private:
            return f"`private` is not {is_private} for a letter to {name}"


run(test)
