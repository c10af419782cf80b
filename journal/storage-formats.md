# The files of a data directory: formats and costs

## Formats

Integers are big-endian and checksums are CRC-32C. Every file is made of frames:

```
magic(2) version(1) kind(1) length(4) syncedLength(8) payloadCRC(4) headerCRC(4) payload
```

`headerCRC` also covers the file's number and the frame's offset. `syncedLength` is how much of the file was durable when the frame was written. An invalid frame is damage if a later frame's `syncedLength` covers it, and otherwise a torn tail.

| File | Contents |
| --- | --- |
| Log segment | One frame for each commit, holding `length(4) record` entries. An empty frame marks a clean stop, or that another segment follows. Zeros or the invalid frames of a reused file come after it. `BASEHEIGHT` is the greatest height in earlier segments |
| Key | A frame with `id(8) inheritedHeight(8)`. The second field is the history's height when the key was created, and may be absent |
| `log/end` | Two slots of 8 KiB, written in turn. Each has a frame with `id(8) segment(8) length(8)` and the log's last partial page |
| Mark, `origin` | A frame with `segment(8) length(8) segmentFileID(16) ownFileID(16) isFinal(1)`. A file ID is `inode(8) creationTime(8)`. `origin` sets only `ownFileID` |
| Snapshot | A frame with `height(8) blockID(32) size(8) count(4)` and the SHA-256 of each 1 MiB chunk, then the state. `snapshot save` writes the same format |
| Open history segment | One frame for each block, holding `length(4) block count(4) outcomes`. Heights ascend from `HEIGHT`, or descend if backfill wrote them. Up to 32 MiB, or an eighth of the retention |
| Sealed history segment | The same, then a frame with `seed(8) bucketCount(4) count(4)` and the blocks' offsets, then the index, then that frame's `offset(8)` |
| Stub | A sealed segment whose frames end after each block's header, without an index. `seed` is a checksum of those frames. The table ends with `length(4) key size(4)` of the object, and each block's bounds in it |
| `checked` | A frame with `count(4)`, `first(8) last(8)` for each range, and the genesis hash and node name of the label. Under another label it confirms nothing |
| Index | A hash table of 64-byte buckets: 15 entries of `fingerprint(2) blockOrdinal+1(2)`, then a checksum |

## Costs

On a 32-core AMD EPYC virtual machine with ext4, while other work kept the load average between 14 and 26. Blocks hold 500 transfers. Look-ups ran with the files in the page cache.

| What | Result | Command |
| --- | --- | --- |
| Log, three commits a block | 0.59 to 0.88 µs of CPU a transfer; 0.43 to 0.69 ms a block (median) | `go test ./internal/storage/store -run - -bench StoreBlock/log -benchtime 1000x` |
| History and index, sealing included | 0.32 to 0.57 µs of CPU a transfer; 0.11 to 0.15 ms a block (median) | `go test ./internal/storage/store -run - -bench StoreBlock/history -benchtime 3000x` |
| History at 30,000 transfers/s, sealing and pruning included, on an Intel Xeon | 0.18 to 0.20 µs of CPU a transfer, of which 0.10 precede the acknowledgement | `go test ./internal/storage/store -run - -bench ThePeak -benchtime 1000x -cpu 1` |
| Restart with 1,000,000 accounts and 1,023 blocks of 800 transfers in the log, one thread | 0.48 to 0.57 s | `go test ./internal/node -run - -bench Restart -cpu 1` |
