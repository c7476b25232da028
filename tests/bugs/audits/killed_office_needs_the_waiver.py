# Expected to fail: fails an office that lacks no ledger
"""An office's process is killed and starts again. Its machine never stops, and no disk is put back.

--control: it is stopped cleanly.
"""

from pathlib import Path

from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run, within


def test():
    a, b = Network(offices=2, relays=48).offices
    b.greet(a)
    a.cli("roster export", "roster")
    (a.stop if CONTROL else a.kill)()
    a.start()
    a.ready()

    def passes():
        Path("export").unlink(missing_ok=True)
        must("audit", "export", "--dir", a.dir, "--out", "export")
        return cli("audit", "check", "export", "--roster", "roster", show=True).returncode == 0

    if not within(passes, 10, 1):
        return "the audit fails an office that lacks no ledger"


run(test)
