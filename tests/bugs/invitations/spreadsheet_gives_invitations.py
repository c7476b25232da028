"""3,000 rows give 3,000 invitations, and the same ones again. A bad row changes nothing, a name is never a formula, and
`approve --watch` enrols those who use a preapproved line.
"""

import csv
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.deployment import any_key
from rig.inviting import Agency
from rig.program import PROGRAM, spawn
from rig.verdict import run, say

ODD = ["=SUM(A1)", "+243 Goma", "@home", "007", "Thiès", 'Camp "B", north']


def write(rows):
    with open("offices.csv", "w", newline="") as file:
        csv.writer(file).writerows([("name", "key", "site", "groups", "mailbox"), *rows])


def read():
    with open("out.csv", encoding="utf-8-sig", newline="") as file:
        return {row["name"]: row["invitation"] for row in csv.DictReader(file)}


def test():
    net = Agency()

    def bring_in(*more, out="out.csv"):
        return net.delegate("import", "offices.csv", "--invite", out, *more, must=False)

    rows = [(name, "", "africa", "congo", "HQ") for name in (*ODD, *(f"Camp {n}" for n in range(3000 - len(ODD))))]
    rows += [("HQ", "", "", "", "HQ"), ("By hand", any_key(), "", "", "HQ")]
    for bad in ("camp 7", "", "", "", ""), ("New", "", "", "", "Nobody"), ("New", "12", "", "", ""):
        write([*rows, bad])
        if "line 3004" not in bring_in().err or Path("out.csv").exists() or net.states():
            return f"the row {bad} is not refused, or not all with it"
    Path("offices.csv").write_text('name,notes\nA,"tall\nB,\nC,bridge"\n')
    if "quotation mark" not in bring_in().err:
        return "a stray quotation mark hides rows"
    write(rows)
    if bring_in(out="offices.csv").returncode != 1 or bring_in("--dry-run").returncode != 0 or net.states():
        return "it overwrites the spreadsheet, or a dry run invites"

    began, done = time.monotonic(), bring_in("--preapproved")
    say(f"{time.monotonic() - began:.2f} s:", done.out, done.err)
    lines = read()
    if len(set(lines.values())) != 3000 or Path("out.csv").stat().st_mode & 0o077:
        return "there are not 3,000 private invitations"
    if list(lines)[: len(ODD)] != [*(f"'{name}" for name in ODD[:4]), *ODD[4:]]:
        return f"names do not stay text: {list(lines)[: len(ODD)]}"

    spawn([PROGRAM, "delegate", "approve", "--dir", "delegate", "--watch"])
    names = list(lines)[:20]
    with ThreadPoolExecutor(5) as pool:
        joined = list(pool.map(lambda at: net.join(f"o{at}", lines[names[at]], wait="2m"), range(len(names))))
    if [it.said.get("name") for it in joined] != [name.lstrip("'") for name in names]:
        return f"not all have joined under their names: {[it.err for it in joined if it.returncode]}"
    done = bring_in()
    if read() != {name: line for name, line in lines.items() if name not in names} or "22 unchanged" not in done.out:
        return f"a second import changes something: {done.out} {done.err}"
    if net.delegate("import", "--invite", "offices.csv").out.splitlines() != Path("out.csv").read_text().splitlines():
        return "the printed invitations differ from those in the file"


run(test)
