"""docs/gateways.md: its Squid lets only offices through, and only to listed public addresses. `doctor` and `status` say
why a gateway fails, and an office believes only the certificates that it was given.
"""

import base64
import os
import shutil
import socket
import ssl
from pathlib import Path

from rig.gateways import PASSWORD, PUBLIC, RELAYS, Filtered, printed, shell
from rig.node import configure
from rig.verdict import run, within

PRIVATE = "10.9.0.1"


def answer(gateway, request, login=f"goma:{PASSWORD}"):
    trust = ssl.create_default_context(cafile="gateways.pem")
    with trust.wrap_socket(socket.create_connection((gateway.address, 443)), server_hostname=gateway.name) as link:
        credentials = base64.b64encode(login.encode()).decode()
        link.sendall(f"{request} HTTP/1.1\r\nHost: x\r\nProxy-Authorization: Basic {credentials}\r\n\r\n".encode())
        return int(link.recv(4096).split()[1])


def reaches_too_much(net):
    gateway = net.gateways[0]
    shell(f"ip address add {PRIVATE}/32 dev lo")
    others = [socket.create_server((host, 7999)) for host in (PUBLIC, PRIVATE)]
    net.cli("operator", "replace", "--dir", "north", "north-1", "--relay-dir", "inward", "--address", f"{PRIVATE}:7999")
    net.list_allowed("north")
    gateway.kill()
    gateway.start()
    relay = f"{RELAYS}:7404"
    expected = {
        (f"CONNECT {relay}",): 200,
        (f"CONNECT {relay}", "goma:wrong"): 407,
        (f"CONNECT {RELAYS}:7999", "goma:wrong"): 407,
        (f"CONNECT {RELAYS}:7999",): 403,
        (f"CONNECT {PRIVATE}:7999",): 403,
        (f"GET http://{relay}/",): 403,
    }
    answers = {request: answer(gateway, *request) for request in expected}
    if answers != expected or "10\\.9\\.0\\.1:7999" not in Path("allowed").read_text():
        return f"the gateway answers {answers}, with {len(others)} other servers listening"
    net.list_allowed()
    gateway.kill()
    gateway.start()


def misjudged(net, code, words):
    """The first gateway should work, and the second fail."""
    net.start("Goma")
    net.ready("Goma")
    if not within(lambda: (seen := net.seen_by("Goma"))[1][0] == 0 and words in (seen[1][1] or ""), 60):
        return f"for {code}, the status says {net.seen_by('Goma')}"
    report = net.json("doctor", "--dir", "Goma")
    found = [it for it in report["findings"] if it["check"] == "gateway"]
    if [it["warning"] for it in found] != [None, code] or words not in found[1]["detail"] or PASSWORD in str(report):
        return f"for {code}, doctor says {report}"
    net.stop("Goma")


def issue(net):
    """The first gateway's certificate is now an authority's work. The second signs its own, which has expired."""
    new_key = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
    shell(f"{new_key} -x509 -subj /CN=Authority -keyout authority.key -out authority.pem")
    terms = ("FALSE", "-CA authority.pem -CAkey authority.key"), ("TRUE", "-key two.example/gateway.key -days -1")
    for gateway, (is_authority, signer) in zip(net.gateways, terms, strict=True):
        name, files = gateway.name, gateway.dir / "gateway"
        extensions = f"-addext subjectAltName=DNS:{name} -addext basicConstraints=CA:{is_authority}"
        shell(f"""{new_key} -subj /CN={name} {extensions} -keyout {files}.key -out request.pem
            openssl x509 -req -in request.pem -copy_extensions copy {signer} -out {files}.pem""")
        gateway.kill()
        gateway.start()


def test():
    net = Filtered()
    if words := reaches_too_much(net):
        return words
    net.enrol("Goma", "--office", "HQ")
    net.prefix["Goma"] = net.at_site
    proxy, trust = printed("proxy_ca =").splitlines()
    shutil.copy("gateways.pem", "Goma")
    configure("Goma", proxy.replace("@two", "-old@two"), trust)
    if words := misjudged(net, "proxy_login", "password"):
        return words
    # The first one's certificate, under a name that is not on it.
    configure("Goma", proxy.replace("two.example", net.gateways[0].address))
    if words := misjudged(net, "proxy_certificate", "not valid for name"):
        return words
    configure("Goma", proxy)
    issue(net)
    shell("cat authority.pem two.example/gateway.pem >Goma/gateways.pem")
    if words := misjudged(net, "proxy_certificate", "expired"):
        return words
    # With no `proxy_ca`, the system's authorities count.
    Path("Goma/settings.toml").write_text(Path("Goma/settings.toml").read_text().replace(trust, ""))
    shell("cd two.example; openssl x509 -in gateway.pem -key gateway.key -days 1 -out new.pem; mv new.pem gateway.pem")
    net.gateways[1].kill()
    net.gateways[1].start()
    os.environ["SSL_CERT_FILE"] = str(Path("authority.pem").resolve())
    return misjudged(net, "proxy_certificate", "not from a trusted authority")


run(test)
