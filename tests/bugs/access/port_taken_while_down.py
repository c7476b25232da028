"""While an office that is run by hand is down, another process can listen on its port, and get what programs send.
So an office that is made as the guide says must open no such port, and still serve its commands and members.
"""

import json
import subprocess

from rig.deployment import Deployment
from rig.verdict import run, until, within


def ports_of(process):
    listed = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout
    return [line.split()[3] for line in listed.splitlines() if f"pid={process.pid}," in line]


def ask(folder, path):
    with open(f"{folder}/token") as token:
        curl = [
            "curl",
            "-sf",
            "--unix-socket",
            f"{folder}/api.sock",
            "-H",
            f"Authorization: Bearer {token.read().strip()}",
        ]
    return json.loads(subprocess.run([*curl, f"http://localhost{path}"], capture_output=True).stdout or "{}")


def test():
    net = Deployment()
    net.found(each=3)
    net.enrol("HQ")
    net.cli("delegate", "enrol", "--dir", "delegate", "Goma", "--key", net.key("init", "office", "--dir", "Goma"))
    net.run("HQ", "Goma")
    until(lambda: ports_of(net.processes["HQ"]), 10, "the port that HQ's settings name is not seen")
    if ports := ports_of(net.processes["Goma"]):
        return f"programs are led to send tokens to {ports}, which is anybody's while the office is down"
    net.send("Goma", "HQ", b"secret")
    if within(lambda: net.recv("HQ"), 60, 0.5) != b"secret" or ask("Goma", "/v1/status")["api"] is not None:
        return "an office with no port does not work"
    page = net.cli("page", "--dir", "Goma", must=False, show=True)
    if page.returncode == 0 or "api = " not in page.err:
        return "`page` does not say how to get a port"
    findings = net.json("doctor", "--dir", "Goma")["findings"]
    if found := [it for it in findings if it["check"] in ("process", "api") and (it["problem"] or it["warning"])]:
        return f"`doctor` finds {found}"

    addresses = net.address(), net.address()
    net.cli(
        "member", "add", "--dir", "Goma", "--own-address", addresses[0], "--address", addresses[1], "--out", "Goma2"
    )
    net.start("Goma2")
    if not within(lambda: ask("Goma2", "/v1/parts").get("parts"), 60, 0.5):
        return "a member with no port does not serve"
    if (ports := ports_of(net.processes["Goma2"])) != [addresses[1]]:
        return f"a new member listens on {ports}"


run(test)
