# Telling a torn nonce record from a damaged one

**Problem.** A payout's nonce is its record's ordinal, so one skipped record shifts all later nonces. Yet a crash leaves torn records in the middle of the file, which must be skipped. Processes of release 4 share the file, take no lock, and number it by ordinal.

| Option | Verdict |
| --- | --- |
| A lock, and the exact nonce in each record | Release 4 takes no lock, and Node.js has no `flock` |
| The nonce that the writer expects | A rival's append makes it too low. A power loss that zeroes an unsynced record and keeps the next makes it too high, which looks like a lost record |
| A checksum of each record alone | It misses a lost sector, a deleted line, and every record of release 4 |
| Compare with the account's `next_nonce` | It would find a lost tail, but a key replacement from the same account would block the store for good |
| `min_nonce` counts the records that the writer has synced, and one CRC-32 covers those and the new record | Chosen. No crash changes a synced record, so a mismatch is always damage. The checksum is of values and not of text, so a record can be rewritten by hand, and later ones prove the repair |

**What counts as torn.** A proper prefix of a record, and zeros that begin at a record's end or a sector's start and reach a sector's end or the line's. Any zeros would not do: Python writes spaces, and one flipped bit makes a space a zero. The test flips each of about 2,700 bits of a store, and both languages report every one.

**What cannot be seen in the file.** A store that is cut, or whose last sectors are zeroed, equals one that crashed earlier. That is the documented loss of the store. A changed digit in a record of release 4 shows only once a newer record follows it.

**Check.** The Python and TypeScript packages of both releases assigned 3,000 references in one file at the same time, with 63 duplicate records from races. All four agreed on every nonce.
