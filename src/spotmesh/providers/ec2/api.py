"""Calls to one AWS service in one region, with typed errors and without retries."""

import asyncio
import threading
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Literal

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError, NoCredentialsError
from botocore.parsers import ResponseParserError

from spotmesh.providers.api_time import parse_date_header
from spotmesh.providers.base import ProviderError, UnknownOutcomeError
from spotmesh.providers.ec2.errors import get_error_type

THREAD_COUNT = 32
CREDENTIAL_ERROR_CODES = frozenset(
    {"AuthFailure", "RequestExpired", "SignatureDoesNotMatch", "InvalidClientTokenId"}
    | {"ExpiredToken", "ExpiredTokenException", "UnrecognizedClientException"}
)


def get_error_code(error: ProviderError) -> str | None:
    cause = error.__cause__
    return cause.response.get("Error", {}).get("Code") if isinstance(cause, ClientError) else None


def create_filters(values: Mapping[str, str]) -> dict[str, Any]:
    return {"Filters": [{"Name": name, "Values": [value]} for name, value in values.items()]}


class AwsApi:
    def __init__(
        self,
        service: Literal["ec2", "iam", "service-quotas", "ssm", "sts"],
        aws_region: str,
        endpoint_url: str | None,
        timeout_s: float,
    ) -> None:
        self._service = service
        self._aws_region = aws_region
        self._endpoint_url = endpoint_url
        self._timeout_s = timeout_s
        self._executor = ThreadPoolExecutor(THREAD_COUNT, thread_name_prefix=f"{service}-{aws_region}")
        self._client: Any = None
        self._client_lock = threading.Lock()

    async def call(self, operation: str, **request: Any) -> Any:
        def call_in_thread() -> Any:
            return getattr(self._get_client(), operation)(**request)

        try:
            async with asyncio.timeout(self._timeout_s):
                return await asyncio.get_running_loop().run_in_executor(self._executor, call_in_thread)
        except ClientError as error:
            code = error.response.get("Error", {}).get("Code", "")
            http_status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
            if code in CREDENTIAL_ERROR_CODES:
                # A client never reads a credentials file again. Calls that are in flight keep the old one.
                self._client = None
            raise get_error_type(code, http_status)(str(error)) from error
        except (BotoCoreError, ResponseParserError, TimeoutError) as error:
            raise UnknownOutcomeError(
                f"{operation} in {self._aws_region}: {str(error) or 'timeout'}"
            ) from None

    async def list_items(self, operation: str, key: str, **request: Any) -> list[Any]:
        """Return the items under `key` of every page."""
        response = await self.call(operation, **request)
        items = list(response[key])
        while token := response.get("NextToken"):
            response = await self.call(operation, **request, NextToken=token)
            items += response[key]
        return items

    async def read_time(self, operation: str, **request: Any) -> float:
        """AWS refuses the signature of a host whose clock is far off, and that refusal has a date too."""
        try:
            response = await self.call(operation, **request)
        except ProviderError as error:
            if not isinstance(error.__cause__, ClientError):
                raise
            response = error.__cause__.response
        return parse_date_header(response["ResponseMetadata"]["HTTPHeaders"].get("date"))

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)
        if self._client is not None:
            self._client.close()

    def _get_client(self) -> Any:
        """Runs in a worker thread, because resolving credentials can block on the network."""
        with self._client_lock:
            if (client := self._client) is None:
                session = boto3.Session()
                # A client never looks for credentials again, so one without them must not be kept.
                if session.get_credentials() is None:
                    raise NoCredentialsError
                # The SDK would repeat each stockout, and so exhaust the region's launch rate limit.
                config = Config(
                    retries={"mode": "standard", "total_max_attempts": 1},
                    connect_timeout=self._timeout_s,
                    read_timeout=self._timeout_s,
                    max_pool_connections=THREAD_COUNT,
                )
                self._client = client = session.client(
                    self._service,
                    region_name=self._aws_region,
                    endpoint_url=self._endpoint_url,
                    config=config,
                )
            return client
