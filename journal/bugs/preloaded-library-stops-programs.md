# The preloaded library stops some programs

**Found by** the outside check of release 0.1.0.

**Symptom.** Programs that bring a glibc older than 2.34 failed in a job. So did those built with AddressSanitizer that
define `__asan_default_options`.

**Cause.** The library asked for new symbol versions. AddressSanitizer insists on being the first library, and the
option that turns that off was lost when the program had its own.

**Fix.** The library asks for no version, and finds the next definitions itself. In a program with AddressSanitizer,
`dl_iterate_phdr` lists it last. Setting `ASAN_OPTIONS` was rejected, since scripts overwrite that.

**Cost.** None.

**Test.** tests/system/test_shared_index.py.
