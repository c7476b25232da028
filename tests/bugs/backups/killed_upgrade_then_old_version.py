"""An upgrade from 0.2 is killed late. The operator goes back to the old version, which starts and accepts mail. The
next upgrade then overwrites that store with the stale copy from the first attempt.

--control: the first upgrade is killed early, while it is still copying.
"""

import hashlib
import os
import time

from rig.network import Network
from rig.program import release
from rig.verdict import CONTROL, run, within

OLD = release("0.2")


def test():
    net = Network(program=OLD)
    a, away, third = net.offices
    a.ready()
    away.stop()
    before = {}
    for _ in range(24):
        body = os.urandom(4 << 20)
        before[a.send(away, body)] = hashlib.sha256(body).digest()
    a.stop()

    data = a.data

    def size(path):
        return path.stat().st_size if path.exists() else 0

    def is_late():
        return (data / "rebuilt" / "store.db").exists()

    def is_early():
        return size(data / "rebuilt" / "bodies") > 8 << 20

    upgrade = a.launch()
    # A version that upgrades in some other way is killed after a while instead.
    within(is_early if CONTROL else is_late, 10, 0.0005)
    upgrade.kill()
    upgrade.wait()
    print("after the kill:", sorted(str(path.relative_to(data)) for path in data.rglob("*")))

    old, between = a.launch(program=OLD), {}
    within(lambda: old.poll() is not None or a.serves(), 20)
    if a.serves():
        a.ready()
        for n in range(10):
            body = f"accepted by the old version, {n}".encode()
            between[a.send(away, body)] = hashlib.sha256(body).digest()
        print(f"the old version started, and accepted {len(between)} messages")
    else:
        print("the old version refuses the store:", a.logged()[-300:])
    net.down()

    a, away, third = net.up()
    wanted = before | between
    within(lambda: all(a.state(id) in ("delivered", "failed", "") for id in wanted), 60, 0.5)
    time.sleep(3)
    arrived = {entry["id"] for entry in away.inbox()}
    whole = {
        id
        for id in arrived & set(wanted)
        if hashlib.sha256(away.call("GET", f"/v1/inbox/{id}")[1]).digest() == wanted[id]
    }
    gone = [id for id in wanted if id not in whole and a.state(id) != "failed"]
    print(
        f"arrived whole: {len(whole & set(before))} of {len(before)} from before, {len(whole & set(between))} "
        f"of {len(between)} from between"
    )
    print("the sender's warnings:", a.get("/v1/status").get("warnings"))
    if gone:
        return (
            f"{len(gone)} accepted messages were neither delivered nor failed; GET /v1/messages/{gone[0]} gives "
            f"{a.call('GET', f'/v1/messages/{gone[0]}')[0]}"
        )


run(test)
