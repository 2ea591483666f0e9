# A client's `user` could add rows to the bill, or crash the command (billing-11, reported-13)

**Found.** Two independent model testers found them. `x\racme` moved a row's counts to the key `acme`. A character outside the locale's encoding ended the command in mid-output.

**Cause.** Python 3.11's `csv` quotes only the characters of its line terminator, and standard output has the locale's encoding.

**Fix.** Control characters and Unicode's line separators are escaped, and the CSV is UTF-8. Quoting alone would still break tools that read lines, and would pass escape sequences to a terminal.

**Cost.** A tenant with a newline appears as `\x0a`. The records keep the exact text.

**Test.** `test_tenant_stays_in_its_cell_in_any_locale` in `tests/router/telemetry/test_usage_files.py` failed before.
