"""A program hands over two thirds of a file, and stops for good. The office must keep nothing of it, also if it is the
office that crashes at that moment.

--control: it hands over all, and the recipient collects it.
"""

import http.client
import os

from rig.files import outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    a, b = Network(offices=2).offices
    a.ready()
    for crashes in False, True:
        link = http.client.HTTPConnection(a.address, timeout=60)
        headers = {"Authorization": f"Bearer {a.token}", "Content-Length": str(15 * MIB)}
        link.request("POST", f"/v1/messages?to={b.name}", os.urandom((15 if CONTROL else 10) * MIB), headers)
        until(lambda: outbox_mib(a) >= 8, 60, "nothing is stored")
        if CONTROL:
            need(link.getresponse().status == 202 and b.take(1, 60), "it does not arrive")
        elif crashes:
            a.kill()
            a.start()
        link.close()
        if not within(lambda: outbox_mib(a) == 0, 30):
            return f"{outbox_mib(a)} MiB of an interrupted send are kept"
    if not CONTROL and (left := a.get("/v1/messages")["messages"] + b.inbox()):
        return f"an interrupted send has left {left}"


run(test)
