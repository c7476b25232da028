"""The delegate bans relays, and offices stop using them. A ban past the limit is refused, and one can be lifted."""

import json

from rig.network import Network
from rig.program import cli, must
from rig.verdict import run, until, within


def test():
    net = Network(offices=2, relays=48)
    observer, field = net.offices
    signing = ["--dir", net.keys / "delegate", "--office", observer.dir]
    must("delegate", "observer", observer.name, *signing)

    def relays():
        return json.loads(must("fleet", "--relays", "--json", "--dir", observer.dir))["relays"]

    def has_links(count):
        return field.get("/v1/status").get("links_up") == count

    until(lambda: has_links(48), 120, "the office has not linked")
    listed = relays()
    first, second, third, _ = (it for it in listed if it["operator"] == listed[0]["operator"])
    for relay in first["name"], second["key"], first["name"]:
        must("delegate", "ban", relay, *signing)
    for relay, words in (third["name"], "limit on bans"), ("nobody", "no relay has"):
        if (done := cli("delegate", "ban", relay, *signing)).returncode == 0 or words not in done.err:
            return f"a ban of {relay} exits {done.returncode}: {done.err}"
    if (banned := [it["name"] for it in relays() if it["banned"]]) != [first["name"], second["name"]]:
        return f"`fleet` shows these as banned: {banned}"
    if not within(lambda: has_links(46), 120):
        return "the office keeps its links to banned relays"
    field.restart()
    field.send(observer, b"past the bans")
    if not observer.take(1, 120) or not within(lambda: has_links(46), 120):
        return "after a restart, mail has stopped or the bans are forgotten"
    must("delegate", "ban", first["name"], "--remove", *signing)
    if not within(lambda: has_links(47), 120):
        return "the office does not link again when a ban is lifted"


run(test)
