"""Calls to one Kubernetes API server, with typed errors. kubernetes-asyncio supplies the credentials."""

import asyncio
from collections.abc import Mapping
from typing import Any, TypeVar

import aiohttp
import msgspec
from kubernetes_asyncio.client import ApiClient, Configuration
from kubernetes_asyncio.config import ConfigException, load_incluster_config, load_kube_config

from spotmesh.providers.api_time import parse_date_header
from spotmesh.providers.base import RequestDeniedError, ThrottledError, UnknownOutcomeError
from spotmesh.providers.kubernetes.options import KubernetesOptions

Reply = TypeVar("Reply")


class ApiError(RequestDeniedError):
    """The API server rejected the call with a status from 400 to 499, so it had no effect."""

    def __init__(self, http_status: int, reason: str, message: str) -> None:
        super().__init__(message)
        self.http_status = http_status
        self.reason = reason


class _ErrorStatus(msgspec.Struct):
    reason: str = ""
    message: str = ""


class KubernetesApi:
    def __init__(self, options: KubernetesOptions) -> None:
        self.namespace_path = f"/api/v1/namespaces/{options.namespace}"
        self._options = options
        self._client: ApiClient | None = None
        self._previous_client: ApiClient | None = None
        """It may still have calls in flight."""
        self._credentials_lock = asyncio.Lock()

    async def call(
        self,
        method: str,
        path: str,
        reply_type: type[Reply],
        *,
        query: Mapping[str, object] | None = None,
        body: Mapping[str, Any] | None = None,
    ) -> Reply:
        try:
            async with asyncio.timeout(self._options.timeout_s):
                client = await self._get_client()
                response, content = await self._send_request(method, path, query or {}, body)
                if response.status == 401:
                    # The token or the certificate has expired, and the call had no effect.
                    await self._get_client(rejected_client=client)
                    response, content = await self._send_request(method, path, query or {}, body)
            http_status = response.status
            if http_status < 300:
                return msgspec.json.decode(content, type=reply_type)
            if http_status == 429:
                raise ThrottledError(f"{method} {path}: the API server is overloaded")
            status = msgspec.json.decode(content, type=_ErrorStatus)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise UnknownOutcomeError(f"{method} {path}: {str(error) or 'timeout'}") from None
        if 400 <= http_status < 500 and http_status != 408:
            raise ApiError(http_status, status.reason, status.message)
        raise UnknownOutcomeError(f"{method} {path}: status {http_status}: {status.message}")

    async def read_time(self) -> float:
        try:
            async with asyncio.timeout(self._options.timeout_s):
                response, _ = await self._send_request("GET", "/version", {}, None)
        except (aiohttp.ClientError, OSError) as error:
            raise UnknownOutcomeError(f"GET /version: {str(error) or 'timeout'}") from None
        return parse_date_header(response.headers.get("Date"))

    async def close(self) -> None:
        for client in filter(None, (self._previous_client, self._client)):
            await client.close()

    async def _send_request(
        self, method: str, path: str, query: Mapping[str, object], body: Mapping[str, Any] | None
    ) -> tuple[aiohttp.ClientResponse, bytes]:
        client = await self._get_client()
        response = await client.call_api(
            path,
            method,
            query_params=list(query.items()),
            header_params={"Accept": "application/json", "Content-Type": "application/json"},
            body=body,
            auth_settings=["BearerToken"],
            _preload_content=False,
        )
        async with response:
            return response, await response.read()

    async def _get_client(self, rejected_client: ApiClient | None = None) -> ApiClient:
        """A client keeps its first TLS context, so only a new one uses a renewed certificate."""
        options = self._options
        async with self._credentials_lock:
            if self._client is not None and self._client is not rejected_client:
                return self._client
            configuration = Configuration()
            # The authority of an old cluster lacks the key identifiers that Python 3.13 requires by default.
            configuration.disable_strict_ssl_verification = True
            try:
                if options.kubeconfig_file is None:
                    load_incluster_config(configuration)
                else:
                    await load_kube_config(
                        options.kubeconfig_file, options.context, configuration, persist_config=False
                    )
            except ConfigException as error:
                source = options.kubeconfig_file or "the Pod's service account (kubeconfig_file is not set)"
                raise RequestDeniedError(f"cannot load credentials from {source}: {error}") from None
            if self._previous_client is not None:
                await self._previous_client.close()
            self._previous_client, self._client = self._client, ApiClient(configuration)
            return self._client
