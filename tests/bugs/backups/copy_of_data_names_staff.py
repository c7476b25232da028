"""docs/encryption.md: a copy of the folder shows no names. One token is made while the office runs, and one is revoked.

Hiding them must cost no draft. So the office's own token is changed after the folder's files were saved, the disk is
lost, and the saved files are put back beside `data`. Each token, kept or made again, must have just its own draft.

--control: the office has no scoped token.
"""

import os
import shutil

from rig.mail import draft, items
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run

RIGHTS, NAMES = ("--can", "send,read"), ("amina-okafor", "besa-krasniqi", "chidi-mwangi")


def shown_in(office):
    files = {file: bytes(file) + file.read_bytes() for file in office.dir.rglob("*") if file.is_file()}
    found = [f"{file} names {name}" for file, content in files.items() for name in NAMES if name.encode() in content]
    return ", ".join(found)


def test():
    net = Network(2, 48)
    (a, b), safe, (leaver, stayer, newcomer) = net.offices, net.home / "safe", NAMES
    net.ready()
    if CONTROL:
        b.stop()
        return shown_in(b)
    draft(b.scoped(leaver, *RIGHTS), [a], "A complaint about my successor.")
    staying = b.scoped(stayer, *RIGHTS)
    drafts = {leaver: [], stayer: [draft(staying, [a], "Half a report.")]}
    safe.mkdir(0o700)
    for pattern in "identity.key", "settings.toml", "token", "roster":
        for path in b.dir.glob(pattern):
            shutil.copy(path, safe)

    b.stop()
    b.token = os.urandom(32).hex()
    (b.dir / "token").write_text(b.token)
    b.start()
    if not items(staying, "drafts"):
        return "a token has lost its draft with the change of the office's own"
    living = {stayer: staying, newcomer: b.scoped(newcomer, *RIGHTS)}
    drafts[newcomer] = [draft(living[newcomer], [a], "First notes.")]
    must("token", "revoke", "--dir", b.dir, leaver)
    b.stop()
    if shown := shown_in(b):
        return shown

    b.data.rename(net.home / "data")
    shutil.rmtree(b.dir)
    shutil.copytree(safe, b.dir)
    (net.home / "data").rename(b.data)
    b.token = (b.dir / "token").read_text().strip()
    b.start()
    for name, own in drafts.items():
        token = living.get(name) or b.scoped(name, *RIGHTS)
        if (found := [item["id"] for item in items(token, "drafts")]) != own:
            return f"{name} has the drafts {found}, and not {own}"
    b.stop()
    return shown_in(b)


run(test)
