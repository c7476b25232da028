# A rotation before the first start stopped all mail

**Found by.** A reader of the code (a model).

**How it showed.** The delegate's key was rotated between the first enrolment and the relays' first start. All mail waited as `no_quorum` until `attest-stopped`.

**Cause.** A relay with no memory goes by the delegate's attestation. A retired key's counted for nothing, since a thief may have signed it.

**Fix.** The pin names, by hash, the attestation of the root's file, or after a theft that of the earlier roster. A relay with no memory goes by that one as before. It still settles nothing by itself. It costs 32 bytes in a pin.

**Tests.** `rotation_before_first_start.py`, and `a_pin_carries_the_attestation_of_the_roots_file_and_no_thiefs`.
