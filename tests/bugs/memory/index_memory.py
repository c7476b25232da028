"""The staff page's search index must stay near its limit of 96 MiB (docs/internals/limits.md, P189).

An office's inbox holds 256 CSV reports of 500 KB, full of distinct ids, and someone opens the page. With --control
the reports are sent as application/octet-stream files, whose words are not indexed.
"""

import time
import uuid

from rig.network import Network
from rig.verdict import CONTROL, run, say, until, within

COUNT, LIMIT_MB = 256, 128  # a third over the documented limit


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    kind = "application/octet-stream" if CONTROL else "text/csv"
    for n in range(COUNT):
        a.send(
            b,
            "\n".join(f"{uuid.uuid4()},{row % 90}" for row in range(12_500)).encode(),
            f"&filename={n}.csv",
            Content_Type=kind,
        )
    until(lambda: len(b.inbox()) == COUNT, 90, "the mail did not arrive", 0.5)
    before, began = b.memory_mb("VmRSS"), time.time()
    until(lambda: b.get("/v1/mail?folder=inbox").get("indexing") is False, 120, "the page did not answer")
    took = time.time() - began
    # What indexing has freed stays resident until the heap's next trim, within a minute. It varies by 30 MB.
    within(lambda: b.memory_mb("VmRSS") - before <= LIMIT_MB, 90, 0.5)
    peak, now = (b.memory_mb(field) for field in ("VmHWM", "VmRSS"))
    said = f"opening the page took {took:.0f} s, and the office from {before} MB to {now} MB (peak {peak})"
    say(said)
    return (now - before > LIMIT_MB or peak - before > 2 * LIMIT_MB) and said


run(test)
