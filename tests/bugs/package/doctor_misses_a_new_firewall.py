"""`doctor` "tries the relays without disturbing any link", and has `blocked_port` for a firewall (docs/operations.md).

A firewall begins to refuse an office's new connections to the relays, and leaves the open ones alone. No proxy is set
anywhere. The office's next start will reach nobody.

--control: the office is stopped first.
"""

from rig.deployment import Deployment
from rig.joining import cut, in_group
from rig.verdict import CONTROL, run

SITE = 4242


def test():
    net = Deployment()
    net.found()
    last_relay = net.port
    net.enrol("Goma")
    net.prefix["Goma"] = in_group(SITE)
    net.run("Goma")
    cut(f"meta skgid {SITE} tcp dport 7401-{last_relay} tcp flags syn reject with tcp reset")
    CONTROL and net.stop("Goma")
    found = next(it for it in net.json("doctor", "--dir", "Goma")["findings"] if it["check"] == "relays")
    if not found["problem"] and not found["warning"]:
        return f"`doctor` finds nothing wrong with the way to the relays: {found['detail']}"


run(test)
