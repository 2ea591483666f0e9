"""Measures the router beside other proxies. Run `python -m benchmarks.router --help`."""
