import uvloop


def pytest_asyncio_loop_factories():
    """Half-closes and resets differ between event loops, and the agent runs on uvloop."""
    return {"uvloop": uvloop.new_event_loop}
