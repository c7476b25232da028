"""docs/deployment.md: the column `groups` has "those whose bulletins it gets". A bulletin reaches only its group.

One office has the cell "South Sudan, health", and another "Sudan, health". `--group "South Sudan"` is refused, so the
import must refuse that row too, or keep the name whole. Control: the cell has "South-Sudan".
"""

from rig.connectors import keys_of
from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run, until


def test():
    net = Network(3, 48)
    net.ready()
    (hq, juba, khartoum), sheet = net.offices, net.home / "offices.csv"
    keys, cells = keys_of(hq), {juba.name: "South-Sudan" if CONTROL else "South Sudan", khartoum.name: "Sudan"}
    sheet.write_text("name,key,groups\n" + "".join(f'{it},{keys[it]},"{cells[it]}, health"\n' for it in cells))
    if cli("delegate", "import", "--dir", net.keys / "delegate", "--office", hq.dir, sheet, show=True).returncode:
        return None
    until(lambda: sum(bool(it["groups"]) for it in hq.get("/v1/offices")["offices"]) == 2, 60, "no groups")
    must("send", "--dir", hq.dir, "--to-group", "Sudan", "--wait", given=b"for Sudan only")
    if got := juba.take(1, 2):
        return f"the office of South Sudan got {got[0][1]}"


run(test)
