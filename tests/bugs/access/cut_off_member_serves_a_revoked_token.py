"""docs/members.md: scoped tokens "are made and revoked at any running member, and hold at all of them at once".

One of three members is cut off from the others. A token is then revoked. 15 s later that member must refuse it, with
401 or 503, on every path.

--control: no cut.
"""

import subprocess
import time

from rig.group import Group
from rig.replicas import seat
from rig.verdict import CONTROL, run, until


def cut_off(member, others):
    pairs = [pair for other in others for pair in [(member, other), (other, member)]]
    rules = [f"meta skgid {a.group} tcp dport {seat(b)['address'].rsplit(':', 1)[1]} drop" for a, b in pairs]
    chain = f"chain out {{ type filter hook output priority 0; {'; '.join(rules)}; }}"
    subprocess.run(["nft", f"table inet split {{ {chain}; }}"], check=True)


def test():
    net = Group(members=3)
    net.down()
    for index, member in enumerate(net.members):
        member.group = 41_000 + index
    net.start()
    net.healthy()
    hub, _, away = net.members
    token = hub.scoped("monitor", "--can", "metrics").token
    until(lambda: away.call("GET", "/v1/token", token=token)[0] == 200, 10, "the token does not work")
    if not CONTROL:
        cut_off(away, net.members[:2])
    time.sleep(3)
    until(lambda: hub.call("DELETE", "/v1/tokens/monitor")[0] in (204, 404), 30, "the token is not revoked")
    time.sleep(15)
    if opened := [path for path in ("/v1/status", "/metrics") if away.call("GET", path, token=token)[0] == 200]:
        return f"15 s after its revocation, a token still reads {opened} at a member that is cut off"


run(test)
