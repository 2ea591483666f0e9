"""Says which streams would end with their replica, because of the engine or its chat template. No I/O."""

from collections import Counter

from spotmesh.controller.observation.observer import Observer

_PATHS = {"chat": "/v1/chat/completions", "messages": "/v1/messages", "responses": "/v1/responses"}


def list_resume_warnings(observer: Observer) -> list[str]:
    counts, now = Counter[tuple[str, str]](), observer.get_time()
    for record in observer.mirror.records.values():
        agent = observer.registry.get_agent(record)
        if agent and agent.is_ready(now):
            endpoints = agent.report.unresumable_endpoints
            if paths := ", ".join(path for name, path in _PATHS.items() if name in endpoints):
                counts[agent.report.identity.revision, paths] += 1
    return [
        f"{count} replicas of revision {revision} cannot continue an answer with their chat template, "
        f"so sampled streams of {paths} fail when their replica is lost"
        for (revision, paths), count in sorted(counts.items())
    ]
