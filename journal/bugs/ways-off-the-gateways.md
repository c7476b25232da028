# Three ways off the gateways, and a date that outlived its key

An independent tester (a model) found these in 0.8, before its release.

| what happened | cause | fix |
| --- | --- | --- |
| Headquarters had signed `proxy = "none"` for all. An office then put gateways in its file, as the guide says, and restarted. Its provider saw only bare links. | The office's own gateways were guarded only as an offer came, and these came after it. | The rule is in the layering, so order does not matter: a word for a group or all that bares links does not count at such an office. |
| An office with its group's gateways moved to a group that had long had an `http://` proxy, and took that. A stolen observer could do the same with a superseded `--for`. | Leaving gateways took a word as narrow as theirs, of any age. | The word must also be signed no earlier. |
| `proxy = "goma:PASSWORD@one.example:443"`, or `https:/` with one slash, sent each `CONNECT` and the login in the clear. | No scheme meant `http://`. | Such a setting is refused, unless it has a port other than 443. Refusing all would stop more offices of 0.7 at an unattended upgrade. |
| A thief of the delegate's key dated a sheet at the end of time. After the rotation, later sheets for that audience counted only if their text sorted higher, and the command still said `Signed`. | A new key dated its sheets after the retired key's. | Only the present key's dates count. |

The first and third were seen on real processes, behind a provider that records hosts. The others were found by reading.
The tests are in `central/kept/tests.rs` and `net/proxy.rs`.

**What remains:** gateways in an office's own file have no date, so a superseded `--for` can still replace them at an office
that has seen no later one, such as a successor. `keep_local` prevents that, and the threat model says so.
