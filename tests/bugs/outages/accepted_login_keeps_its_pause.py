# Takes minutes.
"""A proxy restarts, and refuses the login five times, as while its directory is down. Then it accepts it, and the links
come up. Five seconds later its connections break. The office must link again at once. --control: it never refuses.
"""

import time

from rig.network import Network
from rig.proxy import far_proxy
from rig.verdict import CONTROL, run, until, within


def test():
    a, b = Network(offices=2, relays=48).offices
    refusals, breakers = [], []

    def break_all():
        until(lambda: len(breakers) >= 30, 200, "the office does not link")
        time.sleep(5)
        for break_it in [breakers.pop() for _ in list(breakers)]:
            break_it()

    proxy = far_proxy(7599, 0, refusal=lambda _: refusals and refusals.pop(), on_tunnel=breakers.append)
    a.restart(proxy.replace("//", "//office:password@"))
    until(lambda: len(breakers) >= 48, 60, "the office does not link")
    refusals += [] if CONTROL else [407] * 5
    break_all()
    break_all()
    id = b.send(a, b"note")
    if not within(lambda: b.state(id) == "delivered", 40):
        return f"in 40 s it gets {len(breakers)} links and no mail, though the proxy last accepted the login"


run(test)
