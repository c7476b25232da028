"""Two drafts share a file, as after "Send again" or a conflict of tabs. One is discarded while the other's record
cannot be read. --control: it stays readable.
"""

import os

from rig.disks import flip, written_by
from rig.mail import draft, items
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    a, b = Network(2, 12).offices
    first, second, version = draft(a, [b], "first", [os.urandom(300_000)]), "2" * 32, {"editor": "e", "count": 1}
    file = {name: items(a, "drafts")[0]["files"][0][name] for name in ("id", "name", "type", "bytes")}
    _, at, _ = written_by(a, lambda: a.draft(b, second, "second", [file]))
    if not CONTROL:
        flip(a, at)
        need(a.call("GET", f"/v1/mail/{second}")[0] != 200, "its record can still be read")
    a.json("DELETE", f"/v1/mail/{first}", {"draft": version})
    if not CONTROL:
        flip(a, at)
    a.restart()
    if not items(a, "drafts")[0]["files"][0]["whole"]:
        return "the draft is back without its file"
    a.json("DELETE", f"/v1/mail/{second}", {"draft": version})
    if not within(lambda: not any((a.data / "bodies").read_bytes()), 30, 0.5):
        return "the file outlasts both drafts"


run(test)
