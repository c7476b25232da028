"""A bulletin reaches only its group. A token writes where it cannot read, and `doctor` names mail that none reads."""

import json

from rig.group import Group
from rig.program import must
from rig.verdict import run, until


def groups(net):
    hq, goma, juba = net.offices
    delegate = ["--dir", net.keys / "delegate", "--office", goma.dir]
    keys = {it["name"]: it["key"] for it in json.loads(must("roster", "show", goma.dir, "--json"))["offices"]}
    sheet = net.home / "offices.csv"
    sheet.write_text(f"name,key,groups\n{hq},{keys[hq.name]},congo\n{goma},{keys[goma.name]},health; Congo\n")
    must("delegate", "import", *delegate, sheet)
    report = must("delegate", "enrol", *delegate, juba, "--key", keys[juba.name], "--group=health", "--group=sudan")
    yield "the report", [line for line in report.splitlines() if "group" in line], ["New groups: sudan."]

    def await_groups(*expected):
        until(lambda: tuple(it["groups"] for it in hq.get("/v1/offices").get("offices", [])) == expected, 60, "groups")

    def reached(group):
        id = must("send", "--dir", hq.dir, "--to-group", group, "--key", group)
        return sorted(it["to"] for it in hq.json("GET", f"/v1/bulletins/{id}")["recipients"])

    await_groups(["congo"], ["congo", "health"], ["health", "sudan"])
    yield "one group", reached("CONGO"), [goma.name]
    yield "another", reached("health"), [goma.name, juba.name]
    yield "its key for a third", hq.call("POST", "/v1/bulletins?group=sudan", Idempotency_Key="health")[0], 409
    for path, status in [
        ("bulletins?group=helth", 404),
        ("bulletins?group=", 404),
        (f"messages?to={goma}&group=a", 400),
    ]:
        yield path, hq.call("POST", f"/v1/{path}")[0], status
    must("delegate", "enrol", *delegate, juba, "--key", keys[juba.name], "--group", "none")
    must("delegate", "enrol", *delegate, goma, "--key", keys[goma.name], "--links", "all")
    await_groups(["congo"], ["congo", "health"], [])
    yield "after one has left", reached("Health"), [goma.name]


def tokens(office, other):
    def warnings():
        findings = json.loads(office.cli("doctor", "--json").out)["findings"]
        return [it["detail"] for it in findings if it.get("warning") == "no_reader"]

    amina = office.scoped("amina", "--can=send,read,admin", "--channel=default", "--read-channel=a", "--send-channel=j")
    own, johns = (other.send(office, b"x", f"&channel={channel}") for channel in "aj")
    until(lambda: {own, johns} <= {it["id"] for it in office.inbox()}, 60, "the mail did not come")
    sent = amina.send("office-3", b"x", "&channel=j")
    yield "its sent mail", [it["id"] for it in amina.json("GET", "/v1/messages")["messages"]], [sent]
    yield "its inbox", [it["id"] for it in amina.inbox() if it["channel"] != "default"], [own]
    yield "its channels", {it["channel"] for it in amina.get("/v1/inbox/channels")["channels"]} - {"default"}, {"a"}
    yield "another's mail", [amina.call(method, f"/v1/inbox/{johns}")[0] for method in ("GET", "DELETE")], [404, 204]
    yield "that mail afterwards", office.call("GET", f"/v1/inbox/{johns}")[0], 200
    closed = [f"POST messages?to={other}&channel=a", "GET backup"]
    for method, path in map(str.split, [*closed, "POST inbox/claim?channel=j", "POST inbox/turns"]):
        yield path, amina.call(method, f"/v1/{path}")[0], 403
    kobo = office.scoped("kobo", "--can=send,read", "--send-channel=j")
    yield "the inbox of one that names no channel to read", kobo.json("GET", "/v1/inbox")["messages"], []
    yield "its claim", kobo.json("POST", "/v1/inbox/claim")["messages"], []
    yield "a body for it", kobo.call("GET", f"/v1/inbox/{own}")[0], 404
    yield "doctor", [(johns in it, own in it) for it in warnings()], [(True, False)]
    office.scoped("john", "--can=read", "--read-channel=j")
    yield "doctor, once it has a reader", warnings(), []


def test():
    net = Group(offices=3)
    net.healthy()
    members, plain, _ = net.offices
    for checks in groups(net), tokens(members, plain), tokens(plain, members):
        for what, seen, expected in checks:
            if seen != expected:
                return f"{what}: {seen}, and not {expected}"


run(test)
