# Expected to fail: can count the mail of another channel
"""docs/api.md: a scoped token "has only some rights on some channels".

Seven messages on another channel come between two of its own. --control: none does.
"""

from rig.mail import deliver
from rig.network import Network
from rig.verdict import CONTROL, run

HIDDEN = 7


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    for channel in ["stock", *["cases"] * (0 if CONTROL else HIDDEN), "stock"]:
        deliver(a, b, b"x", f"&channel={channel}")
    own = b.scoped("stock", "--can", "read", "--channel", "stock").inbox()
    for field in ("id", "cursor"):
        first, last = (entry[field].rpartition("-")[2] for entry in own)
        if first.isdigit() and last.isdigit() and int(last) - int(first) - 1 == HIDDEN:
            return f"a token can count the mail of another channel from the {field}s of its own"


run(test)
