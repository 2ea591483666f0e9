# field-9: Prometheus's credential authorized `teardown`

An independent model tester read it in the shipped scrape configuration at 03726a1: `/metrics` accepted only the admin token.

**Fix.** `/metrics` also accepts an HMAC of the admin token, which `spotmesh metrics-token` prints and the shipped configuration names.

**Not chosen.** A `metrics_token_file` of its own. Every existing configuration would lack it, and every host would need one more secret.

**Test.** tests/runtime/test_metrics_token.py.

**Cost.** The metrics token cannot change without the admin token.
