"""docs/packages.md, as printed: a machine takes a release when its stage has it, and only under the agency's key.

`.ci/run release` runs this. `--arm64=DEB` is that package.
`--debian=FOLDER` has unattended-upgrades and python3-distro-info.
"""

import http.server
import os
import re
import shutil
import ssl
import threading
from functools import partial
from pathlib import Path

from rig.debian import OFFICE, REPO, UNIT, Machine, network, package
from rig.gateways import shell
from rig.verdict import OPTIONS, need, run, within

GUIDE, HOST = (REPO / "docs/packages.md").read_text(), "updates.agency.example"
NEXT = "99.0.0"


def printed(words):
    return next(it for it in re.findall(r"```sh\n(.*?)```", GUIDE, re.S) if words in it)


def serve_site():
    shell(f"openssl req -x509 -newkey rsa -noenc -subj /CN={HOST} -keyout site.key -out site.pem")
    server = http.server.ThreadingHTTPServer(
        ("127.0.0.1", 443), partial(http.server.SimpleHTTPRequestHandler, directory="site")
    )
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain("site.pem", "site.key")
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever).start()


def give_apt(machine):
    """The host's packages count as installed, and a folder stands for Debian's archive."""
    shutil.copytree(OPTIONS["--debian"], "debian")
    shell(f"""cd debian; apt-ftparchive packages . >Packages; cd /proc/{machine.pid}/root
        cp /var/lib/dpkg/status var/lib/dpkg; cp -a /etc/debconf.conf /etc/debian_version /etc/python3 etc
        mkdir -p var/cache var/lib/dpkg/info; cp -a /var/cache/debconf var/cache
        cp /var/lib/dpkg/info/ucf.* var/lib/dpkg/info""")
    machine.sh(f"""mkdir -p /etc/apt/{{sources.list,apt.conf,preferences}}.d /etc/ssl/certs /var/log/apt /var/lib/ucf \\
            /var/lib/dpkg/updates /var/{{lib/apt/lists,cache/apt/archives}}/partial /run/lock
        ln -sfn /run /var/run; ln -sfn /run/lock /var/lock
        cp site.pem /etc/ssl/certs/ca-certificates.crt; echo '127.0.0.1 {HOST}' >>/etc/hosts
        echo 'deb [trusted=yes] file:/srv/debian ./' >/etc/apt/sources.list""")


def version_after_a_day(machine):
    machine.sh("apt-get update; unattended-upgrade --verbose", must=False, show=True)
    return machine.sh("dpkg-query --show --showformat '${Version}' splitmesh").out


def test():
    net, home = network("HQ"), Path("gnupg").resolve()
    home.mkdir(mode=0o700)
    (home / "gpg.conf").write_text("batch\npinentry-mode loopback\npassphrase test\n")
    os.environ["GNUPGHOME"] = str(home)
    Path("packaging").symlink_to(REPO / "packaging")
    Path("target/debian").mkdir(parents=True)
    for deb in package().removeprefix("/srv/"), OPTIONS["--arm64"]:
        shutil.copy(deb, "target/debian")
    for step in "--quick-generate-key", "publish site/pilot", "publish site/stable":
        shell(printed(step))
    serve_site()
    with Machine() as machine:
        give_apt(machine)
        machine.sh("set -e; export DEBIAN_FRONTEND=noninteractive\n" + printed("52splitmesh"))
        machine.enrol("Goma")
        net.cli("roster", "update", "--dir", "HQ", "delegate")
        need(machine.serves(), "the office does not start")
        first, process = version_after_a_day(machine), machine.sh(f"systemctl show -P MainPID {UNIT}").out

        shell(f"""dpkg-deb --raw-extract target/debian/*amd64.deb next; rm target/debian/*
            sed -i 's/^Version: .*/Version: {NEXT}/' next/DEBIAN/control; dpkg-deb -Znone --build next target/debian""")
        shell(printed("publish site/pilot"))
        if version_after_a_day(machine) != first:
            return "a machine of the stable stage took the pilot's release"
        for step in "--quick-generate-key", "publish site/stable":
            shell(printed(step).replace("updates@", "stranger@"))
        if version_after_a_day(machine) != first:
            return "a machine took a release under a stranger's key"
        shell("sleep 1\n" + printed("publish site/stable"))
        if version_after_a_day(machine) != NEXT:
            return "a machine did not take its stage's release"
        if not machine.serves() or machine.sh(f"systemctl show -P MainPID {UNIT}").out == process:
            return "the office was not restarted"
        machine.sh(f"echo hello | splitmesh send --dir {OFFICE} --to HQ")
        if within(lambda: net.recv("HQ"), 60) != b"hello\n":
            return "the upgraded office sends no mail"


run(test)
