"""docs/api.md: an unfinished upload "gives way to a new one under its key that lacks room".

An upload is half done when other mail fills its token's part of the outbox. A second run of its program asks for a new
upload under the same key. That ends the first, although it does not fit even then, and so gets 507.

--control: the second has another key.
"""

from rig import tus
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    b.stop()
    program = a.scoped("survey", "--can", "send", "--outbox-mb", 64)
    path = tus.create(program, b, 40 * MIB, Idempotency_Key="survey-14")
    need(tus.patch(program, path, 0, bytes(20 * MIB))[0] == 204, "the PATCH is refused")
    program.send(b, bytes(28 * MIB))
    status = tus.try_create(program, b, 40 * MIB, Idempotency_Key="survey-15" if CONTROL else "survey-14")[0]
    need(status == 507, f"the second upload gets {status}")
    if (status := tus.call(program, "HEAD", path)[0]) != 200:
        return f"a request that got 507 has ended an upload with 20 MiB stored, whose HEAD now gets {status}"


run(test)
