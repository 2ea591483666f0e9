"""resolve_host() for aiohttp's connectors. It is separate because routers' workers do not load aiohttp."""

import socket

from aiohttp.abc import AbstractResolver, ResolveResult

from spotmesh.runtime.lookups import resolve_host


class HostResolver(AbstractResolver):
    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=address,
                port=port,
                family=socket.AF_INET6 if ":" in address else socket.AF_INET,
                proto=socket.IPPROTO_TCP,
                flags=socket.AI_NUMERICHOST,
            )
            for address in await resolve_host(host)
        ]

    async def close(self) -> None:
        pass
