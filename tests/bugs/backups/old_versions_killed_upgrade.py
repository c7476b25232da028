"""0.4's upgrade from 0.2 is killed just as its copy is complete. 0.2 is put back and accepts mail, and then this
version starts. It may refuse, if its advice then keeps all mail. --control: the copy was never complete.
"""

import shutil

from rig.disks import root_page
from rig.network import Network
from rig.program import release
from rig.verdict import CONTROL, need, run, until

OLD, LATER = release("0.2"), release("0.4")


def test():
    a, away, *_ = Network(program=OLD).offices
    a.ready()
    away.stop()
    before = a.send(away, b"before")
    a.stop()

    # The folder as that kill leaves it: the old files untouched, and the upgraded ones beside them.
    copy = a.at(shutil.copytree(a.dir, a.dir.with_name("copy")))
    copy.start(program=LATER)
    copy.stop()
    root_page(copy, "sent")
    (a.data / "rebuilt").mkdir()
    for name in ["bodies"] if CONTROL else ["bodies", "store.db"]:
        (copy.data / name).rename(a.data / "rebuilt" / name)

    a.start(program=OLD)
    id = a.send(away, b"between")
    a.stop()
    a.launch()
    until(lambda: a.is_dead() or a.serves(), 60, "it neither starts nor refuses")
    if a.is_dead():
        need(not CONTROL and "move `rebuilt` out" in a.last_words(), a.last_words())
        (a.data / "rebuilt").rename(a.dir / "aside")
        a.start()
    if a.fates([before, id]).get((None, None)):
        return "a message that 0.2 accepted is unknown after the upgrade"


run(test)
