# A deleted message stayed in a profile that was restored from a vacuumed backup

**Found by** the device test's rule `no deleted plaintext`, once in 72 seeds: a backup, its restore, and the deletion of a message that the backup had.

**Cause.** The backup was written by `VACUUM INTO` on a connection without `secure_delete`. When a table outgrows its root page, SQLite then leaves the first rows'
bytes in the unused part of that page. The deletion overwrote only the row. The first guess, that SQLite leaves such copies when it rebalances pages in spite of
`secure_delete`, is wrong for the bundled version.

**Fix.** Such a copy has no write-ahead log. Opening it rebuilds it with `secure_delete`, before the log is enabled. The device test no longer enables the log in its backups.

**Remains.** A `VACUUM` in place, or a copy whose journal mode was changed, is not detected. The first opening needs space for two further copies.

**Test.** `profile::tests::row_deleted_from_a_vacuumed_copy_leaves_its_files`.
