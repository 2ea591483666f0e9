"""Blocking reads from the Instance Metadata Service. No SDK is imported."""

from typing import TypeVar
from urllib.parse import urlencode

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.providers.boot_http import TRANSIENT_STATUSES, fetch_resource

HEADERS = {"Metadata": "true"}
Document = TypeVar("Document")


class Tag(msgspec.Struct):
    name: str
    value: str


class Compute(msgspec.Struct, rename="camel"):
    name: str
    vm_id: str
    resource_id: str
    zone: str
    priority: str
    tags_list: list[Tag]


class _Token(msgspec.Struct):
    access_token: str


def fetch_document(address: str, path: str, query: dict[str, str], document_type: type[Document]) -> Document:
    """Raise ConfigError. A new machine's identity and address give 400 or 404 until they are assigned."""
    url = f"http://{address}/metadata/{path}?{urlencode(query)}"
    body = fetch_resource(url, HEADERS, (*TRANSIENT_STATUSES, 400, 404))
    try:
        return msgspec.json.decode(body or b"", type=document_type)
    except msgspec.DecodeError as error:
        raise ConfigError(f"invalid reply from {url}: {error}") from None


def fetch_instance_item(address: str, path: str, document_type: type[Document]) -> Document:
    return fetch_document(address, f"instance/{path}", {"api-version": "2021-02-01"}, document_type)


def fetch_authorization(address: str, identity_id: str, audience: str) -> dict[str, str]:
    """Return the header with which the machine's identity calls `audience`."""
    query = {"api-version": "2018-02-01", "resource": audience, "msi_res_id": identity_id}
    token = fetch_document(address, "identity/oauth2/token", query, _Token)
    return {"Authorization": f"Bearer {token.access_token}"}
