# Tagged link frames

**Decision.** A frame is one CBOR array, `[kind, fields...]`, derived by `minicbor` with `#[cbor(flat)]`. A forwarded body follows the array.

Protocol 1 wrote its frames with postcard, by position, so any new field broke older nodes. Offices lag by months, and protocol 2 is meant to be the last break.

Header bytes for office numbers from 256 to 16,383, worked out from each encoding:

| encoding | `Forward`, `Deliver` | with `via` | `Pass` | skips what it does not know |
| --- | --- | --- | --- | --- |
| postcard | 4 | 6 | 5 | no |
| **a flat CBOR array** | 5 | 8 | 8 | yes |
| minicbor's default enum, `[kind, [fields...]]` | 6 | 9 | 9 | yes |
| the same, with a map of fields | 7 | 11 | 11 | yes |
| a flat array, with a body of 256 bytes or more inside it | 9 | 11 | 11 | yes |

`Pass` grows by 3 bytes. It is under 1% of frames and crosses no office's link. A slot is one integer, which saves a byte over two in an array.

A test found that minicbor does not skip the later fields of a flat variant that has none today, such as `Ping`: it leaves them unread. So bytes after the
array are ignored in every kind that has no body.

Roster updates stay in postcard, inside a byte string. Their signatures and the roster file use that encoding, and they carry a format number of their own.

## Saying why an old node gets no link

With only `splitmesh/2` on offer, a 0.2 relay hangs up without sending its alert, so the new office would see a dead relay. A new relay would see a wrong ALPN
name from an unknown peer, as it does from any web scanner. So both ends still offer `splitmesh/1` as a last choice, and close once the handshake has
proved a key. Only a key in the roster is reported, by name. This was tried both ways against the binary of `8fc8050`.
