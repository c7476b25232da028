"""A founder's whole folder is put back to when it was alone, while the other members are down. It must accept nothing,
at a second start too, and its advice must bring the office back with its mail.

--control: the office has gained no members, and goes on alone as that advice says.
"""

import os

from rig.group import Group
from rig.verdict import CONTROL, need, run, within


def test():
    net = Group(members=1)
    first, *others = net.put_founder_back(grows_by=0 if CONTROL else 2)
    for _ in range(2):
        first.launch()
        need(within(lambda: first.is_dead() or first.try_send("office-2", os.urandom(1000)), 60), "it hangs")
        if not first.is_dead():
            return "the founder served alone on an old folder"
        need("put back from an old copy" in first.last_words(), first.last_words())
    if CONTROL:
        (first.data / "outdated").unlink()
    else:
        first.data.rename(net.home / "aside")
    for member in first, *others:
        member.launch()
    if not within(lambda: first.try_send("office-2", b"after"), 60):
        return "the office does not serve after its advice was followed"
    if (listed := len(first.get("/v1/messages")["messages"])) != (1 if CONTROL else 2):
        return f"the office lists {listed} messages"


run(test)
