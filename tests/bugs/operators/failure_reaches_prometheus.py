"""A real Prometheus with the package's rules scrapes three members and a plain office. A message fails at each office,
and must raise an alert and a line in the log. Delivered mail must have its times.
"""

import json
import re
import shutil
from pathlib import Path
from urllib.parse import urlencode

from rig.network import Network
from rig.office import request
from rig.program import must, spawn
from rig.verdict import run, say, until, within

RULES = Path(__file__).resolve().parents[3] / "packaging/prometheus/rules.yml"
PROMETHEUS, RELAY = "127.0.0.2:9090", "127.0.0.2:9091"


def start_prometheus(net):
    jobs = [{"job_name": "splitmesh-relay", "static_configs": [{"targets": [RELAY]}]}]
    for office in net.offices[:2]:
        token, targets = office.scoped("prometheus", "--can", "metrics").token, [it.address for it in office.members]
        job = {"job_name": f"splitmesh-{office}", "static_configs": [{"targets": targets}]}
        jobs.append(job | {"authorization": {"credentials": token}})
    intervals = {"scrape_interval": "3s", "evaluation_interval": "1s"}
    config = net.home / "prometheus.yml"
    config.write_text(json.dumps({"global": intervals, "rule_files": [str(RULES)], "scrape_configs": jobs}))
    spawn(["prometheus", "--config.file", config, "--storage.tsdb.path", net.home / "series", "--log.level", "warn",
           "--web.listen-address", PROMETHEUS])  # fmt: skip


def suspend_a_token(office):
    """Only such a token has a series."""
    office.scoped("payroll", "--can", "send")
    office.stop()
    moved = office.data.rename(office.dir / "moved")
    shutil.copytree(moved, office.data)
    office.start()
    office.ready()


def instances(query):
    status, answer = request(PROMETHEUS, "", "GET", f"/api/v1/query?{urlencode({'query': query})}")
    return {it["metric"]["instance"] for it in json.loads(answer)["data"]["result"]} if status == 200 else set()


def wrong_times(sender, recipient):
    id = sender.insist(recipient, b"timed")
    sender.await_state(id, "delivered")
    before = until(lambda: sender.message(id), 60, "no answer")["after_ms"]
    until(lambda: recipient.collect(id) == 204, 60, "cannot collect")
    sender.await_state(id, "collected")
    times = until(lambda: sender.message(id), 60, "no answer")["after_ms"]
    say(sender, times)
    if before != times | {"collected": None} or not times["keyed"] <= times["delivered"] <= times["collected"] > 0:
        return f"{sender} gave the times {before}, and then {times}"
    if not within(lambda: round(sender.metric("delivery_seconds_sum") * 1000) == times["delivered"], 60):
        return f"{sender}'s histogram has {sender.metric('delivery_seconds_sum')} s for {times}"


def test():
    net = Network(3, 48, members=3)
    net.ready()
    hub, plain, absent = net.offices
    must("delegate", "observer", hub.name, "--dir", net.keys / "delegate", "--office", hub.dir)
    absent.stop()
    suspend_a_token(plain)
    net.relays[0].stop()
    net.relays[0].configure(f'metrics = "{RELAY}"')
    net.relays[0].launch()
    if wrong := wrong_times(hub, plain) or wrong_times(plain, hub):
        return wrong

    start_prometheus(net)
    machines = {it.address for it in [*hub.members, plain]}
    until(lambda: instances("up == 1") == machines | {RELAY}, 120, "Prometheus does not scrape all", 0.5)
    for name in set(re.findall(r"splitmesh_\w+", RULES.read_text())):
        if not within(lambda name=name: instances(name), 60):
            return f"a rule reads {name}, which no node serves"
    firing = 'ALERTS{alertname="SplitmeshMessagesFailed", alertstate="firing", reason="deadline"}'
    if instances(firing):
        return "the alert fires with no failure"

    ids = {office: office.insist(absent, b"late", "&deadline_s=1") for office in (hub, plain)}
    for office, id in ids.items():
        until(lambda it=office, id=id: it.state(id) in ("overdue", "failed"), 120, "a deadline does not pass")
        say(office.fate(id))
    absent.start()
    if not within(lambda: instances(firing) == machines, 120, 0.5):
        return f"the alert fires only for {instances(firing)}, of {machines}"
    for office, id in ids.items():
        for it in office.members:
            line = f'"kind":"message_failed","id":"{id}","reason":"deadline"'
            if not within(lambda it=it, line=line: it.said(line) == it.metric("failed_messages_total") == 1, 60):
                return f"{it.dir.name} logs {it.said(line)} failures, and counts {it.metric('failed_messages_total')}"
    for query in 'splitmesh_busy_fraction{thread="main"} > 0 < 1', "splitmesh_commit_seconds_sum > 0":
        if not within(lambda query=query: instances(query) >= {hub.address, plain.address}, 120, 0.5):
            return f"{query} holds only for {instances(query)}"


run(test)
