// Calls the HTTP API with failover.
//
// An answer counts only if it proves itself: it comes from a confirmed node, at the request's position or later, and names what was
// asked for. An error counts only if it is a node's own document. Anything else is a failed attempt, which may have taken effect.
import { readFileSync } from "node:fs";
import type { Socket } from "node:net";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Agent, buildConnector, type Dispatcher, request } from "undici";
import { ChainReplacedError, OutcomeUnknownError, RefusedError, SnownetError, UnavailableError } from "./errors.js";
import { PositionTracker } from "./position.js";
import { parseAccount, parseNetwork, parseResult, parseStatementPage } from "./responses.js";
import type { Account, Document, Network, Result, StatementEntry, StatementPage } from "./responses.js";
import { Semaphore } from "./semaphore.js";
import type { Transaction } from "./signing.js";

// A node holds a submission for SUBMISSION_WAIT_MS, a read for 2 s, and an idle statement stream for 5 s.
const SUBMISSION_WAIT_MS = 1000;
const FIRST_ATTEMPT_TIMEOUT_MS = 1500;
const STREAM_TIMEOUT_MS = 8000;
const MAX_ATTEMPT_TIMEOUT_MS = 40_000;
const ROUND_INTERVAL_MS = 250;
// Further attempts wait before their timers start. Otherwise a burst would time out in this process's own queues, and only add connections.
const MAX_CONCURRENT_ATTEMPTS = 256;
const LONG_CURSOR = /^(\d+-\d+)-(\d+:[0-9a-f]{64}:\d+)$/;

type Query = Record<string, string | undefined>;
type Parser<T> = (document: Document) => T;

/** An attempt without a final answer. `code` is set for an error that every correct node would repeat. */
class AttemptError extends Error {
  code?: string;
  mayTakeEffect = true;
  isOnChain = false;
  isTimeout = false;
  retryAfterMs = 0;
  resumeCursor?: string;
  commonHeight = 0;

  constructor(message: string, details: Partial<AttemptError> = {}) {
    super(message);
    Object.assign(this, details);
  }
}

/** A chain replacement was acknowledged after the reads on which a submission relies. */
export class PositionResetError extends Error {}

async function parseError({ statusCode, headers, body }: Dispatcher.ResponseData): Promise<AttemptError> {
  const { code, message, accepted_height, results = [], resume_cursor, common_height = 0 } = ((await body.json().catch(() => null)) ?? {}) as Document;
  const retryAfterMs = /^\d+$/.test(`${headers["retry-after"]}`) ? 1000 * Number(headers["retry-after"]) : 0;
  // A proxy's JSON may have a code too, but no accepted_height.
  if (typeof code !== "string" || accepted_height === undefined) {
    return new AttemptError(`HTTP ${statusCode} without a node's error document, perhaps from a proxy`, { retryAfterMs });
  }
  const mayTakeEffect = results.some((result: Document) => result.status !== "refused");
  const finalCode = statusCode >= 400 && statusCode < 500 && statusCode !== 429 ? code : undefined;
  return new AttemptError(message, { code: finalCode, mayTakeEffect, retryAfterMs, resumeCursor: resume_cursor, commonHeight: common_height });
}

function checkField(document: Document, name: string, expected: string | number): Document {
  if (`${document[name]}` !== `${expected}`) throw new AttemptError(`the answer belongs to another request: its ${name} is ${document[name]}, expected ${expected}`);
  return document;
}

function addPosition(page: StatementPage, position: string): StatementPage {
  const extendCursor = (cursor: string) => (LONG_CURSOR.test(cursor) ? cursor : `${cursor}-${position}`);
  return { ...page, entries: page.entries.map((entry) => ({ ...entry, cursor: extendCursor(entry.cursor) })), nextCursor: extendCursor(page.nextCursor) };
}

/** Returns the first value of `answers`, and ends it. */
async function takeFirst<T>(answers: AsyncGenerator<T, T>): Promise<T> {
  const { value } = await answers.next();
  await answers.return(value);
  return value;
}

export interface ClientOptions {
  /** With `caFile`, for a network with TLS. */
  token?: string;
  caFile?: string;
  /** A value of `Client.position` that the program has stored. */
  position?: string;
  /** The limit for one call. The default is 60,000. */
  timeoutMs?: number;
}

/** Calls the nodes at `endpoints` in turn until one gives a confirmed answer. Calls may be concurrent. */
export class Client {
  readonly #endpoints: string[];
  readonly #tracker: PositionTracker;
  readonly #timeoutMs: number;
  readonly #headers: Record<string, string>;
  readonly #agent: Agent;
  readonly #attemptSlots = new Semaphore(MAX_CONCURRENT_ATTEMPTS);
  #preferredIndex = 0;
  /** The agent knows only the sockets that have connected. */
  readonly #sockets = new Set<Socket>();
  /** The timeout of the latest attempt. */
  #connectTimeoutMs = FIRST_ATTEMPT_TIMEOUT_MS;
  /** @internal The number of acknowledged chain replacements. While it is constant, every position is on one chain. */
  resetCount = 0;

  constructor(endpoints: string[], { token, caFile, position, timeoutMs = 60_000 }: ClientOptions = {}) {
    if (!Array.isArray(endpoints) || endpoints.length === 0) throw new RangeError("endpoints must be an array of at least one URL");
    const schemes = token === undefined ? ["https://", "http://"] : ["https://"];
    for (const endpoint of endpoints) {
      if (!schemes.some((scheme) => endpoint.startsWith(scheme))) {
        throw new RangeError(`endpoint "${endpoint}" must begin with ${schemes.join(" or ")}${token === undefined ? "" : ", since it gets a token"}`);
      }
    }
    this.#endpoints = [...new Set(endpoints.map((endpoint) => endpoint.replace(/\/+$/, "")))];
    this.#tracker = new PositionTracker(position);
    this.#timeoutMs = timeoutMs;
    this.#headers = { "content-type": "application/json", ...(token === undefined ? {} : { authorization: `Bearer ${token.trim()}` }) };
    const ca = caFile === undefined ? undefined : readFileSync(caFile);
    const connect: buildConnector.connector = (options, callback) => {
      // The connector returns its socket, although its type does not say so.
      const socket = buildConnector({ ca, timeout: this.#connectTimeoutMs })(options, callback) as unknown as Socket;
      this.#sockets.add(socket.once("close", () => this.#sockets.delete(socket)));
    };
    this.#agent = new Agent({ connect });
  }

  /** Ends the connections. Calls that are in progress fail. */
  async close(): Promise<void> {
    // This promise never settles if undici has missed the close event of a socket.
    this.#agent.destroy().catch(() => {});
    // Only an error cancels the timer of a socket that is still connecting.
    for (const socket of this.#sockets) socket.destroy(new SnownetError("the client is closed"));
  }

  /** A block whose chain contains every answer so far. Store it with the answers. */
  get position(): string | undefined {
    return this.#tracker.position;
  }

  /** Lets calls continue after a ChainReplacedError. Then submit again the transactions whose answers you rely on. */
  acknowledgeChainReplacement(): void {
    this.resetCount++;
    this.#tracker.position = undefined;
  }

  async getNetwork(): Promise<Network> {
    return this.#readAnswer("/v1/network", {}, parseNetwork);
  }

  async getAccount(account: number): Promise<Account> {
    return this.#readAnswer(`/v1/accounts/${encodeURIComponent(account)}`, {}, (document) => parseAccount(checkField(document, "index", account)));
  }

  /** Returns the accounts that an opening or a replacement has given `publicKey`, even if they have another key now. */
  async findAccounts(publicKey: string): Promise<number[]> {
    return this.findAccountsByKind(publicKey, undefined);
  }

  /** @internal */
  async findAccountsByKind(publicKey: string, kind: string | undefined): Promise<number[]> {
    if (!publicKey) throw new RangeError("publicKey is empty; expected 64 hexadecimal digits");
    const parseChanges = ({ changes, next, has_more }: Document) => ({
      accounts: changes.map((change: Document) => checkField(change, "public_key", publicKey.toLowerCase()).to) as number[],
      next: has_more ? (next as number) : undefined,
    });
    const accounts: number[] = [];
    for (let next: number | undefined = 0; next !== undefined; ) {
      const page: ReturnType<typeof parseChanges> = await this.#readAnswer("/v1/account-changes", { public_key: publicKey, kind, from: `${next}` }, parseChanges);
      accounts.push(...page.accounts);
      next = page.next;
    }
    return accounts;
  }

  /** Returns up to `limit` entries after the cursor `after`, oldest first. A page may be short although it `hasMore`. */
  async getStatement(account: number, { after, limit = 100 }: { after?: string; limit?: number } = {}): Promise<StatementPage> {
    return this.#callEndpoints(false, (endpoint, timeoutMs) => takeFirst(this.#streamPages(endpoint, account, after, { limit: `${limit}` }, timeoutMs)));
  }

  /** Yields each entry after the cursor `after` once, and waits for new ones. If a node fails, it resumes at another. */
  async *followStatement(account: number, { after }: { after?: string } = {}): AsyncGenerator<StatementEntry, void> {
    for (;;) {
      const openedAt = performance.now();
      let { page, pages } = await this.#callEndpoints(false, async (endpoint, timeoutMs) => {
        const pages = this.#streamPages(endpoint, account, after, { follow: "true" }, timeoutMs);
        return { page: (await pages.next()).value, pages };
      });
      try {
        for (;;) {
          yield* page.entries;
          after = page.nextCursor;
          page = (await pages.next()).value;
        }
      } catch (error) {
        if (!(error instanceof AttemptError)) throw error;
        this.#preferredIndex++;
      } finally {
        await pages.return(page);
      }
      await sleep(Math.max(0, openedAt + ROUND_INTERVAL_MS - performance.now()));
    }
  }

  /** Sends `transaction` until it has a final outcome. Repeating the call never pays twice. A rejection is a Result too. */
  async submitTransaction(transaction: Transaction): Promise<Result> {
    return this.submitUntilReset(transaction, undefined);
  }

  /** @internal Sends nothing once `resetCount`, if given, differs from the client's. */
  async submitUntilReset(transaction: Transaction, resetCount: number | undefined): Promise<Result> {
    const startedAt = performance.now();
    const parseOutcome = (document: Document) => {
      if (checkField(document, "id", transaction.id).status !== "pending") return parseResult(document);
      throw new AttemptError(`pending: ${document.reason ?? "no decision yet"}`, { isOnChain: true });
    };
    return this.#callEndpoints(true, (endpoint, timeoutMs) => {
      if (resetCount !== undefined && resetCount !== this.resetCount) throw new PositionResetError();
      const body = JSON.stringify({ ...transaction.body, age_ms: Math.floor(performance.now() - startedAt) });
      return takeFirst(this.#streamAnswers(`${endpoint}/v1/transfers`, { wait: `${SUBMISSION_WAIT_MS}ms` }, timeoutMs, parseOutcome, body));
    });
  }

  #readAnswer<T>(path: string, query: Query, parse: Parser<T>): Promise<T> {
    return this.#callEndpoints(false, (endpoint, timeoutMs) => takeFirst(this.#streamAnswers(endpoint + path, query, timeoutMs, parse)));
  }

  /** Yields the pages of one node. Release 4 refuses a cursor with a position, so there a request of its own proves that position. */
  async *#streamPages(endpoint: string, account: number, after: string | undefined, query: Query, timeoutMs: number): AsyncGenerator<StatementPage, StatementPage> {
    const url = `${endpoint}/v1/accounts/${encodeURIComponent(account)}/transfers`;
    const deadline = performance.now() + timeoutMs;
    let pageCount = 0;
    let provenEpoch: string | undefined;
    const parsePage = (document: Document) => {
      if (pageCount++ === 0) checkField(document, "from_height", Number.parseInt(after || "1"));
      const page = parseStatementPage(checkField(document, "account", account));
      if (provenEpoch === undefined) return page;
      if (provenEpoch !== document.position.split(":")[2]) throw new AttemptError("the epoch changed after the cursor was proven");
      return addPosition(page, document.position);
    };
    const [, shortCursor, position] = LONG_CURSOR.exec(after ?? "") ?? [];
    try {
      return yield* this.#streamAnswers(url, { ...query, after }, timeoutMs, parsePage);
    } catch (error) {
      if ((error as AttemptError).code !== "malformed" || position === undefined) throw error;
    }
    const parseEpoch = (document: Document): string => document.position.split(":")[2];
    const proof = this.#streamAnswers(`${endpoint}/v1/network`, {}, Math.max(1, deadline - performance.now()), parseEpoch, undefined, new PositionTracker(position));
    provenEpoch = await takeFirst(proof).catch((error) => {
      // That release does not say where the chains part.
      throw Object.assign(error, { resumeCursor: "1-0" });
    });
    return yield* this.#streamAnswers(url, { ...query, after: shortCursor }, Math.max(1, deadline - performance.now()), parsePage);
  }

  /** Yields the proven answers of one response, the first within `timeoutMs`, and always ends with an error. */
  async *#streamAnswers<T>(url: string, query: Query, timeoutMs: number, parse: Parser<T>, body?: string, tracker = this.#tracker): AsyncGenerator<T, T> {
    let checked = tracker.position;
    const parameters = Object.fromEntries(Object.entries({ ...query, position: checked }).filter(([, value]) => value));
    const controller = new AbortController();
    const startTimer = (delayMs: number) => setTimeout(() => controller.abort(new Error(`no answer within ${Math.round(delayMs)} ms`)), delayMs);
    let timer = startTimer(timeoutMs);
    try {
      const method = body === undefined ? "GET" : "POST";
      this.#connectTimeoutMs = timeoutMs;
      const sent = request(url, { method, query: parameters, body, headers: this.#headers, dispatcher: this.#agent, signal: controller.signal });
      // undici obeys the signal only once the request has a connection, which it may never get.
      const aborted = new Promise<never>((_, reject) => controller.signal.addEventListener("abort", () => reject(controller.signal.reason)));
      const response = await Promise.race([sent, aborted]);
      if (response.statusCode !== 200) throw await parseError(response);
      // The abort below raises an error after the loop has stopped listening.
      const lines = query.follow ? createInterface({ input: response.body }).on("error", () => {}) : [await response.body.text()];
      for await (const line of lines) {
        clearTimeout(timer);
        const document: Document = JSON.parse(line);
        if (document.code) throw new AttemptError(document.message);
        if (document.confirmed !== true) throw new AttemptError(document.confirmed === false ? "the node is stalled" : "the answer is not a node's");
        const answer = parse(document);
        if (!tracker.addAnswer(checked, document.position)) throw new AttemptError("the position changed during the request", { isOnChain: true });
        checked = document.position;
        yield answer;
        timer = startTimer(Math.max(timeoutMs, STREAM_TIMEOUT_MS));
      }
      throw new AttemptError("the node ended the stream");
    } catch (error) {
      if (error instanceof AttemptError) throw error;
      if (this.#agent.destroyed) throw new SnownetError("the client is closed");
      const { syscall, code } = error as NodeJS.ErrnoException;
      throw new AttemptError(`${error}`, { mayTakeEffect: syscall !== "connect", isTimeout: controller.signal.aborted || code === "UND_ERR_CONNECT_TIMEOUT" });
    } finally {
      clearTimeout(timer);
      controller.abort();
    }
  }

  /** Tries the endpoints in rounds. A minority of the nodes may run a faulty release, so only a majority's refusal counts. */
  async #callEndpoints<T>(isSubmission: boolean, attempt: (endpoint: string, timeoutMs: number) => Promise<T>): Promise<T> {
    const deadline = performance.now() + this.#timeoutMs;
    const failures = new Map<string, AttemptError>();
    let mayTakeEffect = false;
    for (let timeoutMs = FIRST_ATTEMPT_TIMEOUT_MS; performance.now() < deadline; ) {
      const roundStartedAt = performance.now();
      const firstIndex = this.#preferredIndex;
      for (let offset = 0; offset < this.#endpoints.length && performance.now() < deadline; offset++) {
        const index = (firstIndex + offset) % this.#endpoints.length;
        const endpoint = this.#endpoints[index]!;
        if (!(await this.#attemptSlots.acquire(deadline - performance.now()))) break;
        const remainingMs = deadline - performance.now();
        try {
          const answer = await attempt(endpoint, Math.max(1, Math.min(timeoutMs, remainingMs)));
          this.#preferredIndex = index;
          return answer;
        } catch (error) {
          if (!(error instanceof AttemptError)) throw error;
          // The next call begins after this endpoint, unless earlier attempts had used up its time.
          if (failures.size === 0 || remainingMs >= timeoutMs) this.#preferredIndex = index + 1;
          failures.set(endpoint, error);
          mayTakeEffect ||= isSubmission && error.mayTakeEffect;
          const { code, message } = error;
          if (code && code !== "chain_replaced" && 2 * [...failures.values()].filter((other) => other.code === code).length > this.#endpoints.length) {
            // key_replaced covers every copy of the signature.
            if (!mayTakeEffect || code === "key_replaced") throw new RefusedError(code, message);
            throw new OutcomeUnknownError(`most endpoints answer ${code} (${message}), but another may hold the transaction`);
          }
        } finally {
          this.#attemptSlots.release();
        }
      }
      const errors = [...failures.values()];
      // Of several cursors, the lowest skips nothing.
      const [refutation] = errors.filter((error) => error.code === "chain_replaced").sort((a, b) => +!a.resumeCursor - +!b.resumeCursor || a.commonHeight - b.commonHeight);
      if (refutation && errors.length === this.#endpoints.length && !errors.some((error) => error.isOnChain)) {
        throw new ChainReplacedError(refutation.message, refutation.resumeCursor, refutation.commonHeight);
      }
      const intervalMs = Math.max(ROUND_INTERVAL_MS, Math.min(...errors.map((error) => error.retryAfterMs)));
      await sleep(Math.max(0, Math.min(roundStartedAt + intervalMs, deadline) - performance.now()));
      if (errors.some((error) => error.isTimeout) && !errors.some((error) => error.isOnChain)) timeoutMs = Math.min(2 * timeoutMs, MAX_ATTEMPT_TIMEOUT_MS);
    }
    const causes = [...failures].map(([endpoint, error]) => `${endpoint}: ${error.message}`).join("; ") || `${MAX_CONCURRENT_ATTEMPTS} other requests were in progress`;
    throw new (isSubmission ? OutcomeUnknownError : UnavailableError)(`no final answer within ${this.#timeoutMs} ms: ${causes}`);
  }
}
