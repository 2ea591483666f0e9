export interface ResumingFetchOptions {
  /** In order of preference. Each replaces the scheme, host and port of a request's URL. */
  routerUrls?: readonly string[];
  /** Makes the connections. Default: the global `fetch`. */
  fetch?: typeof globalThis.fetch;
  /** A router that sends nothing for this long counts as failed. Default: 1750. */
  silenceTimeoutMs?: number;
  /** A cut response fails once reconnects have made no progress for this long. Default: 60000. */
  reconnectTimeoutMs?: number;
}

/** A stream did not complete, so its text must be discarded. */
export class StreamCutError extends Error {}

/**
 * Returns a `fetch` that sets the request ID, leaves a failing router, and continues a cut response on another.
 *
 * @example new OpenAI({ fetch: createResumingFetch({ routerUrls }) })
 */
export function createResumingFetch(options?: ResumingFetchOptions): typeof globalThis.fetch;
