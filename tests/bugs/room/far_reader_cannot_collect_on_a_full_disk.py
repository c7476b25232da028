"""docs/store.md: on a full disk, mail can still be read and collected.

Another program keeps the office's disk full. A reader's list of ids comes 0.3 s after its headers, as it does over a
long link if it takes a second round trip. Its collect must succeed.

--control: the disk has room.
"""

import contextlib
import http.client
import json
import threading
import time

from rig.disks import fill, own_disk
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def collect_from_afar(office, ids):
    body = json.dumps({"ids": ids}).encode()
    with contextlib.closing(http.client.HTTPConnection(office.address, timeout=60)) as link:
        headers = {"Authorization": f"Bearer {office.token}", "Content-Length": len(body), "Expect": "100-continue"}
        link.request("POST", "/v1/collect", None, headers)
        need(b" 100 " in link.sock.recv(1000), "the office does not ask for the body")
        time.sleep(0.3)
        link.send(body)
        return link.getresponse().status


def keep_full(office):
    with open(office.data / "runaway", "ab", buffering=0) as log:
        while True:
            try:
                log.write(bytes(1 << 20))
            except OSError:
                time.sleep(0.01)


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    own_disk(b, 400)
    ids = a.batch(b, [({}, bytes(5000))] * 100)
    a.await_state(ids[-1], "delivered")
    if not CONTROL:
        fill(b, 0)
        threading.Thread(target=keep_full, args=[b], daemon=True).start()
    answers = [collect_from_afar(b, ids[at : at + 10]) for at in range(0, 100, 10)]
    until(lambda: b.collect(*ids) == 204, 30, "a near reader cannot collect either")
    if set(answers) != {204}:
        return f"a far reader cannot free a full disk: its collects get {answers}"


run(test)
