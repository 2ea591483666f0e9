# clouds-5, clouds-6: a region stayed unreachable because of its credentials

**Found by** an independent model tester.

**How it showed.** After a kubeconfig's certificate or a key in the AWS credentials file was replaced, every call still used the old one, until the controller restarted (clouds-5).
On Python 3.13, no call reached a cluster whose authority has no key identifiers, as old EKS clusters have (clouds-6).

**Cause.** Both SDKs read credentials when a client is created, and the providers kept their clients. The Kubernetes provider reloaded its configuration after a 401, but not the TLS context. That context had Python 3.13's `VERIFY_X509_STRICT`.

**Fix.** A rejection of the credentials discards the client, and the next call creates one. Calls that were rejected together cause one renewal on Kubernetes, and the previous client stays open for those in flight.
The strict flag is off. The chain and the host name are still verified.

**Cost.** While credentials stay invalid, each call creates a client. On Kubernetes, a call that is in flight through two renewals ends with an unknown outcome, which the controller handles like a timeout.

**Tests.** `test_rejected_key_is_read_again` and `tests/providers/test_kubernetes_credentials.py`. They fail on 0.4.0. The original scripts and their controls pass on real processes.
