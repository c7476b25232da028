"""One sector of the packed history is zeroed. Once a list has met it, `doctor` must say so, and the restart that it
advises must bring back the staff page and the lists. --control: it stays sound.
"""

import time

from rig.disks import root_page, zero_database
from rig.network import Network
from rig.verdict import CONTROL, need, run

PATHS = ["/v1/mail?folder=inbox", "/v1/mail?folder=drafts", "/v1/messages", "/v1/messages?state=failed"]


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    ids = a.batch(b, [({}, b"x")] * 300)
    need(len(b.take(300, 60)) == 300, "not delivered")
    a.await_state(ids[-1], "collected")
    time.sleep(1)
    a.stop()
    at = root_page(a, "history")
    CONTROL or zero_database(a, at, 512)

    def start():
        a.start()
        return {a.call("GET", path)[0] for path in PATHS}, "disk_error" in a.cli("doctor", "--json").out

    answers, is_reported = start()
    if answers != {200} and not is_reported:
        return f"it gives {answers}, and doctor finds nothing"
    a.stop()
    if (after := start()) != ({200}, False):
        return f"after a restart, the answers and whether doctor objects are {after}"


run(test)
