# operators-5: `keys add` dropped the file's ACL

An independent model tester found it at bf54ba4, on real processes. A router that read the keys file through an ACL then refused every key.

**Cause.** The replacement file got the owner and the mode, but no extended attributes. The ACL's mask also became the group's permission.

**Fix.** `keys add` and `keys remove` copy the extended attributes too.

**Test.** `test_key_addition_keeps_the_access_control_list` in tests/setup/test_commands.py.
