"""Workers wait at two members before any mail comes, and ahead of them some that hang up and one whose token is
revoked. One note must reach each of the others in turn, with no further mail to wake them: as a lease lapses, is
released with and without a delay, and loses its token.
"""

import json
import socket
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from rig.group import Group
from rig.program import must
from rig.verdict import run

PATIENCE = 60


def test():
    net = Group()
    hub, field = net.offices
    net.healthy()
    hub.greet(field)
    pool, waiting = ThreadPoolExecutor(16), set()

    def join(member, channel, lease_s):
        path = f"/v1/inbox/claim?channel={channel}&lease_s={lease_s}&wait_s=300"
        waiting.add(pool.submit(lambda: (member, *member.call("POST", path, timeout=300))))
        time.sleep(0.5)

    def next_answer():
        done = wait(waiting, PATIENCE, FIRST_COMPLETED).done
        waiting.difference_update([first := next(iter(done), None)])
        return first.result() if first else (None, 0, b"")

    def next_grant():
        member, status, answer = next_answer()
        return member, status == 200 and json.loads(answer)["messages"]

    def hangs_up(channel):
        host, port = hub.address.split(":")
        link = socket.create_connection((host, int(port)))
        head = f"POST /v1/inbox/claim?channel={channel}&lease_s=2&wait_s=300 HTTP/1.1\r\nHost: hub\r\n"
        link.sendall(f"{head}Authorization: Bearer {hub.token}\r\nContent-Length: 0\r\n\r\n".encode())
        return link

    quitters = [hangs_up("lapsing") for _ in range(3)]
    for member in net.members[:2] * 2:
        join(member, "lapsing", 2)
    field.send(hub, b"note", "&channel=lapsing")
    for link in quitters:
        link.close()
    for turn in range(4):
        if not next_grant()[1]:
            return f"worker {turn} slept on after a lease had lapsed"

    for member in net.members:
        join(member, "released", 3600)
    id = field.send(hub, b"note", "&channel=released")
    for delay_s in (0, 2, None):
        member, grant = next_grant()
        if not grant:
            return "a worker slept on after a release"
        if delay_s is not None:
            member.json("POST", f"/v1/inbox/release?claim={grant[0]['claim']}&delay_s={delay_s}", {"ids": [id]})

    names = {hub.scoped(name, "--can", "read"): name for name in ("early", "late", "last")}
    for worker in names:
        join(worker, "revoked", 3600)
    must("token", "revoke", "--dir", net.members[2].dir, "early")
    field.send(hub, b"note", "&channel=revoked")
    # Claims that come while the member is held up can change places.
    answered = {status: names.get(worker) for worker, status, _ in (next_answer(), next_answer())}
    if answered.keys() != {200, 401} or answered[401] != "early":
        return "a revoked token's claim got the mail, or kept it from the next"
    must("token", "revoke", "--dir", net.members[2].dir, answered[200])
    if not next_grant()[1]:
        return "a worker slept on after the holder's token was revoked"
    net.down()


run(test)
