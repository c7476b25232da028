"""The relays have no quorum, and one member of the anchor's three can no longer hear the other two. They may be on the
far side of a split, and publishing, so it must stop confirming relays. Mail moves again once it hears them.

--control: it still hears one of them, and Goma stays confirmed.
"""

import signal

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within


def test():
    net = Deployment()
    net.found([f"op{number}" for number in range(8)], 3)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.name_anchor("HQ")
    net.run("HQ", "Goma")
    members = net.grow("HQ")
    for member in members:
        net.on_duty(member)
    for relay in net.all_relays()[12:]:
        net.stop(relay, signal.SIGKILL)

    def is_confirmed():
        return net.status("Goma")["rules_confirmed"]

    if within(lambda: not is_confirmed(), 30, 0.2):
        return "the whole anchor did not keep Goma confirmed"
    silent = [net.processes[member] for member in members[2 if CONTROL else 1 :]]
    for process in silent:
        process.send_signal(signal.SIGSTOP)
    if bool(within(lambda: not is_confirmed(), 120, 0.5)) == CONTROL:
        return "two members of three confirm nobody" if CONTROL else "one member of three keeps Goma confirmed"
    for process in silent:
        process.send_signal(signal.SIGCONT)
    if not within(is_confirmed, 90, 0.5):
        return f"the members are together again, and mail waits: {net.status('Goma')['why_not']}"


run(test)
