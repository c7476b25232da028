"""Promise: on a full disk "the inbox can still be read and collected, and the office resumes by itself once there is
room" (docs/store.md).

A recipient whose disk is full rejects a form, and gets 204. It is killed and started, and its disk is freed. Both
offices are on, and other mail moves. The sender must now hear of the rejection. With `--long`, this says when.

--control: the form is collected, and not rejected.
"""

import sys
import time

from rig.disks import filled_for_a_while, own_disk
from rig.network import Network
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    a, b = Network(2, 48).offices
    own_disk(b, 300)
    b.greet(a)
    id = a.send(b, b"a form")
    a.await_state(id, "delivered")
    with filled_for_a_while(b, 20):
        b.json("POST", "/v1/collect", {"ids": [id]} | ({} if CONTROL else {"rejected": "no"}))
        b.kill()
        b.start()
        until(lambda: b.get("/v1/status").get("rules_confirmed"), 60, "the recipient has no links")
        time.sleep(5)
    later = a.send(b, b"a note")
    need(b.take(1, 30), "no mail moves")
    a.await_state(later, "collected")

    def has_settled():
        return a.state(id) in ("collected", "rejected")

    say("other mail has been collected")
    if not within(has_settled, 45):
        verdict = f"45 s after its recipient has room again, a rejected form still reads {a.fate(id)}"
        if "--long" in sys.argv:
            say("it has settled:", within(has_settled, 400))
        return verdict


run(test)
