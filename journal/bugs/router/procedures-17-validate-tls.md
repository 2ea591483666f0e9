# procedures-17: `validate` accepted unusable certificates

An independent model tester found it on ce442ee. An expired certificate and one from another authority both passed.

**Cause.** The files were only loaded.

**Fix.** `validate` performs a mutual handshake in memory.

**Test.** `test_validate_accepts_only_a_certificate_that_peers_accept` in tests/setup/test_commands.py.

**Cost.** None.
