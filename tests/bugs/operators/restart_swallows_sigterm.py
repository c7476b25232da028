"""A member must stop on SIGTERM (P84), also when that comes just as it finds that the other two have restarted.

Two of three members reboot. The third gets SIGTERM as soon as it logs that it will start again.
With --control it gets the signal five seconds later.
"""

import signal
import time

from rig.network import stopped_network
from rig.verdict import CONTROL, run, until, within


def test():
    net = stopped_network(offices=2, members=3)
    net.start()
    one, two, third = net.members
    for member in (one, two):
        member.kill()
    for member in (one, two):
        member.lose_memory()
        member.launch()
    until(lambda: "this one starts again" in third.logged(), 40, "the office got no new incarnation", 0.002)
    time.sleep(5 if CONTROL else 0)
    third.signal(signal.SIGTERM)
    if not within(third.is_dead, 30):
        return f"30 s after SIGTERM the member still runs, and its /healthz gives {third.call('GET', '/healthz')[0]}"


run(test)
