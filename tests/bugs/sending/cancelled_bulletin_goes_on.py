"""A bulletin that was cancelled once its first recipients had it still reaches a left-out office on a repeat."""

import time

from rig.network import Network
from rig.strain import fill_channels, free_channels
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network()
    net.ready()
    sender, near, away = net.offices
    away.stop()
    if CONTROL:
        near.stop()  # so that one copy is still pending at the cancel
    filler = fill_channels(sender, away, "bulk")

    def post():
        return sender.call(
            "POST", "/v1/bulletins?channel=news&priority=bulk", b"Wrong orders", {"Idempotency-Key": "b1"}
        )

    first = sender.json(
        "POST", "/v1/bulletins?channel=news&priority=bulk", b"Wrong orders", headers={"Idempotency-Key": "b1"}
    )
    print("first:", first)
    need(first["left_out"] == [away.name], "nobody was left out")
    if not CONTROL:
        until(lambda: sender.get(f"/v1/bulletins/{first['id']}")["counts"] == {"delivered": 1}, 30, "no delivery")
    status, answer = sender.call("DELETE", f"/v1/bulletins/{first['id']}")
    print("cancel:", status, answer)
    need(status == 200, "the cancel was refused")
    away.start()
    free_channels(sender, away, filler)
    print("repeat:", *post())  # the sending program's retry for `left_out`, as docs/api.md has it
    time.sleep(5)
    if got := away.get("/v1/inbox?channel=news")["messages"]:
        return f"the cancel gave 200, and the bulletin then reached {away.name} as {got[0]['id']}"


run(test)
