# reloads-2: latin 1 issuer

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** An issuer's name in Latin-1 crashed the router and `validate`.

**Cause.** `cryptography` cannot parse that name, and the new check of the chain read it.

**Fix.** Such a certificate counts only for the warning.

**Test.** `test_chain_with_a_name_that_is_not_utf8_has_the_expiry_of_its_leaf`.

[That fix's entry](operators-3-expired-cross-certificate.md) has the costs and earlier attempts.
