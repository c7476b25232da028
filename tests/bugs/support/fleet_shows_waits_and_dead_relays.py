# Takes minutes.
"""The fleet's percentiles are those of all offices' messages together, one of them with members. It shows what is held
up and which relays are down, and its day outlives a kill. A real Prometheus answers every query of the dashboard.
"""

import json
import math
import re
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from urllib.parse import urlencode

from rig.network import Network
from rig.observer import name_observer, row_of
from rig.office import request
from rig.program import spawn
from rig.verdict import run, say, until, within

DASHBOARD = Path(__file__).resolve().parents[3] / "packaging/grafana/fleet.json"
PROMETHEUS = "127.0.0.2:9090"


def waits_of(office, ids):
    for id in ids:
        office.await_state(id, "delivered")
    return [office.message(id)["after_ms"]["delivered"] for id in ids]


def is_true(told, waits):
    def is_near(name, part):
        truth = sorted(waits)[math.ceil(len(waits) * part) - 1]
        return abs(told[name] - truth) * 16 <= truth

    return bool(told) and told["messages"] == len(waits) and is_near("p50", 0.5) and is_near("p99", 0.99)


def query(expression):
    status, answer = request(PROMETHEUS, "", "GET", f"/api/v1/query?{urlencode({'query': expression})}")
    return json.loads(answer)["data"]["result"] if status == 200 else []


def wrong_dashboard(net, hq, expected):
    """Each member is scraped, so a query that sums them would count three times."""
    job = {"job_name": "splitmesh-office", "static_configs": [{"targets": [it.address for it in hq.members]}]}
    job["authorization"] = {"credentials": hq.scoped("prometheus", "--can", "metrics").token}
    config = net.home / "prometheus.yml"
    config.write_text(json.dumps({"global": {"scrape_interval": "3s"}, "scrape_configs": [job]}))
    spawn(["prometheus", "--config.file", config, "--storage.tsdb.path", net.home / "series", "--log.level", "warn",
           "--web.listen-address", PROMETHEUS])  # fmt: skip
    until(lambda: len(query("up == 1")) == len(hq.members), 120, "Prometheus does not scrape all", 0.5)
    values = {}
    for panel in json.loads(DASHBOARD.read_text())["panels"]:
        for target in panel["targets"]:
            expression, labels = target["expr"], re.findall(r"{{(\w+)}}", target["legendFormat"])
            if unserved := [name for name in re.findall(r"splitmesh_\w+", expression) if not query(name)]:
                return f"{panel['title']} reads {unserved}, which no observer serves"
            if not (series := query(expression)) or any(label not in series[0]["metric"] for label in labels):
                return f"{panel['title']} gets {series} for {expression}"
            values.setdefault(panel["title"], []).extend(float(it["value"][1]) for it in series)
    if wrong := {title: values[title] for title, value in expected.items() if values[title] != value}:
        return f"the dashboard shows {wrong}, and not {expected}"


def test():
    net = Network(4, 48, members=3)
    net.ready()
    hq, busy, slow, absent = net.offices
    absent.stop()
    waits = {office: waits_of(office, [office.insist(to, b"%d" % n) for n in range(count)])
             for office, to, count in [(busy, hq, 120), (hq, busy, 30)]}  # fmt: skip
    busy.signal(SIGSTOP)
    late = [slow.send(busy, b"late") for _ in range(5)]
    time.sleep(3)
    busy.signal(SIGCONT)
    waits[slow] = waits_of(slow, late)
    name_observer(net, hq)

    everyones = sum(waits.values(), [])
    for member in hq.members:
        if not within(lambda it=member: is_true(it.get("/v1/fleet").get("wait_ms"), everyones), 90, 0.5):
            return f"{member.dir.name} gives {member.get('/v1/fleet')['wait_ms']} for {sorted(everyones)}"
    for office, own in waits.items():
        if not is_true(row_of(hq, office)["wait_ms"], own):
            return f"{office} has {row_of(hq, office)['wait_ms']} for {sorted(own)}"

    for office in hq, slow, slow:
        office.send(absent, b"held up")
    dead = net.relays[:2]
    for relay in dead:
        relay.kill()

    def held_up():
        rows = hq.get("/v1/fleet").get("offices", [])
        return {(row["name"], it["to"], it["reason"], it["messages"]) for row in rows for it in row["waiting"]}

    def down():
        relays = json.loads(hq.cli("fleet", "--relays", "--json").out)["relays"]
        return sorted(it["name"] for it in relays if it["is_down"] is not False)

    expected = {(it.name, absent.name, "recipient_unreachable", count) for it, count in [(hq, 1), (slow, 2)]}
    if not within(lambda: held_up() == expected, 120, 0.5):
        return f"it shows {held_up()} as held up"
    if not within(lambda: down() == sorted(it.dir.name for it in dead), 120, 0.5):
        return f"it shows {down()} as down, and not {[it.dir.name for it in dead]}"
    say("\n".join(hq.cli("fleet", *more).out for more in ([], ["--relays"])))
    wait = json.loads(hq.cli("fleet", "--json").out)["wait_ms"]
    figures = {"Relays down": [2], "Messages held up": [3], "Offices heard": [3], "Delivered in the last hour": [155]}
    if wrong := wrong_dashboard(net, hq, figures | {"Time to deliver": [wait["p50"] / 1000, wait["p99"] / 1000]}):
        return wrong

    past = until(lambda: hq.get("/v1/fleet").get("day", [])[:-1], 120, "the day has no sample", 0.5)
    for member in hq.members:
        member.kill()
    for node in [*dead, *hq.members]:
        node.launch()
    for member in hq.members:
        member.ready()
        day = until(lambda it=member: it.get("/v1/fleet").get("day"), 60, "no view after the restart")
        if day[: len(past)] != past:
            return f"the day was {past}, and after a restart is {day}"
    absent.start()
    if not within(lambda: not held_up() and not down(), 180, 0.5):
        return f"with all back, it shows {held_up()} as held up and {down()} as down"


run(test)
