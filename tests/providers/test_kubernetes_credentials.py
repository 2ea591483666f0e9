"""The TLS context of the API client, against a server that rejects every call."""

import json
import ssl

import pytest
from aiohttp import web
from kubernetes_asyncio.client import rest

from spotmesh.providers.base import RequestDeniedError
from spotmesh.providers.kubernetes import create_cloud_provider
from tests.support.clouds.kubernetes import create_options, load_kubernetes_config
from tests.support.ec2 import serve_on_loopback


@pytest.fixture
async def tls_contexts(tmp_path, monkeypatch):
    """Yield those that a provider has created during one listing, whose calls get 401."""

    def create_strict_context(**options):
        contexts.append(context := create_default_context(**options))
        context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default from Python 3.13 on.
        return context

    async def reject_request(_):
        return web.json_response({"reason": "Unauthorized"}, status=401)

    contexts, create_default_context = [], ssl.create_default_context
    monkeypatch.setattr(rest.ssl, "create_default_context", create_strict_context)
    async with serve_on_loopback(reject_request) as address:
        kubeconfig = {
            "current-context": "test",
            "clusters": [{"name": "test", "cluster": {"server": f"http://{address}"}}],
            "contexts": [{"name": "test", "context": {"cluster": "test"}}],
        }
        (path := tmp_path / "kubeconfig").write_text(json.dumps(kubeconfig))
        config = load_kubernetes_config(tmp_path, create_options(kubeconfig_file=str(path)))
        provider = create_cloud_provider(config, "east")
        contexts.clear()
        with pytest.raises(RequestDeniedError):
            await provider.list_machines()
        yield contexts
        await provider.close()


async def test_rejected_certificate_is_loaded_again(tls_contexts):
    assert len(tls_contexts) == 2


async def test_authority_without_key_identifiers_is_accepted_but_verified(tls_contexts):
    context = tls_contexts[0]
    assert not context.verify_flags & ssl.VERIFY_X509_STRICT
    assert context.check_hostname and context.verify_mode == ssl.CERT_REQUIRED
