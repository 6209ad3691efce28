# A file that grows gets zeros

An outside test of mappings found it, with no fault. One machine stored to a file's first bytes while another appended lines, and over half of the lines were saved as zeros.
Plain readers of a file that was open for writing saw zeros about once in 50 growths, which made `test_mount_log_order` fail now and then.

The mount gave Linux a greater size in the answer to its own SETATTR. Newer kernels take that for a truncation, and zero the old last page from the old end on before they drop it. A page that had been
fetched again meanwhile showed those zeros, and if it was dirty they came back as stores.

A turn now raises the size by storing the last byte, which zeroes nothing, as followers always did. Linux also zeroes past the end when it writes a page back, so a mappable file's old last page is dropped once more, and
if it has been written back in the turn, a zero past the old end is no store. The first fix ignored all such zeros, and a test of it lost the stores of a program that cleared each new record's flag at once. The same is done after a killed write, whose size Linux has not heard. If the last byte cannot be read, the answer keeps the old size.

It costs a byte's read and two notices for each growth. These windows remain, inside Linux, which offers no other way to raise a size:

- A writeback just before the store may show a reader zeros until the second drop. That has not been seen.
- Zeros that a program stores to the new bytes during the turn are taken for Linux's, if they cover them all or follow such a writeback.
- A store to the new last byte is undone if it comes before the mount's. A program that polls its mapping past the end of the file met that nearly every time.

Only a program that does not ask the mount for the size can meet the last two, since that request waits for the turn.

The fake Linux now zeroes as the real one does, and `Races.AFileThatGrowsUnderAMappingGetsNoZeros` fails on the old code with every seed.
