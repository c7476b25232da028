# Links inside ordinary TLS, through a stock proxy

**Decision.** `proxy` takes `https://` gateways, and a list. Each link is one CONNECT tunnel in a TLS connection of its own. The node's dialler
spreads and races them, and the link manager is unchanged. **Missed:** on a line of 600 ms, failing over takes 11 to 18 s when the silent gateway leaves no safe plan.

## The problem

An independent tester (a model) read `splitmesh/6` and the private suite `ff53` in a link's hello, and stopped an office with a filter of one line.

## Options

Only the last was built, so the others have reasons and no numbers.

| option | why not |
| --- | --- |
| A plainer hello | The relays' addresses still mark an office, and 0.7 needs the hello as it is. |
| WebSockets at each relay, behind a web server | Every operator would need names, certificates and an upgrade, and the addresses are in every roster. |
| All links in one HTTP/2 connection | It would look more like a browser, and save handshakes. But one lost packet would hold up every share, and Debian's Squid does not speak it. |
| A connection for each link, with CONNECT | Chosen. The proxy code, the login's pace and the links' TLS session were there already. |

Squid holds idle tunnels without a thread each, and checks logins and destinations. Its defaults would have closed every idle link after 15 minutes and every link
after a day, so the guide sets both. Those two limits are from its documentation, and no test runs that long.

## Who decides what

The link manager already finds silent links, replaces them within R29's budget, and handles a changed address, which looks just like a silent gateway. So nothing
here watches links. Only dials are judged: a gateway that loses races goes last. That also covers one that completes TLS and reaches nothing.

Three things had to be added, each bounded:

- **Checks** of a failing gateway, since an office with all its links makes no dials. About 300 a day.
- **Moving links back.** Otherwise the survivor keeps them all, and its own silence is the slow case below. One at a time, and only to a third.
- **One gateway for each dial of a dead relay.** A bare dial of a dead relay costs a SYN, and one through a gateway 2 KB or more.

## Figures

`tests/bugs/run cost_of_gateways`, in a debug build, on a machine with a load of 80 to 160 on 32 cores. Bare and gateways alternated twice, and each fault ran once.
The far line is a delaying proxy with no limit on rate and no loss, as the kernel had no netem. [The guide](../docs/gateways.md#what-they-cost) has the figures for 240 links.

| longest wait, s | 72 links, near | 240, near | 72, at 600 ms | 240, at 600 ms |
| --- | --- | --- | --- | --- |
| One of two silent, first version | 3.0 | 0.7 | 12.8 | |
| the same, redialling through another gateway | | 1.0 | **10.9** | 3.2 |
| The only one in use falls silent as the other returns, first version | 5.6 | 9.9 | 16.1 | |
| the same, redialling through another | | 7.9 | **16.2** | **18.4** |
| The one with nearly all links is killed | 0.7 | 0.9 | 6.7 | 6.7 |

**A wrong guess:** that the emptiest gateway is the best first try. Once a silent link is closed to be replaced, its gateway *is* the emptiest, so each first
redial waited out a head start there. A link now tries its own gateway last.

What remains at 600 ms is round trips. A link through a gateway takes five and a ping, which is 3.6 s. The link manager sends one scout first, and then the rest in growing
windows. Spare tunnels that are kept open would save three of the five, at the price of idle connections to every gateway. That was not built.

With 72 links at 600 ms, the first notes took 404 ms against 316, and 2 MiB took 1.9 s against 0.6. With 240 there was little difference. Probably the first rate, which follows from how fast
handshakes end, comes out too low. That was not confirmed.

With 240 links, 38 were still on the silent gateway after a minute, since small mail never used them. They are found as any silent link is, when they are pinged.

## What else was found

- An address that the URL parser refused, such as `::1:7400`, was dialled directly in spite of `proxy`. An operator can sign such an address. It is now not dialled at all.
- `doctor` under `sudo` lacks the unit's environment, and would have sent 144 bare hellos. It now asks the office first. A stopped office cannot be asked, so gateways belong in the settings.
- A join that was cut off and repeated without `--proxy` would have gone out bare. Gateways are now saved once the folder has a key.
- `openssl req -x509` marks a certificate as an authority's, and rustls refuses that from a server. A certificate that is itself in `proxy_ca` is accepted, with its name and dates checked.
- A relay's last frame and the gateway's closing alert can come in one read, so the frames are delivered before the error.
- Each link thread had its own pace of logins. They now share one.

The simulator has no sockets, and so no gateways. To it, their faults are silent and closed links, which it has. The choice of gateway does no I/O, and has tests of its own under virtual time.

## What an independent tester (a model) tried

With three Squids, an office started at once though one was silent, and mail waited 0.8 s at most when another fell silent.
Its provider saw no other host and no look-up: not from `doctor`, a trial with a wrong password, or the going back. No log,
status, report or metric had the password. Of 15 faulty settings, one quoted it, where the URL stood as a key. Two that
lacked a scheme [went out in the clear](bugs/ways-off-the-gateways.md), and are now refused.
