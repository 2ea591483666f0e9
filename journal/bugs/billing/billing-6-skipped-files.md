# `spotmesh usage` silently skipped files

**Found.** An independent model tester compressed files with xz and bzip2, renamed them as logrotate does, and linked a directory. The bill had 10 of 20 requests, and no warning.

**Cause.** The command searched for two name patterns, and `rglob` follows no links.

**Fix.** It reads every file, follows links, and knows a compression by its first bytes. A usage file that it cannot read ends the command with that file's name.

**Failed first versions.** The first one failed on any other file too. The script of billing-4 then failed on its own filler file, as a directory with a README would have. Such a file now gets a warning.
Variants of a usage file showed that one with carriage returns as line ends counted as a single damaged line. It now fails.

**Tests.** `test_every_file_counts_whatever_its_name_or_compression` and `test_file_that_is_not_read_is_named` in `tests/router/telemetry/test_usage_files.py` failed before.
