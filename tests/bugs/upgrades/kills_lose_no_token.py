# Takes minutes.
"""A kill or a power cut at any write must neither suspend a token, nor lose one, nor undo a revocation.

The faults meet the command that first opens a folder of 0.7, and so takes its tokens in, and then a revocation at the
stopped office.
"""

import itertools
import shutil

from rig.network import Network
from rig.power import Disk
from rig.program import must, release
from rig.verdict import need, run, say

SCOPE = "--can", "read"


def test():
    net = Network(1, 48, program=(old := release("0.7")))
    (office,), saved = net.offices, net.home / "saved"
    net.down()
    shutil.copytree(office.dir, saved)

    def make_with_07():
        shutil.rmtree(office.dir)
        shutil.copytree(saved, office.dir)
        office.start(old)
        tokens = [office.scoped(name, *SCOPE, program=old) for name in ("stayer", "leaver")]
        must("token", "revoke", "--dir", office.dir, "leaver", program=old)
        office.kill()
        return tokens

    def make_with_this():
        if "leaver" in office.tokens():
            must("token", "revoke", "--dir", office.dir, "leaver")
        return [tokens[0], office.scoped("leaver", *SCOPE)]

    for make, command in (make_with_07, ["token list"]), (make_with_this, ["token revoke", "leaver"]):
        for at in itertools.count(1):
            tokens, disk = make(), Disk(office.dir)
            done = office.cli(*command, **disk.env(at=at // 2 + 1, kind="kill", only="sync "))
            need(done.returncode in (0, -9), f"`{command[0]}` exited {done.returncode}: {done.err}")
            if at % 2:
                disk.cut()
            office.start()
            statuses = [token.call("GET", "/v1/inbox")[0] for token in tokens]
            may_live = make is make_with_this and done.returncode
            if statuses != [200, 401] and not (may_live and statuses == [200, 200]):
                fault = f"a {'power cut' if at % 2 else 'kill'} at sync {at // 2 + 1} of `{command[0]}`"
                return (
                    f"after {fault}, the living and the revoked token get {statuses}, and the list is {office.tokens()}"
                )
            office.stop()
            if not done.returncode and at % 2:
                say(f"`{command[0]}` has {at // 2} syncs")
                break


run(test)
