"""Serves the dashboard's files. The admin server that mounts these routes requires the token."""

from importlib import resources

from aiohttp import web

FILES = {
    "/": ("index.html", "text/html"),
    "/dashboard/style.css": ("style.css", "text/css"),
    "/dashboard/main.js": ("main.js", "text/javascript"),
    "/dashboard/chart.js": ("chart.js", "text/javascript"),
    "/dashboard/elements.js": ("elements.js", "text/javascript"),
    "/dashboard/tables.js": ("tables.js", "text/javascript"),
    "/dashboard/icon.svg": ("icon.svg", "image/svg+xml"),
}
HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def _create_route(path: str, file_name: str, content_type: str) -> web.RouteDef:
    body = (resources.files("spotmesh.controller.dashboard") / "static" / file_name).read_bytes()

    async def get_file(_: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=HEADERS)

    return web.get(path, get_file)


def get_routes() -> list[web.RouteDef]:
    return [_create_route(path, *file) for path, file in FILES.items()]
