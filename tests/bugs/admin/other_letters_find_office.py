"""Names that differ in a letter of their own script have one spelling. The second office cannot be enrolled, and mail
for it goes to the first. Control: other letters.
"""

from rig.deployment import Deployment, post
from rig.verdict import CONTROL, run, say, within

PAIRS = [
    ("Τομέας Σ", "Τομέας Θ"),
    ("Ζώνη Ο", "Ζώνη Σ"),
    ("ثمر", "پمر"),
    ("ハリ", "パリ"),
    ("각가", "가까"),
    ("גו", "גן"),
]
if CONTROL:
    PAIRS = [("Τομέας Σ", "Τομέας Δ")]


def test():
    net, wrong = Deployment(), []
    net.found()
    net.enrol("HQ")
    folders = [f"office{number}" for number in range(len(PAIRS))]
    for folder, (name, _) in zip(folders, PAIRS):
        net.cli("delegate", "enrol", "--dir", "delegate", name, "--key", net.init_office(folder))
    net.run("HQ", *folders)
    for folder, (name, other) in zip(folders, PAIRS):
        status, answer = post("HQ", other, b"x")
        say(name, other, status, answer)
        if status == 202 and within(lambda: net.recv(folder), 10, 0.3):
            wrong.append(f"{other} -> {name}")
    if wrong:
        return f"mail went to an office of another name: {wrong}"


run(test)
