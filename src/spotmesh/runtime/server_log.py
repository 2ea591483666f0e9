"""Keeps the text of requests out of the log of aiohttp's servers."""

import logging
import traceback


def _omit_exception_message(record: logging.LogRecord) -> bool:
    """An exception may quote an invalid header, which may hold an API key or a token."""
    if record.exc_info and (error := record.exc_info[1]):
        record.msg, record.args = f"{record.getMessage()}: {type(error).__name__}", ()
        record.stack, record.exc_info = "".join(traceback.format_tb(error.__traceback__)), None
    return True


def install_server_log_filter() -> None:
    """It applies to all of this process's servers. A repeated call has no effect."""
    logging.getLogger("aiohttp.server").addFilter(_omit_exception_message)
