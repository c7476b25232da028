"""A recipient rejects every other one of 9,000 messages. Their sender hears of that, and then goes back to a disk from
before. No rejected message may then read `collected`.

--control: 1,000 messages.
"""

import shutil

from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    (a, b), old = net.offices, net.home / "old"
    b.greet(a)
    ids = a.batch(b, [({}, b"x")] * (1000 if CONTROL else 9000))

    def await_settled():
        until(lambda: a.get("/v1/messages?state=delivered&limit=1").get("messages") == [], 120, "not settled")

    a.await_state(ids[-1], "delivered")
    a.stop()
    shutil.copytree(a.data, old)
    b.json("POST", "/v1/collect", {"ids": ids[::2], "rejected": "no"})
    b.json("POST", "/v1/collect", {"ids": ids[1::2]})
    a.start()
    await_settled()
    b.greet(a)
    a.stop()
    shutil.rmtree(a.data)
    old.rename(a.data)
    a.start()
    until(lambda: a.get("/v1/status")["store"]["outbox_messages"] == 0, 120, "not settled")
    if wrong := sum(a.state(id) == "collected" for id in ids[::2]):
        return f"{wrong} of {len(ids[::2])} rejected messages read `collected`"
    if set(a.fates(ids[1::2])) - {("collected", None), ("delivered", "unconfirmed")}:
        return f"collected messages read {set(a.fates(ids[1::2]))}"
    if [a.state(id) for id in ids[-1000:]] != ["rejected", "collected"] * 500:
        return "the latest messages have lost their states"


run(test)
