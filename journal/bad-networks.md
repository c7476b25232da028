# Address changes, translators, DNS and proxies

Each figure is one run of `real-links/real_links.py` with 240 relays, on a busy machine. The kernel had no `netem`, so
the script carries IP packets between two TUN devices itself.

| scenario | `8fc8050` | now | what changed |
| --- | --- | --- | --- |
| seconds added by a change of address in mid-message | 40.7 | 7.8, 7.2 | An office with no declared rate kept silent links for up to 40 s, in case they were only slow. Rates are now measured, so that went. Unanswered measuring pings start the clock, and 3 s of silence is a cut. |
| idle kbit/s both ways, behind a translator that forgets after 240 s | 22.0, and unable to send for 12 s of 880 | 1.39, and always ready | TCP keepalive. |
| seconds to a first note, with two operators' DNS silent | 21.3 | 2.8 | 16 lookups at once were all stuck; now 256. |
| seconds to a note after all relays restart with DNS down | over 60 | 0.6 | Last addresses are remembered, and used at once. |
| seconds until every link is up, with IPv6 a black hole | over 60 | 1.9 | Addresses are raced. |

Our first DNS and IPv6 scenarios passed on `8fc8050` too. The DNS fault needs a declared fast uplink, which begins with
more dials, and with 240 relays half of them are enough for a note. Both scenarios were made stricter until they failed there.

## Keeping idle links open

| option | verdict |
| --- | --- |
| Ping each link within 220 s | Rejected unbuilt: 1.15 kbit/s up by arithmetic, and a wake-up at the relay each time. |
| Learn the translator's timeout | Rejected unbuilt. It is free where there is none, but each lesson costs a fresh start of 0.9 MB and a time when mail cannot go. |
| **TCP keepalive at 220 s** | Kept. It costs every office about 0.4 kbit/s each way, which the shaper and the simulator do not count. It does not help against a shorter timeout, or beyond a proxy. |

## Proxies

The link loop does not block and has no runtime, and the proxy clients that we knew of need one or the other. So the two
exchanges are written here, over `httparse`, and `hyper-util` reads the URL and `NO_PROXY`. They are tested against
tinyproxy and microsocks: a first note took 2.1 and 1.8 s from the start.
