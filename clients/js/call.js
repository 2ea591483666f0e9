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
const CURSOR_REFUSAL_STATUSES = [409, 410];
/** The router is outside the geographies of the API key. */
const MISDIRECTED_STATUS = 421;
const OVERLOAD_CODE = '"router_overloaded"';
const EXPIRED_ID_CODE = '"request_id_expired"';
/** A refusal by this many routers is the service's, and asking all would multiply its load. */
const MAX_ASKED_ROUTERS = 3;
/** The request may be what kills them, so a response ends after this many, at whichever routers. */
const MAX_LOST_REPLICAS = 4;

const countItem = (items, item) => items.filter((each) => each === item).length;

/** Shared by a client's requests, so that only the first ones wait for a router that has failed. */
export class RouterPool {
  /** Their last exchange timed out. Asking one costs a timeout, unlike one that refuses connections. */
  unresponsiveUrls = new Set();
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

  chooseRouter(now, triedUrls, excludedUrls = new Set()) {
    const urls = this.listRouters(now).filter((each) => !excludedUrls.has(each));
    const [url] = urls.sort((left, right) => countItem(triedUrls, left) - countItem(triedUrls, right));
    // This request is the probe. The others avoid the router until it has succeeded.
    if (this.#failedAt.get(url) > -Infinity) this.recordFailure(url, now);
    return url;
  }

  /** Returns whether another router has not failed recently. */
  hasAlternative(url, now) {
    return [...this.#failedAt].some(([each, failedAt]) => each !== url && now - failedAt > AVOIDANCE_MS);
  }

  recordFailure(url, now) {
    this.#failedAt.set(url, now);
  }

  recordSuccess(url) {
    this.#failedAt.set(url, -Infinity);
    this.unresponsiveUrls.delete(url);
  }
}

export class ResumableCall {
  routerUrl = "";
  /** For the next exchange. */
  needsNewId = false;
  /** The ledger has refused a UUIDv7 for its time, as it does if the client's clock is wrong. */
  needsRandomId = false;
  /** The last 409 that the call has waited out. It explains a failure better than a dead router does. */
  conflict = null;
  #ownsId;
  #routers;
  #timeouts;
  /** Of the exchanges since the last one that made progress. */
  #triedUrls = [];
  #misdirectedUrls = new Set();
  /** They have replied to an exchange without a cursor. */
  #refusingUrls = new Set();
  #deadline = Infinity;
  #startedAt = 0;
  #readAt = 0;
  /** The exchanges that began to respond, and then fell silent. */
  #silenceCount = 0;
  /** The exchanges since the last progress that timed out without a response. */
  #headTimeoutCount = 0;
  #roundStartIndex = 0;
  #hasProgress = false;
  #wasCut = false;
  /** The router that last reached the answer's replica, until it replies or fails a recheck. */
  #sourceUrl = null;
  #wasSourceSilent = false;
  #isAttachOnly = false;
  /** The exchange goes to #sourceUrl, whose cursor another has refused. */
  #isRecheck = false;
  #skipsBackoff = false;
  /** The first exchange let its router refuse for mere slowness. null before that exchange. */
  #canFailOver = null;
  /** Of the cursor, since the last progress. Excludes attach-only exchanges. */
  #refusalCount = 0;

  /** ownsId: the driver has created the request's ID, and can create another. */
  constructor(body, routers, timeouts, ownsId) {
    this.#ownsId = ownsId;
    this.response = new ResumableResponse(body, ownsId);
    this.#routers = routers;
    this.#timeouts = timeouts;
  }

  beginExchange(now) {
    const triedUrls = this.#triedUrls;
    this.needsNewId = false;
    if (!this.response.hasNewReceipt) this.routerUrl = this.#isRecheck ? this.#sourceUrl : this.#routers.chooseRouter(now, triedUrls, this.#getExcludedUrls());
    const maxDelayMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** Math.floor(triedUrls.length / this.#routers.size));
    const delayMs = triedUrls.length && !this.#skipsBackoff ? Math.random() * maxDelayMs : 0;
    // A router that is tried again may be slow rather than dead, and each reconnect adds to its load.
    const factor = this.#isRecheck ? 1 : Math.min(MAX_SILENCE_FACTOR, 1 + countItem(triedUrls, this.routerUrl));
    // A recheck of a silent router would cost a timeout, so only an otherwise lost answer waits for one.
    this.#isAttachOnly = ![null, this.routerUrl].includes(this.#sourceUrl) && !this.#wasSourceSilent;
    const isFirst = this.#canFailOver === null;
    this.#canFailOver ??= this.#routers.hasAlternative(this.routerUrl, now);
    // If all other routers have failed recently, leaving this one early would gain nothing.
    if (isFirst && !this.#canFailOver && this.#routers.size > 1) this.#headTimeoutCount = MAX_SILENCE_DOUBLINGS - 1;
    const { header, body } = this.response.beginExchange(this.#isAttachOnly, isFirst && this.#canFailOver);
    this.#startedAt = now + delayMs;
    this.#hasProgress = false;
    this.#readAt = Infinity;
    const { silenceTimeoutMs } = this.#timeouts;
    // If every router is slow, fixed timeouts would send each request to all of them, again and again.
    const headFactor = this.#isRecheck ? 1 : Math.max(factor, 2 ** this.#headTimeoutCount);
    const headTimeoutMs = headFactor * (silenceTimeoutMs + body.length / MIN_UPLOAD_BYTES_PER_MS);
    const readTimeoutMs = Math.max(factor, 2 ** this.#silenceCount) * silenceTimeoutMs;
    return { delayMs, header, body, headTimeoutMs, readTimeoutMs };
  }

  feedData(data, now) {
    const events = this.response.feedData(data);
    this.#readAt = now;
    const hasProgress = events.length || now - this.#startedAt > this.#timeouts.silenceTimeoutMs;
    // Heartbeats during a commit would otherwise renew the deadline for as long as commits time out.
    if (hasProgress && !this.#hasProgress && !this.response.receipt) {
      this.#hasProgress = true;
      this.#routers.recordSuccess(this.routerUrl);
    }
    return events;
  }

  /** Returns whether another exchange follows. */
  endExchange(now) {
    const { reply, hasEnded, canReconnect, cursor } = this.response;
    if (this.response.hasNewReceipt) {
      this.#prepareCommit();
      return true;
    }
    if (reply?.status === MISDIRECTED_STATUS) return this.#excludeRouter();
    if (!hasEnded || ROUTER_FAULT_STATUSES.includes(reply?.status)) this.#routers.recordFailure(this.routerUrl, now);
    else this.#routers.recordSuccess(this.routerUrl);
    const isSilent = now - this.#readAt > this.#timeouts.silenceTimeoutMs / 2;
    if (isSilent) this.#silenceCount = Math.min(this.#silenceCount + 1, MAX_SILENCE_DOUBLINGS);
    const hasTimedOut = this.#readAt === Infinity && !reply && now - this.#startedAt > this.#timeouts.silenceTimeoutMs / 2;
    if (isSilent || hasTimedOut) this.#routers.unresponsiveUrls.add(this.routerUrl);
    if (hasTimedOut && this.#headTimeoutCount < MAX_SILENCE_DOUBLINGS) {
      // The caller's retry would start with the shortest timeout, so the longer one gets a round here.
      this.#headTimeoutCount++;
      this.#roundStartIndex = this.#triedUrls.length;
    }
    if (this.#hasProgress && !hasEnded) this.#recordProgress();
    this.#updateSource(isSilent);
    const isRefused = cursor !== "" && CURSOR_REFUSAL_STATUSES.includes(reply?.status);
    if (!(isRefused && this.#isAttachOnly)) {
      this.#triedUrls.push(this.routerUrl);
      if (isRefused) this.#refusalCount++;
    }
    const wasRecheck = this.#isRecheck;
    this.#isRecheck = isRefused && this.#sourceUrl !== null;
    this.#skipsBackoff = this.#isRecheck || (wasRecheck && this.#sourceUrl === null);
    this.#deadline = Math.min(this.#deadline, now + this.#timeouts.reconnectTimeoutMs);
    if (now >= this.#deadline || !canReconnect) return false;
    if (reply) return this.#shouldRetryReply(reply);
    this.#wasCut = true;
    // A slow router may yet commit the unanswered exchange, while the next one is streaming.
    this.needsNewId = this.#ownsId && hasTimedOut && cursor === "";
    // Without a cursor nothing is lost, so the caller's own retry policy takes over after one round.
    return !hasEnded && (cursor !== "" || this.#triedUrls.length - this.#roundStartIndex <= this.#countRouters());
  }

  /** A router that was only cut gets a second exchange before an unresponsive one gets its first. */
  #getExcludedUrls() {
    const { unresponsiveUrls } = this.#routers;
    const sourceUrl = this.#sourceUrl;
    if (sourceUrl === null || unresponsiveUrls.has(sourceUrl) || countItem(this.#triedUrls, sourceUrl) > 1) return this.#misdirectedUrls;
    return new Set([...this.#misdirectedUrls, ...unresponsiveUrls]);
  }

  /** Returns whether another router remains. Later calls ask this one last, until it serves one. */
  #excludeRouter() {
    this.#routers.recordFailure(this.routerUrl, Number.MAX_VALUE);
    this.#misdirectedUrls.add(this.routerUrl);
    this.#isRecheck = false;
    this.#skipsBackoff = true;
    if (this.#sourceUrl === this.routerUrl) this.#sourceUrl = null;
    return this.#countRouters() > 0;
  }

  #countRouters() {
    return this.#routers.size - this.#misdirectedUrls.size;
  }

  #recordProgress() {
    this.#triedUrls = [];
    this.#deadline = Infinity;
    this.#refusalCount = this.#headTimeoutCount = 0;
  }

  /** The timeouts stay, since the path is the same. No router is better than another for a receipt. */
  #prepareCommit() {
    this.#routers.recordSuccess(this.routerUrl);
    this.#triedUrls = [];
    this.#deadline = Infinity;
    this.#refusalCount = 0;
    this.#sourceUrl = null;
    this.#isRecheck = false;
  }

  /** A cut may be the connection's fault alone, so it does not rule out the router. */
  #updateSource(isSilent) {
    const { cursor, hasEnded, hasNewCursor, receipt } = this.response;
    const isSource = this.routerUrl === this.#sourceUrl;
    const isCut = cursor !== "" && this.#readAt < Infinity && !hasEnded && !receipt;
    if (this.response.isRedirected) {
      this.#sourceUrl = null;
    } else if (isCut && (isSource || this.#hasProgress || hasNewCursor)) {
      this.#sourceUrl = this.routerUrl;
      this.#wasSourceSilent = isSilent;
    } else if (isSource && (hasEnded || this.#isRecheck)) {
      this.#sourceUrl = null;
    }
  }

  #shouldRetryReply({ status, headers, body }) {
    const isRetryable = headers["x-should-retry"] !== "false";
    if (this.response.receipt) return status === 429 || status >= 500;
    if (status >= 500 && this.response.lostReplicaCount >= MAX_LOST_REPLICAS) return false;
    if (this.#ownsId && status === 400 && body.includes(EXPIRED_ID_CODE) && !this.needsRandomId) {
      return (this.needsNewId = this.needsRandomId = true);
    }
    if (status === 409 && this.#ownsId) {
      // An earlier exchange has taken the ID, which no cursor is bound to.
      // The deadline and the longer timeouts stay, or a slow path would lose each new ID too.
      return (this.needsNewId = true);
    }
    // The claim of an exchange that was cut lasts until the ledger notices its router's failure.
    if (status === 409 && isRetryable) {
      this.conflict = { status, headers, body };
      return this.#wasCut;
    }
    if (!this.response.cursor) {
      // The others have failed recently. If all are overloaded, asking them multiplies the load.
      if (!this.#canFailOver && body.includes(OVERLOAD_CODE)) return false;
      // The first router may only be slow, so it counts as untried if the second refuses too.
      const isSecond = this.#canFailOver && this.#triedUrls.length === 2;
      this.#refusingUrls.add(this.routerUrl);
      const hasUntriedRouter =
        isSecond || (new Set(this.#triedUrls).size < this.#countRouters() && this.#refusingUrls.size < MAX_ASKED_ROUTERS);
      this.#skipsBackoff = this.#triedUrls.length === 1;
      return ROUTER_FAULT_STATUSES.includes(status) && isRetryable && hasUntriedRouter;
    }
    if (CURSOR_REFUSAL_STATUSES.includes(status)) {
      // Another router may still reach the replica that retains the answer. A single URL may be a load balancer.
      const hasOtherRouter = new Set(this.#triedUrls).size < this.#countRouters() || this.#countRouters() === 1;
      return this.#isRecheck || (hasOtherRouter && this.#refusalCount < MAX_ASKED_ROUTERS);
    }
    return isRetryable && (status === 429 || status >= 500);
  }
}
