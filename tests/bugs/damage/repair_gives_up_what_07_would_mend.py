"""An office of 0.7 is killed just after it has accepted mail, and its `store.db-wal` is deleted or gets a bad block.
Only 0.7 can mend that, so today's start and `repair` must say so before anyone adds --lose-mail, and leave it able to.

--control: the log stays sound, and today's version starts.
"""

from rig.disks import PAGE, flip
from rig.keeping import starts
from rig.network import Network
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run


def test():
    old = release("0.7")
    net = Network(3, 48, program=old)
    net.ready()
    (away, *offices), sent = net.offices, {}
    away.stop()
    for office in offices:
        office.stop()
        office.start(old)
        sent[office] = office.insist(away, b"note")
        office.kill()
    if not CONTROL:
        (offices[0].data / "store.db-wal").unlink()
        flip(offices[1], PAGE // 2, "store.db-wal")
    net.relays[0].stop()
    net.relays[0].launch(PROGRAM)
    for office, id in sent.items():
        if not starts(office):
            need(not CONTROL, "a sound store is refused")
            for advice in office.last_words(), office.cli("repair").err:
                if "version 0.7" not in advice:
                    return f"the advice leads to a needless loss: {advice}"
            office.program = old
            if not starts(office):
                return f"0.7 no longer mends it: {office.last_words()}"
        if office.state(id) in ("", "failed"):
            return "the message is gone"


run(test)
