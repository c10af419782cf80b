// Calls the HTTP API with failover.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Agent, type Dispatcher, request } from "undici";
import { ChainReplacedError, OutcomeUnknownError, RefusedError, SnownetError, UnavailableError } from "./errors.js";
import { PositionTracker } from "./position.js";
import { parseAccount, parseNetwork, parseResult, parseStatementPage } from "./responses.js";
import type { Account, Document, Network, Result, StatementEntry, StatementPage } from "./responses.js";
import type { Transaction } from "./signing.js";

// A node holds a submission for SUBMISSION_WAIT_MS, a read for 2 s, and an idle statement stream for 5 s.
const SUBMISSION_WAIT_MS = 1000;
const FIRST_ATTEMPT_TIMEOUT_MS = 1500;
const STREAM_TIMEOUT_MS = 8000;
const MAX_ATTEMPT_TIMEOUT_MS = 40_000;
const ROUND_INTERVAL_MS = 250;

type Query = Record<string, string | undefined>;

/** An attempt without a final answer. `code` is set for an error that every correct node would repeat. */
class AttemptError extends Error {
  code?: string;
  mayTakeEffect = true;
  isOnChain = false;
  retryAfterMs = 0;

  constructor(message: string, details: Partial<AttemptError> = {}) {
    super(message);
    Object.assign(this, details);
  }
}

async function parseError({ statusCode, headers, body }: Dispatcher.ResponseData): Promise<AttemptError> {
  const { code, message, results = [] } = ((await body.json().catch(() => null)) ?? {}) as Document;
  if (typeof code !== "string") return new AttemptError(`HTTP ${statusCode} without an error document, perhaps from a proxy`);
  if (statusCode >= 400 && statusCode < 500 && statusCode !== 429) return new AttemptError(message, { code, mayTakeEffect: false });
  const mayTakeEffect = results.some((result: Document) => result.status !== "refused");
  return new AttemptError(message, { mayTakeEffect, retryAfterMs: 1000 * Number(headers["retry-after"] ?? 0) });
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
  #preferredIndex = 0;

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
    this.#agent = new Agent({ connect: { ca: caFile === undefined ? undefined : readFileSync(caFile), timeout: FIRST_ATTEMPT_TIMEOUT_MS } });
  }

  /** Ends the connections. Calls that are in progress fail. */
  close(): Promise<void> {
    return this.#agent.destroy();
  }

  /** A block whose chain contains every answer so far. Store it with the answers. */
  get position(): string | undefined {
    return this.#tracker.position;
  }

  /** Lets calls continue after a ChainReplacedError. Then submit again the transactions whose answers you rely on. */
  acknowledgeChainReplacement(): void {
    this.#tracker.position = undefined;
  }

  async getNetwork(): Promise<Network> {
    return parseNetwork(await this.#readDocument("/v1/network", {}));
  }

  async getAccount(account: number): Promise<Account> {
    return parseAccount(await this.#readDocument(`/v1/accounts/${encodeURIComponent(account)}`, {}));
  }

  /** Returns the index of the account that was opened with `openingKey`, even if it has another key now. */
  async findAccount(openingKey: string): Promise<number | undefined> {
    if (!openingKey) throw new RangeError("openingKey is empty; expected 64 hexadecimal digits");
    return (await this.#readDocument("/v1/account-changes", { kind: "open_account", public_key: openingKey })).changes[0]?.to;
  }

  /** Returns up to `limit` entries after the cursor `after`, oldest first. A page may be short although it `hasMore`. */
  async getStatement(account: number, { after, limit = 100 }: { after?: string; limit?: number } = {}): Promise<StatementPage> {
    return parseStatementPage(await this.#readDocument(`/v1/accounts/${encodeURIComponent(account)}/transfers`, { after, limit: `${limit}` }));
  }

  /** Yields each entry after the cursor `after` once, and waits for new ones. If a node fails, it resumes at another. */
  async *followStatement(account: number, { after }: { after?: string } = {}): AsyncGenerator<StatementEntry, void> {
    for (;;) {
      let { document, documents } = await this.#callEndpoints(false, async (endpoint, timeoutMs) => {
        const url = `${endpoint}/v1/accounts/${encodeURIComponent(account)}/transfers`;
        const documents = this.#streamDocuments(url, { after, follow: "true" }, Math.max(timeoutMs, STREAM_TIMEOUT_MS));
        return { document: (await documents.next()).value, documents };
      });
      try {
        for (;;) {
          const page = parseStatementPage(document);
          yield* page.entries;
          after = page.nextCursor;
          document = (await documents.next()).value;
        }
      } catch (error) {
        if (!(error instanceof AttemptError)) throw error;
        this.#preferredIndex++;
      } finally {
        await documents.return({});
      }
    }
  }

  /** Sends `transaction` until it has a final outcome. Repeating the call never pays twice. A rejection is a Result too. */
  async submitTransaction(transaction: Transaction): Promise<Result> {
    const startedAt = performance.now();
    return this.#callEndpoints(true, async (endpoint, timeoutMs) => {
      const body = JSON.stringify({ ...transaction.body, age_ms: Math.floor(performance.now() - startedAt) });
      const document = await this.#requestDocument(`${endpoint}/v1/transfers`, { wait: `${SUBMISSION_WAIT_MS}ms` }, timeoutMs, body);
      if (document.status === "pending") throw new AttemptError(`pending: ${document.reason ?? "no decision yet"}`, { isOnChain: true });
      return parseResult(document);
    });
  }

  #readDocument(path: string, query: Query): Promise<Document> {
    return this.#callEndpoints(false, (endpoint, timeoutMs) => this.#requestDocument(endpoint + path, query, timeoutMs));
  }

  async #requestDocument(url: string, query: Query, timeoutMs: number, body?: string): Promise<Document> {
    const documents = this.#streamDocuments(url, query, timeoutMs, body);
    const { value } = await documents.next();
    await documents.return({});
    return value;
  }

  /** Yields the confirmed documents of one response, and always ends with an AttemptError. */
  async *#streamDocuments(url: string, query: Query, timeoutMs: number, body?: string): AsyncGenerator<Document, Document> {
    let checked = this.position;
    const parameters = Object.fromEntries(Object.entries({ ...query, position: checked }).filter(([, value]) => value));
    const controller = new AbortController();
    const timer = setTimeout(() => controller.abort(new Error(`no answer within ${Math.round(timeoutMs)} ms`)), timeoutMs);
    try {
      const method = body === undefined ? "GET" : "POST";
      const options = { query: parameters, body, headers: this.#headers, dispatcher: this.#agent, signal: controller.signal, bodyTimeout: Math.ceil(timeoutMs) };
      const response = await request(url, { method, ...options });
      if (response.statusCode !== 200) throw await parseError(response);
      // The abort below raises an error after the loop has stopped listening.
      const lines = query.follow ? createInterface({ input: response.body }).on("error", () => {}) : [await response.body.text()];
      for await (const line of lines) {
        clearTimeout(timer);
        const document: Document = JSON.parse(line);
        if (document.code) throw new AttemptError(document.message);
        if (document.confirmed === false) throw new AttemptError("the node is stalled");
        if (document.position) {
          if (!this.#tracker.addAnswer(checked, document.position)) throw new AttemptError("the position changed during the request", { isOnChain: true });
          checked = document.position;
        }
        yield document;
      }
      throw new AttemptError("the node ended the stream");
    } catch (error) {
      if (error instanceof AttemptError) throw error;
      if (this.#agent.destroyed) throw new SnownetError("the client is closed");
      throw new AttemptError(`${error}`, { mayTakeEffect: (error as NodeJS.ErrnoException).syscall !== "connect" });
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
    for (let timeoutMs = FIRST_ATTEMPT_TIMEOUT_MS; performance.now() < deadline; timeoutMs = Math.min(2 * timeoutMs, MAX_ATTEMPT_TIMEOUT_MS)) {
      const roundStartedAt = performance.now();
      const firstIndex = this.#preferredIndex;
      for (let offset = 0; offset < this.#endpoints.length && performance.now() < deadline; offset++) {
        const index = (firstIndex + offset) % this.#endpoints.length;
        const endpoint = this.#endpoints[index]!;
        try {
          const answer = await attempt(endpoint, Math.max(1, Math.min(timeoutMs, deadline - performance.now())));
          this.#preferredIndex = index;
          return answer;
        } catch (error) {
          if (!(error instanceof AttemptError)) throw error;
          failures.set(endpoint, error);
          mayTakeEffect ||= isSubmission && error.mayTakeEffect;
          const { code, message } = error;
          if (code && code !== "chain_replaced" && 2 * [...failures.values()].filter((other) => other.code === code).length > this.#endpoints.length) {
            // key_replaced covers every copy of the signature.
            if (!mayTakeEffect || code === "key_replaced") throw new RefusedError(code, message);
            throw new OutcomeUnknownError(`most endpoints answer ${code} (${message}), but another may hold the transaction`);
          }
        }
      }
      const errors = [...failures.values()];
      const refutation = errors.find((error) => error.code === "chain_replaced");
      if (refutation && errors.length === this.#endpoints.length && !errors.some((error) => error.isOnChain)) throw new ChainReplacedError(refutation.message);
      const intervalMs = Math.max(ROUND_INTERVAL_MS, Math.min(...errors.map((error) => error.retryAfterMs)));
      await sleep(Math.max(0, Math.min(roundStartedAt + intervalMs, deadline) - performance.now()));
    }
    const causes = [...failures].map(([endpoint, error]) => `${endpoint}: ${error.message}`).join("; ");
    throw new (isSubmission ? OutcomeUnknownError : UnavailableError)(`no final answer within ${this.#timeoutMs} ms: ${causes}`);
  }
}
