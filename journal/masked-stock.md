# Stock that is safe to resume

## The problem

Key ahead was the one thing that shortened the mission's p99, and 0.5 switched it off. Stock lies in memory, so two copies of one memory image
[spent it on two messages](bugs/known-27-resumed-twice.md).

## Options

| option | why not, or what it costs |
| --- | --- |
| Leave it off, or delete it. | p99 is 3 to 7% longer, and regular mail on a thin path waits a quarter to a third longer ([figures](plans-with-stock.md)). |
| Spend only after a round trip that only one copy can finish. | That costs more than stock saves. Not built. |
| Mask it under the pair's tag key. | That key is on disk, and rests on a curve. Whoever got it later could take the masks off. Not built. |
| **Mask it under a seed that is itself shared.** | 545 lines added and 308 removed in the product. 9 short frames a batch, and about 40 bytes a row. Kept. |

A share begins with `stock XOR BLAKE3(seed; nonce, row)`, read at the column's number. Spent once, it is uniform whoever knows the seed, so secrecy
still rests on no cipher. Spent twice, the two keys are independent up to a pseudorandom function. Two draws from the kernel are no better.

## The conditions

A referee (a model) found on a toy code that the idea leaks unless these hold. Each has a planted bug.

| condition | how it is kept | planted bug | caught by |
| --- | --- | --- | --- |
| The nonce comes after the train, shape, rows and ledger are fixed. | `Stock::spend` draws it, inside the job that splits. | `NonceInImage` | rank, and the simulator |
| The mask differs by column and by row. | The stream is read at the column's own number. | `MaskIgnoresColumn`, `MaskIgnoresRow` | rank |
| The seed is secret. | Each batch has its own, shared with `k = 1` under the stock's checked ledger. | `SeedWithinReach` | rank |
| It is acknowledged before use. | An ack lists only batches whose seed has been rebuilt. | `SeedUnacknowledged` | the simulator |
| It dies with the stock, and with any change of rules. | It is a field of its batch. | `StockOutlivesRecipient` | the simulator |
| The masked key is stored, and repairs send it. | The stored key is an ordinary key, as before. Rescues spend no stock. | `UnmaskedKeyStored` | the rank test's second split |

The rank test runs the real encoder twice on one batch. A hash has no matrix, so it takes each column as a sample: all that a coalition sees there,
in both copies and two messages, less the mail's part. The samples must have full rank. That finds any linear relation that holds in
every column. It says nothing of BLAKE3 itself.

## What we had not foreseen

- The nonce cannot go in the manifest. A transfer is named by its manifest's hash, and asks for credit before its split has drawn the nonce. So the
  stock is named in the frame's head. That deleted the list of dropped manifests, and the renaming of logged transfers after a restart.
- Not every frame need name it. The recipient needs all but 8 of a first wave, so 9 frames are enough, and the rest save about 30 bytes each.
- The seed needs no message of its own. Its shares ride with the rows, and 9 more lanes carry a share alone.
- The simulator's checker found stock by searching new shares for its bytes, which a mask hides. It now masks what a frame names, and compares that
  with the stored key. A train that is keyed and never names its stock is no longer judged.

## What is left

Whoever holds the image has the [unspent](bugs/memory-image-opens-earlier-mail.md) stock and its seeds. Two copies that each draw a new batch give it the same column numbers, and a recipient that
hears both may mix their rows. By reading, that leaks nothing and fails the digest. It was not run. The record of real processes counts rows against
their messages, but only the simulator counts the shares of a seed.
