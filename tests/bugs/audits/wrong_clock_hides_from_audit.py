"""Mail that an office with a wrong clock accepts before it reaches a relay is in no audit of the day on which it was
accepted.
"""

import signal
import time

from rig.clocks import faketime
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    a.stop()
    net.signal_relays(signal.SIGSTOP)
    try:
        a.start(**faketime(FAKETIME="+0" if CONTROL else "-2000d"))
        early = a.send(b, b"accepted with the link down")
    finally:
        net.signal_relays(signal.SIGCONT)
    until(lambda: a.state(early) == "delivered", 60, "not delivered")
    late = a.send(b, b"accepted with the link up")
    until(lambda: a.state(late) == "delivered", 30, "not delivered")

    def day(ahead):
        return time.strftime("%Y-%m-%d", time.gmtime(time.time() + ahead * 86400))

    export = must("audit", "export", "--dir", a.dir, "--from", day(-1), "--until", day(1))
    print("in the export:", early in export, late in export, "; sent_at:", [it["sent_at"] for it in b.inbox()])
    need(late in export, "the export lacks both")
    if early not in export:
        return "a signed export of today lacks a message that was accepted, keyed and delivered today"


run(test)
