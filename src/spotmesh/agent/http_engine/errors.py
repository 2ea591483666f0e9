"""The ways in which an answer ends without being whole. No message contains a prompt or an answer."""


class UpstreamError(Exception):
    """The server failed. Another replica may succeed."""


class NotResumableError(Exception):
    """The server cannot continue the prefix without repeating or losing text."""


class RequestRejectedError(Exception):
    """The server blames the request. body is JSON in OpenAI's error shape."""

    def __init__(self, status: int, body: bytes) -> None:
        super().__init__(f"the server rejected the request with status {status}")
        self.status = status
        self.body = body
