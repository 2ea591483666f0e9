import asyncio
import struct
from unittest.mock import Mock

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.config.base import ConfigError
from spotmesh.config.security import SecurityConfig
from spotmesh.protocol.frames import AgentFrame, RouterMessage
from spotmesh.runtime import link as link_module
from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.credentials import Credentials, load_credentials
from spotmesh.runtime.link import (
    PROTOCOL_VERSION,
    Link,
    accept_links,
    format_greeting,
    open_link,
    prepare_link,
)
from tests.support.data_plane import wait_until
from tests.support.etcd import reserve_address

CREDENTIALS = Credentials(b"cluster-token-for-tests")


class RecordingLink(Link):
    heartbeat_interval_s = 0.1

    def __init__(self, message_type=bytes):
        super().__init__()
        self.decoder = msgspec.msgpack.Decoder(message_type)
        self.messages = []

    def handle_message(self, message):
        self.messages.append(message)


def format_frame(payload):
    return struct.pack("<I", len(payload)) + payload


def feed_link(link, data, read_size):
    async def feed():
        prepare_link(link, CREDENTIALS, is_dialer=False).connection_made(Mock())
        for offset in range(0, len(data), read_size):
            link.data_received(data[offset : offset + read_size])

    asyncio.run(feed())


GREETING = format_frame(format_greeting(PROTOCOL_VERSION, CREDENTIALS.cluster_token))


@given(st.lists(st.binary()), st.integers(1, 64))
def test_messages_survive_any_split_into_reads(messages, read_size):
    link = RecordingLink()
    frames = [format_frame(msgspec.msgpack.encode(message)) + format_frame(b"") for message in messages]
    feed_link(link, GREETING + b"".join(frames), read_size)
    assert link.messages == messages


@settings(max_examples=300)
@given(st.binary(min_size=1), st.sampled_from([AgentFrame, RouterMessage]))
def test_arbitrary_frame_is_a_valid_message_or_closes_the_link(payload, message_type):
    link = RecordingLink(message_type)
    feed_link(link, GREETING + format_frame(payload), 7)
    assert len(link.messages) == (0 if link.closed.is_set() else 1)


@pytest.mark.parametrize(
    "greeting", [format_frame(format_greeting(PROTOCOL_VERSION, b"wrong")), format_frame(b""), b"GET / HTTP"]
)
def test_no_message_is_accepted_without_the_cluster_token(greeting):
    link = RecordingLink()
    feed_link(link, greeting + format_frame(msgspec.msgpack.encode(b"message")), 1000)
    assert link.closed.is_set() and not link.messages


@pytest.fixture
def link_log(caplog, monkeypatch):
    monkeypatch.setattr(link_module, "_next_warning_times", {})
    return caplog


class NewerLink(RecordingLink):
    protocol_version = PROTOCOL_VERSION + 1


async def dial_until_closed(address, link, credentials=CREDENTIALS):
    await open_link(address, credentials, link)
    link.send(b"message")
    await link.closed.wait()


async def test_both_ends_of_mismatched_links_log_both_versions_once(link_log):
    address, accepted = reserve_address(), []
    async with await accept_links(address, CREDENTIALS, lambda: accepted.append(NewerLink()) or accepted[-1]):
        for _ in range(3):
            await dial_until_closed(address, RecordingLink())
    assert not any(link.messages for link in accepted)
    old, new = PROTOCOL_VERSION, PROTOCOL_VERSION + 1
    assert link_log.text.count(f"the peer has protocol version {old} and this process has {new}") == 1
    assert link_log.text.count(f"the peer has protocol version {new} and this process has {old}") == 1
    assert CREDENTIALS.cluster_token.decode() not in link_log.text


async def test_dialer_learns_that_its_cluster_token_is_wrong(link_log):
    class DialingLink(RecordingLink):
        pass

    address = reserve_address()
    async with await accept_links(address, CREDENTIALS, RecordingLink):
        await dial_until_closed(address, DialingLink(), Credentials(b"another-cluster-token"))
    assert [message for message in link_log.messages if "DialingLink" in message and "tokens" in message]


async def test_dialer_names_the_version_when_a_version_1_peer_closes_silently(link_log):
    async def close_after_greeting(reader, writer):
        await reader.read(1)
        writer.close()

    address = reserve_address()
    async with await asyncio.start_server(close_after_greeting, *address.split(":")):
        await dial_until_closed(address, RecordingLink())
    assert f"protocol version below this process's {PROTOCOL_VERSION}" in link_log.text


async def test_silent_peer_is_disconnected():
    address, link = reserve_address(), RecordingLink()
    async with await accept_links(address, CREDENTIALS, lambda: link):
        _, writer = await asyncio.open_connection(*address.split(":"))
        writer.write(GREETING)
        await wait_until(lambda: link.is_open)
        await wait_until(link.closed.is_set)
        writer.close()


async def test_plaintext_link_cannot_leave_loopback():
    with pytest.raises(ConfigError, match=r"requires security\.tls"):
        await accept_links("0.0.0.0:0", CREDENTIALS, RecordingLink)


@pytest.mark.parametrize("is_trusted", [True, False])
async def test_mutual_tls_admits_only_certificates_of_the_service_authority(tmp_path, is_trusted):
    token_file = tmp_path / "token"
    token_file.write_bytes(CREDENTIALS.cluster_token)
    authority = create_authority(tmp_path / "own")
    issuer = authority if is_trusted else create_authority(tmp_path / "other")
    dialer_tls = msgspec.structs.replace(
        issuer.issue_node_certificate("dialer", []), ca_file=authority.ca_file
    )
    listener_credentials, dialer_credentials = (
        load_credentials(SecurityConfig(str(token_file), "", "", tls))
        for tls in (authority.issue_replica_certificate("listener"), dialer_tls)
    )
    address, accepted, dialed = reserve_address(), RecordingLink(), RecordingLink()
    dialed.accepts_replicas = True
    async with await accept_links(address, listener_credentials, lambda: accepted):
        await open_link(address, dialer_credentials, dialed)
        dialed.send(b"message")
        await wait_until(lambda: accepted.messages or dialed.closed.is_set())
        dialed.close()
    assert accepted.messages == ([b"message"] if is_trusted else [])
