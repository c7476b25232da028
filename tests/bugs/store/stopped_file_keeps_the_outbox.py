"""Some pieces of a large file have been delivered when it is cancelled. Nobody can collect them, so their spares must
not go on filling the outbox (P32, P150).

--control: the file arrives whole, and its spares must outlast a cancel that comes too late (P30).
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run

PIECE = "application/vnd.splitmesh.piece; file={:032x}; index={}; size={}; sha256=" + "0" * 64


def test():
    a, b = Network(offices=2).offices

    def piece(file, index):
        return a.send(b, os.urandom(4 * MIB), headers={"Content-Type": PIECE.format(file, index, 12 * MIB)})

    def kept_mib():
        return a.get("/v1/status")["store"]["outbox_bytes"] // MIB

    whole, abandoned, stopped = ([piece(file, index) for index in range(count)] for file, count in enumerate([3, 2, 2]))
    a.await_state(stopped[-1], "delivered")
    need(a.call("POST", "/v1/files", {"ids": whole})[0] == 200, "the pieces make no file")
    before = kept_mib()
    need(a.cli("cancel", whole[-1]).returncode == 1, "the cancel was not too late")
    if kept_mib() != before:
        return "a cancel erased the spares of a whole file"
    if CONTROL:
        return None
    a.cli("cancel", abandoned[0])
    if (left := kept_mib()) > before * 5.5 / 7:
        return f"the pieces that an interrupted send left are kept after a cancel: {left} of {before} MiB"
    b.stop()
    a.restart()  # So that it keys nothing for the recipient.
    need(a.call("POST", "/v1/files", {"ids": [*stopped, last := piece(2, 2)]})[0] == 200, "the pieces make no file")
    a.json("DELETE", f"/v1/messages/{last}")
    if (left := kept_mib()) > before * 3.5 / 7 and a.message(last)["exposure"] is None:
        return f"the delivered pieces of a cancelled file are kept: {left} of {before} MiB"


run(test)
