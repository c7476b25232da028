"""While the page is open, an office is renamed. Its mail is listed under the new name, which search does not find.
Control: the page is first opened after the rename.
"""

from rig.mail import deliver, items, rename
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    deliver(a, b, b"hello")
    if not CONTROL:
        items(b, "inbox")
    rename(net, b, a.name, "Bukavu")
    need(items(b, "inbox")[0]["offices"] == ["Bukavu"], "not renamed")
    if not within(lambda: items(b, "inbox", "&search=bukavu"), 15):
        return "the inbox shows mail from Bukavu, and a search for bukavu finds none"


run(test)
