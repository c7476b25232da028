"""HQ's line is down. Meanwhile a relay is stopped and vacated, which is published through Juba, and the delegate's
folder takes that in. Goma is seized, and the delegate revokes it through HQ. HQ must take the revocation, so that the
mail which waits there goes to no seized office when the line is back: a trouble in another's list "holds nobody up".

--control: no relay is vacated.
"""

import signal

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma", "Juba"):
        net.enrol(name)
    net.run("HQ", "Goma", "Juba")
    net.stop("HQ")
    if not CONTROL:
        net.stop("south-r0")
        done = net.cli("operator", "vacate", "--dir", "south", 0, "--office", "Juba", show=True)
        need("Published" in done.out, "not published")
    net.cli("roster", "update", "--dir", "delegate", "Juba" if CONTROL else "south")
    relays = [it for name, it in net.processes.items() if name in net.all_relays()]
    for relay in relays:
        relay.send_signal(signal.SIGSTOP)
    net.start("HQ")
    until(lambda: "links_up" in net.status("HQ"), 30, "HQ is not up", 0.2)
    net.send("HQ", "Goma", b"secret")
    revoke = "delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ"
    done = net.cli(*revoke, must=False, show=True, timeout=200)
    for relay in relays:
        relay.send_signal(signal.SIGCONT)
    net.ready("HQ")
    if within(lambda: net.recv("Goma") == b"secret", 20, 0.5):
        return f"HQ refused the revocation, and the seized Goma read its mail: {done.err!r}"


run(test)
