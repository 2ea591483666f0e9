"""Bad requests through reclaim waves and overloads, with the real routers and agents in virtual time."""
