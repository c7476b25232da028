"""A stolen delegate key enrols an office while the draft of `rotate-delegate` is with the root, and that office sends
mail. The rotation drops it, and its mail is not marked `sender_revoked`. Control: it is enrolled before the
export, so it is disowned and its mail is marked.
"""

import time

from rig.deployment import Deployment, inbox
from rig.verdict import CONTROL, run, until


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ", "Goma")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    if CONTROL:
        net.enrol("Finance", "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.draft_rotation("change.roster", "--stolen-since", "good.roster")
    if not CONTROL:
        net.enrol("Finance", "--office", "HQ")
    net.start("Finance")
    net.ready("Finance")
    net.send("Finance", "Goma", b"pay this account")
    until(lambda: inbox("Goma"), 30, "not delivered", step=0.2)
    net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
    until(lambda: not net.office_in("Goma", "Finance"), 20, "Goma did not hear", step=0.2)
    time.sleep(2)
    entry = inbox("Goma")[0]
    net.cli("recv", "--dir", "Goma", show=True)
    return (
        not entry["sender_revoked"]
        and f"mail from the thief's office, which is void now, has sender_revoked false, from {entry['from']!r}"
    )


run(test)
