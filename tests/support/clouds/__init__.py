"""One module per provider, for the contract test. docs/providers.md describes what `run_cloud` yields."""
