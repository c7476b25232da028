# Takes minutes.
"""An office on a thin link has lately had mail, so it holds key that was sent ahead. Its line drops for 30 s while a
large message is over half there. The message must go on from there (P45).

--leftover: the recipient also restarts later. Its share logs must be erased once the message is collected (P152).
--control: no earlier mail, so no key was sent ahead.
"""

import os
import sys
import time

from rig.lines import Gate
from rig.mail import deliver
from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, until


def test():
    net = stopped_network(offices=2)
    s, r, leftover = net.offices[0], net.offices[1], "--leftover" in sys.argv
    r.configure("downlink_kbit_s = 2000")
    line = Gate()
    line.open()
    r.configure(line.setting)
    net.start()

    def received():
        return r.get("/v1/status")["traffic"]["since_start"]["received_bytes"]

    def logs():
        return [f.stat().st_size for f in (r.data).glob("arriving-*")]

    for _ in range(0 if CONTROL else 9):
        id = s.send(r, os.urandom(150_000))
        until(lambda: s.state(id) == "delivered", 60, "not delivered")
        r.collect(id)
        time.sleep(1)
    time.sleep(4)
    start, id = received(), s.send(r, os.urandom(2_000_000))
    until(lambda: received() - start > (3e6 if leftover else 5e6), 60, "it did not begin")
    before = received() - start
    need(not r.inbox(), "it came too soon")
    line.shut()
    time.sleep(30)
    line.open()
    r.ready()
    start = received()
    if leftover:
        until(lambda: received() - start > 2e6, 60, "it did not go on")
        r.stop()
        r.start()
    until(lambda: s.state(id) == "delivered", 120, "not delivered")
    if leftover:
        r.collect(id)
        until(lambda: s.state(id) == "collected", 60, "not collected")
        time.sleep(40)
        return logs() and f"40 s after the collect, data/arriving-* still has {logs()} bytes of its shares"
    after, start = received() - start, received()
    s.stop()
    s.start()  # The same size again, undisturbed, for comparison.
    need(deliver(s, r, os.urandom(2_000_000)), "not delivered")
    whole = received() - start
    print(f"{before} bytes came before the drop and {after} after it. A whole message takes {whole}.")
    return after > whole * 0.9 and "the message was sent again from its start"


run(test)
