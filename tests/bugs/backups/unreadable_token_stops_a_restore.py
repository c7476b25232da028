"""An office runs though one token's file lies on a bad sector. Its backup is restored there, which must work too.

--control: the sector has recovered by then.
"""

from rig.bad_blocks import bad_block, fit_bad_blocks
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    office = net.offices[0]
    net.ready()
    office.scoped("laptop", "--can", "read")
    must("backup", "--dir", office.dir, "--out", net.home / "backup")
    fit_bad_blocks(office)
    with bad_block(office, "../token-laptop.toml", 0, "unreadable for a while" if CONTROL else "unreadable", None):
        office.restart()
    office.stop()
    office.data.rename(office.dir / "data.old")
    if (restore := office.cli("restore", net.home / "backup", **office.env)).returncode:
        return f"`restore` fails: {restore.err}"
    office.launch()
    until(lambda: office.is_dead() or office.serves(), 60, "it neither serves nor exits")
    if office.is_dead():
        return f"the restored office does not start: {office.last_words()}"


run(test)
