"""docs/api.md: an entry's `subject` and `filename` "are the sender's text". A header that is not UTF-8 gets 400.

A program writes its query in Latin-1, and sends to the channel René. That must be refused, or arrive as it was meant.

--control: the query is in UTF-8.
"""

import json
from urllib.parse import urlencode

from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    (a, b), fields = net.offices, {"channel": "René", "subject": "été", "filename": "café.csv"}
    query = urlencode(fields, encoding="utf-8" if CONTROL else "latin-1")
    status, answer = a.call("POST", f"/v1/messages?to={b}&{query}", b"salaries")
    need(status == 202 or (status == 400 and not CONTROL), f"the send gets {status} {answer}")
    if status == 202:
        a.await_state(json.loads(answer)["id"], "delivered")
        (entry,) = b.inbox()
        if changed := {name: entry[name] for name, text in fields.items() if entry[name] != text}:
            return f"a query that is not UTF-8 is accepted and changed: {changed!a}"


run(test)
