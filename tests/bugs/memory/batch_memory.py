"""Batches that are still being uploaded must stay within the API's memory budget (P196).

40 clients each upload a batch of 10,000 short notes (the documented limit), and pause for 6 s before the last line.
With --control each uploads the same number of bytes as a batch of one part.
"""

import socket
import time

from rig.network import Network
from rig.verdict import CONTROL, run, say

CLIENTS, PARTS, LIMIT_MB = 40, 10_000, 120  # three times the default memory_mb


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    before, api = a.memory_mb("VmHWM"), a.address.split(":")
    body = b"--x\r\n\r\nnote\r\n" * PARTS
    if CONTROL:
        body = b"--x\r\n\r\n" + b"n" * (len(body) - 9) + b"\r\n"
    query = f"to={b.name}&subject={'s' * 255}&filename={'f' * 255}&content_type=text/{'t' * 250}"
    links = []
    for n in range(CLIENTS):
        link = socket.create_connection(tuple(api), 30)
        head = (
            f"POST /v1/batch?{query} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {a.token}\r\n"
            f"Idempotency-Key: {n:01024}\r\nContent-Type: multipart/form-data; boundary=x\r\n"
            f"Content-Length: {len(body) + 7}\r\n\r\n"
        )
        link.sendall(head.encode() + body)
        links.append(link)
    time.sleep(6)
    peak = a.memory_mb("VmHWM")
    for link in links:
        link.close()
    said = f"{CLIENTS} unfinished uploads of {len(body) >> 10} KiB each took the office from {before} MB to {peak} MB"
    say(said)
    return peak > LIMIT_MB and said


run(test)
