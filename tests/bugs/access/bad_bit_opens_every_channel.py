"""docs/api.md: a scoped token "has only some rights on some channels".

One bit goes bad in a token's file before the upgrade: the `c` of `channels` becomes `#`. The token may stop working,
but must read no other channel.

--control: the bit beside it.
"""

from rig.mail import deliver
from rig.network import Network
from rig.program import release
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48, program=(old := release("0.7")))
    net.ready()
    a, b = net.offices
    program, path = b.scoped("stock", "--can", "read", "--channel", "stock", program=old), b.dir / "token-stock.toml"
    id = deliver(a, b, b"salaries", "&channel=pay")
    need(program.call("GET", f"/v1/inbox/{id}")[0] == 404, "the sound token is not refused")
    record = bytearray(path.read_bytes())
    record[record.index(b"channels")] ^= 0x20 if CONTROL else 0x40
    path.write_bytes(record)
    net.down()
    net.start()
    if program.call("GET", f"/v1/inbox/{id}") == (200, b"salaries"):
        return "after one bad bit, a token for one channel reads another"


run(test)
