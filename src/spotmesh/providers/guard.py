"""Limits a provider's unexpected exception to the call that raised it."""

import contextlib
from collections.abc import Iterator

from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.base import CloudProvider, LaunchRequest, Machine, ProviderError, UnknownOutcomeError


class GuardedProvider:
    """Raises only ProviderError. SDKs also raise the exceptions of credential sources and of parsers."""

    def __init__(self, provider: CloudProvider) -> None:
        self._provider = provider

    async def launch_machine(self, request: LaunchRequest) -> Machine:
        with convert_errors():
            return await self._provider.launch_machine(request)

    async def list_machines(self) -> list[Machine]:
        with convert_errors():
            return await self._provider.list_machines()

    async def get_machine(self, identity: MachineIdentity) -> Machine:
        with convert_errors():
            return await self._provider.get_machine(identity)

    async def terminate_machine(self, machine_id: str) -> bool:
        with convert_errors():
            return await self._provider.terminate_machine(machine_id)

    async def close(self) -> None:
        await self._provider.close()


@contextlib.contextmanager
def convert_errors() -> Iterator[None]:
    try:
        yield
    except ProviderError:
        raise
    except Exception as error:
        raise UnknownOutcomeError(f"{type(error).__name__}: {error}") from error
