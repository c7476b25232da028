"""Promise: `rejected` is "That program turned it down" (docs/api.md).

Two offices are on, with no fault. A reader rejects each form as soon as it is listed. Its sender must hear of all.
With `--long`, one more form is rejected every 10 s for three minutes, and it still does not.

--control: the reader waits until the sender reads `delivered`.
"""

import sys

from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    a, b = Network(2, 48).offices
    b.greet(a)

    def reject_one(is_prompt):
        id = a.send(b, b"a form")
        until(lambda: b.inbox("?wait_s=5"), 60, "the form does not arrive")
        if not is_prompt:
            a.await_state(id, "delivered")
        b.json("POST", "/v1/collect", {"ids": [id], "rejected": "no"})
        return id

    def is_heard():
        return a.fate(form) == ("rejected", "no")

    for _ in range(300):
        form = reject_one(not CONTROL)
        if not within(is_heard, 2):
            break
    for _ in range(18 if "--long" in sys.argv else 2):
        a.await_state(reject_one(False), "rejected")
        if within(is_heard, 10):
            return None
    return f"a rejected form still reads `{a.state(form)}`, though later rejections were heard"


run(test)
