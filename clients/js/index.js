// A fetch whose responses survive the loss of a spotmesh router. It uses only web APIs.

import { ResumableCall, RouterPool } from "./call.js";
import { awaitWithTimeout, ConnectionUse } from "./timeouts.js";

const RESUME_HEADER = "spotmesh-resume";
const ID_HEADER = "idempotency-key";
/** The SDKs' mark of a retry. Routers do not count such a request as new demand. */
const RETRY_HEADER = "x-stainless-retry-count";
const RESUMABLE_PATH = /\/(completions|responses|messages)\/?$/;
const TRANSFER_HEADERS = [RESUME_HEADER, "transfer-encoding", "content-length", "content-encoding", "connection"];
const CANCEL_TIMEOUT_MS = 1_000;
/** A request that cannot resume gets no heartbeats, and a router replies to it within this time. */
const MAX_REPLY_DELAY_MS = 10_000;

export class StreamCutError extends Error {
  name = "StreamCutError";
}

/** Returns a UUIDv7, which the ledger protects without a time limit, or else a UUIDv4. */
function createRequestId(isRandom = false) {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  bytes[6] = (bytes[6] & 0x0f) | (isRandom ? 0x40 : 0x70);
  bytes[8] = (bytes[8] & 0x3f) | 0x80;
  const random = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  const digits = isRandom ? random : Date.now().toString(16).padStart(12, "0") + random.slice(12);
  return digits.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/** The empty routerUrl stands for the request's own. */
function redirectUrl(url, routerUrl) {
  const { origin, pathname, search } = new URL(url);
  return (routerUrl ? new URL(routerUrl).origin : origin) + pathname + search;
}

function getPlainHeaders(response) {
  return Object.fromEntries([...response.headers].filter(([name]) => !TRANSFER_HEADERS.includes(name)));
}

/** Performs the exchanges of one ResumableCall. */
class CallDriver {
  headers = null;
  #call;
  #sendRequest;
  #useConnection;
  #signal;
  #error;

  constructor(call, requestId, sendRequest, useConnection, signal) {
    this.requestId = requestId;
    this.#call = call;
    this.#sendRequest = sendRequest;
    this.#useConnection = useConnection;
    this.#signal = signal;
  }

  async *readEvents() {
    const call = this.#call;
    do {
      if (call.needsNewId) [this.requestId, this.headers] = [createRequestId(call.needsRandomId), call.response.cursor ? this.headers : null];
      const exchange = call.beginExchange(performance.now());
      if (exchange.delayMs) await new Promise((resolve) => setTimeout(resolve, exchange.delayMs));
      yield* this.#readExchange(exchange);
      this.#signal.throwIfAborted();
    } while (call.endExchange(performance.now()));
    if (call.conflict && !call.response.hasEnded && !call.response.cursor) call.response.setReply(call.conflict);
    this.#checkEnd();
  }

  async *#readExchange({ header, body, headTimeoutMs, readTimeoutMs }) {
    const call = this.#call;
    const connection = new AbortController();
    const abort = () => connection.abort(this.#signal.reason);
    let lastEvents;
    this.#error = undefined;
    this.#signal.throwIfAborted();
    this.#signal.addEventListener("abort", abort);
    const use = this.#useConnection(body.length, connection.signal);
    try {
      const sending = this.#sendRequest(this.requestId, header, body, connection.signal);
      const response = await awaitWithTimeout(sending, connection, headTimeoutMs, () => use.isRequestDelayed());
      if (!response.headers.has(RESUME_HEADER)) {
        const text = await awaitWithTimeout(response.text(), connection, headTimeoutMs);
        call.response.setReply({ status: response.status, headers: getPlainHeaders(response), body: text });
        return;
      }
      this.headers ??= getPlainHeaders(response);
      const reader = response.body.getReader();
      for (;;) {
        const { done, value } = await awaitWithTimeout(reader.read(), connection, readTimeoutMs);
        if (done) break;
        const events = call.feedData(value, performance.now());
        // SDKs stop at the marker, and only a drained connection is used again.
        if (events.length && call.response.hasEnded) lastEvents = events;
        else if (events.length) yield events;
      }
    } catch (error) {
      this.#error = error;
    } finally {
      this.#signal.removeEventListener("abort", abort);
      connection.abort();
    }
    if (lastEvents) yield lastEvents;
  }

  #checkEnd() {
    const { isComplete, hasOutput, hasErrorEvent, reply } = this.#call.response;
    if (isComplete || (reply && !hasOutput)) return;
    if (this.#error && !hasOutput) throw this.#error;
    if (hasErrorEvent) throw new StreamCutError("the stream ended with an error event");
    const cause = reply ? `status ${reply.status}: ${reply.body.slice(0, 500)}` : (this.#error ?? "the connection ended");
    throw new StreamCutError(`the stream was cut, and could not be resumed (${cause})`, { cause: this.#error });
  }
}

function isResumable(request) {
  return request.method === "POST" && RESUMABLE_PATH.test(new URL(request.url).pathname);
}

async function fetchWithDriver(request, init, baseFetch, routers, timeouts) {
  const hasBody = !["GET", "HEAD"].includes(request.method);
  const body = new Uint8Array(await request.arrayBuffer());
  const call = new ResumableCall(body, routers, timeouts, isResumable(request) && !request.headers.has(ID_HEADER));
  const firstId = request.headers.get(ID_HEADER) ?? createRequestId();

  function sendRequest(requestId, resumeHeader, exchangeBody, signal) {
    const headers = new Headers(request.headers);
    headers.delete("content-length");
    if (isResumable(request)) {
      headers.set(ID_HEADER, requestId);
      if (requestId !== firstId) headers.set(RETRY_HEADER, "1");
      headers.set(RESUME_HEADER, resumeHeader);
    }
    const url = redirectUrl(request.url, call.routerUrl);
    return baseFetch(url, { ...init, method: request.method, headers, body: hasBody ? exchangeBody : undefined, signal });
  }

  const lifetime = new AbortController();
  const callerSignal = init?.signal ?? request.signal;
  const abort = () => lifetime.abort(callerSignal.reason);
  callerSignal.throwIfAborted();
  callerSignal.addEventListener("abort", abort);
  lifetime.signal.addEventListener("abort", () => {
    callerSignal.removeEventListener("abort", abort);
    if (!call.response.cursor || call.response.hasEnded || call.response.receipt) return;
    // If this fails, the replica stops by itself a few seconds later.
    sendRequest(driver.requestId, call.response.formatCancelHeader(), body, AbortSignal.timeout(CANCEL_TIMEOUT_MS))
      .then((response) => response.arrayBuffer())
      .catch(() => {});
  });

  const useConnection = (bodySize, signal) =>
    new ConnectionUse(new URL(call.routerUrl || request.url).origin, bodySize, baseFetch, signal);
  const driver = new CallDriver(call, firstId, sendRequest, useConnection, lifetime.signal);
  const events = driver.readEvents();
  async function readNextEvents() {
    const result = await events.next().catch((error) => {
      lifetime.abort();
      throw error;
    });
    if (result.done) lifetime.abort();
    return result.value;
  }

  const firstEvents = await readNextEvents();
  if (!firstEvents) {
    const { status, headers, body: text } = call.response.reply;
    return new Response(text || null, { status, headers: { ...driver.headers, ...headers } });
  }
  const source = {
    start: (controller) => controller.enqueue(firstEvents),
    async pull(controller) {
      const nextEvents = await readNextEvents();
      if (nextEvents) controller.enqueue(nextEvents);
      else controller.close();
    },
    cancel: (reason) => lifetime.abort(reason),
  };
  // An error discards what the stream has queued, so it reads nothing ahead.
  return new Response(new ReadableStream(source, { highWaterMark: 0 }), { headers: driver.headers });
}

export function createResumingFetch({
  routerUrls = [],
  fetch: baseFetch = globalThis.fetch.bind(globalThis),
  silenceTimeoutMs = 1_750,
  reconnectTimeoutMs = 60_000,
} = {}) {
  if (!Array.isArray(routerUrls) || !routerUrls.every((url) => /^https?:\/\/./.test(url))) {
    throw new TypeError(`routerUrls must be an array of http:// or https:// URLs, not ${JSON.stringify(routerUrls)}`);
  }
  const routers = new RouterPool(routerUrls.length ? routerUrls : [""]);
  return async (input, init) => {
    // SDKs fetch a data: URL to test for FormData.
    if (/^(data|blob):/.test(input)) return baseFetch(input, init);
    const request = new Request(input, init);
    if (isResumable(request) || routers.size > 1) {
      const timeouts = { silenceTimeoutMs: silenceTimeoutMs + (isResumable(request) ? 0 : MAX_REPLY_DELAY_MS), reconnectTimeoutMs };
      return fetchWithDriver(request, init, baseFetch, routers, timeouts);
    }
    // This request can neither resume nor fail over.
    const body = request.body ? await request.arrayBuffer() : undefined;
    const { method, headers, signal } = request;
    return baseFetch(redirectUrl(request.url, routerUrls[0]), { ...init, method, headers, signal, body });
  };
}
