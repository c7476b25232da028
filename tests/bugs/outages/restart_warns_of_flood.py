"""An office is restarted to declare its downlink, while an honest one sends it large mail over a far link.

--control: it is restarted before the mail is sent.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.proxy import far_proxy
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=2)
    sender, recipient = net.offices
    sender.restart(far_proxy(7599, 1.0))
    recipient.greet(sender)

    def restart():
        recipient.kill()
        recipient.configure("downlink_kbit_s = 2000")
        recipient.start()

    def warnings():
        return [it for it in recipient.get("/v1/status").get("warnings", []) if it["kind"] == "junk_flood"]

    if CONTROL:
        restart()
    for _ in range(12):
        sender.send(recipient, os.urandom(4 * MIB))
    need(recipient.take(1, 120), "no mail came")
    if not CONTROL:
        restart()
    if found := within(warnings, 30, 0.1):
        return f"the recipient warned of junk_flood: {found[0]['message']}"


run(test)
