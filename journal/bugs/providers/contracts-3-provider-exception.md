# contracts-3: expired AWS credentials ended all controllers

An independent model tester found it on ce442ee. botocore raised `RuntimeError`, and leaders and standbys exited.

**Cause.** Callers caught only `ProviderError`, and the provider converted only some exception types.

**Fix.** The controller wraps every provider, so any other exception of a call, or of parsing its reply, is an unknown outcome
that status names. A region whose listings are all throttled now gets a warning too.

**Test.** `test_unexpected_exception_of_a_provider_is_a_warning` in tests/controller/test_launch_failures.py.

**Cost.** None.
