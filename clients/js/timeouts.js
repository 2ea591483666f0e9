// Timeouts that count only the time for which a router can be blamed.

/** Browsers open at most this many HTTP/1.1 connections to an origin, and queue further requests. */
const BROWSER_CONNECTION_LIMIT = 6;
const IS_BROWSER = "document" in globalThis || "WorkerGlobalScope" in globalThis;
/** The slowest upload that a router accepts. */
const MIN_UPLOAD_BYTES_PER_MS = 32;

/** The open ConnectionUses of each origin, oldest first. */
const usesByOrigin = new Map();

/**
 * Aborts `connection` unless `promise` settles within timeoutMs.
 *
 * The timeout has two halves. A blocked event loop can use up only one, so the socket is read before the other ends.
 * isDelayed() is asked after the first half. If it resolves to true, the timeout begins again.
 */
export async function awaitWithTimeout(promise, connection, timeoutMs, isDelayed = async () => false) {
  let timer;
  let isSettled = false;
  function startHalf(isLast) {
    clearTimeout(timer);
    if (isSettled) return;
    timer = setTimeout(async () => {
      if (isLast) return connection.abort(new Error(`the router sent nothing for ${Math.round(timeoutMs)} ms`));
      startHalf(true);
      if (await isDelayed()) startHalf(false);
    }, timeoutMs / 2);
  }
  startHalf(false);
  try {
    return await promise;
  } finally {
    isSettled = true;
    clearTimeout(timer);
  }
}

/** One exchange's use of a connection, until `signal` aborts. fetch shows neither its queue nor an upload's progress. */
export class ConnectionUse {
  #origin;
  #baseFetch;
  #signal;
  #uploadDeadline;
  #uploadMs;

  constructor(origin, bodySize, baseFetch, signal) {
    this.#origin = origin;
    this.#baseFetch = baseFetch;
    this.#signal = signal;
    this.#uploadMs = bodySize / MIN_UPLOAD_BYTES_PER_MS;
    this.#uploadDeadline = performance.now() + this.#uploadMs;
    const uses = usesByOrigin.get(origin) ?? new Set();
    usesByOrigin.set(origin, uses.add(this));
    signal.addEventListener("abort", () => uses.delete(this));
  }

  /** Returns whether the request may still be in the browser's queue, or on its way to a router that responds. */
  async isRequestDelayed() {
    if (IS_BROWSER && [...usesByOrigin.get(this.#origin)].indexOf(this) >= BROWSER_CONNECTION_LIMIT) {
      this.#uploadDeadline = performance.now() + this.#uploadMs;
      return true;
    }
    if (performance.now() >= this.#uploadDeadline) return false;
    const probe = this.#baseFetch(`${this.#origin}/healthz`, { mode: "no-cors", cache: "no-store", signal: this.#signal });
    return probe.then((response) => response.arrayBuffer()).then(() => true, () => false);
  }
}
