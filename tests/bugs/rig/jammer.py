"""Three offices write to headquarters. One relay answers pings and returns echoes, but drops all their shares. It is
the unchanged program, run twice under one key: the senders reach one copy, and headquarters the other.
"""

import json
import os
import shutil
import subprocess
import time
import tomllib

from .network import Network
from .node import Node
from .program import must
from .verdict import need, say, until

SENDERS, COPY, PORT = 4100, 4200, 7001


def is_missed(members=1, after_sending=lambda senders: time.sleep(10)):
    net = Network(offices=4, relays=60, members=members)
    (hq, *senders), jammer = net.offices, net.relays[-1]
    must("delegate", "observer", hq.name, "--dir", net.keys / "delegate", "--office", hq.dir)
    port = tomllib.loads((jammer.dir / "settings.toml").read_text())["listen"].split(":")[1]
    rules = f"""table ip jam {{
        chain turn {{ type nat hook output priority -100; meta skgid {SENDERS} tcp dport {port} redirect to :{PORT}; }}
        chain isolate {{ type filter hook output priority 0; meta skgid {COPY} tcp sport != {PORT} drop; }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    jammer.stop()
    copy = Node(shutil.copytree(jammer.dir, net.home / "copy"), jammer.log.parent)
    copy.group = COPY
    copy.configure(f'listen = "127.0.0.1:{PORT}"')
    copy.launch()
    jammer.launch()
    for sender in senders:
        sender.group = SENDERS
        sender.restart()
    until(lambda: all(it.get("/v1/status").get("links_up") == 60 for it in net.machines()), 120, "too few links")

    end = time.monotonic() + 330
    while time.monotonic() < end:
        for sender in senders:
            sender.try_send(hq, os.urandom(200_000))
        after_sending(senders)
        hq.drain()
        relays = json.loads(must("fleet", "--relays", "--json", "--dir", hq.dir))["relays"]
        say(worst := max(relays, key=lambda it: it["missing"]))
        if worst["suspect"]:
            return None
    need(worst["missing"] > 20, "the relay drops too little")
    return f"after 330 s a relay that drops all three senders' shares is no suspect, with {worst['missing']} missing"
