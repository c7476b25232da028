"""No deadline passes early, whatever clocks, pauses and jammers do (docs/promises.md).

A laptop has mail for an office that is off. Its hardware clock adds two days to a short sleep. It wakes to a waiting
request, and is killed as it begins to store that. It has several tries at that moment.

--control: the sleeps are measured rightly.
"""

import os
import socket
import time
from signal import SIGCONT, SIGSTOP

from rig.times import DAY, World
from rig.verdict import CONTROL, run, until


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    hq.stop()
    host, port = laptop.address.split(":")
    request = f"POST /v1/messages?to={hq} HTTP/1.1\r\nHost: {laptop.address}\r\n"
    request += f"Authorization: Bearer {laptop.token}\r\nContent-Length: 1\r\n\r\nx"
    for milliseconds in [1, 2, 0.5, 3, 1.5] * 3:
        id = laptop.insist(hq, os.urandom(9), "&deadline_s=86400")
        time.sleep(1)
        with socket.create_connection((host, int(port))) as link:
            laptop.signal(SIGSTOP)
            until(lambda: "State:\tT" in laptop.proc("status"), 30, "it does not pause")
            link.sendall(request.encode())
            net.add_uptime(laptop, 0 if CONTROL else 2 * DAY)
            laptop.signal(SIGCONT)
            time.sleep(milliseconds / 1000)
            laptop.kill()
        laptop.start()
        laptop.ready()
        if laptop.fate(id)[1] == "deadline":
            return f"mail with a deadline of a day reads {laptop.fate(id)} within seconds"


run(test)
