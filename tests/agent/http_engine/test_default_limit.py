"""limits.max_tokens is lifted only if the server rejects the limit itself."""

import pytest

from tests.agent.http_engine.harness import CHAT_BODY, attach_engine, open_engine, run_generation


@pytest.mark.parametrize(
    ("rejection_count", "fields", "expected_limits"),
    [(1, {}, [5, 5]), (2, {}, [5, 5, None]), (1, {"min_tokens": 6}, [5])],
)
async def test_limit_is_omitted_only_after_a_repeated_rejection(rejection_count, fields, expected_limits):
    async with open_engine() as (server, _), attach_engine(server.url, max_tokens=5) as engine:
        generate_reply, limits = server._generate_reply, []

        def reject_first_requests(request):
            if request.get("max_tokens") == 1:
                return generate_reply(request)
            limits.append(request.get("max_tokens"))
            return (400, [b'{"error": "no"}']) if len(limits) <= rejection_count else generate_reply(request)

        server._generate_reply = reject_first_requests
        await run_generation(engine, CHAT_BODY | fields)
    assert limits == expected_limits
