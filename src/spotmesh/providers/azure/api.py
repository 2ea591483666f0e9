"""Calls to Azure Resource Manager, with typed errors and without retries.

Replies are decoded by msgspec and not by the SDK's models: see journal/decisions/azure-provider.md.
"""

import asyncio
import logging
from collections.abc import Mapping
from typing import Any, Generic, TypeVar

import aiohttp
import msgspec
from azure.core.exceptions import AzureError, ClientAuthenticationError
from azure.core.pipeline.transport import AioHttpTransport
from azure.core.rest import AsyncHttpResponse, HttpRequest
from azure.identity.aio import DefaultAzureCredential
from azure.mgmt.compute.aio import ComputeManagementClient

from spotmesh.providers.api_time import parse_date_header
from spotmesh.providers.azure.errors import get_error_type
from spotmesh.providers.azure.options import AzureOptions
from spotmesh.providers.azure.versions import get_api_version
from spotmesh.providers.base import RequestDeniedError, UnknownOutcomeError

Item = TypeVar("Item")

# The SDK logs every request's headers at the level INFO.
logging.getLogger("azure").setLevel(logging.WARNING)


class ItemPage(msgspec.Struct, Generic[Item], rename="camel"):
    value: list[Item]
    next_link: str | None = None


class _ErrorDetail(msgspec.Struct):
    code: str = ""
    message: str = ""


class _ErrorReply(msgspec.Struct):
    error: _ErrorDetail


async def _forbid_repeated_put(
    request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp repeats a PUT after these two errors, and a second PUT could create a deleted machine again."""
    try:
        return await handler(request)
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        if request.method != "PUT":
            raise
        raise aiohttp.ClientConnectionError(repr(error)) from None


def decode_reply(response: AsyncHttpResponse, reply_type: type[Item]) -> Item:
    """Raise the ProviderError for a status other than 2xx."""
    raise_for_status(response)
    try:
        return msgspec.json.decode(response.content, type=reply_type)
    except msgspec.DecodeError as error:
        raise UnknownOutcomeError(f"invalid reply from {response.url}: {error}") from None


def read_error(response: AsyncHttpResponse) -> tuple[str, str]:
    """Return the code and the message."""
    try:
        error = msgspec.json.decode(response.content, type=_ErrorReply).error
    except msgspec.DecodeError:
        return "", response.reason
    return error.code, error.message


def raise_for_status(response: AsyncHttpResponse) -> None:
    if not 200 <= response.status_code < 300:
        code, message = read_error(response)
        error_type = get_error_type(code, message, response.status_code)
        raise error_type(f"{code or response.status_code}: {message}")


def is_absent(response: AsyncHttpResponse) -> bool:
    """A proxy's 404, or that of a wrong subscription_id, says nothing about the resource."""
    codes = ("NotFound", "ResourceNotFound", "ResourceGroupNotFound")
    return response.status_code == 404 and read_error(response)[0] in codes


def read_reply_time(response: AsyncHttpResponse) -> float:
    return parse_date_header(response.headers.get("Date"))


class AzureApi:
    def __init__(self, options: AzureOptions) -> None:
        self._options = options
        self._credential: DefaultAzureCredential | None = None
        self._client: ComputeManagementClient | None = None

    async def send_request(
        self, method: str, path: str, query: Mapping[str, str] | None = None, body: Any = None
    ) -> AsyncHttpResponse:
        """Return a reply of any status. `path` is a resource ID, or a nextLink, which has its own query."""
        parameters = {"api-version": get_api_version(path), **(query or {})} if path.startswith("/") else None
        request = HttpRequest(method, path, params=parameters, json=body)
        try:
            async with asyncio.timeout(self._options.timeout_s):
                return await self._get_client().send_request(
                    request, enforce_https=self._options.endpoint_url.startswith("https:")
                )
        except ClientAuthenticationError as error:
            raise RequestDeniedError(f"no Azure credentials: {error.message}") from None
        except (AzureError, aiohttp.ClientError, TimeoutError) as error:
            raise UnknownOutcomeError(f"{method} {path}: {str(error) or 'timeout'}") from None

    async def get_item(self, path: str, item_type: type[Item]) -> Item | None:
        response = await self.send_request("GET", path)
        return None if is_absent(response) else decode_reply(response, item_type)

    async def get_page(
        self, path: str, item_type: type[Item], query: Mapping[str, str] | None = None
    ) -> ItemPage[Item]:
        response = await self.send_request("GET", path, query)
        return decode_reply(response, ItemPage[item_type])  # type: ignore[valid-type]

    async def list_items(
        self, path: str, item_type: type[Item], query: Mapping[str, str] | None = None
    ) -> list[Item]:
        page = await self.get_page(path, item_type, query)
        items = page.value
        while page.next_link:
            page = await self.get_page(page.next_link, item_type)
            items += page.value
        return items

    async def close(self) -> None:
        for resource in (self._client, self._credential):
            if resource is not None:
                await resource.close()

    def _get_client(self) -> ComputeManagementClient:
        """Created at the first call, because an aiohttp session needs a running event loop."""
        if self._client is None:
            try:
                self._credential = DefaultAzureCredential()
            except ValueError as error:
                raise RequestDeniedError(f"invalid Azure credentials: {error}") from None
            session = aiohttp.ClientSession(
                middlewares=[_forbid_repeated_put],
                cookie_jar=aiohttp.DummyCookieJar(),
                auto_decompress=False,
                trust_env=True,
            )
            self._client = ComputeManagementClient(
                self._credential,
                self._options.subscription_id,
                self._options.endpoint_url,
                transport=AioHttpTransport(session=session),
                retry_total=0,
                permit_redirects=False,
            )
        return self._client
