"""Drives a CloudProvider to the end of an operation, as the leader does."""

import asyncio

POLL_INTERVAL_S = 0.05
TIMEOUT_S = 120


async def wait_for_machine(provider, identity, condition):
    async with asyncio.timeout(TIMEOUT_S):
        while not condition(machine := await provider.get_machine(identity)):
            await asyncio.sleep(POLL_INTERVAL_S)
    return machine


async def terminate_until_gone(provider, identity):
    async with asyncio.timeout(TIMEOUT_S):
        while not await provider.terminate_machine(identity.machine_id):
            await asyncio.sleep(POLL_INTERVAL_S)


async def provision_machine(provider, request):
    """Return the provisioned machine. Raise a late refusal as if the call had, once its machine is gone."""
    machine = await provider.launch_machine(request)
    if machine.is_provisioning:
        machine = await wait_for_machine(
            provider,
            machine.identity,
            lambda item: item.is_stopped or item.is_terminated or not item.is_provisioning,
        )
    if machine.refusal is not None:
        await terminate_until_gone(provider, machine.identity)
        raise machine.refusal
    return machine
