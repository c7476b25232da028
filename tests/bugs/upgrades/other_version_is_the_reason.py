"""An office is upgraded before its relays, and its mail must wait as `other_version`. The relays are then upgraded
before its recipient, of which it knows only that it does not answer. `doctor` must blame the version only in the first
case, and the mail must arrive once all are upgraded. --control: all go at once.
"""

from rig.network import Network
from rig.program import release
from rig.verdict import CONTROL, run, within


def test():
    net = Network(2, 48, program=release("0.5"))
    a, b = net.offices
    a.restart()
    id = a.send(b, b"waits")
    steps = ("its relays", net.relays, "other_version"), ("its recipient", [b], "recipient_unreachable")
    for step, older, reason in steps:
        if not CONTROL:
            if step == "its recipient":
                a.ready()
            if not within(lambda reason=reason: a.fate(id) == ("waiting", reason), 90):
                return f"while {step} ran 0.5, mail read {a.fate(id)}"
            said = a.cli("doctor", "--json").out
            if ("cannot be reached under this version" in said) != (reason == "other_version"):
                return f"while {step} ran 0.5, `doctor` said {said}"
        for node in older:
            node.stop()
            node.launch()
    if b.take(1, 90) != [(id, b"waits")]:
        return f"after the upgrade, mail reads {a.fate(id)}"
    b.stop()
    id = a.send(b, b"later")
    if not within(lambda: a.fate(id) == ("waiting", "recipient_unreachable"), 60):
        return f"mail for an upgraded office that is off reads {a.fate(id)}"


run(test)
