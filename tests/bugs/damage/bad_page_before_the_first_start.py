"""A page goes bad after a repair or a restore, before the office has started. The start must mend it.
--control: no page goes bad.
"""

import shutil

from rig.disks import PAGE, zero_database
from rig.keeping import leaves, starts
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    b.stop()
    ids = [a.send(b, b"note") for _ in range(5)]
    must("backup", "--dir", a.dir, "--out", "backup")
    for command in ["repair"], ["restore", "backup"]:
        a.stop()
        if "restore" in command:
            shutil.rmtree(a.data)
        must(*command, "--dir", a.dir)
        if not CONTROL:
            zero_database(a, leaves(a, "sent")[0], PAGE)
        if not starts(a):
            return f"one bad page after a {command[0]} stops the office: {a.last_words()}"
    b.start()
    if [id for id, _ in b.take(len(ids), 60)] != ids:
        return f"not all arrive: {a.fates(ids)}"


run(test)
