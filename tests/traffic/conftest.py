import uvloop


def pytest_asyncio_loop_factories(config, item):
    """The generator runs on uvloop, and depends on its transports' behaviour."""
    return {"uvloop": uvloop.new_event_loop}
