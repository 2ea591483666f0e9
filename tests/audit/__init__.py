"""A black-box check of the promises. Run `python -m tests.audit`.

It imports only the transport from spotmesh, as code under test.
"""
