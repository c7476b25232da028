"""A large file is half delivered, with 4,096 notes queued behind it on its channel, and is cancelled by its id. That
must free its copy (docs/cli.md "cancel", docs/api.md "A full outbox").

--control: 4,000 notes.
"""

import os

from rig.files import await_part, outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    a.restart("uplink_kbit_s = 30000")
    b.greet(a)
    path.write_bytes(os.urandom(100 * MIB))
    id = a.cli("send", "--to", b.name, path, show=True).out
    a.batch(b.name, [({}, b"note")] * (4000 if CONTROL else 4096))
    await_part(a, id, 12)
    need(a.cli("cancel", id, show=True).returncode in (0, 5), "not cancelled")
    a.await_state(id, "failed")
    # The notes' keys take some.
    if not within(lambda: outbox_mib(a) < 12, 30):
        return f"{outbox_mib(a)} MiB stay in the outbox after the cancel of the file"


run(test)
