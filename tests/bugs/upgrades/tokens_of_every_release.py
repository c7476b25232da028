"""Each release that had scoped tokens makes some, revokes one and replaces one. After the upgrade the living ones must
work with their scopes, the others must not, and no file may show a name. Nor may their files work if they are put back.
"""

import shutil

from rig.network import Network
from rig.program import must, release
from rig.verdict import run

SCOPE = "--can", "read", "--channel", "stock"


def upgrade_from(version):
    net = Network(1, 48, program=(old := release(version)))
    (office,), saved = net.offices, net.home / "saved"
    tokens = [office.scoped(name, *SCOPE, program=old) for name in ("amina-okafor", "besa-krasniqi", "chidi-mwangi")]
    shutil.copytree(office.dir, saved, ignore=lambda _, names: [it for it in names if not it.startswith("token-")])
    for name in "besa-krasniqi", "chidi-mwangi":
        must("token", "revoke", "--dir", office.dir, name, program=old)
    tokens.append(office.scoped("chidi-mwangi", *SCOPE, program=old))
    net.down()
    # A revoked token's file is put back before the upgrade, and all are after it.
    if version >= "0.5":
        shutil.copy(saved / "token-besa-krasniqi.toml", office.dir)
    for _ in range(2):
        office.start()
        if (statuses := [token.call("GET", "/v1/inbox")[0] for token in tokens]) != [200, 401, 401, 200]:
            return f"the living, revoked, replaced and replacing tokens get {statuses}"
        if (status := tokens[0].call("GET", "/v1/inbox?channel=pay")[0]) != 403:
            return f"a token gets {status} for another channel"
        if (listed := office.tokens()) != {"amina-okafor": False, "chidi-mwangi": False}:
            return f"the list is {listed}"
        office.stop()
        for file in filter(lambda it: it.is_file(), office.dir.rglob("*")):
            if any(name in bytes(file) + file.read_bytes() for name in (b"okafor", b"krasniqi", b"mwangi")):
                return f"{file} shows a name"
        shutil.copytree(saved, office.dir, dirs_exist_ok=True)


def test():
    for version in "0.3", "0.4", "0.5", "0.6", "0.7":
        if wrong := upgrade_from(version):
            return f"from {version}, {wrong}"


run(test)
