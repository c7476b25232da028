"""docs/operations.md: the alert MailWaits fires when "a recipient has taken nothing for a day".

Its rule is `oldest_waiting_seconds > 86400`. A field office sends a form and is switched off. Headquarters rejects the
form, and some time later writes to that office. The metric must count only from then: after a weekend, the alert would
fire at once, for mail that is a second old.

--control: the form is collected, and not rejected.
"""

import time

from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    net.ready()
    hq, field = net.offices
    form = field.send(hq, b"a form")
    field.await_state(form, "delivered")
    field.stop()
    hq.json("POST", "/v1/collect", {"ids": [form]} | ({} if CONTROL else {"rejected": "no"}))
    time.sleep(15)
    began = time.monotonic()
    hq.send(field, b"a note")
    time.sleep(1)
    stall, age = hq.metric("oldest_waiting_seconds"), time.monotonic() - began
    if stall > age + 5:
        return f"the only waiting message is {age:.0f} s old, and the longest stall reads {stall:.0f} s"


run(test)
