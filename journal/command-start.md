# Starting the command

Every `wick run` pays for starting a process, and the whole job should take about 10 ms. One program holds both
the command and the nodes, so it links RocksDB, FUSE and the rest.

Mean of 300 runs of `wick version` under hyperfine, on a shared 32-core VM at a load of about 6:

| Linked as | Time |
| --- | --- |
| `/bin/true`, for comparison | 1.0 ms |
| Shared libraries | 11.6 ms |
| Archives, position-independent | 3.2 ms |
| Archives, at a fixed address (chosen) | 2.3 ms |

The fixed address saves the relocations, and costs the randomisation of the program's own code and data; the
heap, the stacks and the C library still move. The C library stays shared because host names need its plug-ins.
Debian has no archive of spdlog or fmt, so `cmake/logging.cc` compiles them from their headers.

A second program for the nodes would take RocksDB's initialisers out of the command too. It was not built: at
most 1.3 ms is left to win, and one file is simpler to install and to upgrade.

Only the chosen command declares its options, so their number costs nothing. CLI11 splits a value such as
`[a,b]` in two and swallows `++`, which would have changed jobs' arguments; those words are hidden from it.

## Page faults

Later `wick run -- true` took 7.9 ms of processor time in the command itself, on a virtual machine where `/bin/true` takes 1.1. No entry of its profile was large.
Its page faults showed why: over 200 of 500 came before `main`. Each row is the mean of 60 to 240 runs on a very busy machine, in turns with the others.

| Each with those above it | `wick version`, core-ms | `wick run -- true`, core-ms | Its faults |
| --- | --- | --- | --- |
| Before | 3.7 | 7.3 | 636 |
| The linker puts all constructors together | 3.25 | 6.9 | 493 |
| RocksDB's run when the first store is opened | 2.4 | 5.7 | 388 |

Every file that includes protobuf has a constructor, for `<iostream>`, and each lay on a page of its own. RocksDB's build tables of options. A second program would be
rid of them too, but needs another `exec` for every node, and two files that must match. Renaming their section is not enough: mold finds constructors by the section's type, and then ran *only* RocksDB's.

A build's commands now also share one query of the map each second, which saves each a handshake, and the servers about 0.7 core-ms. The queue's handshake
leaves before the command looks up its user and its program, which hides about 0.4 ms of that round trip. The command's total went from 8.1 to 6.0 core-ms.
On a quiet machine the whole overhead went [from 16.3 ms to 15.4](looks-on-a-desk.md#times), which is within the noise of three runs.

## A resident agent was not built

| Design | Would save | Verdict |
| --- | --- | --- |
| The mount passes the command's calls on | The rest of the handshake's round trip, and about 0.6 core-ms | If it dies, only it has the submission's id, so the outcome is unknown. Ids would have to belong to the caller |
| A stub hands its descriptors to the mount, before any constructor | That, and about 4 core-ms | The mount would have to stand in the caller's place for its mounts, limits, terminal, locks and signals, follow paths through itself, and hand a running job back when it ends |

Even the second would miss 8 core-ms on all nodes: the three servers take about 6 for two synced commits and their wakings, and the processor 2 besides its sandbox.
