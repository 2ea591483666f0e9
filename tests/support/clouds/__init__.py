"""One module per provider, for the contract test. docs/how-to/providers.md says what `run_cloud` yields."""
