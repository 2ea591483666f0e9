"""One simulated cloud market per region: its rules, and the HTTP service that applies them live."""
