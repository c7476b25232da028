"""docs/api.md: upload "with any client of tus 1.0". Such a client goes on at the offset that `HEAD` gives, and begins
anew if that gets a 4xx.

One bit goes bad in what the office has of an unfinished upload. The client still has the whole file, so it must arrive.

--control: no damage.
"""

import os

from rig import tus
from rig.disks import flip, written_by
from rig.files import has_whole
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    (a, b), content = net.offices, os.urandom(5 * MIB)
    path = tus.create(a, b, len(content), Idempotency_Key="survey-14")
    (status, _), _, last = written_by(a, lambda: tus.patch(a, path, 0, content[: 4 * MIB]))
    need(status == 204, "the first PATCH is refused")
    if not CONTROL:
        flip(a, last - MIB)
    for round in range(20):
        if round == 10:
            a.restart()
            a.ready()
        head, headers = tus.call(a, "HEAD", path)
        if 400 <= head < 500:
            path = tus.create(a, b, len(content), Idempotency_Key="survey-14")
        at = int(headers["Upload-Offset"] or 0)
        status, headers = tus.patch(a, path, at, content[at:])
        if id := headers["Message-Id"]:
            a.await_state(id, "delivered")
            return None if has_whole(b, id, content) else "the file has other bytes"
    return f"a client that resumes never gets its file through: HEAD gives {head} and byte {at}, and PATCH {status}"


run(test)
