"""Server-sent events, as the HTML standard defines them. It shares no code with the product's reader."""

import codecs


def split_events(body: bytes) -> list[bytes]:
    """Return the data of each whole event. Comments, other fields and a partial last event are dropped."""
    if b"\r" in body:
        body = body.replace(b"\r\n", b"\n").replace(b"\r", b"\n")
    *lines, _ = body.removeprefix(codecs.BOM_UTF8).split(b"\n")
    # Nearly every body alternates between a data line and a blank one, which needs no loop over fields.
    payloads = [line[6:] for line in lines[::2] if line[:6] == b"data: "]
    if 2 * len(payloads) == len(lines) and not any(lines[1::2]):
        return payloads
    payloads, values = [], []
    for line in lines:
        name, _, value = line.partition(b":")
        if name == b"data":
            values.append(value.removeprefix(b" "))
        elif not line and values:
            payloads.append(b"\n".join(values))
            values = []
    return payloads
