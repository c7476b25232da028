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

## Two more

Both were found by reading, and follow from the second fix: a word ends gateways only if it is no older, so it needs a true date, and so do they.

| what happened | fix | what it costs |
| --- | --- | --- |
| `--adopt` dated every sheet now, and any sheet of a later key counted as later. A move to a group with an old plain `proxy` then bared an office's links. | A sheet keeps its date, and dates are compared across keys. Withdrawals are adopted too, or an office that has one would read `ahead`. | A thief's date must not keep an office on his gateways. So the delegate takes a date that is ahead as now, and an office ignores one that a retired key signed. That reads the office's clock, which gateways' certificates need anyway. |
| Gateways in an office's own file have no date. A stolen observer could end them with a superseded `--for`, and so could an honest one at a successor. | No word from headquarters bares such an office. That deletes the exception for `--for`. | Somebody at the office must remove them. Headquarters can still move it to other gateways. |

Keeping the dates alone was our first plan. It misses an office that was off during the rotation, and compares the old key's gateways with the new key's sheet.
The file's time of change could date its gateways, but any copy or edit moves that.

**What remains:** the delegate ends an office's gateways and later gives them again, while that office hears neither. A stolen observer can then give it the first word alone.
The office sees just what it would if the second had never been signed.

An independent tester (a model) read both fixes, and found no office that they strand. If its gateways are dead, headquarters could not reach it before either, and the guide's two lines in `settings.toml` free it.
But an ignored `proxy = "none"` reads `applied`, and the guide now says so. Gateways from the environment are guarded only while the office runs on them: the delegate can move it to others, and then end those.
