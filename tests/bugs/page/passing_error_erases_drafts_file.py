"""The sector with a draft's record cannot be read for 20 s, while the page is open and a clerk discards another draft.
When the sector is back, the draft is too, but its file has been erased. --control: the sector stays readable.
"""

import os
import time

from rig.disks import bad_sector, written_by
from rig.mail import draft, items, send_draft
from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    a, b = Network(2, 48).offices
    other = draft(a, [b], "another")
    id, first, _ = written_by(a, lambda: draft(a, [b], "See the survey.", [os.urandom(300_000)]))
    a.stop()
    env, is_bad = bad_sector(a, first // 4096 * 4096)
    a.start(**env)
    items(a, "drafts")
    CONTROL or is_bad.touch()
    for _ in range(10):
        a.call("GET", "/v1/mail?folder=drafts")
        time.sleep(2)
    a.json("DELETE", f"/v1/mail/{other}", {"draft": {"editor": "e", "count": 1}})
    is_bad.unlink(missing_ok=True)
    (kept,) = items(a, "drafts")
    if not kept["files"][0]["whole"]:
        return f"the draft {kept['text']!r} is back without its file, and Send gives {send_draft(a, id)}"


run(test)
