"""On a disk that another program has filled, one slow client's download stops all other reads of over 1 MiB. Control:
the disk has room.
"""

import contextlib
import http.client
import os
import socket
import threading
import time

from rig.disks import fill, own_disk
from rig.mail import deliver
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    b.configure("memory_mb = 64")
    own_disk(b, 200)
    sent, got, hurry = os.urandom(8 * MIB), bytearray(), threading.Event()
    large, other = deliver(a, b, sent), deliver(a, b, os.urandom(2 * MIB))
    if not CONTROL:
        fill(b, leave_mib=1)
    link = http.client.HTTPConnection(b.address)
    link.connect()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    link.request("GET", f"/v1/inbox/{large}", None, {"Authorization": f"Bearer {b.token}"})
    answer = link.getresponse()

    def read():  # 400 kbit/s
        with contextlib.suppress(OSError, http.client.HTTPException):
            while data := answer.read(5000):
                got.extend(data)
                hurry.wait(0.1)

    (reader := threading.Thread(target=read, daemon=True)).start()
    time.sleep(2)
    began, (status, body) = time.time(), b.call("GET", f"/v1/inbox/{other}", timeout=90)
    if time.time() - began > 10:
        return (
            f"another client's read of 2 MiB gave {status} {body[:100] if status != 200 else ''} after "
            f"{time.time() - began:.0f} s"
        )
    hurry.set()
    reader.join(120)
    if got != sent:
        return f"the slow client got {len(got)} bytes that are not its message"


run(test)
