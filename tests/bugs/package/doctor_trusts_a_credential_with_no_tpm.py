"""docs/operations.md: `doctor` warns `key_beside_data` if the key "is not locked, or its secret is on the same disk.
A seized machine then gives up its mail."

Trigger: the commands under "Under systemd" in docs/encryption.md, on a machine with no TPM. The control keeps the
secret on a stick.
"""

import json

from rig.debian import OFFICE, UNIT, Machine, network, package
from rig.verdict import CONTROL, need, run

CREDENTIAL, STICK = "/etc/splitmesh-key.cred", "/media/stick/secret"


def test():
    network("Juba")
    with Machine() as machine:
        machine.install(package())
        # systemd keeps no host key on a tmpfs, which this machine's disk is.
        machine.sh("mkdir -p /usr/disk /var/lib/systemd; mount --bind /usr/disk /var/lib/systemd")
        machine.sh("mkdir /media/stick; mount -t tmpfs -o mode=755 stick /media/stick")
        machine.sh(f"head -c 32 /dev/urandom | base64 > {STICK}")
        machine.sh("sh -c 'umask 077; head -c 32 /dev/urandom | base64 > /run/secret'")
        machine.sh(f"install -o splitmesh -m 600 /run/secret {STICK}")
        if not CONTROL:
            machine.sh(f"systemd-creds encrypt --name=splitmesh-key /run/secret {CREDENTIAL}", show=True)
            drop_ins, line = (
                f"/etc/systemd/system/{UNIT}.service.d",
                f"LoadCredentialEncrypted=splitmesh-key:{CREDENTIAL}",
            )
            machine.sh(
                f"mkdir {drop_ins}; printf '[Service]\\n{line}\\n' >{drop_ins}/override.conf; systemctl daemon-reload"
            )
        key = machine.key(
            f"splitmesh init office --dir {OFFICE} "
            + (f"--key-file {STICK}" if CONTROL else "--credential /run/secret")
        )
        machine.sh(f"rm /run/secret; splitmesh delegate enrol --dir delegate Goma --key {key} --out tallbridge.roster")
        machine.sh(f"SPLITMESH_KEY_FILE={STICK} " + machine.first_roster(OFFICE, "tallbridge.roster"))
        machine.sh(f"systemctl enable --now {UNIT}")
        need(machine.serves(), "the office did not start")
        findings = json.loads(machine.sh(f"SPLITMESH_KEY_FILE={STICK} splitmesh doctor --json --dir {OFFICE}").out)[
            "findings"
        ]
        at_rest = next(it for it in findings if it["check"] == "at rest")

        machine.sh(f"systemctl stop {UNIT}; umount /media/stick")
        from_the_disk = f"systemd-creds decrypt --name=splitmesh-key {CREDENTIAL} /run/found"
        opened = machine.sh(
            f"{from_the_disk} && SPLITMESH_KEY_FILE=/run/found splitmesh roster show {OFFICE}", must=False
        )
        if opened.returncode == 0 and at_rest["warning"] != "key_beside_data":
            return f"files on the disk alone unlock the office, and doctor says ok: {at_rest['detail']}"


run(test)
