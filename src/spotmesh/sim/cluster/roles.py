"""Entry points of the product's roles, which get only what an operator would configure.

Each imports only its own role, which keeps start-up time and memory down.
"""

from spotmesh.sim.cluster.spec import ProcessSpec


async def serve_controller_role(spec: ProcessSpec) -> None:
    from spotmesh.controller.service import serve_controller
    from spotmesh.sim.cluster.state import HostState, subscribe_to_state
    from spotmesh.sim.scenario import read_scenario
    from spotmesh.sim.scenario.fleet import derive_schedules

    scenario = read_scenario(spec.run_directory.scenario_file)

    def announce_schedules(state: HostState) -> None:
        """They count from time 0, which is unknown until this controller's first fleet is ready."""
        if state.time_zero is not None:
            spec.config.schedules.update(derive_schedules(scenario, state.time_zero))

    subscribe_to_state(spec.state_directory, announce_schedules)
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
