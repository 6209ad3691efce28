# An empty cold part aborted a cancellation

`test_verify` failed once in CI: after Ctrl-C, `wick verify` printed nothing. Interrupting it 45 times gave one abort, in `_Unwind_Resume`, while a thread was being cancelled inside `ClientView::list_all`.
Our first guess was the order in which the trial's objects die. That was wrong: the exception and the stack were sound.

g++ moves a function's unlikely blocks, such as its destructors during an exception, into a cold part with an unwinding table of its own. Where the only unlikely block is unreachable, the part is empty, and so begins at
the same address as the next one. mold 1.10 puts both tables in the index that the unwinder searches, and the search may find the empty one. Of the 41,601 tables in `wick-tools`, exactly one was hidden so, and it was that function's.
`wick` had none in that build, but any edit could have given a node or a mount the same abort.

| Option | |
| --- | --- |
| Change that function | It mends one layout |
| Another linker | Not tried. Links would be slower, and the [start of a command](../command-start.md) was tuned with this one |
| **No cold parts:** `-fno-reorder-blocks-and-partition` | Chosen. Its own cost in speed was not measured |

Debian's static libraries are still built with cold parts, so `test_unwinding` looks at the linked programs. It fails on the old build.
