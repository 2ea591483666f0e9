# Unreviewed request fields reached overflow endpoints and unrecognized engines (carried-15)

**Found by.** An independent model tester, in the project's own documents.

**How it showed.** By reading. A client could send a provider's own fields, such as a list of other models, or `store` and `service_tier`, under the operator's key.

**Cause.** The allowlist applied only to the three servers that the agent recognizes.

**Fix.** An overflow endpoint gets only the reviewed fields and `engine.allowed_fields`, without `store` and `service_tier`. One failed request for `/v1/models`
can no longer make a reviewed server unrecognized (billing-8).

**Still open.** An unrecognized engine of the fleet receives unknown fields. Dropping them would silently remove the effect of that engine's own sampling fields,
which the manual promises. Refusing them would fail Codex, which sends `client_metadata`. Neither was built.
`chat_template_kwargs` keeps its denylist, because a template's variables can have any name.

**Test.** `tests/agent/overflow/test_probes.py`, `test_client_cannot_steer_the_operators_account`. It failed before.
