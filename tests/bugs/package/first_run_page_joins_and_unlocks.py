"""The package's menu entry starts an office that has nothing, whose page joins it through the packaged reception. After
a restart the page asks for the passphrase. Another web site can use neither form, another user who has the invitation
gets no personal link, and the entry opens no port that another program has.
"""

import json
import socket
from http.client import HTTPConnection

from rig.debian import OFFICE, UNIT, Machine, network, package
from rig.inviting import RECEPTION, is_listening
from rig.office import request
from rig.verdict import need, run, until, within

PAGE, PASSPHRASE = "127.0.0.1:7480", "five random words or more"


def post(form, **headers):
    form = {"visitor": "her page"} | form
    connection = HTTPConnection(PAGE, timeout=120)
    connection.request("POST", "/porch", json.dumps(form), {"Content-Type": "application/json"} | headers)
    answer = connection.getresponse()
    return json.load(answer) if answer.status == 200 else {"step": answer.status}


def test():
    net = network("HQ")
    with Machine() as machine:
        machine.install(package())
        delegate = net.key("key", "show", "--dir", "delegate")
        machine.sh(f"splitmesh init reception --dir /var/lib/splitmesh/reception --delegate {delegate}")
        machine.sh("systemctl enable --now splitmesh-reception@reception")
        until(is_listening, 30, "the reception's unit does not listen")
        net.cli("delegate", "reception", "--dir", "delegate", RECEPTION)
        form = {"invitation": net.cli("delegate", "invite", "--dir", "delegate", "Goma").out, "user": "amina"}

        machine.sh("mkdir browser && ln -s /bin/echo browser/xdg-open")
        entry = machine.sh("sed -n 's/^Exec=//p' /usr/share/applications/splitmesh.desktop").out
        with socket.create_server(("127.0.0.1", 7480)):
            if any(machine.sh(f"PATH=/srv/browser:$PATH {entry}", must=False).out for _ in range(2)):
                return "the menu entry opens another program's page"
        if machine.sh(f"PATH=/srv/browser:$PATH {entry}").out != f"http://{PAGE}/":
            return "the menu entry does not open the page"
        machine.sh("zcat /usr/share/man/man1/splitmesh-delegate-invite.1.gz | grep -q preapproved")
        if post({})["step"] != "invitation" or post(form)["step"] != "new_passphrase":
            return "the page does not ask for an invitation and a passphrase"
        locking = form | {"new_passphrase": PASSPHRASE}
        foreign = post(locking, Host="rebound.example:7480"), post(locking, **{"Content-Type": "text/plain"})
        if [it["step"] for it in foreign] != [400, 415] or machine.sh(f"ls {OFFICE}").out:
            return f"another site can use the form: {foreign}"
        code = post(locking)["code"]

        machine.sh(f"systemctl restart {UNIT}")
        if post(form)["step"] != "passphrase" or post(form | {"passphrase": PASSPHRASE}).get("code") != code:
            return "a join does not go on after a restart"
        net.cli("delegate", "approve", "--dir", "delegate", code, "--office", "HQ")
        for other in {"visitor": "his page"}, {"visitor": None}, {"visitor": "his page", "passphrase": "a long guess"}:
            if (said := post(form | other | {"user": "mallory"}))["step"] not in ("passphrase", "problem"):
                return f"another user who has the invitation is told {said}"
        token = post(form)["token"]
        if "token" in post({}) or post(form | {"invitation": "invite1-00"}).get("kind") != "bad_line":
            return "the first user's token goes to someone without the invitation"
        need(post(form | {"token": token})["step"] == "open", "the join does not end")

        def sends(body):
            need(machine.serves(), f"the office does not start: {machine.journal(UNIT)}")
            status, _ = request(PAGE, token, "POST", "/v1/messages?to=HQ", body)
            return status == 202 and within(lambda: net.recv("HQ"), 90, 0.3) == body

        if not sends(b"first"):
            return "the first user cannot send"
        machine.sh(f"systemctl restart {UNIT}")
        if post({"passphrase": "some other long words"}).get("kind") != "wrong_passphrase":
            return "a wrong passphrase is not refused"
        if request(PAGE, token, "GET", "/healthz")[0] != 503 or "passphrase" not in machine.journal(UNIT, 1):
            return "a locked office does not say so"
        if post({"passphrase": PASSPHRASE})["step"] != "open" or not sends(b"second"):
            return "the passphrase does not open the office"


run(test)
