"""In the column `groups`, "South Sudan" may be one name or two, so the row is refused with both ways to write it.
A sheet that only repeats an office's groups, with spaces between as 0.6 had them, still changes nothing.
"""

from rig.connectors import keys_of
from rig.network import Network
from rig.program import cli
from rig.verdict import run, within

BOTH = ["congo", "health"]
# Each cell in turn, whether it is taken, and the office's groups afterwards.
CELLS = [
    ("South Sudan", False, []),
    ("South\u00a0Sudan; health", False, []),
    ("South Sudan\nhealth", False, []),
    ("South-Sudan", True, ["South-Sudan"]),
    ("congo\nhealth", True, BOTH),
    ("none", True, []),
    ("congo\u060c health", True, BOTH),
    ("health congo", True, BOTH),
    ("congo health sudan", False, BOTH),
]


def test():
    net = Network(2, 48)
    net.ready()
    (hq, juba), sheet = net.offices, net.home / "offices.csv"
    key = keys_of(hq)[juba.name]

    def groups():
        return next(it["groups"] for it in hq.get("/v1/offices")["offices"] if it["name"] == juba.name)

    for cell, is_taken, expected in CELLS:
        sheet.write_text(f'name,key,groups\n{juba},{key},"{cell}"\n')
        done = cli("delegate", "import", "--dir", net.keys / "delegate", "--office", hq.dir, sheet, show=True)
        is_as_said = done.returncode == 0 if is_taken else done.returncode != 0 and "for one group" in done.err
        if not is_as_said or not within(lambda expected=expected: groups() == expected, 30):
            return f"the cell {cell!r} gives exit {done.returncode} and the groups {groups()}"


run(test)
