# An operation called Delete gave a header that did not compile

**Found by** the independent check of the commands and clients in release 0.3.0.

**Symptom.** `rpc Delete`, `Register` or `Export` became a method with a keyword's name. A file that imported
`timestamp.proto` did not link.

**Cause.** The generator knew no keywords, and `Wick::wick` brought only protobuf's lite library.

**Fix.** Such a method's name ends in `_`, as protobuf's own do. Two operations that would have one name are refused.
`Wick::wick` brings the full library too.

**Cost.** None.

**Test.** `tests/locate/generated_service_test.cc` calls `delete_`. The linking was checked by hand.
