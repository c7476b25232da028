"""One bit flips in a Removed mark (with --draft: in a draft's file). The whole page (or all of Drafts) then fails,
also after a restart.
"""

import os
import sys
import time

from rig.disks import flip, written_by
from rig.mail import deliver, draft
from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    if "--draft" in sys.argv:
        folders = ["drafts"]
        draft(b, [a], "a sound draft")
        _, _, at = written_by(b, lambda: draft(b, [a], "with a photo", [os.urandom(200_000)]))
        at -= 50_000
    else:
        folders = ["inbox", "drafts", "sent", "removed"]
        old = deliver(a, b, b"old")
        deliver(a, b, b"sound mail")
        _, at, _ = written_by(b, lambda: b.json("PATCH", "/v1/mail", {"ids": [old], "removed": True}))
    b.stop()
    if not CONTROL:
        flip(b, at + 20)
    b.start()
    time.sleep(3)
    answers = {folder: b.call("GET", f"/v1/mail?folder={folder}") for folder in folders}
    print(answers, "doctor exits", b.cli("doctor").returncode)
    if failed := [folder for folder, (status, _) in answers.items() if status != 200]:
        return f"one flipped bit, and no item of {failed} can be listed"


run(test)
