"""docs/api.md: "To renew the certificate, replace the two files: the next connection uses them". docs/operations.md:
"Run commands as root or as the folder's user", and `doctor` reports `certificate_expired`, `bad_certificate` and
`wrong_owner`.

Trigger: root renews the pair, as certbot's hooks and `install` do, so the new key is root's with mode 0600. The old
certificate then runs out. The control gives the new files to the office's user.
"""

import datetime
import ssl
import subprocess
import time
from pathlib import Path

from rig.debian import OFFICE, UNIT, Machine, network, package
from rig.verdict import CONTROL, need, run

CA = """
[ca]
default_ca = it
[it]
database = index.txt
new_certs_dir = .
rand_serial = yes
default_md = sha256
unique_subject = no
policy = any
x509_extensions = names
[any]
commonName = supplied
[names]
subjectAltName = DNS:localhost
"""


def make(name, seconds):
    Path("ca.cnf").write_text(CA)
    Path("index.txt").touch()
    end = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds)).strftime("%Y%m%d%H%M%SZ")
    new = f"req -new -newkey rsa:2048 -nodes -subj /CN=localhost -keyout {name}.key -out {name}.csr"
    sign = (
        f"ca -batch -notext -config ca.cnf -selfsign -keyfile {name}.key -in {name}.csr -enddate {end} -out {name}.crt"
    )
    for words in (new, sign):
        subprocess.run(["openssl", *words.split()], check=True, capture_output=True)


def test():
    network("Juba")
    with Machine() as machine:
        machine.install(package())
        machine.enrol("Goma")
        need(machine.serves(), "the office did not start")
        make("new", 90 * 86400)
        make("old", 10)
        machine.sh(f"install -o splitmesh -m 600 old.key {OFFICE}/api.key; install -m 644 old.crt {OFFICE}/api.crt")
        machine.sh(f"""printf 'tls_certificate = "api.crt"\\ntls_key = "api.key"\\n' >>{OFFICE}/settings.toml""")
        machine.sh(f"systemctl restart {UNIT}")
        need(machine.serves(), "the office did not start with TLS")

        owner = "-o splitmesh" * CONTROL
        machine.sh(f"install {owner} -m 600 new.key {OFFICE}/api.key; install {owner} -m 644 new.crt {OFFICE}/api.crt")
        time.sleep(11)
        served = ssl.get_server_certificate(("127.0.0.1", 7480))
        doctor = machine.sh(f"splitmesh doctor --dir {OFFICE}", must=False, show=True)
        machine.sh(
            "cat old.crt new.crt >both.crt; curl -sS --cacert both.crt https://localhost:7480/healthz", False, True
        )
        if served == Path("old.crt").read_text() and doctor.returncode == 0:
            line = next(it for it in doctor.out.splitlines() if " api " in it[:14])
            machine.sh(f"systemctl restart {UNIT}")
            after = "starts" if machine.serves(8) else "does not start"
            return (
                f"the API serves an expired certificate, and doctor exits 0 with `{line}`. After a restart the "
                f"office {after}"
            )


run(test)
