# Expected to fail: first left its sender, and arrived
"""Mail is accepted while the office's link is down, and the office is then switched off until long after "
"the deadline."""

import signal
import time

from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.greet(a)
    a.stop()
    b.stop()
    try:
        if not CONTROL:
            net.signal_relays(signal.SIGSTOP)  # No link when the office starts.
        a.start()
        if CONTROL:
            a.ready()
        time.sleep(1)
        message, sent_at = a.send(b, b"only good for 15 s", "&deadline_s=15"), time.monotonic()
        a.stop()
    finally:
        net.signal_relays(signal.SIGCONT)
    b.start()
    time.sleep(35)
    a.start()
    got = b.take(1, 15)
    state = a.get(f"/v1/messages/{message}")
    print(state.get("state"), state.get("reason"))
    if got:
        return (
            f"mail with deadline_s=15 first left its sender, and arrived, {time.monotonic() - sent_at:.0f} s "
            "after it was accepted"
        )


run(test)
