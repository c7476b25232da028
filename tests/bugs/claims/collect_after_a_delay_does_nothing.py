"""A worker claims two messages. It handles the first, puts the second off, and collects the first under its claim.
No other worker has begun either (docs/api.md). Once one has, a collect must say that it left the message.

--control: it collects first.
"""

from rig.mail import deliver
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices
    done, put_off = (deliver(field, hq, body) for body in (b"one", b"two"))
    claim = hq.json("POST", "/v1/inbox/claim?limit=2")["messages"][1]["claim"]
    steps = [
        (f"/v1/inbox/release?claim={claim}&delay_s=1", {"ids": [put_off]}),
        ("/v1/collect", {"ids": [done], "claim": claim}),
    ]
    for path, body in reversed(steps) if CONTROL else steps:
        hq.json("POST", path, body)
    if done in (entry["id"] for entry in hq.inbox()):
        return "the collect gave 204, and its message stays in the inbox"
    need(hq.json("POST", "/v1/inbox/claim?wait_s=20")["messages"], "the delay did not end")
    status = hq.call("POST", "/v1/collect", {"ids": [put_off], "claim": claim})[0]
    if status != 409 or not hq.inbox():
        return f"a collect of what a later claim holds gave {status}, and {len(hq.inbox())} stay"


run(test)
