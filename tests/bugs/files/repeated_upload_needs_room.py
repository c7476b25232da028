"""A file that takes over half of its recipient's part of the outbox is uploaded by tus, and then again under the same
key, as by a program that has crashed. The repeat must give the same id, as that of a plain send does.

--control: the outbox has room for it twice.
"""

import os

from rig import tus
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    (a, b), body = net.offices, os.urandom(20 * MIB)
    a.restart(f"outbox_mb_per_recipient = {100 if CONTROL else 30}")
    a.ready()
    id = need(tus.patch(a, tus.create(a, b, len(body), Idempotency_Key="k"), 0, body)[1]["Message-Id"], "not accepted")
    need(a.send(b, body, Idempotency_Key="k") == id, "a plain repeat gets another id")
    status, answer = tus.try_create(a, b, len(body), Idempotency_Key="k")
    if status == 201:
        status, answer = tus.patch(a, answer["Location"], 0, body)
    if answer["Message-Id"] != id:
        return f"the repeat of an accepted upload gets {status}"
    for last_byte, wanted in ((body[-1], (204, id)), (body[-1] ^ 1, (409, None))):
        location = tus.create(a, b, len(body), Idempotency_Key="k")
        tus.patch(a, location, 0, body[:5_000_001])
        a.restart()
        a.ready()
        status, answer = tus.patch(a, location, 5_000_001, body[5_000_001:-1] + bytes([last_byte]))
        if (status, answer["Message-Id"]) != wanted:
            return f"a repeat that was resumed gets {status}, and not {wanted}"


run(test)
