"""Measures what gateways cost in bytes and wait, and how long mail waits when one fails. It judges only those waits.

It adds its figures to `--out=FILE`, a whole path. `--each=N` gives each of 12 operators N relays.
`--rtt-ms=N` puts the office that far away.
"""

import os
import shutil
import statistics
import time
from pathlib import Path

from rig.gateways import Filtered, client, printed, shell
from rig.node import configure
from rig.steady import Steady
from rig.verdict import OPTIONS, run, until

EACH, RTT_S = int(OPTIONS.get("--each", 6)), int(OPTIONS.get("--rtt-ms", 0)) / 1000


def say(*words):
    with open(OPTIONS["--out"], "a") as out:
        print(*words, file=out)


def counts(office):
    traffic = office.get("/v1/status")["traffic"]["since_start"]
    return traffic["sent_bytes"], traffic["received_bytes"]


def measure(net, way, proxy):
    configure("Goma", proxy)
    began = time.monotonic()
    net.start("Goma")
    goma, hq = client("Goma"), client("HQ")
    until(lambda: goma.get("/v1/status").get("links_up") == 12 * EACH, 60, "the office lacks links", 0.02)
    say(
        way, f"links in {time.monotonic() - began:.2f} s, each for", [it // (12 * EACH) for it in counts(goma)], "bytes"
    )
    time.sleep(3)
    for size, times in (4000, 15 if RTT_S else 200), (2 << 20, 3 if RTT_S else 10):
        before, waits = counts(goma), []
        for _ in range(times):
            body, began = os.urandom(size), time.monotonic()
            goma.send("HQ", body)
            id = hq.get("/v1/inbox?wait_s=30")["messages"][0]["id"]
            waits.append(time.monotonic() - began)
            hq.json("POST", "/v1/collect", {"ids": [id]})
            time.sleep(0.03)
        each = [(now - was) // times for now, was in zip(counts(goma), before, strict=True)]
        say(way, f"{size} bytes: median {statistics.median(waits) * 1000:.1f} ms, sent and received {each}")
    say(
        way,
        "resident:",
        [resident_mb(it) for it in (net.processes["Goma"], *(it.process for it in net.gateways))],
        "MB",
    )
    net.stop("Goma")


def resident_mb(process):
    return int(Path(f"/proc/{process.pid}/status").read_text().split("RssAnon:")[1].split()[0]) / 1000


def fail(net):
    net.start("Goma")
    net.ready("Goma")
    (one, two), mail = net.gateways, Steady([client("HQ"), client("Goma")], 10)
    steps = [
        ("nothing fails", lambda: None),
        ("one is silent", lambda: net.provider.silence(one)),
        ("it stays so", lambda: time.sleep(45)),
        ("it is back, as the other falls silent", lambda: [net.provider.silence(it, it is two) for it in (one, two)]),
        ("that is back", lambda: net.provider.silence(two, False)),
        ("the first is killed", one.kill),
    ]
    for words, step in steps:
        step()
        time.sleep(15)
        say(f"{words}: {mail.summary()}", net.seen_by("Goma"))
    return mail.finish()


def test():
    net = Filtered(operators=[f"operator{number}" for number in range(12)], each=EACH, policy=None)
    net.enrol("Goma", "--office", "HQ")
    shutil.copy("gateways.pem", "Goma")
    proxy, trust = printed("proxy_ca =").splitlines()
    configure("Goma", trust, "key_ahead = false")
    net.provider.one_way_s, net.provider.does_filter = RTT_S / 2, False
    net.prefix["Goma"] = net.at_site if RTT_S else []
    Path("site-hosts").write_text(Path("hosts").read_text())
    if not RTT_S:
        shell("nft flush chain ip provider out")
    for way in ["bare", "gateways"] * 2:
        measure(net, way, proxy if way == "gateways" else 'proxy = "none"')
    net.prefix["Goma"] = net.at_site
    return fail(net)


run(test)
