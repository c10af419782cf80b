# One copy of the public keys on a machine

**Problem.** Each validator copied `accounts.bin` into its own memory, since [a mapping of the file](bugs/bug-accounts-file-changed-in-place.md) had let a changed key reach running nodes.
That is 1.2 GB each at 30,000,000 accounts. A key is read for every signature and every verdict, so a read should stay at one cache miss.

| Option | Private memory | A read | If the file changes |
| --- | --- | --- | --- |
| Map the file, and check each read against a private keyed checksum | 2 bytes an account | Three cache lines and a hash, and it can fail | Every validator of the machine stops, also during a `cp` of the same bytes |
| A second file whose entries carry their own checksums | None | Two cache lines and a hash, and it can fail | The same. It also needs a writable genesis directory |
| A file in `/dev/shm` | None | One miss | Anyone can change it, and it outlives the network |
| A sealed `memfd` (chosen) | None | One miss, and it cannot fail | Nothing happens |

Only the last was built. The kernel refuses every write to a sealed `memfd`, also by its creator, so one check of the hash after the mapping covers all later reads.
The cost is that the kernel cannot evict those pages, as it could a file's. Uniform senders would keep them resident anyway.

## How validators find it

A socket that passes the descriptor needs an answer from a process that may be suspended. A file that names a process goes stale, and needs a writable directory.
So each holder takes a read lock on one byte of `accounts.bin`, whose offset encodes its process ID and descriptor. A newcomer asks the kernel for any such lock, and opens
`/proc/PID/fd/N`. The lock ends with the process, and the copy with its last holder. The offset and the copy's name include the file's change time, so a changed file is read again, and refused.

Each validator still hashes the whole copy, which takes 0.9 s of a restart at 30,000,000 accounts. Trusting the creator would save that, but a flipped bit would then outlast every restart.

Validators in different PID namespaces, or on macOS, each keep a copy, as before.

## Measured

With 10,000,000 accounts, two validators had the same `memfd` inode open, and 172 MiB of private memory each. With 30,000,000, three had 468 MiB each when idle.
A joining node downloads the file straight to its disk. It used to hold a second copy in memory.
