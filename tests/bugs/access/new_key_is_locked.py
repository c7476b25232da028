"""`init office` must leave no key in the clear unless its maker says so. An office is made at a terminal, gets mail and
a second member, and is seized: neither folder may open without the secret.
"""

import os
import pty
import shutil
import subprocess
from pathlib import Path

from rig.network import Network
from rig.program import PROGRAM, cli, must, spawn
from rig.verdict import need, run, until

CHOICES = ["--key-file", "--credential", "--passphrase", "--unlocked"]


def at_terminal(folder, typed):
    """What `init office` prints to its standard output."""
    keyboard, device = pty.openpty()
    process = spawn([PROGRAM, "init", "office", "--dir", folder], stdin=device, stdout=subprocess.PIPE, text=True)
    os.write(keyboard, typed.encode())
    return process.communicate(timeout=60)[0].strip()


def is_clear(folder):
    return "locked_key" not in Path(folder, "identity.key").read_text()


def test():
    del os.environ["SPLITMESH_UNLOCKED"]
    net = Network(offices=2)
    (a, old), new, secret = net.offices, net.home / "new", net.home / "the secret"
    for command, env in [("init office", {}), ("init office", {"SPLITMESH_UNLOCKED": "0"}), ("key new", {})]:
        refused = cli(*command.split(), "--dir", new, given=b"unlocked\n", **env)
        if refused.returncode == 0 or new.exists() or not all(choice in refused.err for choice in CHOICES):
            return f"a script that chose no lock was told {refused.err!r}"
    if at_terminal(new, "\n\x04") or new.exists():
        return "a terminal that chose no lock got a key"

    must("init", "office", "--dir", net.home / "flag", "--unlocked")
    must("init", "office", "--dir", net.home / "variable", SPLITMESH_UNLOCKED="1")
    at_terminal(net.home / "typed", "unlocked\n")
    must("init", "office", "--dir", net.home / "both", "--key-file", secret, SPLITMESH_UNLOCKED="1")
    if [is_clear(net.home / name) for name in ("flag", "variable", "typed", "both")] != [True, True, True, False]:
        return "a key is not as its maker said"

    key, roster = at_terminal(new, f"\nkey-file\n--key-file {secret}\n"), net.home / "roster"
    old.stop()
    must("delegate", "succeed", "--dir", net.keys / "delegate", old, "--key", key, "--office", a.dir, "--out", roster)
    must("roster", "update", "--dir", new, roster)
    b = old.at(new)
    b.token = (new / "token").read_text().strip()
    b.configure(f'api = "{b.address}"')
    b.start()
    id = a.send(b, b"the convoy leaves at dawn")
    a.await_state(id, "delivered")
    need(b"convoy" in b.call("GET", f"/v1/inbox/{id}")[1], "the office does not open its own mail")
    addresses = "--own-address", "127.0.0.1:8001", "--address", "127.0.0.1:8002"
    said = must("member", "add", "--dir", new, *addresses, "--out", net.home / "member")
    if is_clear(net.home / "member") or str(secret) not in said:
        return f"a new member's key is in the clear, or its maker was told only {said!r}"

    b.stop()
    secret.unlink()
    seized = b.at(shutil.copytree(b.dir, net.home / "seized"))
    seized.launch()
    until(lambda: seized.is_dead() or seized.serves(), 60, "the copy neither serves nor exits")
    if "secret" not in seized.last_words() or seized.serves():
        return "an office's folder alone opens its mail"


run(test)
