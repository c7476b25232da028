"""docs/applications.md, of the webhook recipe: "A wrong address or password loses nothing."

The URL says http:// for a port that speaks TLS. A real server (Prometheus, so Go's) answers that with 400, as nginx,
Apache and Tomcat do. The URL is then mended, and every form must arrive. Control: the wrong address is a closed port.
"""

import os
import signal
import subprocess

from rig.connectors import serve, start_recipe
from rig.network import Network
from rig.office import request
from rig.program import spawn
from rig.verdict import CONTROL, run, until, within

TLS = "127.0.0.2:8443"


def start_tls_server():
    key = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=forms -keyout key.pem -out cert.pem"
    subprocess.run(key.split(), check=True, capture_output=True)
    with open("web.yml", "w") as web, open("empty.yml", "w"):
        web.write("tls_server_config: {cert_file: cert.pem, key_file: key.pem}")
    options = ["--config.file=empty.yml", "--web.config.file=web.yml", f"--web.listen-address={TLS}"]
    spawn(["prometheus", *options], stderr=subprocess.DEVNULL)
    until(lambda: request(TLS, "", "GET", "/")[0], 60, "the TLS server does not listen")


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices
    os.chdir(net.home)
    start_tls_server()
    forms = [f"form {number}".encode() for number in range(20)]
    ids = [field.send(hq, form, "&channel=forms") for form in forms]
    until(lambda: len(hq.inbox()) == len(forms), 60, "the forms did not reach the office")

    wrong = start_recipe("A webhook", hq, URL=f"http://{'127.0.0.2:8444' if CONTROL else TLS}/forms")
    within(lambda: not hq.inbox(), 10)
    os.killpg(wrong.pid, signal.SIGTERM)

    taken = []
    start_recipe("A webhook", hq, URL=serve(lambda body, _: (taken.append(body), (200, {}))[1]))
    within(lambda: all(field.state(id) in ("collected", "rejected") for id in ids), 90)
    if taken != forms:
        return f"once the address is mended, the webhook gets {len(taken)} of {len(forms)} forms: {field.fates(ids)}"


run(test)
