"""Calls to Google's REST APIs, with typed errors. google-auth supplies the credentials."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator, Mapping
from typing import Any, TypeVar

import aiohttp
import google.auth
import msgspec
from google.auth.credentials import Credentials
from google.auth.exceptions import GoogleAuthError
from google.auth.transport.requests import Request

from spotmesh.providers.api_time import parse_date_header
from spotmesh.providers.base import RequestDeniedError, UnknownOutcomeError
from spotmesh.providers.gce.errors import ApiError, convert_reply_error
from spotmesh.providers.gce.options import GceOptions
from spotmesh.providers.gce.resources import ResourcePage

SCOPE = "https://www.googleapis.com/auth/cloud-platform"

Reply = TypeVar("Reply")


class GoogleApi:
    def __init__(self, options: GceOptions) -> None:
        self._options = options
        self._session: aiohttp.ClientSession | None = None
        self._credentials: Credentials | None = None
        self._credentials_lock = asyncio.Lock()

    async def call(
        self,
        method: str,
        path: str,
        reply_type: type[Reply],
        *,
        api_name: str = "compute",
        query: Mapping[str, str | int] | None = None,
        body: Mapping[str, Any] | None = None,
    ) -> Reply:
        """aiohttp repeats no POST. A call is repeated only after status 401, which had no effect."""
        for _ in range(2):
            headers = await self._create_headers()
            async with self._send_request(
                method, api_name, path, headers=headers, params=query, json=body
            ) as response:
                content = await response.read()
                if response.status == 200:
                    return msgspec.json.decode(content, type=reply_type)
            if response.status != 401:
                break
            self._credentials = None
        raise convert_reply_error(response.status, content)

    async def find_resource(
        self, path: str, reply_type: type[Reply], api_name: str = "compute"
    ) -> Reply | None:
        try:
            return await self.call("GET", path, reply_type, api_name=api_name)
        except ApiError as error:
            if error.http_status != 404:
                raise
            return None

    async def list_resources(
        self, path: str, item_type: type[Reply], query: Mapping[str, str]
    ) -> list[Reply]:
        """A filtered page may be empty and still have a successor."""
        items: list[Reply] = []
        page_type = ResourcePage[item_type]  # type: ignore[valid-type]
        while True:
            page = await self.call("GET", path, page_type, query=query)
            items += page.items
            if not page.next_page_token:
                return items
            query = {**query, "pageToken": page.next_page_token}

    async def read_time(self) -> float:
        """The call has no credentials, so it uses none of the project's rate limit."""
        async with self._send_request("GET", "compute", f"projects/{self._options.project}") as response:
            return parse_date_header(response.headers.get("Date"))

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    @contextlib.asynccontextmanager
    async def _send_request(
        self, method: str, api_name: str, path: str, **arguments: Any
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        self._session = self._session or aiohttp.ClientSession(trust_env=True)
        version_path = "compute/v1" if api_name == "compute" else "v1"
        url = f"{self._options.get_api_url(api_name)}/{version_path}/{path}"
        try:
            async with (
                asyncio.timeout(self._options.timeout_s),
                self._session.request(method, url, allow_redirects=False, **arguments) as response,
            ):
                yield response
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise UnknownOutcomeError(f"{method} {path}: {str(error) or 'timeout'}") from None

    async def _create_headers(self) -> dict[str, str]:
        headers: dict[str, str] = {}
        try:
            async with asyncio.timeout(self._options.timeout_s), self._credentials_lock:
                if self._credentials is None or not self._credentials.valid:
                    self._credentials = await asyncio.to_thread(self._load_credentials)
                self._credentials.apply(headers)  # type: ignore[no-untyped-call]
        except (GoogleAuthError, OSError) as error:
            raise RequestDeniedError(f"cannot get an access token: {str(error) or 'timeout'}") from None
        return headers

    def _load_credentials(self) -> Credentials:
        """Search again for each token, so that a rotated key file takes effect."""
        request = functools.partial(Request(), timeout=self._options.timeout_s)
        credentials, _ = google.auth.default([SCOPE])
        credentials.refresh(request)  # type: ignore[no-untyped-call]
        return credentials
