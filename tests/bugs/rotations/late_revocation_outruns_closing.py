"""HQ has closed a rotation. Goma has the root's file, and its relays pause just as it is handed the retired key's
revocation of HQ. It must hear of the closing first, and refuse that.
"""

import signal
import threading

from rig.deployment import Deployment
from rig.verdict import need, run, until


def test():
    net = Deployment()
    net.found(each=3)
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    need("take-over" not in net.rotate("change.roster").out, "the handover is open")
    net.cli("roster", "update", "--dir", "Goma", "change.roster")
    net.revoke_unpublished("--dir", "delegate", "HQ")

    def signal_relays(how):
        for relay in net.all_relays():
            net.processes[relay].send_signal(how)

    signal_relays(signal.SIGSTOP)
    net.start("Goma")
    until(lambda: net.status("Goma").get("name"), 60, "Goma did not start", 0.2)
    threading.Timer(1, signal_relays, [signal.SIGCONT]).start()
    net.cli("roster", "update", "--dir", "Goma", "delegate", must=False, show=True, timeout=200)
    if net.office_in("Goma", "HQ")["revoked"]:
        return "Goma keeps a revocation that was signed after the closing"


run(test)
