# A test damaged a table that RocksDB had not finished

**Found by** running `system.replicas` 25 times. It failed twice.

**Symptom.** The server came back without setting its store aside as damaged.

**Cause.** The test was wrong. It killed the server once its tables had 2 MiB, which they may reach in the middle of a flush. The
next start deletes that table unread. The fixture for failing disks chose its table in the same way.

**Fix.** Both count and damage only tables whose number and size are in the store's manifest. Their checks and limits are unchanged.

**Cost.** None.

**Test.** `test_a_server_is_not_ready_while_damage_lies_deep_in_its_store`.
