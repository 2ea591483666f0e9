// Joins a chain of HTTP exchanges into one response (docs/reference/resume-protocol.md). Performs no I/O.

const ATTACH_ONLY_SUFFIX = ".attach";
const BLOCK_END = "\n\n";
const CURSOR_PREFIX = ": spotmesh-cursor ";
const RENEWAL_PREFIX = ": spotmesh-renew ";
const CHECKPOINT_PREFIX = ":+";
const REPLY_PREFIX = ": spotmesh-reply ";
const REPLY_BODY_PREFIX = "\n: ";
const END_COMMENT = ": spotmesh-end";
const ERROR_COMMENT = ": spotmesh-error";
const REDIRECT_COMMENT = ": spotmesh-redirect";
const RECEIPT_PREFIX = ": spotmesh-receipt ";
const PART_PREFIX = ": spotmesh-part ";
const LOST_PREFIX = ": spotmesh-lost ";
const KEEP_ALIVE_COMMENT = ": keep-alive";
/** Each router tries several replicas, and the request may be what makes them fail. */
const MAX_REDIRECTS = 2;

const encoder = new TextEncoder();

function decodeBase64(text) {
  const characters = atob(text);
  const bytes = new Uint8Array(characters.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = characters.charCodeAt(index);
  return bytes;
}

/** The caller receives only whole records, so the cursor and the transcript describe exactly its text. */
export class ResumableResponse {
  cursor = "";
  hasOutput = false;
  isComplete = false;
  hasErrorEvent = false;
  /** `{ status, headers, body }`, if the current exchange ended with a whole HTTP response. */
  reply = null;
  /** The current exchange's router asks for another exchange with itself. */
  hasNewReceipt = false;
  /** It asks for an exchange with another router. */
  isRedirected = false;
  /** The caller has all but the answer's end, which any router returns for this. */
  receipt = "";
  lostReplicaCount = 0;
  #idSuffix;
  #redirectCount = 0;
  #requestBody;
  #offset = 0;
  #transcript = "";
  #attachNumber = 0;
  #initialPosition = ["", 0];
  #decoder = new TextDecoder();
  #partialBlock = [];
  #pendingEvents = "";
  #laterReceipts = [];
  /** The replies to the earlier receipts. The caller gets them only if the last one completes. */
  #endParts = [];
  /** A part may end inside a character. */
  #partDecoder = new TextDecoder();

  constructor(requestBody, isIdReplaceable) {
    this.#idSuffix = isIdReplaceable ? ".replaceable" : "";
    this.#requestBody = requestBody;
  }

  get hasEnded() {
    return this.isComplete || this.hasErrorEvent || this.reply !== null;
  }

  get canReconnect() {
    return this.cursor !== "" || !this.hasOutput;
  }

  get hasNewCursor() {
    return this.cursor !== this.#initialPosition[0];
  }

  /** Returns the Spotmesh-Resume header and the body of the next request. */
  beginExchange(isAttachOnly, canFailOver) {
    const isRetry = !this.hasNewReceipt || this.#endParts.length > 0;
    this.reply = null;
    this.hasNewReceipt = this.isRedirected = false;
    this.#initialPosition = [this.cursor, this.#offset];
    this.#decoder = new TextDecoder();
    this.#partialBlock = [];
    this.#pendingEvents = "";
    if (this.receipt) return { header: isRetry ? "commit.retry" : "commit", body: encoder.encode(this.receipt) };
    const suffix = this.#idSuffix + (this.lostReplicaCount ? `.lost${this.lostReplicaCount}` : "");
    if (!this.cursor) return { header: `new${canFailOver ? ".failover" : ""}${suffix}`, body: this.#requestBody };
    const transcript = encoder.encode(this.#transcript);
    const body = new Uint8Array(this.#requestBody.length + transcript.length);
    body.set(this.#requestBody);
    body.set(transcript, this.#requestBody.length);
    const header = [this.cursor, this.#offset, ++this.#attachNumber, transcript.length].join(".");
    return { header: header + (isAttachOnly ? ATTACH_ONLY_SUFFIX : "") + suffix, body };
  }

  /** Send it with the original body. */
  formatCancelHeader() {
    return `${this.cursor}.cancel${this.#idSuffix}`;
  }

  /** An exchange that ends with a reply had no record, and its cursors name no answer. */
  setReply(reply) {
    this.reply = reply;
    [this.cursor, this.#offset] = this.#initialPosition;
  }

  /** Takes the next part of the exchange's body, and returns the events that the caller may see. */
  feedData(data) {
    const text = this.#decoder.decode(data, { stream: true });
    const lastCharacter = this.#partialBlock.at(-1)?.at(-1) ?? "";
    if (text) this.#partialBlock.push(text);
    if (this.hasEnded || !(lastCharacter + text).includes(BLOCK_END)) return new Uint8Array();
    const blocks = this.#partialBlock.join("").split(BLOCK_END);
    this.#partialBlock = [blocks.pop()];
    const output = blocks.map((block) => this.#readBlock(block)).join("");
    this.hasOutput ||= output !== "";
    return encoder.encode(output);
  }

  #readBlock(block) {
    if (!block.startsWith(":")) {
      if (!this.cursor) return block + BLOCK_END;
      this.#pendingEvents += block + BLOCK_END;
    } else if (block.startsWith(CHECKPOINT_PREFIX)) {
      this.#offset += encoder.encode(this.#pendingEvents + block + BLOCK_END).length;
      this.#transcript += block.slice(CHECKPOINT_PREFIX.length);
      return this.#takeEvents();
    } else if (block.startsWith(CURSOR_PREFIX)) {
      this.cursor = block.slice(CURSOR_PREFIX.length);
      this.#offset = 0;
    } else if (block.startsWith(RENEWAL_PREFIX)) {
      this.cursor = block.slice(RENEWAL_PREFIX.length);
    } else if (block.startsWith(RECEIPT_PREFIX)) {
      [this.receipt, ...this.#laterReceipts] = block.slice(RECEIPT_PREFIX.length).split(" ");
      this.hasNewReceipt = true;
      return this.#takeEvents();
    } else if (block.startsWith(PART_PREFIX) && this.#laterReceipts.length) {
      this.#endParts.push(this.#partDecoder.decode(decodeBase64(block.slice(PART_PREFIX.length)), { stream: true }));
      this.receipt = this.#laterReceipts.shift();
      this.hasNewReceipt = true;
    } else if (block.startsWith(LOST_PREFIX)) {
      this.lostReplicaCount = Number(block.slice(LOST_PREFIX.length));
    } else if (block === REDIRECT_COMMENT && this.#redirectCount < MAX_REDIRECTS) {
      this.isRedirected = true;
      this.#redirectCount++;
    } else if ([END_COMMENT, ERROR_COMMENT, REDIRECT_COMMENT].includes(block)) {
      this.isComplete = block === END_COMMENT;
      this.hasErrorEvent = block !== END_COMMENT;
      return (this.isComplete ? this.#endParts.join("") : "") + this.#takeEvents();
    } else if (block.startsWith(REPLY_PREFIX)) {
      const headEnd = block.indexOf(REPLY_BODY_PREFIX);
      const [status, headers] = JSON.parse(block.slice(REPLY_PREFIX.length, headEnd));
      const parts = status === 200 ? this.#endParts.join("") : "";
      this.setReply({ status, headers, body: parts + block.slice(headEnd + REPLY_BODY_PREFIX.length) });
    } else if (block === KEEP_ALIVE_COMMENT) {
      return block + BLOCK_END;
    }
    return "";
  }

  #takeEvents() {
    const events = this.#pendingEvents;
    this.#pendingEvents = "";
    return events;
  }
}
