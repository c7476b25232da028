"""A member grants a claim and dies. A firewall has kept its answer from leaving. The worker repeats the claim under its
key at another member, and must get that message at once, as its first attempt. No other key may get it.

--control: the member dies before it is asked.
"""

import http.client
import json
import subprocess
import time

from rig.group import Group
from rig.verdict import CONTROL, run, until, within

CLAIM = "/v1/inbox/claim?lease_s=600"


def test():
    net = Group()
    hub, sender = net.offices
    dying = net.members[2]
    net.healthy()
    sender.await_state(sender.send(hub, b"work"), "delivered")
    if not CONTROL:
        link = http.client.HTTPConnection(dying.address, timeout=30)
        link.connect()
        chain = f"chain out {{ type filter hook output priority 0; tcp sport {link.port} drop; }}"
        subprocess.run(["nft", f"table inet cut {{ {chain}; }}"], check=True)
        link.request("POST", CLAIM, None, {"Authorization": f"Bearer {hub.token}", "Idempotency-Key": "mine"})
        time.sleep(2)
    dying.kill()
    sender.await_state(sender.send(hub, b"later, in the same channel"), "delivered")

    def claim(key):
        status, answer = hub.call("POST", CLAIM + "&limit=" + ("1" if CONTROL else "9"), Idempotency_Key=key)
        return status == 200 and json.loads(answer)

    got = within(lambda: (claim("mine") or {}).get("messages"), 30, 0.5)
    if [entry["attempts"] for entry in got or []] != [1]:
        return f"the repeat of an unanswered claim gets {got}"
    if until(lambda: claim("another's"), 30, "no answer")["messages"]:
        return "another key gets what that lease holds"


run(test)
