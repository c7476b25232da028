# A flipped bit in a column's name ended the repair

Found by the test of random flips, whose draws move with the store's random keys, and fixed (`a_column_whose_name_is_no_longer_text_is_repaired`).

With no parity to mend it, a flip in the stored schema left a column's name invalid UTF-8, which SQLite accepts. The repair read each of a row's first three columns as a number and ignored the error.
rusqlite names the column in that error, and panics on such a name. The repair now reads the value with no error made.

**Wrong guess:** that the flip had to break a primary key. Two tests that did so were repaired whole. The name was that of the blob beside the key.
