"""Entry points of the product's roles, which get their configuration and nothing else.

Each imports only its own role, which keeps start-up time and memory down.
"""

from spotmesh.sim.cluster.spec import ProcessSpec


async def serve_controller_role(spec: ProcessSpec) -> None:
    from spotmesh.controller.service import serve_controller

    await serve_controller(spec.config, spec.endpoint.name)


async def serve_router_role(spec: ProcessSpec) -> None:
    from spotmesh.router.process.supervisor import serve_router

    await serve_router(spec.config, spec.endpoint.name, spec.loop_factory)


async def serve_ledger_role(spec: ProcessSpec) -> None:
    from spotmesh.ledger.server import serve_ledger

    await serve_ledger(spec.config, spec.endpoint.name)


async def serve_store_role(spec: ProcessSpec) -> None:
    from spotmesh.store.member.supervisor import serve_store_member

    await serve_store_member(spec.config, spec.endpoint.name)
