# hosts-9: a member with a new cluster token advised a recovery

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** The manual says to wait for each process's `/readyz` in a restart. With a new cluster token, the first store member never became ready, and advised `recover-store` for a healthy store.

**Cause.** Supervisors authenticate each other with that token, and took a rejection for a missing member.

**Fix.** `/readyz` names the members that have the other token, and no longer advises a recovery. The manual's steps for a new token say not to wait.

**Not changed.** The first member is still unready until the others restart, so the tester's script still fails. It would pass if supervisors relied on their certificates alone. But the token is what separates two services
that share a certificate authority, and no other process accepts two tokens either: this change needs a teardown anyway.

**Test.** `test_member_with_a_new_cluster_token_names_the_others_and_joins_once_they_have_it` in `tests/store/test_supervisor.py`.

**Cost.** None.
