// Decides where and when one request is sent again, as spotmesh.client.call does. Performs no I/O.

import { ResumableResponse } from "./response.js";

const AVOIDANCE_MS = 30_000;
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1_000;
const MAX_SILENCE_FACTOR = 4;
const MAX_SILENCE_DOUBLINGS = 3;
/** The kernel accepts a body long before the router has it, so the wait for the head grows with its size. */
const MIN_UPLOAD_BYTES_PER_MS = 262;
const ROUTER_FAULT_STATUSES = [502, 503];
/** A refusal by this many routers is the service's, and asking all would multiply its load. */
const MAX_ASKED_ROUTERS = 3;

const countItem = (items, item) => items.filter((each) => each === item).length;

/** Shared by a client's requests, so that only the first ones wait for a router that has failed. */
export class RouterPool {
  #failedAt;

  constructor(urls) {
    this.#failedAt = new Map(urls.map((url) => [url, -Infinity]));
  }

  get size() {
    return this.#failedAt.size;
  }

  /** Returns all URLs, with the recent failures last. */
  listRouters(now) {
    const getRank = (url) => Math.max(this.#failedAt.get(url), now - AVOIDANCE_MS);
    return [...this.#failedAt.keys()].sort((left, right) => getRank(left) - getRank(right));
  }

  chooseRouter(now, triedUrls) {
    const [url] = this.listRouters(now).sort((left, right) => countItem(triedUrls, left) - countItem(triedUrls, right));
    // This request is the probe. The others avoid the router until it has succeeded.
    if (this.#failedAt.get(url) > -Infinity) this.recordFailure(url, now);
    return url;
  }

  recordFailure(url, now) {
    this.#failedAt.set(url, now);
  }

  recordSuccess(url) {
    this.#failedAt.set(url, -Infinity);
  }
}

export class ResumableCall {
  routerUrl = "";
  #routers;
  #timeouts;
  /** Of the exchanges since the last one that made progress. */
  #triedUrls = [];
  #deadline = Infinity;
  #startedAt = 0;
  #readAt = 0;
  /** The exchanges that began to respond, and then fell silent. */
  #silenceCount = 0;
  #hasProgress = false;
  #wasCut = false;

  constructor(body, routers, timeouts) {
    this.response = new ResumableResponse(body);
    this.#routers = routers;
    this.#timeouts = timeouts;
  }

  beginExchange(now) {
    const triedUrls = this.#triedUrls;
    this.routerUrl = this.#routers.chooseRouter(now, triedUrls);
    const maxDelayMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** Math.floor(triedUrls.length / this.#routers.size));
    const delayMs = triedUrls.length ? Math.random() * maxDelayMs : 0;
    // A router that is tried again may be slow rather than dead, and each reconnect adds to its load.
    const factor = Math.min(MAX_SILENCE_FACTOR, 1 + countItem(triedUrls, this.routerUrl));
    const { header, body } = this.response.beginExchange();
    this.#startedAt = now + delayMs;
    this.#hasProgress = false;
    this.#readAt = Infinity;
    const { silenceTimeoutMs } = this.#timeouts;
    const headTimeoutMs = factor * (silenceTimeoutMs + body.length / MIN_UPLOAD_BYTES_PER_MS);
    // If every router is slow, a fixed timeout would make all streams reconnect again and again.
    const readTimeoutMs = Math.max(factor, 2 ** this.#silenceCount) * silenceTimeoutMs;
    return { delayMs, header, body, headTimeoutMs, readTimeoutMs };
  }

  feedData(data, now) {
    const events = this.response.feedData(data);
    this.#readAt = now;
    if (!this.#hasProgress && (events.length || now - this.#startedAt > this.#timeouts.silenceTimeoutMs)) {
      this.#hasProgress = true;
      this.#routers.recordSuccess(this.routerUrl);
    }
    return events;
  }

  /** Returns whether another exchange follows. */
  endExchange(now) {
    const { reply, hasEnded, canReconnect, cursor } = this.response;
    if (!hasEnded || ROUTER_FAULT_STATUSES.includes(reply?.status)) this.#routers.recordFailure(this.routerUrl, now);
    else this.#routers.recordSuccess(this.routerUrl);
    if (now - this.#readAt > this.#timeouts.silenceTimeoutMs / 2) {
      this.#silenceCount = Math.min(this.#silenceCount + 1, MAX_SILENCE_DOUBLINGS);
    }
    if (this.#hasProgress && !hasEnded) {
      this.#triedUrls = [];
      this.#deadline = Infinity;
    }
    this.#triedUrls.push(this.routerUrl);
    this.#deadline = Math.min(this.#deadline, now + this.#timeouts.reconnectTimeoutMs);
    if (now >= this.#deadline || !canReconnect) return false;
    if (reply) return this.#shouldRetryReply(reply);
    this.#wasCut = true;
    // Without a cursor nothing is lost, so the caller's own retry policy takes over after one round.
    return !hasEnded && (cursor !== "" || this.#triedUrls.length <= this.#routers.size);
  }

  #shouldRetryReply({ status, headers }) {
    const isRetryable = headers["x-should-retry"] !== "false";
    const hasUntriedRouter = new Set(this.#triedUrls).size < Math.min(this.#routers.size, MAX_ASKED_ROUTERS);
    // The claim of an exchange that was cut lasts until the ledger notices its router's failure.
    if (status === 409 && isRetryable) return this.#wasCut;
    if (!this.response.cursor) return ROUTER_FAULT_STATUSES.includes(status) && isRetryable && hasUntriedRouter;
    // Another router may still reach the replica that retains the answer.
    if (status === 409 || status === 410) return hasUntriedRouter;
    return isRetryable && (status === 429 || status >= 500);
  }
}
