"""docs/api.md: "Revoking a token ends its requests and leases at once".

A scoped token leaves an upload one byte short, which takes the room for incoming mail. The token is revoked, so nobody
can finish, list or erase that upload. Its room must come back.

--control: the token ends its upload first.
"""

from rig import tus
from rig.disks import own_disk
from rig.files import outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, say, within


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    own_disk(a, 128 + 10)
    program = a.scoped("survey", "--can", "send")
    path = tus.create(program, b, 16 * MIB + 1)
    need(tus.patch(program, path, 0, bytes(16 * MIB))[0] == 204, "the PATCH is refused")
    if CONTROL:
        tus.tus(program, "DELETE", path)
    need(a.cli("token revoke", "survey").returncode == 0, "the token is not revoked")
    say(
        "DELETE with the file `token` gets", tus.call(a, "DELETE", path)[0], "and the outbox has", a.get("/v1/messages")
    )
    a.restart()
    a.ready()
    id = b.send(a, b"a note")
    if not within(lambda: outbox_mib(a) == 0 and b.state(id) == "delivered", 30):
        return (
            f"a revoked token's unfinished upload keeps {outbox_mib(a):.0f} MiB, and incoming mail reads {b.fate(id)}"
        )


run(test)
