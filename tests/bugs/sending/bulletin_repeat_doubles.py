"""Repeating a bulletin to reach `left_out` sends it again to an office that collected it over a day before the last
one.
"""

import time

from rig.network import Network
from rig.strain import fill_channels, free_channels
from rig.uptime import ahead
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=4)
    net.ready()
    sender, quick, slow, full = net.offices
    flag = net.home / "ahead"
    sender.stop()
    full.stop()
    sender.start(**ahead(flag, 20 if CONTROL else 26))
    filler = fill_channels(sender, full, "bulk")

    def post():
        return sender.json(
            "POST", "/v1/bulletins?channel=news&priority=bulk", b"Pay day is Friday", headers={"Idempotency-Key": "b1"}
        )

    def news(office):
        return [it["id"] for it in office.get("/v1/inbox?channel=news")["messages"]]

    first = post()
    print("first:", first)
    need(first["left_out"] == [full.name], "nobody was left out")

    def collect(office):
        (message,) = until(lambda: news(office), 60, "no delivery")
        office.json("DELETE", f"/v1/inbox/{message}")
        until(lambda: sender.state(message) == "collected", 90, "the sender did not hear of the collect")

    collect(quick)

    def probe():
        return sender.send(quick, b"x", headers={"Idempotency-Key": "probe"})

    probed = probe()
    until(lambda: quick.inbox(), 30, "no delivery")
    quick.json("DELETE", f"/v1/inbox/{probed}")
    until(lambda: sender.state(probed) == "collected", 30, "the sender did not hear of the collect")
    flag.touch()  # a day passes
    sender.send(quick, b"other mail")
    sender.kill()
    sender.start()
    full.start()
    need((probe() == probed) == CONTROL, "the sender's clock did not move as meant")
    collect(slow)
    free_channels(sender, full, filler)
    again = post()  # seconds after the last recipient collected it
    until(lambda: news(full), 30, "the left-out office did not get it")
    time.sleep(2)
    print(
        "repeat:", again, [(it["to"], it["state"]) for it in sender.get(f"/v1/bulletins/{again['id']}")["recipients"]]
    )
    if news(quick):
        return (
            f"the repeat (same bulletin id: {again['id'] == first['id']}) gave {quick.name} a second copy under a "
            "new message id"
        )


run(test)
