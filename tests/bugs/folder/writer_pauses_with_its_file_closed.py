# Expected to fail: as two files
"""An exporter writes with `>` and `>>` straight into the drop folder, and pauses between them for over 5 s.

--control: it writes under a name that ends in `.tmp`, and renames that.
"""

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), folder = net.offices, net.home / "drop"
    path = out_folder(folder, hq) / ("stock.tmp" if CONTROL else "stock.csv")
    start_folder(field, folder)
    path.write_bytes(b"item,count\n")
    within(hq.inbox, 60)
    with open(path, "ab") as file:
        file.write(b"tents,2\n")
    path.rename(path.with_suffix(".csv"))
    got = need([body for _, body in hq.take(1 if CONTROL else 2, 60)], "nothing has arrived")
    if len(got) > 1:
        return f"one export has arrived as two files: {got}"


run(test)
