"""Server-sent events, as the HTML standard defines them. It shares no code with the product's reader."""

import codecs


def split_events(body: bytes) -> list[bytes]:
    """Return the data of each whole event. Comments, other fields and a partial last event are dropped."""
    if b"\r" in body:
        body = body.replace(b"\r\n", b"\n").replace(b"\r", b"\n")
    *blocks, _ = body.removeprefix(codecs.BOM_UTF8).split(b"\n\n")
    payloads = [block[6:] for block in blocks if block[:6] == b"data: " and block.find(b"\n") < 0]
    if len(payloads) == len(blocks):
        return payloads
    return [b"\n".join(lines) for lines in map(_list_data_lines, blocks) if lines]


def _list_data_lines(block: bytes) -> list[bytes]:
    fields = [line.partition(b":") for line in block.split(b"\n")]
    return [value.removeprefix(b" ") for name, _, value in fields if name == b"data"]
