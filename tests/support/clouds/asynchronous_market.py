"""The simulated market with late refusals, stopped machines, and listings that omit deleted ones."""

import functools

from tests.support.clouds import market

OPTIONS = {"refusal_delay_s": 0.05, "stops_machines": True, "lists_terminated_machines": False}

run_cloud = functools.partial(market.run_cloud, cloud_options=OPTIONS)
