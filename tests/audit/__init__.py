"""A black-box check of the promises. It imports nothing from spotmesh. Run `python -m tests.audit`."""
