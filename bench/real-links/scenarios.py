"""Each scenario yields what it measured, the value and its limit. No office is told its link's rates, unless stated."""

import statistics
import time
from collections.abc import Callable, Iterator

from names import AAAA, A
from world import FIELD, HOST, SECOND_PORT, World, seconds_until

Figures = Iterator[tuple[str, float, float]]
NOTE, FILE = 4000, 2_000_000


def start_with_note(world: World, *settings: str) -> float:
    """The seconds from the field office's start until a note that it is given at once has been read."""
    started = time.monotonic()
    world.start_office("field", *settings)
    return seconds_until(world.send("field", NOTE), 60, started)


def start_fully(world: World) -> Figures:
    started = time.monotonic()
    yield "seconds until readable", start_with_note(world), 5
    yield "seconds until every link is up", seconds_until(lambda: world.has_all_links("field"), 60, started), 5


def link_up(world: World, *settings: str) -> None:
    world.start_office("field", *settings)
    world.await_links("field")
    seconds_until(world.send("field", NOTE), 60)


def ten_files(world: World, sender: str, *settings: str) -> Figures:
    world.link.kbit_s, world.link.round_trip_s, world.link.loss = 256, 0.6, 0.02
    world.found()
    link_up(world, *settings)
    started, direction = time.monotonic(), world.wire.up if sender == "field" else world.wire.down
    before = direction.carried_bytes
    files = [world.send(sender, FILE) for _ in range(10)]
    floor_s = 10 * FILE * 8 / 256_000
    yield "time over that of the bare bytes", seconds_until(files[-1], floor_s * 3, started) / floor_s, 1.7
    yield "files missing", sum(not has_arrived() for has_arrived in files), 1
    yield "bytes on the link for each byte", (direction.carried_bytes - before) / (10 * FILE), 1.6
    sent = world.status(sender)["counters"]["sent_bytes"]
    yield "percent resent", 100 * sent["repair"] / sent["first_wave"], 5


def urgent_note(world: World, sender: str, kbit_s: int, limit_s: float) -> Figures:
    """Notes follow fifty files, from the moment that those are accepted."""
    world.link.kbit_s, world.link.round_trip_s = kbit_s, 0.06 if kbit_s > 1000 else 0.6
    world.found()
    link_up(world)
    for _ in range(50):
        world.send(sender, FILE)
    waits = []
    for _ in range(20):
        waits.append(seconds_until(world.send(sender, NOTE, "--priority=urgent"), 60))
        time.sleep(limit_s * 2)
    yield "seconds for the first", waits[0], limit_s
    yield "seconds for the slowest of the next 19", max(waits[1:]), limit_s
    yield "median seconds", sorted(waits)[10], limit_s


def short_queue(world: World) -> Figures:
    """A satellite link whose modem holds 50 ms. The first file each way has only handshakes to go by."""
    world.link.uplink_kbit_s, world.link.round_trip_s, world.link.buffer_s = 2000, 0.6, 0.05
    world.found()
    link_up(world)
    for sender, way, direction, kbit_s in [("field", "up", world.wire.up, 2000), ("hq", "down", world.wire.down, 8000)]:
        own_s = FILE * 8e-3 / kbit_s + world.link.round_trip_s
        for turn in ["first", "second", "third"]:
            time.sleep(5)
            before = direction.carried_bytes
            yield f"{turn} {way}: time over the link's own", seconds_until(world.send(sender, FILE), 90) / own_s, 1.9
            time.sleep(1)
            yield f"{turn} {way}: bytes on the link for each byte", (direction.carried_bytes - before) / FILE, 1.8


def beside_upload(world: World) -> Figures:
    """Another program on the office's network uploads all the while, and keeps the modem's buffer full."""
    world.link.kbit_s = 5000
    world.found()
    link_up(world)
    world.upload(1 << 40)
    time.sleep(10)
    plain = world.upload(FILE)
    plain_s = seconds_until(lambda: plain.poll() is not None, 120)
    yield "seconds for plain TCP", plain_s, 120
    for turn in ["first", "second", "third"]:
        time.sleep(3)
        yield f"{turn}: time over plain TCP's", seconds_until(world.send("field", FILE), 120) / plain_s, 1.2


def loss_with_jammers(world: World) -> Figures:
    """With six relays that forward nothing, a first wave has only its slack to spare for packets that TCP resends."""
    world.link.kbit_s, world.link.round_trip_s, world.jammers = 20_000, 0.3, 6
    world.found()
    link_up(world)
    for sender in ["field", "hq"]:
        figures = []
        for world.link.loss in [0, 0.02]:
            waits, before = [], world.status(sender)["counters"]["sent_bytes"]
            for _ in range(21):
                waits.append(seconds_until(world.send(sender, 256_000), 60))
                time.sleep(1)
            sent = sum(world.status(sender)["counters"]["sent_bytes"].values()) - sum(before.values())
            figures.append((statistics.median(waits), sent))
        (calm_s, calm_bytes), (lossy_s, lossy_bytes) = figures
        yield f"from {sender}: median seconds with no loss", calm_s, 1
        yield f"from {sender}: median with 2% loss, over that", lossy_s / calm_s, 1.3
        yield f"from {sender}: shares with 2% loss, over those with none", lossy_bytes / calm_bytes, 1.15


def blackout(world: World) -> Figures:
    """Nothing passes for 10 s, from the middle of a file. No connection is broken."""
    world.found()
    link_up(world)
    usual_s = seconds_until(world.send("field", FILE), 60)
    dials, has_arrived = world.wire.up.dials, world.send("field", FILE)
    time.sleep(usual_s / 2)
    world.link.loss = 1
    time.sleep(10)
    world.link.loss = 0
    yield "seconds from its end until readable", seconds_until(has_arrived, 90), 10
    time.sleep(45)
    yield "links dialled again", world.wire.up.dials - dials, 24


def thin_start(world: World) -> Figures:
    world.link.kbit_s, world.link.round_trip_s = 384, 0.15
    world.found()
    yield "seconds until readable", start_with_note(world), 10
    yield "KB of shares", world.status("field")["counters"]["sent_bytes"]["first_wave"] / 1000, 40


def address_change(world: World) -> Figures:
    """The wait counts beyond what the file takes with no change."""
    world.link.loss = 0.005
    world.found()
    link_up(world)
    usual_s = seconds_until(world.send("field", FILE), 60)
    started, has_arrived = time.monotonic(), world.send("field", FILE)
    time.sleep(usual_s / 2)
    world.field_ip("address add 203.0.113.3 dev office")
    world.field_ip(f"address del {FIELD}/32 dev office")
    yield "seconds added", seconds_until(has_arrived, 90, started) - usual_s, 10


def forgetful_translator(world: World) -> Figures:
    world.link.forgets_after_s = 240
    world.found()
    link_up(world)
    time.sleep(120)
    before, unready = (world.wire.up.carried_bytes, world.wire.down.carried_bytes), 0
    started = time.monotonic()
    while time.monotonic() < started + 880:
        unready += not world.status("field")["can_send"]
        time.sleep(1)
    for name, direction, start in zip(["up", "down"], [world.wire.up, world.wire.down], before, strict=True):
        yield f"idle kbit/s {name}", (direction.carried_bytes - start) * 8e-3 / 880, 1
    yield "seconds unable to send", unready, 1
    yield "seconds for a note", seconds_until(world.send("hq", NOTE), 60), 1


def silent_dns(world: World) -> Figures:
    """An office that declares a fast uplink begins with the most lookups at once."""
    world.found(with_names=True)
    world.dns.silent = [b"op00", b"op01"]
    yield "seconds until readable", start_with_note(world, "uplink_kbit_s = 8000"), 5


def dns_goes_down(world: World) -> Figures:
    world.found(with_names=True)
    link_up(world)
    time.sleep(11)
    world.dns.silent = [b"test"]
    for relay in world.relays:
        relay.kill()
    for relay in world.relays:
        relay.wait()
    world.start_relays()
    yield "seconds until readable after all relays restart", seconds_until(world.send("field", NOTE), 60), 5


def ipv6(world: World, kinds: set[int], is_carried: bool) -> Figures:
    world.found(with_names=True)
    world.dns.kinds, world.link.carries_ipv6 = kinds, is_carried
    yield from start_fully(world)


def second_addresses(world: World) -> Figures:
    world.found(with_second_addresses=True)
    world.link.open_ports = set(range(SECOND_PORT, SECOND_PORT + world.relay_count))
    yield from start_fully(world)


def proxy(world: World, scheme: str) -> Figures:
    """The office can reach nothing else, not even DNS."""
    world.found(with_names=True)
    world.link.open_ports, world.dns.silent = {3128}, [b"test"]
    if scheme == "http":
        (world.out / "proxy.conf").write_text(f"Listen {HOST}\nPort 3128\nMaxClients 1000\nBasicAuth goma pass.word\n")
        world.spawn("proxy", "tinyproxy", "-d", "-c", "proxy.conf")
    else:
        world.spawn("proxy", "microsocks", "-i", HOST, "-p", "3128", "-u", "goma", "-P", "pass.word")
    yield "seconds until readable", start_with_note(world, f'proxy = "{scheme}://goma:pass%2Eword@{HOST}:3128"'), 10
    yield "seconds for a file", seconds_until(world.send("hq", FILE), 60), 20
    yield "passwords in the log", (world.out / "field.log").read_text().count("word@"), 1


QUICK: dict[str, Callable[[World], Figures]] = {
    "thin-start": thin_start,
    "address-change": address_change,
    "silent-dns": silent_dns,
    "dns-goes-down": dns_goes_down,
    "ipv6-black-hole": lambda world: ipv6(world, {A, AAAA}, is_carried=False),
    "ipv6-only": lambda world: ipv6(world, {AAAA}, is_carried=True),
    "second-addresses": second_addresses,
    "http-proxy": lambda world: proxy(world, "http"),
    "socks-proxy": lambda world: proxy(world, "socks5"),
}
SCENARIOS = QUICK | {
    "short-queue": short_queue,
    "beside-upload": beside_upload,
    "loss-with-jammers": loss_with_jammers,
    "blackout": blackout,
    "thin-uplink": lambda world: ten_files(world, "field"),
    "thin-uplink-declared": lambda world: ten_files(world, "field", "uplink_kbit_s = 256"),
    "thin-uplink-overstated": lambda world: ten_files(world, "field", "uplink_kbit_s = 8000"),
    "thin-downlink": lambda world: ten_files(world, "hq"),
    "thin-downlink-declared": lambda world: ten_files(world, "hq", "downlink_kbit_s = 256"),
    "urgent-up": lambda world: urgent_note(world, "field", 8000, 0.5),
    "urgent-down": lambda world: urgent_note(world, "hq", 8000, 0.5),
    "urgent-thin-up": lambda world: urgent_note(world, "field", 256, 4),
    "urgent-thin-down": lambda world: urgent_note(world, "hq", 256, 4),
    "forgetful-translator": forgetful_translator,
}
