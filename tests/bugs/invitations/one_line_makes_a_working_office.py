"""One line gives an office its locked key, roster, mailbox and first user, and lodges the recovery key with which its
successor, invited too, restores its backup. Neither the reception nor the delegate's disk shows that key or a name.
"""

import json
import tomllib
from pathlib import Path

from rig.inviting import Agency, bytes_in
from rig.office import request
from rig.program import cli, release
from rig.verdict import need, run, until


def test():
    net = Agency()
    net.run("HQ")
    line = net.invite("Goma", "--site", "africa", "--group", "congo", "--mailbox", "HQ", "--links", "17")
    api, secret = net.address(), str(Path("stick").absolute())
    join, code = net.waiting_join("Goma", line, "--key-file", secret, "--api", api, "--user", "amina")
    if net.states() != {"Goma": "waiting"} or net.office_in("delegate", "Goma") or Path("Goma/roster").exists():
        return "an office that is not approved has more than an application"
    held = bytes_in("reception")
    net.delegate("approve", code.lower(), "--for", "Goma", "--office", "HQ", show=True)
    token = join.stdout.read().split()[-1]
    need(join.wait(60) == 0, "join failed")
    settings, entry = tomllib.loads(Path("Goma/settings.toml").read_text()), net.office_in("HQ", "Goma")
    if (settings["mailbox"], settings["links"], entry["site"], entry["groups"]) != ("HQ", 17, "africa", ["congo"]):
        return f"the invitation's terms are lost: {settings} {entry}"
    if "locked_key" not in Path("Goma/identity.key").read_text():
        return "the key is not locked"
    net.start("Goma")
    if not net.moves_mail("Goma"):
        return "the new office moves no mail"
    if net.join("Goma", line).returncode != 0 or request(api, token, "GET", "/v1/inbox")[0] != 200:
        return "the first user is not signed in, or no longer after a repeat"
    net.cli("roster", "export", "--dir", "delegate", "today.roster")
    if "Goma" not in cli("roster", "show", "today.roster", "--all", program=release("0.7")).out:
        return "version 0.7 does not read the roster"

    recovery_key = net.cli("key", "recovery", "--dir", "Goma").out
    raw = bytes.fromhex(recovery_key.split("-", 1)[1].replace("-", ""))[:32]
    held += bytes_in("reception") + Path("reception.log").read_bytes()
    secrets = raw, raw.hex().encode(), b"Goma", bytes.fromhex(entry["key"][:64]), bytes.fromhex(line[8:])[32:52]
    if any(it in held for it in secrets) or raw in bytes_in("delegate"):
        return "a secret lies in the clear"

    net.send("HQ", "Goma", b"kept in the backup")
    until(lambda: net.cli("recv", "--dir", "Goma", "--peek", must=False).out, 60, "Goma has no mail")
    net.cli("backup", "--dir", "Goma", "--out", "goma.backup")
    net.stop("Goma")
    for refused in ("invite", "Goma"), ("recovery", "Goma"):
        if net.delegate(*refused, must=False, show=True).returncode != 1:
            return f"{refused} works for an office that is not revoked"
    net.delegate("revoke", "Goma", "--office", "HQ")
    net.admit("Goma", folder="new")
    if "used already" not in net.join("Goma2", line).err:
        return "the seized office's invitation is not spent"
    Path("goma.recovery").write_text(net.delegate("recovery", "Goma").out)
    net.cli("restore", "--dir", "new", "--recovery-key", "goma.recovery", "goma.backup")
    net.start("new")
    if not net.moves_mail("new") or net.recv("new") != b"kept in the backup":
        return "the successor has no mail"
    if "HQ" not in json.dumps(net.status("new")["mailbox"]):
        return "the successor has no mailbox"


run(test)
