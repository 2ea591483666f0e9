# An expired cross-certificate made status say that no router could serve

**Found.** An independent model tester found it, as a regression of [the fix of mounts-6](mounts-6-expired-intermediate.md). All 20 verifying clients were served.

**Cause.** Any expired certificate in the client port's file counted as an outage, but a verifier stops at the first root that it trusts.

**Fix.** An outage is an expired leaf, or an issuer whose certificates in the file have all expired. Any other expired certificate is a warning, because
the router cannot know its clients' roots.

The first version crashed the router and `validate` on an issuer's name in Latin-1, which `cryptography` cannot parse (reloads-2, from another model tester).
Such a certificate now counts only for the warning (`test_chain_with_a_name_that_is_not_utf8_has_the_expiry_of_its_leaf` in `tests/runtime/test_admin.py`).

**Test.** `test_expired_client_port_certificate_reaches_status_and_controllers` in `tests/router/test_supervisor.py`.

**Cost.** An expired second intermediate that clients do need is only a warning.
