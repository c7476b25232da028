"""A message fails, and its office crashes before the next scrape. The counter that the package's alert reads must still
show the failure after the restart.

--control: the office does not crash.
"""

from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    net.ready()
    sender, absent = net.offices
    absent.stop()
    probe = sender.insist(absent, b"probe")
    until(lambda: sender.fate(probe)[1] == "recipient_unreachable", 90, "it is not missed", 0.5)
    id = sender.insist(absent, b"late", "&deadline_s=1")
    until(lambda: sender.said(f'"kind":"message_failed","id":"{id}"'), 120, "the log has no failure")
    if not CONTROL:
        sender.kill()
        sender.start()
    sender.await_state(id, "failed")
    if not within(lambda: sender.metric("failed_messages_total"), 60 if CONTROL else 5):
        return "no scrape can show the failure"


run(test)
