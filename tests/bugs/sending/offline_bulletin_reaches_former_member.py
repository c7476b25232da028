"""docs/applications.md, of a bulletin to a group: "It goes to the other offices that are in the group then."

While the sender is switched off, one office leaves the group and another joins it, and that change is published. The
sender starts with no link, and accepts a bulletin. It then gets its link. Control: it has its link before the send.
"""

import time

from rig.connectors import keys_of
from rig.lines import cut, fit_line, mend
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Network(4, 48)
    net.ready()
    hq, sender, former, new = net.offices
    keys = keys_of(hq)

    def put(office, group):
        delegate = ["--dir", net.keys / "delegate", "--office", hq.dir]
        must("delegate", "enrol", *delegate, office, "--key", keys[office.name], "--group", group)

    def group_at(office):
        return [it["name"] for it in office.get("/v1/offices").get("offices", []) if it["groups"] == ["security"]]

    put(former, "security")
    until(lambda: group_at(sender) == [former.name], 60, "the sender does not hear of the group")
    sender.stop()
    put(former, "none")
    put(new, "security")
    until(lambda: group_at(former) == group_at(new) == [new.name], 60, "the change does not spread")
    until(lambda: hq.get("/v1/status").get("roster_published"), 60, "the change is not published")
    time.sleep(35)  # The fault model allows the news 30 s.

    fit_line(sender)
    cut(net)
    sender.start()
    if CONTROL:
        mend()
        sender.ready()
    command = ["--to-group", "security", "--key", "route", "--subject", "Convoy route"]
    first = sender.cli("send", *command, given=b"We leave at 5.", show=True)
    if not CONTROL:
        mend()
    sender.ready()
    if first.returncode != 0:
        sender.cli("send", *command, given=b"We leave at 5.", show=True)
    have = [office.name for office in (former, new) if office.take(1, 20)]
    if have != [new.name]:
        report = sender.cli("status", first.out).out
        return f"the group is {group_at(sender)}, and the bulletin reached {have}. The sender reads: {report}"


run(test)
