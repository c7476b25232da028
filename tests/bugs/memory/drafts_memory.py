"""Listing the Drafts folder must not take many times the office's memory budget (P195, P196).

A token with only `send` saves 50 drafts, each naming 100 files of 2 GiB (the documented limits), and uploads none.
Then it lists Drafts once. With --control the files are of 1 MiB.
"""

from rig.network import Network
from rig.verdict import CONTROL, need, run, say

LIMIT_MB = 120  # three times the default memory_mb


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    clerk, size = a.scoped("clerk", "--can", "send"), 1 << 20 if CONTROL else 2 << 30
    for n in range(50):
        clerk.draft(
            b,
            f"{n + 1:032x}",
            "",
            [{"id": f"{n * 100 + f:032x}", "name": "f", "type": None, "bytes": size} for f in range(100)],
        )
    before = a.memory_mb("VmHWM")
    status, body = clerk.call("GET", "/v1/mail?folder=drafts")
    peak = a.memory_mb("VmHWM")
    need(status == 200 or peak > LIMIT_MB, f"listing gave {status}")
    said = (
        f"one list of drafts, of {len(body) >> 10} KiB, took the office from {before} MB to {peak} MB (memory_mb = 40)"
    )
    say(said)
    return peak > LIMIT_MB and said


run(test)
