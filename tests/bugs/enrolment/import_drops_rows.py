# Expected to fail: with a bad key exits 0
"""One stray quote in a column that is not used hides all later rows from `delegate import`, bad ones too, and it exits
0. Control: no quote, so the bad row is listed and nothing changes.
"""

from pathlib import Path

from rig.deployment import Deployment
from rig.verdict import CONTROL, run


def test():
    net = Deployment()
    net.found()
    keys = [net.init_office(f"o{i}") for i in range(4)]
    note = "new roof" if CONTROL else '"new roof'
    rows = [
        f"Abéché,{keys[0]},",
        f"Bunia,{keys[1]},{note}",
        f"Goma,{keys[2]},",
        "Kindu,not-a-key,",
        f"Zinder,{keys[3]},",
    ]
    Path("offices.csv").write_text("\n".join(["name,key,notes", *rows]) + "\n")
    r = net.cli("delegate", "import", "--dir", "delegate", "offices.csv", must=False, show=True)
    enrolled = [o["name"] for o in net.json("roster", "show", "delegate")["offices"]]
    if r.returncode == 0 or enrolled:
        return f"a sheet of 5 offices with a bad key exits {r.returncode}, and enrols {enrolled}"


run(test)
