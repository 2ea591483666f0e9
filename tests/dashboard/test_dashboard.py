import contextlib
import re
import shutil
import time
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from aiohttp import web
from playwright.async_api import async_playwright, expect

from spotmesh.config.security import SecurityConfig
from spotmesh.controller.admin.api import create_history_route
from spotmesh.controller.dashboard.routes import FILES, get_routes
from spotmesh.controller.status.history import StatusHistory
from spotmesh.protocol.canary import Canary
from spotmesh.protocol.slots import Offering
from spotmesh.protocol.status import (
    CostStatus,
    Decision,
    OperatorSettings,
    RegionStatus,
    ResidentStatus,
    RevisionTraffic,
    RouterStatus,
    ServiceStatus,
    SupplyStatus,
    TrafficStatus,
)
from spotmesh.runtime.admin import serve_admin
from tests.support.etcd import reserve_address

TOKEN = "0123456789abcdef"
MARKUP = "<img src=x onerror=\"document.title='injected'\">"
EMPTY_STATUS = ServiceStatus(
    time=0,
    service="coder",
    source="standby",
    health="degraded",
    min_ready_replicas=2,
    min_regions=1,
    max_replicas=9,
)
REGION = RegionStatus(
    cloud="aws",
    geography="us",
    replicas={"ready": 5, "loading": 2, "launching": 1, "draining": 1},
    ready_replicas=5,
    hung_replicas=1,
    spot_replicas=6,
    on_demand_replicas=3,
    replicas_under_notice=2,
    ready_replicas_under_notice=2,
    stream_count=1234,
    hourly_cost=15,
    is_cordoned=True,
    is_api_reachable=True,
    unavailable_offerings=[Offering("east", "a", "spot")],
    listed_machines=9,
    listed_at=0,
)
TRAFFIC = TrafficStatus(
    offered_streams=1500,
    capacity_streams=2000,
    attempts_per_s=10,
    refused_share=0.25,
    refusals_by_cause={"router_overloaded": 2.5},
    ttft_p99_s=8,
    cache_hit_rate=0.9,
)
STATUS = msgspec.structs.replace(
    EMPTY_STATUS,
    health="healthy",
    ready_replicas=5,
    regions={"east": REGION},
    routers={
        "first": RouterStatus(region="east", state="ready", traffic=TRAFFIC),
        "second": RouterStatus(region="east", state="silent"),
    },
    traffic=TRAFFIC,
    ttft_target_s=1.5,
    source_name="own",
    controller_urls={"own": "http://127.0.0.1:1", "other": "http://127.0.0.1:2"},
    cost=CostStatus(
        hourly_cost=15,
        on_demand_hourly_cost=40,
        savings=0.625,
        price_age_s=12,
        supplies=[SupplyStatus("spot", "<b>large", 3, 6, 15)],
    ),
    decisions=[
        Decision(1, "lead", "first"),
        Decision(2, "launch", "replaces", Offering("east", "b", "spot"), 2),
    ],
)

expect.set_options(timeout=30_000)


@pytest.fixture
async def controller(tmp_path):
    (tmp_path / "token").write_text(TOKEN)
    controller = SimpleNamespace(address=reserve_address(), status=STATUS)
    history = controller.history = StatusHistory()
    for age_s in (4000, 3000, 2000, 1998, 1996, 2, 0):
        health = "degraded" if age_s == 2000 else "healthy"
        history.add_status(msgspec.structs.replace(STATUS, time=time.time() - age_s, health=health))

    async def get_status(_):
        if controller.status is None:
            raise web.HTTPServiceUnavailable
        return web.Response(
            body=msgspec.json.encode(msgspec.structs.replace(controller.status, time=time.time()))
        )

    async with serve_admin(
        controller.address,
        SecurityConfig(*[str(tmp_path / "token")] * 3),
        get_unready_reason=lambda: None,
        collect_metrics=list,
        routes=[web.get("/status", get_status), create_history_route(history), *get_routes()],
    ):
        yield controller


@contextlib.asynccontextmanager
async def open_dashboard(controller, **page_options):
    """Fail on a script error, a violation of the content security policy, or a request to another host."""
    problems = []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = await browser.new_page(**page_options)
        page.on("pageerror", lambda error: problems.append(error))
        page.on("console", lambda message: "503" in message.text or problems.append(message.text))
        page.on("request", lambda request: controller.address in request.url or problems.append(request.url))
        await page.goto(f"http://admin:{TOKEN}@{controller.address}/")
        yield page
        await browser.close()
    assert problems == []


@pytest.mark.parametrize("path", FILES)
async def test_every_file_requires_the_admin_token(controller, path):
    url = f"http://{controller.address}{path}"
    async with aiohttp.request("GET", url) as response:
        assert response.status == 401
    async with aiohttp.request("GET", url, headers={"Authorization": f"Bearer {TOKEN}"}) as response:
        assert response.status == 200
        assert "default-src 'none'" in response.headers["Content-Security-Policy"]


@pytest.mark.external
async def test_page_shows_the_status(controller):
    async with open_dashboard(controller) as page:
        figures = {"health": "healthy", "ready": "5", "load": "75%", "ttft": "≈8.0 s", "refusals": "25.0%"}
        for element_id, text in (figures | {"cache": "90%", "cost": "15.00", "savings": "63%"}).items():
            await expect(page.locator(f"#{element_id}")).to_have_text(text)
        for state, count in {"ready": 3, "notice": 2, "loading": 3, "hung": 1, "draining": 1}.items():
            await expect(page.locator(f".replica.{state}")).to_have_count(count)
        await expect(page.locator("#supplies td")).to_have_text(["spot<b>large", "3", "6.0", "15.00"])
        await expect(page.locator("#price-age")).to_have_text("providers' prices, up to 12 s old")
        await expect(page.locator("#regions .badge")).to_have_text(["cordoned", "backoff"])
        await expect(page.locator("#regions td.number")).to_have_text(["5", "6", "3", "1,234", "15.00"])
        await expect(page.locator("#decisions li").first).to_contain_text("2 spot in east/b · replaces")
        await expect(page.locator("#ttft-detail")).to_have_text("misses the target 1.5 s")
        await expect(page.locator("#routers .missed")).to_have_text(["25.0%", "≈8.0 s"])
        await expect(page.locator("#routers td.causes").first).to_have_text("router_overloaded 2.5/s")
        await expect(page.locator("#refusals-detail")).to_contain_text("without 1 silent router")
        await expect(page.locator("#routers .badge")).to_have_text(["silent"])


@pytest.mark.external
async def test_page_shows_flex_refusals(controller):
    traffic = TrafficStatus(flex_attempts_per_s=30, flex_refusals_per_s=18)
    controller.status = msgspec.structs.replace(STATUS, traffic=traffic)
    async with open_dashboard(controller) as page:
        await expect(page.locator("#refusals-detail")).to_contain_text("flex: 60% of 30.0/s")


@pytest.mark.external
async def test_merged_decision_shows_its_first_and_last_time(controller):
    decision = Decision(3661, "refused", "stockout", Offering("east", "a", "spot"), 5, 3723)
    controller.status = msgspec.structs.replace(STATUS, decisions=[decision])
    async with open_dashboard(controller, timezone_id="Asia/Tokyo") as page:
        await expect(page.locator("#decisions li")).to_have_text(re.compile("^0?1:02:03.* since 0?1:01:01"))


@pytest.mark.external
async def test_lost_replica_under_notice_has_one_mark(controller):
    counts = {"ready_replicas": 1, "hung_replicas": 0, "silent_replicas": 2, "ready_replicas_under_notice": 0}
    region = msgspec.structs.replace(REGION, replicas={"ready": 3, "loading": 1}, **counts)
    controller.status = msgspec.structs.replace(STATUS, regions={"east": region})
    async with open_dashboard(controller) as page:
        for state, count in {"ready": 1, "notice": 0, "loading": 1, "hung": 2}.items():
            await expect(page.locator(f".replica.{state}")).to_have_count(count)


@pytest.mark.external
async def test_new_page_draws_the_last_hour(controller):
    async with open_dashboard(controller) as page:
        await expect(lines := page.locator("#streams-chart polyline.demand")).to_have_count(3)
        assert [len((await line.get_attribute("points")).split()) for line in await lines.all()] == [1, 3, 2]
        await expect(page.locator("#source")).to_contain_text("UTC")
        await expect(page.locator("#errors-chart rect.degraded")).to_have_count(1)


@pytest.mark.external
async def test_page_marks_stale_figures_and_recovers(controller):
    async with open_dashboard(controller) as page:
        await expect(page.locator("#health")).to_have_text("healthy")
        controller.status = None
        await expect(page.locator("#health")).to_have_text("unreachable")
        await expect(page.locator("main.stale")).to_have_count(1)
        await expect(page.locator("#alerts a")).to_have_attribute("href", "http://127.0.0.1:2")
        controller.status = EMPTY_STATUS
        await expect(page.locator("#health")).to_have_text("degraded")
        await expect(page.locator("#load")).to_have_text("–")  # noqa: RUF001
        assert re.findall("NaN|null|undefined|stale", await page.inner_html("body")) == []


@pytest.mark.external
async def test_markup_stays_text_and_fits_a_phone(controller):
    controller.status = msgspec.structs.replace(
        STATUS,
        reasons=[MARKUP],
        routers={MARKUP: STATUS.routers["first"]},
        regions={MARKUP: REGION},
        decisions=[Decision(1, "refused", MARKUP)],
    )
    async with open_dashboard(controller, viewport={"width": 375, "height": 700}) as page:
        for selector in ("#alerts", "#routers", "#regions", "#decisions"):
            await expect(page.locator(selector)).to_contain_text(MARKUP)
        await expect(page.locator("img[src=x]")).to_have_count(0)
        assert await page.evaluate("document.documentElement.scrollWidth") == 375
        right_edges = await page.evaluate(
            "[...document.querySelectorAll('td.number')].map((cell) => cell.getBoundingClientRect().right)"
        )
        assert len(right_edges) == 13 and all(0 < edge <= 375 for edge in right_edges)


@pytest.mark.external
async def test_page_links_to_the_controllers_that_its_own_does_not_reach(controller):
    controller.status = msgspec.structs.replace(STATUS, silent_controllers=["other"])
    async with open_dashboard(controller) as page:
        await expect(page.locator("#alerts")).to_contain_text("The figures may be incomplete")
        await expect(page.locator("#alerts a")).to_have_attribute("href", "http://127.0.0.1:2")


@pytest.mark.external
async def test_redraw_keeps_the_selection_the_focus_and_the_scrolled_row(controller):
    decisions = [Decision(index, "lead", f"number {index}") for index in range(60)]
    controller.status = msgspec.structs.replace(STATUS, decisions=decisions, silent_controllers=["other"])
    async with open_dashboard(controller) as page:
        await (row := page.get_by_text("number 20")).scroll_into_view_if_needed()
        await page.locator("#alerts a").focus()
        await page.evaluate("getSelection().selectAllChildren(document.querySelector('#routers td.number'))")
        routers = STATUS.routers | {"first": RouterStatus(region="east", state="ready")}
        position = await row.bounding_box()
        controller.status = msgspec.structs.replace(
            controller.status, decisions=[*decisions, Decision(99, "lead", "newest")], routers=routers
        )
        await expect(page.locator("#decisions li").first).to_contain_text("newest")
        assert (await row.bounding_box())["y"] == pytest.approx(position["y"], abs=1)
        assert await page.evaluate("[getSelection().toString(), document.activeElement.text]") == [
            "0",
            "other",
        ]


MIN_CONTRAST = """() => {
  const context = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  const getLuminance = (...colors) => {
    for (const color of colors) (context.fillStyle = color), context.fillRect(0, 0, 1, 1);
    const channels = [...context.getImageData(0, 0, 1, 1).data]
      .map((each) => ((each / 255 + 0.055) / 1.055) ** 2.4);
    return 0.2126 * channels[0] + 0.7152 * channels[1] + 0.0722 * channels[2] + 0.05;
  };
  return Math.min(...[...document.querySelectorAll(".badge, #alerts li")].map((element) => {
    const { color, backgroundColor } = getComputedStyle(element);
    const pageColor = getComputedStyle(document.body).backgroundColor;
    const ratio = getLuminance(color) / getLuminance(pageColor, backgroundColor);
    return Math.max(ratio, 1 / ratio);
  }));
}"""


@pytest.mark.external
@pytest.mark.parametrize("color_scheme", ["light", "dark"])
async def test_paused_rollout_with_a_long_name_is_readable_on_a_phone(controller, color_scheme):
    controller.status = msgspec.structs.replace(
        STATUS,
        revision="r" * 63,
        replicas_by_revision={"1": 5},
        settings=OperatorSettings(mode="paused"),
        warnings=["no machine is launched in mode paused"],
        residency={"europe": ResidentStatus(400, 900)},
    )
    options = {"viewport": {"width": 360, "height": 700}, "color_scheme": color_scheme}
    async with open_dashboard(controller, **options) as page:
        await expect(page.locator("#alerts li")).to_have_text([re.compile("paused"), re.compile("^Waiting")])
        await expect(page.locator("#load-detail")).to_contain_text("only europe: 400 of 900")
        assert await page.evaluate("document.documentElement.scrollWidth") == 360
        assert await page.evaluate(MIN_CONTRAST) >= 4.5


@pytest.mark.external
async def test_page_shows_a_canary_and_no_rollout(controller):
    settings, counts = OperatorSettings(canary=Canary("2", 0.07)), {"1": 5, "2": 2}
    controller.status = msgspec.structs.replace(
        STATUS, settings=settings, revision="1", replicas_by_revision=counts
    )
    async with open_dashboard(controller) as page:
        await expect(page.locator("body")).to_contain_text("Canary 2 gets 7% of the conversations")
        await expect(page.locator("body")).not_to_contain_text("Rolling out")


@pytest.mark.external
@pytest.mark.parametrize("selector", ["#regions td", "body"])
async def test_selected_text_does_not_stop_the_figures(controller, selector):
    async with open_dashboard(controller) as page:
        await expect(page.locator("#regions .badge")).to_have_count(2)
        await page.locator(selector).first.evaluate("(node) => getSelection().selectAllChildren(node)")
        region = msgspec.structs.replace(REGION, ready_replicas=0, is_cordoned=False)
        controller.status = msgspec.structs.replace(STATUS, ready_replicas=0, regions={"east": region})
        await expect(page.locator("#regions td.number").first).to_have_text("0")
        await expect(page.locator("#regions .badge")).to_have_text(["backoff"])
        await expect(page.locator("#ready")).to_have_text("0")
        assert "east" in await page.evaluate("getSelection().toString()")


@pytest.mark.external
@pytest.mark.parametrize(
    ("group", "expected_ids"),
    [
        ("replicas", ["ready", "load"]),
        ("slots", ["cost", "savings"]),
        ("traffic", ["load", "ttft", "refusals", "cache"]),
    ],
)
async def test_unknown_figure_is_not_shown_as_a_number(controller, group, expected_ids):
    controller.status = msgspec.structs.replace(EMPTY_STATUS, unknown_figures=[group])
    async with open_dashboard(controller) as page:
        await expect(page.locator("#health")).to_have_text("degraded")
        tiles = page.locator(".figures p", has_text="unknown")
        assert await tiles.evaluate_all("(nodes) => nodes.map((node) => node.id)") == expected_ids
        await expect(page.locator(".figures p.unknown.missed")).to_have_count(0)


@pytest.mark.external
async def test_charts_have_a_gap_where_nothing_is_known(controller):
    cut_off = msgspec.structs.replace(EMPTY_STATUS, unknown_figures=["replicas", "traffic"])
    start_time = time.time()
    for offset_s, status in [(2, cut_off), (4, cut_off), (6, STATUS), (8, cut_off), (90, cut_off)]:
        controller.history.add_status(msgspec.structs.replace(status, time=start_time + offset_s))
    async with open_dashboard(controller) as page:
        await expect(page.locator("#errors-chart rect.degraded")).to_have_count(4)
        for selector in ("#replicas-chart polyline.ready", "#errors-chart polyline.refused"):
            lines = await page.locator(selector).all()
            assert [len((await line.get_attribute("points")).split()) for line in lines] == [1, 3, 2, 1]


@pytest.mark.external
@pytest.mark.parametrize("width", [360, 1280])
async def test_page_shows_the_canary_the_cordon_and_a_long_cost(controller, width):
    by_revision = {"1": RevisionTraffic(19), "2": RevisionTraffic(0.5, 0.5, 0.2, 0.3, 0.8)}
    controller.status = msgspec.structs.replace(
        STATUS,
        settings=OperatorSettings(canary=Canary("2", 0.05), cordoned_regions=("east",)),
        traffic=msgspec.structs.replace(TRAFFIC, by_revision=by_revision),
        ready_replicas_by_revision={"1": 5, "2": 2},
        cost=CostStatus(hourly_cost=130_000, max_hourly_cost=400),
        regions={"east": msgspec.structs.replace(REGION, reserved_replicas=2)},
        ttft_target_s=1.25,
    )
    async with open_dashboard(controller, viewport={"width": width, "height": 800}) as page:
        await expect(page.locator("#revisions tbody tr").last.locator("td")).to_have_text(
            ["2", "2", "5.0%", "0.5", "0.5", "0.2", "≈0.30 s", "≈0.80 s"]
        )
        await expect(page.locator("#regions td.number")).to_have_text(["5", "6", "1", "2", "1,234", "15.00"])
        await expect(page.locator("#alerts")).to_contain_text("Cordoned: east")
        await expect(page.locator("#cost-detail")).to_contain_text("limit 400.00")
        await expect(page.locator("#ttft-detail")).to_contain_text("target 1.25 s")
        assert await page.locator("#cost").evaluate("(node) => node.scrollWidth <= node.clientWidth")
        assert await page.evaluate("document.documentElement.scrollWidth") == width
