"""An office is upgraded before its relays, and then the relays before its recipient. Each time its mail must wait as
`other_version`, `doctor` must say so, and the mail must arrive once all are upgraded. --control: all go at once.
"""

from rig.network import Network
from rig.program import release
from rig.verdict import CONTROL, run, within


def test():
    net = Network(2, 48, program=release("0.5"))
    a, b = net.offices
    a.restart()
    id = a.send(b, b"waits")
    for step, older in ("its relays", net.relays), ("its recipient", [b]):
        if not CONTROL:
            if step == "its recipient":
                a.ready()
            if not within(lambda: a.fate(id) == ("waiting", "other_version"), 90):
                return f"while {step} ran 0.5, mail read {a.fate(id)}"
            if "other_version" not in (said := a.cli("doctor", "--json").out):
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
