# Expected to fail at times: is told of 2 attempts
"""A member grants a claim and dies. A firewall has kept its answer from leaving, so no worker has seen the message.

--control: it dies before it is asked.
"""

import http.client
import json
import subprocess
import time

from rig.group import Group
from rig.verdict import CONTROL, run, until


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
        link.request("POST", "/v1/inbox/claim?lease_s=5", None, {"Authorization": f"Bearer {hub.token}"})
        time.sleep(2)
    dying.kill()

    def claim():
        status, answer = hub.call("POST", "/v1/inbox/claim")
        return status == 200 and json.loads(answer)["messages"]

    (entry,) = until(claim, 60, "the message cannot be claimed", 0.5)
    if entry["attempts"] != 1:
        return f"the first worker to see the message is told of {entry['attempts']} attempts"


run(test)
