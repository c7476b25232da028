"""docs/api.md: an unfinished upload "expires after a day without progress". A tus client begins anew only if `HEAD` is
refused.

A daily job uploads under yesterday's key, 20 hours after that message was collected. It is cut off, and goes on 10
hours later, when the key has lapsed. The upload must end, with a message or with a refusal of `HEAD`.

--control: it goes on after one hour.
"""

from rig import tus
from rig.network import Network
from rig.uptime import ahead
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices

    def let_pass(hours):
        flag = net.home / f"ahead-{hours}"
        a.stop()
        a.start(**ahead(flag, hours))
        a.ready()
        flag.touch()
        a.insist(b, b"after %d hours" % hours)

    first = a.send(b, b"0123456789", Idempotency_Key="daily")
    need(b.take(1, 60), "the first does not arrive")
    a.await_state(first, "collected")
    let_pass(20)
    path = tus.create(a, b, 10, Idempotency_Key="daily")
    need(tus.patch(a, path, 0, b"01234")[0] == 204, "the first PATCH is refused")
    let_pass(1 if CONTROL else 10)
    until(lambda: CONTROL or not a.json("GET", "/v1/messages?key=daily")["messages"], 120, "the key does not lapse", 1)
    for _ in range(10):
        head, headers = tus.call(a, "HEAD", path)
        if head != 200 or headers["Message-Id"]:
            return None
        at = int(headers["Upload-Offset"])
        status = tus.patch(a, path, at, b"0123456789"[at:])[0]
    need(status == 404, f"the PATCH gets {status}")
    return f"HEAD says that the upload goes on, and PATCH that it has ended, ten times in a row at byte {at}"


run(test)
