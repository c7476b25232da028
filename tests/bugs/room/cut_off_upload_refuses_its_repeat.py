"""docs/api.md: repeat a send under the same key, and after a 507 list the outbox "to see what fills it".

A program whose token has 64 MiB of the outbox dies after 32 MiB of a file of 40, and so forgets the `Location`. It runs
again, under the same key. The outbox lists nothing, so the file must be taken.

--control: it ends its first upload before it dies.
"""

from rig import tus
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    program = a.scoped("survey", "--can", "send", "--outbox-mb", 64)
    path = tus.create(program, b, 40 * MIB, Idempotency_Key="survey-14")
    need(tus.patch(program, path, 0, bytes(32 * MIB))[0] == 204, "the PATCH is refused")
    if CONTROL:
        tus.tus(program, "DELETE", path)

    def repeat():
        return tus.try_create(program, b, 40 * MIB, Idempotency_Key="survey-14")[0]

    if not within(lambda: repeat() == 201, 15, 1):
        return f"the repeat of an upload that was cut off gets {repeat()}, and the outbox has {a.get('/v1/messages')}"


run(test)
