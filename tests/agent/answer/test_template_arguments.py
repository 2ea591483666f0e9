"""chat_template_kwargs may set a template's variables, but no argument of the function that renders it."""

import json

import pytest

from spotmesh.agent.answer.client_fields import decode_client_fields
from spotmesh.agent.answer.errors import RequestRejectedError
from spotmesh.agent.answer.traits import EngineTraits
from spotmesh.agent.http_engine.messages.request import translate_request
from spotmesh.protocol.frames import Start
from spotmesh.protocol.load import Workload


@pytest.fixture(params=["chat", "messages"])
def decode_arguments(request):
    def decode_arguments(arguments):
        fields = {"model": "m", "max_tokens": 1, "messages": [{"role": "user", "content": "Hi"}]}
        body = json.dumps(fields | {"chat_template_kwargs": arguments}).encode()
        if request.param == "messages":
            return translate_request(body, EngineTraits())["chat_template_kwargs"]
        return decode_client_fields(Start(1, "id", "chat", body, Workload(1), "id", 0), EngineTraits())[
            "chat_template_kwargs"
        ]

    return decode_arguments


@pytest.mark.parametrize(
    "arguments",
    [
        {"chat_template": "{{ 1 }}"},
        {"chat_template": ""},
        {"tokenize": False},
        {"padding": "max_length", "max_length": 10**9},
        {"tokenizer_kwargs": {"split_special_tokens": True}},
        {"continue_final_message": False},
        [["chat_template", "{{ 1 }}"]],
        '{"chat_template": "{{ 1 }}"}',
    ],
)
def test_arguments_of_the_renderer_are_refused(decode_arguments, arguments):
    with pytest.raises(RequestRejectedError) as rejection:
        decode_arguments(arguments)
    error = json.loads(rejection.value.body)["error"]
    assert (rejection.value.status, error["param"].partition(".")[0]) == (400, "chat_template_kwargs")


def test_variables_of_the_template_pass(decode_arguments):
    variables = {"enable_thinking": False, "reasoning_effort": "low", "documents": [{"text": "a"}]}
    assert decode_arguments(variables | {"chat_template": None}) == variables
